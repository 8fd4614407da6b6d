package units

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"sync"
	"time"

	"github.com/fencefs/fencefs/internal/base"
	"github.com/fencefs/fencefs/internal/iscsi/initiator"
	"github.com/fencefs/fencefs/internal/metadata"
	"github.com/fencefs/fencefs/internal/scsi"
	"github.com/fencefs/fencefs/internal/server/metastore"
)

// After the restart of a third-party target, each host with a write layout on it presents the counter of its latest stamp, and
// the leader reads those and the logged ones back (safety rule 13). Until the disk has them all, the unit takes no stamp
// and admits no host, so an old disk does not make the right one look old.

var errTargetRestarted = errors.New("the target has restarted, and its writers have not shown that its disk is current")

// targetWait is that wait during one session, and so for one disk.
type targetWait struct {
	session *initiator.Session

	startTime time.Time
	// storedCounters has the slots that were read, by block. Only runTargetWait uses it.
	storedCounters map[uint32]base.FlushCounter

	mutex sync.Mutex
	// presented has the stamps of the heartbeats since startTime.
	presented map[uint32]metadata.FlushStamp
	// awaited are the sorted hosts whose stamps were not found in the latest check. The disk has an earlier stamp for those in refuting.
	awaited, refuting []string
	isTrusted         bool
}

// detectRestart precedes every registration in a new session, since that would raise the generation again.
// A refused restore has done that if it has left ProbeKey. Only a session that has outlasted it then excludes a restart.
func (l *link) detectRestart(ctx context.Context, session *initiator.Session, unit metadata.Unit) error {
	if unit.Target.Generation == 0 || unit.Target.HasRestarted {
		return nil
	}
	generation, err := session.ReadGeneration(ctx)
	var keys []base.Key
	if err == nil {
		keys, err = session.ReadKeys(ctx)
	}
	if err == nil && (generation < unit.Target.Generation || slices.Contains(keys, ProbeKey) && !l.hasLiveSession(ctx)) {
		_, err = metastore.Propose(l.leader, metadata.RecordTargetRestart{Unit: l.id})
	}
	return err
}

// waitForTargetWriters follows verifySession. It returns nil once the session may be used, and its generation is logged.
func (l *link) waitForTargetWriters(ctx context.Context, session *initiator.Session, isFenceSession bool) error {
	unit, _, err := l.getUnit(l.id)
	switch {
	case err != nil || !unit.ThirdParty || l.leader.GetClusterVersion() < base.ClusterVersion7:
		return err
	case unit.Target.HasRestarted && !isFenceSession:
		return errTargetRestarted
	case !isFenceSession || !unit.Target.HasRestarted && unit.Target.Generation != 0:
		return nil
	}
	if err = session.Register(ctx, ProbeKey); err != nil { // It permits the reads, and raises the generation above 0.
		return err
	}
	command := metadata.ResumeTarget{Unit: l.id}
	if unit.Target.HasRestarted {
		command.IsTrusted, err = l.runTargetWait(ctx, session)
		command.IsTrusted = command.IsTrusted && l.leader.GetClusterVersion() >= base.ClusterVersion8 // Before it, every resumption has that effect.
	}
	if err = errors.Join(err, session.Register(ctx, 0)); err != nil {
		return err
	}
	if command.Generation, err = session.ReadGeneration(ctx); err == nil {
		_, err = metastore.Propose(l.leader, command)
	}
	return err
}

func (l *link) runTargetWait(ctx context.Context, session *initiator.Session) (isTrusted bool, err error) {
	w := &targetWait{session: session, startTime: time.Now(), storedCounters: map[uint32]base.FlushCounter{}, presented: map[uint32]metadata.FlushStamp{}}
	l.targetWait.Store(w)
	defer l.targetWait.Store(nil)
	waitErr := l.leader.WaitUntil(ctx, pollInterval, func() bool {
		l.deferFences(ctx)
		if err = l.checkTargetWriters(ctx, w); err == nil {
			err = session.ExecuteRetrying(ctx, &initiator.Command{CDB: scsi.NewTestUnitReady()}) // An idle session would not notice another restart.
		}
		w.mutex.Lock()
		defer w.mutex.Unlock()
		isTrusted = w.isTrusted
		return err != nil || isTrusted || len(w.awaited) == 0
	})
	return isTrusted, errors.Join(waitErr, err)
}

// checkTargetWriters updates w.awaited and w.refuting. It lists the hosts before the counters, which precede a host's departure from that list.
func (l *link) checkTargetWriters(ctx context.Context, w *targetWait) error {
	unit, _, _ := l.getUnit(l.id)
	awaited, refuting := l.listSilentWitnesses(unit, w.startTime), []string(nil)
	unit, _, err := l.getUnit(l.id)
	l.leader.View(func(state *metadata.State) { awaited = append(awaited, state.ListUnstampedWriters(l.id)...) })
	w.mutex.Lock()
	for _, stamp := range w.presented {
		unit.Target.RaiseCounter(stamp)
	}
	w.mutex.Unlock()
	for _, slot := range unit.Target.Slots {
		stored, isRead := w.storedCounters[slot.Block]
		if !isRead && slot.Counter > 0 {
			if stored, err = w.session.ReadFlushStamp(ctx, getSlotOffset(unit, slot.Block)); scsi.IsRejection(err) {
				awaited, err = append(awaited, slot.Host), nil
				continue
			} else if err != nil {
				return err
			}
			w.storedCounters[slot.Block] = stored
		}
		if stored < slot.Counter {
			refuting = append(refuting, slot.Host)
		}
	}
	w.mutex.Lock()
	defer w.mutex.Unlock()
	w.awaited, w.refuting = sortNames(append(awaited, refuting...)), sortNames(refuting)
	return err
}

func sortNames(names []string) []string { return slices.Compact(slices.Sorted(slices.Values(names))) }

// recordStampWitness notes the receipt in a heartbeat of host, if the unit waits for it.
func (l *link) recordStampWitness(host string, receipt base.FlushReceipt) {
	w := l.targetWait.Load()
	if w == nil {
		return
	}
	unit, _, _ := l.getUnit(l.id)
	stamp, isAuthentic := l.config.decodeStamp(unit, host, receipt)
	w.mutex.Lock()
	defer w.mutex.Unlock()
	if isAuthentic && stamp.Counter > w.presented[stamp.Block].Counter {
		w.presented[stamp.Block] = stamp
	}
}

// listHosts returns the sorted hosts that w awaits, and those of them that have shown the disk to be old.
func (w *targetWait) listHosts() (awaited, refuting []string) {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	return w.awaited, w.refuting
}

func (m *Manager) findTargetWait(id base.UnitID) *targetWait {
	if l, found := m.links.find(id); found {
		return l.targetWait.Load()
	}
	return nil
}

// ListRefutingHosts returns the sorted hosts whose latest stamps the disk of a third-party unit lacks.
func (m *Manager) ListRefutingHosts(id base.UnitID) (hosts []string) {
	if w := m.findTargetWait(id); w != nil {
		_, hosts = w.listHosts()
	}
	return hosts
}

// trustTarget ends the wait of a third-party unit, and reports whether there was one.
func (m *Manager) trustTarget(ctx context.Context, id base.UnitID) (wasWaiting bool, err error) {
	w := m.findTargetWait(id)
	if w == nil {
		return false, nil
	}
	w.mutex.Lock()
	w.isTrusted = true
	w.mutex.Unlock()
	m.leader.NotifyChange()
	err = m.leader.WaitUntil(ctx, pollInterval, func() bool { // The trust outlasts a failover only once it is logged.
		current := m.findTargetWait(id)
		unit, _, _ := m.getUnit(id)
		return !unit.Target.HasRestarted || current != w && w.session.Err() != nil
	})
	if unit, _, _ := m.getUnit(id); err == nil && unit.Target.HasRestarted {
		err = fmt.Errorf("%w: the session to %s has ended; repeat the command", metadata.ErrUnitUnavailable, unit.Name)
	}
	return true, err
}
