package simulation

import (
	"errors"
	"slices"
	"time"

	"github.com/fencefs/fencefs/internal/base"
	"github.com/fencefs/fencefs/internal/metadata"
	"github.com/fencefs/fencefs/internal/mutation"
	"github.com/fencefs/fencefs/internal/replication"
)

// recallTimeout is far below the product's, so that live hosts are often fenced too.
const recallTimeout = 300 * time.Millisecond

// maxClockJump bounds the change of a leader's wall clock, in either direction, between two commands.
const maxClockJump = 24 * time.Hour

// leader models the coordinator of one term.
type leader struct {
	*process
	server    *server
	term      base.Term
	state     *metadata.State
	managers  []*unitManager // Indexed like simulation.units.
	heldFiles map[base.FileID]bool
	// recallTimes holds when each layout, as of its stateid, was first recalled.
	recallTimes map[metadata.StateID]time.Duration
	isServing   bool
	hasSwapped  bool
}

func startLeader(v *server, term base.Term) *leader {
	v.record("election", v.name, term)
	if v.isForeign() {
		v.reportFailure("%s leads with a log from before the restore", v.name)
	}
	l := &leader{
		process: v.startProcess(), server: v, term: term, state: v.machine.state,
		heldFiles: make(map[base.FileID]bool), recallTimes: make(map[metadata.StateID]time.Duration),
	}
	l.startTask(func(t *task) {
		if !l.checkMarks(t) {
			return
		}
		t.retry(func() error { return submit(l, t, metadata.BeginTerm{Term: term, Leader: v.name}) })
		t.retry(func() error { return l.bootstrap(t) })
		for _, u := range l.units {
			l.managers = append(l.managers, startUnitManager(l, u))
		}
		l.isServing = true
		l.runOperator(t)
	})
	return l
}

func (l *leader) bootstrap(t *task) error {
	if l.state.IsBootstrapped() {
		return nil
	}
	for _, u := range l.units[len(l.state.ListUnits()):] {
		if err := submit(l, t, u.newAddCommand()); err != nil {
			return err
		}
	}
	return submit(l, t, metadata.CompleteBootstrap{})
}

func (l *leader) isCurrent() bool {
	term, isLeader := l.server.replica.Core().LeaderTerm()
	return isLeader && term == l.term
}

// callCore starts an operation of the Raft core within the leader's term, and waits for its outcome.
func (l *leader) callCore(t *task, begin func(*replication.Core, func(any, error))) (any, error) {
	if !l.isCurrent() {
		return nil, replication.ErrNotLeader
	}
	return await(t, 2*livenessTimeout, func(complete func(any, error)) {
		begin(l.server.replica.Core(), complete)
		l.server.process.runAfter(0, l.server.advance)
	})
}

func (l *leader) readIndex(t *task) error {
	_, err := l.callCore(t, func(core *replication.Core, complete func(any, error)) {
		core.ReadIndex(func(err error) { complete(nil, err) })
	})
	return err
}

// propose replicates command. If it conflicts, the holders are recalled and the requester tries again later.
func propose[R any](l *leader, t *task, request metadata.RequestID, command metadata.Command[R]) (result R, err error) {
	wallTime := l.now + l.drawDuration(maxClockJump) - maxClockJump/2
	entry := metadata.Encode(metadata.Header{Time: metadata.Timestamp(wallTime), Request: request}, command)
	untyped, err := l.callCore(t, func(core *replication.Core, complete func(any, error)) { core.Propose(entry, complete) })
	if err != nil {
		return result, err
	}
	applied := untyped.(outcome)
	l.record("command", l.name, commandName{command}, command, applied.result, applied.err)
	if conflicts, ok := errors.AsType[*metadata.ConflictError](applied.err); ok {
		for _, conflict := range conflicts.Conflicts {
			l.recall(conflict)
		}
	}
	result, _ = applied.result.(R)
	return result, applied.err
}

// submit proposes a command of the leader's own.
func submit[R any](l *leader, t *task, command metadata.Command[R]) error {
	_, err := propose(l, t, metadata.RequestID{}, command)
	return err
}

func (l *leader) recall(conflict metadata.Conflict) {
	layout := conflict.Layout
	if layout.Revoked {
		return
	}
	if _, found := l.recallTimes[layout.StateID]; !found {
		l.recallTimes[layout.StateID] = l.now
	}
	if l.now-l.recallTimes[layout.StateID] < recallTimeout {
		holder := l.hosts[slices.IndexFunc(l.hosts, func(h *host) bool { return h.name == layout.Host })].client
		l.send(holder.process, func() { holder.enqueueRecall(recall{layout.File, conflict.Range}) })
		return
	}
	l.startTask(func(t *task) {
		if submit(l, t, metadata.BeginFence{Key: layout.Key, Cause: "recall timeout"}) == nil {
			l.record("fence after recall timeout", layout.Key)
			l.injectFaultSoon(0.1)
		}
	})
}

// holdFile excludes other grants, frees and mediated I/O on file until release (safety rule 5).
func (l *leader) holdFile(t *task, file base.FileID) (release func()) {
	for l.heldFiles[file] && l.DisabledProtection != mutation.HoldMediatedRange {
		t.sleep(t.drawDuration(retryInterval))
	}
	l.heldFiles[file] = true
	return func() { delete(l.heldFiles, file) }
}

func (l *leader) confirmKey(t *task, key base.Key) error {
	if err := l.readIndex(t); err != nil {
		return err
	}
	if _, isLive := l.state.FindKeyHolder(key); !isLive {
		l.record("fenced key registered but not confirmed", key)
		return metadata.ErrFenced
	}
	return nil
}

func (l *leader) writeBlock(t *task, request metadata.RequestID, command metadata.PrepareWrite, data *write) error {
	defer l.holdFile(t, command.File)()
	extents, err := propose(l, t, request, command)
	if err != nil {
		return err
	}
	l.injectFaultSoon(0.02)
	return l.getManager(extents[0].Unit).writeAndSettle(t, extents[0].StorageRange(), data)
}

func (l *leader) readBlock(t *task, address blockAddress) (*write, error) {
	defer l.holdFile(t, address.file)()
	if err := l.readIndex(t); err != nil {
		return nil, err
	}
	_, extents, err := l.state.MapRead(address.file, address.getRange())
	if err != nil || extents[0].State == base.NoneData {
		return nil, err
	}
	return l.getManager(extents[0].Unit).initiator.readBlock(t, extents[0].Storage)
}

func (l *leader) getManager(id base.UnitID) *unitManager { return l.managers[id-1] }
