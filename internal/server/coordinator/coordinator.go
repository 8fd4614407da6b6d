// Package coordinator is the leader's core. It orders conflicting requests,
// recalls layouts, decides when to fence, and performs mediated I/O. It knows no
// wire format: the NFS, companion and admin servers are front ends over it.
//
// Package metadata decides whether a request is safe now, and refuses it
// otherwise. The coordinator adds what takes time: it makes the request become
// safe. All of its own state (leases, queues, recalls, range holds) lasts for one
// term, and the next leader rebuilds it from the requests that clients repeat.
package coordinator

import (
	"context"
	"errors"
	"log/slog"
	"sync"
	"time"

	"golang.org/x/sync/semaphore"
	"golang.org/x/sync/singleflight"

	"github.com/fencefs/fencefs/internal/base"
	"github.com/fencefs/fencefs/internal/metadata"
	"github.com/fencefs/fencefs/internal/replication"
	"github.com/fencefs/fencefs/internal/server/healing"
	"github.com/fencefs/fencefs/internal/server/metastore"
	"github.com/fencefs/fencefs/internal/server/rangelock"
	"github.com/fencefs/fencefs/internal/server/units"
)

// Methods return these errors and those of package metadata. Any other is an I/O error.
var (
	// ErrTermEnded leaves the outcome unknown. The request must get no reply that
	// suggests otherwise: its sender has to repeat it at the next leader.
	ErrTermEnded = metastore.ErrTermEnded
	// ErrOverloaded means that the Raft log is full. The request may be repeated.
	ErrOverloaded = replication.ErrOverloaded
	// ErrDelay means that the request is still blocked after Config.MaxWait. It may be repeated.
	ErrDelay = errors.New("the request is still blocked")
	// ErrRecallConflict means that the client must first answer a recall on the file.
	ErrRecallConflict = errors.New("a recall of the client's own layout is outstanding")
	// ErrHasWriter refuses a read layout of a range that has a writer. The client
	// reads through the server instead (safety rule 7).
	ErrHasWriter = errors.New("the range has a writer")
)

// Config is the part of a coordinator that outlasts a term.
type Config struct {
	// Name is this server's name.
	Name string
	// LeaseTime, RecallTimeout and IdleFenceTimeout are the timeouts of safety rule 9.
	LeaseTime, RecallTimeout, IdleFenceTimeout time.Duration
	// MaxWait bounds how long a request stays queued.
	MaxWait  time.Duration
	Recaller Recaller
	Units    units.Config
	Logger   *slog.Logger
	Metrics  *Metrics
	// CopyGroupNumber is the SCSI group of the writes of a relocation. Only fault injection sets it.
	CopyGroupNumber byte
}

// Requester identifies the sender of a request and, on an NFS session, the request.
type Requester struct {
	metadata.Requester
	Request metadata.RequestID
	// Origin is nil if every write of the sender has a log entry, as those of a stock client have.
	Origin *Origin
	// HasNoOpen is copied to metadata.SetAttributes.
	HasNoOpen bool
	// PageSize is copied to metadata.FinishWrite and metadata.SetAttributes.
	PageSize uint64
	// NeedsWriteLayout makes a deallocation fail with ErrDelay unless the client holds a write layout of the file.
	NeedsWriteLayout bool
}

// Coordinator serves one term of leadership. Its methods are safe for concurrent use.
type Coordinator struct {
	// Leader provides View, Clone, ReadIndex, Term and Context.
	*metastore.Leader
	// Units manages the storage units.
	Units *units.Manager
	// Healer replaces their replicas.
	Healer *healing.Healer

	config Config
	clock  runningClock
	// lastInheritedEvent is the sequence number of the last event of earlier terms.
	lastInheritedEvent uint64

	leases     sync.Map // From base.ClientID to *atomic.Int64: the last renewal, on clock.
	queue      rangelock.Table[string]
	holds      rangelock.Table[string]
	layerLocks rangelock.Table[string]
	// snapshotLocks precede layerLocks.
	snapshotLocks rangelock.Table[string]
	fenceCalls    singleflight.Group
	// relocationSlots bounds the memory of concurrent copies.
	relocationSlots *semaphore.Weighted

	clientVersions   clientVersions
	stockWaiters     waiterIndex
	contentionShards [contentionShardCount]contentionShard
}

// Begin checks the units' marks, logs the start of the term of leader, and raises older metadata to base.MinClusterVersion.
// leaderlessTime is how long this server has known no leader, for the event log. The caller then calls Run.
func Begin(config Config, leader *metastore.Leader, leaderlessTime time.Duration) (*Coordinator, error) {
	config.Units.SwapSeconds = config.Metrics.swapSeconds
	c := &Coordinator{
		Leader: leader, Units: units.NewManager(config.Units, leader),
		config: config, clock: runningClock{tickTime: time.Now()}, relocationSlots: semaphore.NewWeighted(maxRelocationCount),
	}
	c.Healer = healing.NewHealer(config.Units, leader, c.Units)
	if events := c.Clone().ListEvents(0); len(events) > 0 {
		c.lastInheritedEvent = events[len(events)-1].Sequence
	}
	err := c.Units.CheckMarks()
	if err != nil {
		return nil, err
	}
	_, err = metastore.ProposeWithHeader(leader, metadata.Header{Waited: leaderlessTime}, metadata.BeginTerm{Term: leader.Term(), Leader: config.Name})
	if previous := c.GetClusterVersion(); err == nil && previous < base.MinClusterVersion { // Every peer without that version is refused.
		config.Logger.Info("raising the version of old metadata", "previous_version", previous, "version", base.MinClusterVersion)
		_, err = metastore.Propose(leader, metadata.RaiseClusterVersion{Version: base.MinClusterVersion})
	}
	return c, err
}

// Run does the leader's background work until the term ends.
func (c *Coordinator) Run() {
	var group sync.WaitGroup
	for _, run := range []func(context.Context){c.Units.Run, c.Healer.Run, c.clock.runTicks, c.expireClients, c.reclaimFiles, c.addResolutionJobs, c.drainUnits, c.runRebalance, c.cleanUpLayers, c.finishTransfers, c.reportEvents} {
		group.Go(func() { run(c.Context()) })
	}
	group.Wait()
}

// Propose replicates a command that touches no file data, such as a change of the
// namespace or of a client's state. request may be zero.
func Propose[R any](c *Coordinator, request metadata.RequestID, command metadata.Command[R]) (R, error) {
	return metastore.ProposeWithHeader(c.Leader, metadata.Header{Request: request}, command)
}

// Query returns the results of query on the leader's state; see metastore.Store.View.
func Query[R any](c *Coordinator, query func(*metadata.State) (R, error)) (result R, err error) {
	c.View(func(state *metadata.State) { result, err = query(state) })
	return result, err
}

// GetClient returns the client with the given id.
func (c *Coordinator) GetClient(id base.ClientID) (metadata.Client, error) {
	return Query(c, func(state *metadata.State) (metadata.Client, error) { return state.GetClient(id) })
}

func (c *Coordinator) getFile(id base.FileID) (metadata.File, error) {
	return Query(c, func(state *metadata.State) (metadata.File, error) { return state.GetFile(id) })
}

// logFailure reports the failure of background work, which is retried later.
func (c *Coordinator) logFailure(message string, err error, attributes ...any) {
	if err != nil && c.Context().Err() == nil {
		c.config.Logger.Warn(message, append(attributes, "error", err)...)
	}
}
