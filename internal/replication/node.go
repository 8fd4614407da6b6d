package replication

import (
	"cmp"
	"context"
	"crypto/tls"
	"errors"
	"fmt"
	"log/slog"
	"math/rand/v2"
	"net"
	"path/filepath"
	"slices"
	"sync/atomic"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/prometheus/client_golang/prometheus"
	pb "go.etcd.io/raft/v3/raftpb"
	"golang.org/x/sync/errgroup"

	"github.com/fencefs/fencefs/internal/base"
)

const (
	defaultSnapshotLogBytes   = 64 << 20
	defaultRetainedEntryCount = 20_000
	eventQueueLength          = 1024
	writeQueueLength          = maxPendingWriteCount
)

// Config configures Open.
type Config struct {
	// Name is this server's Member.Name.
	Name string
	// Peers lists all servers, including this one. Bootstrap founds a cluster once
	// all of them run with the same list. Afterwards the membership is
	// replicated, and Peers only tells this server where to find the others.
	Peers        []Member
	StateMachine StateMachine
	// DataDirectory receives the subdirectories "log" and "snapshots".
	DataDirectory string
	// RuntimeDirectory receives the Proof. It must survive a process restart,
	// and must not be backed up or restored with DataDirectory.
	RuntimeDirectory string

	// Listener accepts TCP connections from other servers. Run closes it.
	Listener net.Listener
	// Dial defaults to a net.Dialer, and DialForSnapshot to Dial.
	Dial, DialForSnapshot func(ctx context.Context, network, address string) (net.Conn, error)
	// ServerTLS must accept only servers' certificates, and ClientTLS only that of peerName.
	ServerTLS *tls.Config
	ClientTLS func(peerName string) *tls.Config

	// Logger and Metrics may be nil.
	Logger  *slog.Logger
	Metrics prometheus.Registerer

	// InitialTerm restores a backup: a server with an empty disk founds a cluster from its
	// preloaded StateMachine and that state's history, whose leaders have higher terms.
	// It has no effect on a cluster that exists.
	InitialTerm base.Term
	// SnapshotLogBytes and RetainedEntryCount override defaults; see CoreConfig.
	SnapshotLogBytes   uint64
	RetainedEntryCount uint64
	// DropUnsynced keeps unsynced log writes in the process, so that killing it
	// loses them as a power loss would. It is for fault tests and gains nothing else.
	DropUnsynced bool
	// BeforeSync, unless it is nil, precedes each sync of the log. It is for fault tests.
	BeforeSync func()
	// LogFS, unless it is nil, holds the log instead of DataDirectory, and DropUnsynced has no effect.
	LogFS vfs.FS
	// Random decides the election timeouts. The default has a random seed.
	Random *rand.Rand
}

// Node is one running server.
//
// One goroutine owns the Core and runs queued events on it. All events that
// arrive while it is busy are handled before the next Advance, which is what
// batches proposals and reads. A second goroutine stores Writes, all pending
// ones under one sync, so a slow disk delays neither heartbeats nor reads.
type Node struct {
	core       *Core
	log        *logStore
	snapshots  snapshotStore
	transport  *transport
	metrics    *metrics
	beforeSync func()

	events  chan func() error
	writes  chan []*Write
	stopped chan struct{}
	tasks   *errgroup.Group

	// heldWrites wait for the next awaited Write or tick, which saves the writer a wake-up per commit.
	heldWrites []*Write
	// lastLeaderTime is when this server last led or heard a leader, or was opened.
	lastLeaderTime time.Time

	// Only the Core's goroutine stores these.
	status        atomic.Pointer[Status]
	leaderState   atomic.Pointer[leaderState]
	committedMark atomic.Pointer[base.Mark]
	round         atomic.Uint64
}

// Open restores config.StateMachine from disk. The caller must then call Run.
func Open(config Config) (*Node, error) {
	selfIndex := slices.IndexFunc(config.Peers, func(peer Member) bool { return peer.Name == config.Name })
	if selfIndex < 0 {
		return nil, fmt.Errorf("server %q is not in its own list of peers", config.Name)
	}
	config.Logger = cmp.Or(config.Logger, slog.New(slog.DiscardHandler))
	n := &Node{
		events: make(chan func() error, eventQueueLength), writes: make(chan []*Write, writeQueueLength),
		stopped: make(chan struct{}), lastLeaderTime: time.Now(), beforeSync: config.BeforeSync,
	}
	var err error
	if n.snapshots, err = openSnapshotStore(filepath.Join(config.DataDirectory, "snapshots")); err != nil {
		return nil, err
	}
	if n.log, err = openLogStore(config); err != nil {
		return nil, err
	}
	diskID, err := n.log.loadDiskID()
	if err == nil {
		err = n.loadCore(config)
	}
	if err != nil {
		return nil, errors.Join(fmt.Errorf("load %s: %w", config.DataDirectory, err), n.log.close())
	}
	n.transport = newTransport(config, config.Peers[selfIndex], diskID, n.snapshots, n)
	n.leaderState.Store(&leaderState{changed: make(chan struct{})})
	n.publishStatus()
	n.metrics = newMetrics(config.Metrics, n.Status)
	return n, nil
}

func (n *Node) loadCore(config Config) error {
	disk, err := n.log.loadState()
	if err != nil {
		return err
	}
	n.core, err = NewCore(CoreConfig{
		Name: config.Name, Peers: config.Peers, StateMachine: config.StateMachine, InitialTerm: config.InitialTerm,
		SnapshotLogBytes:   cmp.Or(config.SnapshotLogBytes, defaultSnapshotLogBytes),
		RetainedEntryCount: cmp.Or(config.RetainedEntryCount, defaultRetainedEntryCount),
		OpenSnapshot:       n.snapshots.openState,
		ObserveCommit:      func(mark base.Mark) { n.committedMark.Store(&mark) },
		Random:             cmp.Or(config.Random, rand.New(rand.NewPCG(rand.Uint64(), rand.Uint64()))),
		Logger:             config.Logger,
	}, disk, n.log.proofs.load())
	return err
}

// Run serves until ctx ends, and then returns nil, or until the disk fails.
func (n *Node) Run(ctx context.Context) error {
	n.tasks, ctx = errgroup.WithContext(ctx)
	n.tasks.Go(func() error { return n.runWriter(ctx) })
	n.tasks.Go(func() error { return n.transport.acceptConnections(ctx) })
	n.tasks.Go(func() error {
		defer close(n.stopped)
		return n.runCore(ctx)
	})
	err := n.tasks.Wait()
	n.transport.goroutines.Wait()
	return errors.Join(err, n.log.close())
}

func (n *Node) runCore(ctx context.Context) (err error) {
	ticks := make(chan struct{})
	n.tasks.Go(func() error { return runTicker(ctx, ticks) })
	for err == nil {
		select {
		case <-ctx.Done():
			return nil
		case <-ticks:
			n.core.Tick()
			n.releaseWrites()
			n.publishStatus()
		case event := <-n.events:
			err = event()
		}
		for count := len(n.events); count > 0 && err == nil; count-- {
			err = (<-n.events)()
		}
		if err == nil {
			err = n.advanceCore(ctx)
		}
	}
	return err
}

func (n *Node) advanceCore(ctx context.Context) error {
	startTime := time.Now()
	output, err := n.core.Advance()
	n.core.AddWorkTime(time.Since(startTime))
	if err != nil {
		return err
	}
	n.round.Store(uint64(n.core.GetRound())) // Before the messages of the previous round are sent.
	n.transport.recordHeartbeats(output.Messages, n.core.isRaftLeader())
	n.publishLeader(ctx)
	for _, message := range output.Messages {
		if message.Raft.GetType() == pb.MsgSnap {
			n.startSnapshotTransfer(ctx, message)
		} else {
			n.transport.sendMessage(ctx, message)
		}
	}
	if n.heldWrites = append(n.heldWrites, output.Writes...); slices.ContainsFunc(output.Writes, (*Write).isAwaited) {
		n.releaseWrites()
	}
	if output.Snapshot != nil {
		n.tasks.Go(func() error { return n.saveSnapshot(output.Snapshot) })
	}
	return nil
}

// releaseWrites must not block: the writer may be waiting for space in n.events. If its queue is full, the next tick retries.
func (n *Node) releaseWrites() {
	if len(n.heldWrites) == 0 {
		return
	}
	select {
	case n.writes <- n.heldWrites:
		n.heldWrites = nil
	default:
	}
}

func (n *Node) runWriter(ctx context.Context) error {
	for {
		var writes []*Write
		select {
		case <-ctx.Done():
		case writes = <-n.writes:
		}
		for range len(n.writes) {
			writes = append(writes, <-n.writes...)
		}
		if isCanceled(ctx) {
			return nil
		}
		if err := n.storeWrites(writes); err != nil {
			return fmt.Errorf("write the replication log: %w", err)
		}
		n.postEvent(func() error { return n.completeWrites(writes) })
	}
}

func isCanceled(ctx context.Context) bool { return ctx.Err() != nil }

func (n *Node) storeWrites(writes []*Write) error {
	mustSync := slices.ContainsFunc(writes, func(write *Write) bool { return write.MustSync })
	if mustSync {
		defer prometheus.NewTimer(n.metrics.syncSeconds).ObserveDuration()
		if n.beforeSync != nil {
			n.beforeSync()
		}
	}
	return n.log.storeWrites(writes, mustSync)
}

func (n *Node) completeWrites(writes []*Write) error {
	for _, write := range writes {
		if err := n.core.CompleteWrite(write); err != nil {
			return err
		}
		if write.Snapshot != nil {
			n.tasks.Go(func() error { return n.snapshots.removeBefore(write.Snapshot.GetMetadata().GetIndex()) })
		}
	}
	return nil
}

func (n *Node) saveSnapshot(task *SnapshotTask) error {
	timer := prometheus.NewTimer(prometheus.ObserverFunc(n.metrics.snapshotSeconds.Set))
	size, err := n.snapshots.saveState(task.Mark, task.State)
	if err != nil {
		return fmt.Errorf("save snapshot %d: %w", task.Mark.Index, err)
	}
	timer.ObserveDuration()
	n.metrics.snapshotBytes.Set(float64(size))
	n.postAction(func() { n.core.CompleteSnapshot(task, size) })
	return nil
}

func (n *Node) startSnapshotTransfer(ctx context.Context, message Message) {
	n.tasks.Go(func() error {
		mark, _ := IdentifySnapshot(message.Raft.GetSnapshot()) // The Core has encoded or decoded it.
		err := n.transport.sendSnapshot(ctx, message, mark)
		n.postAction(func() {
			if errors.Is(err, errSnapshotDamaged) {
				n.core.ReportSnapshotDamaged(mark)
			}
			n.core.ReportSnapshotSent(message.To, err == nil)
		})
		return nil
	})
}

func (n *Node) receiveMessage(message Message) {
	n.postAction(func() {
		if isLeaderMessage(message.Raft) && n.core.AcceptsSender(message) {
			n.lastLeaderTime = time.Now()
		}
		n.core.Step(message)
	})
}

func (n *Node) acceptsSender(ctx context.Context, message Message) bool {
	isAccepted, _ := callCore(ctx, n, func(complete func(bool, error)) { complete(n.core.AcceptsSender(message), nil) })
	return isAccepted
}

func (n *Node) reportConnected(peer MemberID) {
	n.postAction(func() { n.core.ReportConnected(peer) })
}

func (n *Node) reportDisconnected(peer MemberID) {
	n.postAction(func() { n.core.ReportDisconnected(peer) })
}

// postEvent queues event for the Core's goroutine. An error from event stops the Node.
func (n *Node) postEvent(event func() error) {
	select {
	case n.events <- event:
	case <-n.stopped:
	}
}

func (n *Node) postAction(action func()) { n.postEvent(func() error { action(); return nil }) }

// callCore runs start on the Core's goroutine and waits until complete is called.
func callCore[Result any](ctx context.Context, n *Node, start func(complete func(Result, error))) (Result, error) {
	return startCoreCall(ctx, n, start)()
}

// startCoreCall is callCore in two parts. Calls run in the order in which they were started.
func startCoreCall[Result any](ctx context.Context, n *Node, start func(complete func(Result, error))) (wait func() (Result, error)) {
	var result, zero Result
	completed := make(chan error, 1)
	n.postAction(func() {
		start(func(value Result, err error) {
			result = value
			completed <- err
		})
	})
	return func() (Result, error) {
		select {
		case err := <-completed:
			return result, err
		case <-n.stopped:
			return zero, ErrStopped
		case <-ctx.Done():
			if len(completed) > 0 { // A request can complete and end the term in one step.
				err := <-completed
				return result, err
			}
			return zero, context.Cause(ctx)
		}
	}
}

func (n *Node) publishStatus() {
	n.status.Store(new(n.core.Status()))
	n.transport.updatePeers(n.core.ListPeers()...)
	n.transport.members.Store(new(n.core.members))
}

// Status returns a view that is at most TickInterval old. The caller must not modify it.
func (n *Node) Status() Status { return *n.status.Load() }

// TrustDisk is the operator's override for a server in RoleRecovering; see Core.TrustDisk.
func (n *Node) TrustDisk(ctx context.Context) error {
	_, err := callCore(ctx, n, func(complete func(struct{}, error)) { complete(struct{}{}, n.core.TrustDisk()) })
	return err
}
