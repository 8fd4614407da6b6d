package units

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"math"
	"slices"
	"sync"
	"time"

	"github.com/fencefs/fencefs/internal/base"
	"github.com/fencefs/fencefs/internal/iscsi/initiator"
	"github.com/fencefs/fencefs/internal/metadata"
	"github.com/fencefs/fencefs/internal/scsi"
	"github.com/fencefs/fencefs/internal/server/metastore"
)

// A third-party target issues no flush receipts. After its restart, each host with a write layout on it presents
// the checksums of its latest saved writes instead, and the leader reads those sectors (safety rule 13). Until
// all match, the unit takes no stamp and admits no host, so an old disk does not make the right one look old.

var errTargetRestarted = errors.New("the target has restarted, and its writers have not shown that its disk is current")

// targetWait is that wait during one session, and so for one disk.
type targetWait struct {
	session *initiator.Session

	mutex sync.Mutex
	// endedCounts has, for each key whose writes the disk has, the EndedLayoutCount when it presented them.
	endedCounts map[base.Key]uint64
	// verifiedLayouts had ended or were revoked when their hosts presented writes that the disk has.
	verifiedLayouts map[layoutID]bool
	// oldKeys have presented a write that the disk lacks, and that nobody else can have replaced.
	oldKeys   map[base.Key]bool
	isTrusted bool
}

type layoutID struct {
	key  base.Key
	file base.FileID
}

// detectRestart precedes every registration in a new session, since that would raise the generation again.
func (l *link) detectRestart(ctx context.Context, session *initiator.Session, unit metadata.Unit) error {
	if unit.Target.Generation == 0 || unit.Target.HasRestarted {
		return nil
	}
	generation, err := session.ReadGeneration(ctx)
	if err == nil && generation < unit.Target.Generation {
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
	if unit.Target.HasRestarted {
		err = l.runTargetWait(ctx, session)
	}
	if err = errors.Join(err, session.Register(ctx, 0)); err != nil {
		return err
	}
	generation, err := session.ReadGeneration(ctx)
	if err == nil {
		_, err = metastore.Propose(l.leader, metadata.ResumeTarget{Unit: l.id, Generation: generation})
	}
	return err
}

func (l *link) runTargetWait(ctx context.Context, session *initiator.Session) (err error) {
	w := &targetWait{session: session, endedCounts: map[base.Key]uint64{}, verifiedLayouts: map[layoutID]bool{}, oldKeys: map[base.Key]bool{}}
	l.targetWait.Store(w)
	defer l.targetWait.Store(nil)
	waitErr := l.leader.WaitUntil(ctx, pollInterval, func() bool {
		l.deferFences(ctx)
		awaited, _ := l.listTargetWriters(w)
		err = session.ExecuteRetrying(ctx, &initiator.Command{CDB: scsi.NewTestUnitReady()}) // An idle session would not notice another restart.
		return err != nil || len(awaited) == 0
	})
	return errors.Join(waitErr, err)
}

// listUnverifiedLayouts returns the layouts that w awaits. Those that have not ended have the highest Number.
func (l *link) listUnverifiedLayouts(w *targetWait) (layouts []metadata.EndedLayout) {
	l.leader.View(func(state *metadata.State) {
		unit, _ := state.GetUnit(l.id)
		layouts = slices.Clone(unit.Target.UnstampedLayouts)
		for _, layout := range state.ListWitnessLayouts(l.id) {
			layouts = append(layouts, metadata.EndedLayout{Host: layout.Host, Key: layout.Key, File: layout.File, Number: math.MaxUint64})
		}
	})
	w.mutex.Lock()
	defer w.mutex.Unlock()
	return slices.DeleteFunc(layouts, func(layout metadata.EndedLayout) bool {
		endedCount, hasPresented := w.endedCounts[layout.Key]
		return w.isTrusted || hasPresented && layout.Number > endedCount || w.verifiedLayouts[layoutID{layout.Key, layout.File}] && !w.oldKeys[layout.Key]
	})
}

// listTargetWriters returns the sorted hosts that w awaits, and those of them that have shown the disk to be old.
func (l *link) listTargetWriters(w *targetWait) (awaited, refuting []string) {
	layouts := l.listUnverifiedLayouts(w)
	w.mutex.Lock()
	defer w.mutex.Unlock()
	for _, layout := range layouts {
		if awaited = append(awaited, layout.Host); w.oldKeys[layout.Key] {
			refuting = append(refuting, layout.Host)
		}
	}
	return slices.Compact(slices.Sorted(slices.Values(awaited))), slices.Compact(slices.Sorted(slices.Values(refuting)))
}

func (m *Manager) findTargetWait(id base.UnitID) (*link, *targetWait) {
	if l, found := m.links.find(id); found {
		return l, l.targetWait.Load()
	}
	return nil, nil
}

// ListRefutingHosts returns the sorted hosts that have presented a saved write which the disk of a third-party unit lacks.
func (m *Manager) ListRefutingHosts(id base.UnitID) (hosts []string) {
	if l, w := m.findTargetWait(id); w != nil {
		_, hosts = l.listTargetWriters(w)
	}
	return hosts
}

// trustTarget ends the wait of a third-party unit, and reports whether there was one.
func (m *Manager) trustTarget(ctx context.Context, id base.UnitID) (wasWaiting bool, err error) {
	_, w := m.findTargetWait(id)
	if w == nil {
		return false, nil
	}
	w.mutex.Lock()
	w.isTrusted = true
	w.mutex.Unlock()
	m.leader.NotifyChange()
	err = m.leader.WaitUntil(ctx, pollInterval, func() bool { // The trust outlasts a failover only once it is logged.
		_, current := m.findTargetWait(id)
		unit, _, _ := m.getUnit(id)
		return !unit.Target.HasRestarted || current != w && w.session.Err() != nil
	})
	if unit, _, _ := m.getUnit(id); err == nil && unit.Target.HasRestarted {
		err = fmt.Errorf("%w: the session to %s has ended; repeat the command", metadata.ErrUnitUnavailable, unit.Name)
	}
	return true, err
}

// AwaitsSavedWrites reports whether a third-party unit waits for VerifySavedWrites of key.
func (m *Manager) AwaitsSavedWrites(key base.Key) bool {
	return slices.ContainsFunc(m.links.list(), func(l *link) bool {
		w := l.targetWait.Load()
		if w == nil {
			return false
		}
		w.mutex.Lock()
		defer w.mutex.Unlock()
		_, hasPresented := w.endedCounts[key]
		return !hasPresented && !w.oldKeys[key]
	})
}

// VerifySavedWrites compares all that client presents with each unit that waits.
func (m *Manager) VerifySavedWrites(client metadata.Client, presented []base.SavedWrites) (err error) {
	for _, l := range m.links.list() {
		if w := l.targetWait.Load(); w != nil {
			err = errors.Join(err, l.verifySavedWrites(w, client, presented))
		}
	}
	m.leader.NotifyChange()
	return err
}

// verifySavedWrites takes no difference under an earlier layout for evidence, since a later writer may have made it.
func (l *link) verifySavedWrites(w *targetWait, client metadata.Client, presented []base.SavedWrites) error {
	unit, _, _ := l.getUnit(l.id)
	isAwaited, isOld := map[layoutID]bool{}, false
	for _, layout := range l.listUnverifiedLayouts(w) {
		isAwaited[layoutID{layout.Key, layout.File}] = layout.Host == client.Host
	}
	var verified []layoutID
	for _, writes := range selectUnitWrites(presented, l.id) {
		id := layoutID{writes.Key, writes.File}
		if !isAwaited[id] {
			continue
		}
		isAwaited[id] = false // A later record of the layout has older writes, or none.
		switch hasWrites, err := l.hasSectors(w.session, writes.Sectors); {
		case err != nil:
			return fmt.Errorf("%w: %w", metadata.ErrUnitUnavailable, err)
		case hasWrites:
			verified = append(verified, id)
		case !writes.IsEarlier && writes.Key == client.Key:
			l.logger.Error("the target has returned without a saved write", "host", client.Host, "file", writes.File)
			isOld = true
		}
	}
	w.mutex.Lock()
	defer w.mutex.Unlock()
	for _, id := range verified {
		w.verifiedLayouts[id] = true
	}
	if isOld {
		w.oldKeys[client.Key] = true
	} else {
		w.endedCounts[client.Key] = unit.Target.EndedLayoutCount
	}
	return nil
}

// selectUnitWrites returns presented with only the sectors on unit id. Records without any come last, since they prove nothing.
func selectUnitWrites(presented []base.SavedWrites, id base.UnitID) []base.SavedWrites {
	var selected, empty []base.SavedWrites
	for _, writes := range presented {
		writes.Sectors = slices.DeleteFunc(slices.Clone(writes.Sectors), func(sector base.SavedSector) bool { return sector.Unit != id })
		if len(writes.Sectors) > 0 {
			selected = append(selected, writes)
		} else {
			empty = append(empty, writes)
		}
	}
	return append(selected, empty...)
}

// hasSectors reports whether the disk has sectors. It reads each block once. An unreadable one is no evidence.
func (l *link) hasSectors(session *initiator.Session, sectors []base.SavedSector) (bool, error) {
	readBlocks := NewBlockReader(l.leader.Context(), session)
	sectorsByBlock := map[base.DeviceOffset][]base.SavedSector{}
	for _, sector := range sectors {
		start := sector.Offset - sector.Offset%base.BlockSize
		sectorsByBlock[start] = append(sectorsByBlock[start], sector)
	}
	for _, start := range slices.Sorted(maps.Keys(sectorsByBlock)) {
		block, err := readBlocks(base.NewRange(start, base.BlockSize))
		if err != nil && !scsi.IsRejection(err) {
			return false, err
		}
		isMissing := func(sector base.SavedSector) bool {
			index := (sector.Offset - start) / base.SectorSize
			return base.ComputeSectorChecksum(block[index*base.SectorSize:][:base.SectorSize]) != sector.Checksum
		}
		if err == nil && slices.ContainsFunc(sectorsByBlock[start], isMissing) {
			return false, nil
		}
	}
	return true, nil
}

// WaitForStamps waits briefly for the stamps after which units ids no longer need the hosts whose write layouts of file have ended.
func (m *Manager) WaitForStamps(ctx context.Context, file base.FileID, ids []base.UnitID) {
	deadline := time.Now().Add(failureTimeout)
	for _, id := range ids {
		unit, _, _ := m.getUnit(id)
		if !slices.ContainsFunc(unit.Target.UnstampedLayouts, func(ended metadata.EndedLayout) bool { return ended.File == file }) {
			continue
		}
		ctx, cancel := context.WithDeadline(ctx, deadline)
		m.leader.NotifyChange()
		_ = m.leader.WaitUntil(ctx, pollInterval, func() bool { // Without the stamp, a restart of the target needs the host.
			current, _, _ := m.getUnit(id)
			layouts := current.Target.UnstampedLayouts
			return len(layouts) == 0 || layouts[0].Number > unit.Target.EndedLayoutCount || current.Status != metadata.UnitInService
		})
		cancel()
	}
}
