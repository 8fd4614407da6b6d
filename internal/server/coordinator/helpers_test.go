package coordinator

import (
	"bytes"
	"cmp"
	"context"
	"crypto/tls"
	"log/slog"
	"net"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/fencefs/fencefs/internal/base"
	"github.com/fencefs/fencefs/internal/config"
	"github.com/fencefs/fencefs/internal/iscsi/initiator"
	"github.com/fencefs/fencefs/internal/metadata"
	"github.com/fencefs/fencefs/internal/pki"
	"github.com/fencefs/fencefs/internal/require"
	"github.com/fencefs/fencefs/internal/scsi"
	"github.com/fencefs/fencefs/internal/server/metastore"
	"github.com/fencefs/fencefs/internal/server/metastore/metastoretest"
	"github.com/fencefs/fencefs/internal/server/units"
	"github.com/fencefs/fencefs/internal/testcluster"
	"github.com/fencefs/fencefs/internal/unit/control"
)

const (
	unitSize = 256 << 20
	fileSize = 64 << 20
	// shortTimeout is for a timeout that a test waits for. All others last an hour.
	shortTimeout = 50 * time.Millisecond
)

var firstBlock = base.FileRange{End: base.BlockSize}

// localLog commits every proposal at once.
type localLog struct {
	store *metastore.Store
	term  base.Term
	ctx   context.Context
	// isPartitioned makes the leader lose its quorum without learning of it.
	isPartitioned atomic.Bool
	isReadBlocked atomic.Bool            // It has that effect only on ReadIndex.
	rounds        sync.RWMutex           // Locked to delay commits.
	onApply       atomic.Pointer[func()] // Follows each command.
	mutex         sync.Mutex
	queue         []func()
}

func (l *localLog) Term() base.Term          { return l.term }
func (l *localLog) Context() context.Context { return l.ctx }

func (l *localLog) ReadIndex(context.Context) error { return l.waitForQuorum(l.isReadBlocked.Load()) }

func (l *localLog) waitForQuorum(isBlocked bool) error {
	if isBlocked || l.isPartitioned.Load() {
		<-l.ctx.Done()
	}
	return l.ctx.Err()
}

// StartProposal only queues command. A wait applies the queue, as one Raft round would.
func (l *localLog) StartProposal(_ context.Context, command []byte) func() (any, error) {
	var result any
	l.mutex.Lock()
	defer l.mutex.Unlock()
	l.queue = append(l.queue, func() { result = l.store.Apply(command)[0] })
	return func() (any, error) {
		l.rounds.RLock()
		defer l.rounds.RUnlock()
		l.mutex.Lock()
		// onApply sets isPartitioned under the mutex, so no round that follows it commits.
		if l.isPartitioned.Load() || l.ctx.Err() != nil {
			l.mutex.Unlock()
			return nil, l.waitForQuorum(true)
		}
		defer l.mutex.Unlock()
		for ; len(l.queue) > 0; l.queue = l.queue[1:] {
			l.queue[0]()
			if callback := l.onApply.Load(); callback != nil {
				(*callback)()
			}
		}
		return result, nil
	}
}

func (l *localLog) countQueued() int {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	return len(l.queue)
}

// fixture is a coordinator in this process over real unit processes. The test plays the clients.
type fixture struct {
	*Coordinator
	t       *testing.T
	cluster *testcluster.Cluster
	log     *localLog
	endTerm func()
	// witnesses outlasts a term.
	witnesses metastoretest.Witnesses

	recallMutex sync.Mutex
	recalls     []Recall
	recallError error // The clients' answer.
}

func newFixture(t *testing.T, options testcluster.Options, configure func(*Config)) *fixture {
	return newFixtureWithState(t, options, configure, metadata.NewState())
}

func newFixtureWithState(t *testing.T, options testcluster.Options, configure func(*Config), state *metadata.State) *fixture {
	t.Parallel()
	options.ServerCount, options.UnitCount, options.UnitSize = 1, max(options.UnitCount, 1), cmp.Or(options.UnitSize, unitSize)
	options.ConfigureUnit = func(unit *config.Unit) { unit.FaultResidueSize = 16 << 20 }
	f := &fixture{t: t, cluster: testcluster.Open(t, options)}
	for _, node := range f.cluster.Units {
		f.check(node.Start())
	}
	settings := config.NewServer()
	f.check(config.Load(f.cluster.Servers[0].ConfigPath, &settings))
	credentials, err := pki.LoadCredentials(settings.CredentialsFile)
	f.check(err)
	logger := slog.New(slog.NewTextHandler(t.Output(), nil))
	coordinatorConfig := Config{
		LeaseTime: time.Hour, RecallTimeout: time.Hour, IdleFenceTimeout: time.Hour, MaxWait: testcluster.Timeout,
		Recaller: f, Logger: logger, Metrics: NewMetrics(nil),
		Units: units.Config{
			Dial: new(net.Dialer).DialContext, Secret: []byte("secret"), SuspendTimeout: time.Hour, DownTimeout: time.Hour, Logger: logger,
			NewTLSConfig: func(name string) *tls.Config { return credentials.NewClientConfig(pki.RoleUnit, name) },
		},
	}
	if configure != nil {
		configure(&coordinatorConfig)
	}
	f.beginTerm(coordinatorConfig, state)
	f.check(f.Units.AddInitialUnits(t.Context(), settings.Units))
	for _, unit := range f.Clone().ListUnits() {
		f.waitForUnitStatus(unit.ID, metadata.UnitInService)
	}
	f.waitForArchive()
	return f
}

// waitForArchive returns once every member has all of the archive, if that is active, so that only the test's own requests write to one.
func (f *fixture) waitForArchive() {
	f.t.Helper()
	f.waitUntil("the archive has all its members", func(state *metadata.State) bool {
		allUnits := state.ListUnits()
		isLabeled := !slices.ContainsFunc(allUnits, func(unit metadata.Unit) bool {
			return unit.Archive.Zeroing.CompletedIndex < state.GetArchive().FirstIndex
		})
		members := slices.DeleteFunc(slices.Clone(allUnits), func(unit metadata.Unit) bool { return !unit.Archive.IsMember })
		return !state.IsArchiveActive() || isLabeled && len(members) >= min(len(allUnits), 3)
	})
	f.check(f.Units.RequestWholeArchive().Wait(f.t.Context()))
}

func newDefaultFixture(t *testing.T) *fixture { return newFixture(t, testcluster.Options{}, nil) }

// beginTerm replaces the coordinator with that of a new leader, whose copy of the metadata is state.
func (f *fixture) beginTerm(config Config, state *metadata.State) {
	ctx, cancel := context.WithCancel(f.t.Context())
	f.log = &localLog{store: metastore.NewStore(state), term: state.Term() + 1, ctx: ctx}
	c, err := Begin(config, metastore.NewLeader(f.log.store, f.witnesses.Attach(f.log)), 0)
	f.check(err)
	var group sync.WaitGroup
	group.Go(c.Run)
	f.Coordinator, f.endTerm = c, func() { cancel(); group.Wait() }
	f.t.Cleanup(f.endTerm)
}

func (f *fixture) failOver() {
	f.endTerm()
	f.beginTerm(f.config, f.Clone())
}

func (f *fixture) RecallLayout(_ context.Context, recall Recall) error {
	f.recallMutex.Lock()
	defer f.recallMutex.Unlock()
	f.recalls = append(f.recalls, recall)
	return f.recallError
}

func (f *fixture) listRecalls() []Recall {
	f.recallMutex.Lock()
	defer f.recallMutex.Unlock()
	return slices.Clone(f.recalls)
}

func (f *fixture) check(err error) {
	f.t.Helper()
	f.requireError(err, nil)
}

func (f *fixture) requireError(err, expected error) {
	f.t.Helper()
	require.ErrorIs(f.t, err, expected)
}

func (f *fixture) requireStatus(err error, expected scsi.Status) {
	f.t.Helper()
	if !scsi.HasStatus(err, expected) {
		f.t.Fatalf("error is %v, expected status %v", err, expected)
	}
}

func apply[R any](f *fixture, command metadata.Command[R]) R {
	f.t.Helper()
	result, err := metastore.Propose(f.Leader, command)
	f.check(err)
	return result
}

func (f *fixture) createFile(name string) base.FileID {
	return apply(f, metadata.CreateImage{Directory: metadata.RootID, Name: name, Size: fileSize, Shared: true}).ID
}

func (f *fixture) createImage() base.FileID {
	return apply(f, metadata.CreateImage{Directory: metadata.RootID, Name: "image", Size: fileSize}).ID
}

func (f *fixture) requireContents(file base.FileID, offset base.FileOffset, expected []byte) {
	f.t.Helper()
	buffer := bytes.Repeat([]byte{0xee}, len(expected))
	byteCount, _, err := f.ReadFile(f.t.Context(), file, offset, buffer)
	if f.check(err); !bytes.Equal(buffer[:byteCount], expected) {
		f.t.Fatalf("file %d has %d bytes %.16x... at offset %d, expected %d bytes %.16x...", file, byteCount, buffer, offset, len(expected), expected)
	}
}

func (f *fixture) waitUntil(description string, condition func(*metadata.State) bool) {
	f.t.Helper()
	testcluster.WaitUntil(f.t, description, func() bool { return condition(f.Clone()) })
}

func (f *fixture) waitForUnitStatus(id base.UnitID, expected metadata.UnitStatus) {
	f.t.Helper()
	f.waitUntil("the unit is "+expected.String(), func(state *metadata.State) bool {
		unit, _ := state.GetUnit(id)
		return unit.Status == expected
	})
}

// waitForReasons waits until count of the wait reasons of file contain text.
func (f *fixture) waitForReason(file base.FileID, text string) {
	f.t.Helper()
	testcluster.WaitUntil(f.t, text, func() bool { return strings.Count(strings.Join(f.ListWaitReasons(file), "\n"), text) == 1 })
}

// holdQueue makes the first unit hold data commands. It returns once start has caused one.
func (f *fixture) holdQueue(start func()) (release func()) {
	faults := control.FaultClient{MetricsURL: f.cluster.Units[0].MetricsURL}
	f.waitUntil("zeroing has ended", func(state *metadata.State) bool { return state.GetPoolSpace().Dirty == 0 })
	f.check(faults.SetFaults(f.t.Context(), control.Faults{IsQueueHeld: true}))
	start()
	testcluster.WaitUntil(f.t, "a command is held", func() bool {
		counters, err := faults.GetCounters(f.t.Context())
		return err == nil && counters.HeldCommandCount > 0
	})
	return func() { f.check(faults.SetFaults(f.t.Context(), control.Faults{})) }
}

func startAsync(run func() error) <-chan error {
	result := make(chan error, 1)
	go func() { result <- run() }()
	return result
}

func newBlock(value byte) []byte { return bytes.Repeat([]byte{value}, base.BlockSize) }

// host is a client with at most one attachment.
type host struct {
	*fixture
	metadata.Requester
	name    string
	key     base.Key
	session metadata.SessionID
}

func (f *fixture) addHost(name string) *host { return f.addClient(metadata.ClientIdentity{Host: name}) }

func (f *fixture) addStockHost(name string) *host {
	apply(f, metadata.PutHost{Name: name, Stock: true, InitiatorName: "iqn.2027-01.test:" + name})
	return f.addClient(metadata.ClientIdentity{Host: name, Stock: true})
}

func (f *fixture) addClient(identity metadata.ClientIdentity) *host {
	id := apply(f, metadata.ExchangeID{ClientIdentity: identity}).ID
	session := apply(f, metadata.CreateSession{Client: id, Host: identity.Host, Sequence: 1, SlotCount: 1})
	client, err := f.GetClient(id)
	f.check(err)
	return &host{fixture: f, Requester: metadata.Requester{Client: id}, name: identity.Host, key: client.Key, session: session.ID}
}

func (h *host) attachImage(image base.FileID) *host {
	h.Attachment = apply(h.fixture, metadata.AttachImage{Client: h.Client, File: image, Owner: "guest"}).ID
	return h
}

func (h *host) requestLayout(file base.FileID, mode base.IOMode, required base.FileRange) (metadata.Grant, error) {
	return h.GetLayout(h.t.Context(), metadata.RequestID{}, metadata.GetLayout{Requester: h.Requester, File: file, Mode: mode, Required: required})
}

func (h *host) getWriteLayout(file base.FileID, required base.FileRange) base.Extent {
	h.t.Helper()
	grant, err := h.requestLayout(file, base.IOModeReadWrite, required)
	h.check(err)
	return grant.Extents[0]
}

func (h *host) startLayoutRequest(file base.FileID, required base.FileRange) <-chan error {
	return startAsync(func() error {
		_, err := h.requestLayout(file, base.IOModeReadWrite, required)
		return err
	})
}

func (h *host) waitForRecall() (recall Recall) {
	h.t.Helper()
	testcluster.WaitUntil(h.t, "a recall to "+h.name, func() bool {
		return slices.ContainsFunc(h.listRecalls(), func(sent Recall) bool { recall = sent; return sent.Client == h.Client })
	})
	return recall
}

func (h *host) answerRecall() {
	h.t.Helper()
	_, err := h.ReturnLayout(h.t.Context(), metadata.RequestID{}, h.waitForRecall().NewReturn())
	h.check(err)
}

func (h *host) writeMediated(file base.FileID, segments ...Segment) error {
	return h.WriteFile(h.t.Context(), Requester{Requester: h.Requester}, file, segments)
}

// register logs in to the unit of extent and returns a function that writes the extent's first block.
func (h *host) register(extent base.Extent) (writeDirect func(value byte) error) {
	h.t.Helper()
	unit, err := h.GetDevice(h.t.Context(), h.Client, base.NewDeviceID(extent.Unit, h.key))
	h.check(err)
	record, _ := h.Clone().GetHost(h.name)
	login := h.Units.GetUnitLogin(unit, record, h.key)
	session, err := initiator.Login(h.t.Context(), login)
	h.check(err)
	h.t.Cleanup(session.Close)
	h.check(session.Register(h.t.Context(), h.key))
	return func(value byte) error {
		return session.ExecuteRetrying(h.t.Context(), &initiator.Command{CDB: scsi.NewWrite(extent.Storage.LBA(), base.BlockSize/base.SectorSize), Output: newBlock(value)})
	}
}
