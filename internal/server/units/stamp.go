package units

import (
	"context"
	"errors"
	"slices"

	"github.com/fencefs/fencefs/internal/base"
	"github.com/fencefs/fencefs/internal/extentio"
	"github.com/fencefs/fencefs/internal/metadata"
	"github.com/fencefs/fencefs/internal/server/metastore"
	"github.com/fencefs/fencefs/internal/server/reuselog"
	"github.com/fencefs/fencefs/internal/wait"
)

// keepStamp advances the stamp of a third-party unit every flushRecordInterval.
func (l *link) keepStamp(ctx context.Context) {
	for wait.Sleep(ctx, flushRecordInterval) {
		l.attemptStamp(ctx)
	}
}

func (l *link) canStamp() bool {
	unit, isReady, _ := l.getUnit(l.id)
	return unit.ThirdParty && isReady && unit.ZeroingCount > 0 && l.dataSession.Load() != nil
}

// attemptStamp reports whether it has advanced the stamp.
func (l *link) attemptStamp(ctx context.Context) bool {
	if !l.canStamp() {
		return false
	}
	err := l.advanceStamp(ctx)
	l.logFailure(ctx, "cannot advance the stamp", err)
	return err == nil
}

// advanceStamp verifies the logical unit first, because a target can revert or remap it without ending a session.
// An unreadable block is no sign of that, since the session has passed verifySession.
func (l *link) advanceStamp(ctx context.Context) error {
	unit, err := l.lockSlots(ctx)
	if err != nil {
		return err
	}
	defer l.slotLock.Release(1)
	return l.advanceStampLocked(ctx, unit)
}

func (l *link) advanceStampLocked(ctx context.Context, unit metadata.Unit) (err error) {
	run := func(operation Operation) error { return l.RunUnsettled(ctx, operation) }
	number := l.startedStampCount.Add(1)
	if unit, err = l.reuseLog.CountInterruptedRecord(unit, run); err != nil {
		return err
	}
	stamp := metadata.UnitStamp{Sequence: unit.ZeroingCount, Counter: unit.Stamp.Counter + 1}
	mark := *l.swaps.verifiedMark.Load()
	if l.stampsMarks() && l.maySwap() {
		mark, err = l.selectNextMark(ctx, mark)
		if err != nil {
			return err
		}
	}
	command := metadata.RecordUnitStamp{Unit: unit.ID, Stamp: stamp, EndedLayoutCount: unit.Target.EndedLayoutCount}
	block := reuselog.EncodeStamp(unit, stamp)
	reuselog.AddMark(block, unit, l.leader.GetHistory().ID, mark)
	copyBlock := block
	if l.hasArchiveLabel() {
		copyBlock = reuselog.EncodeClosingRecord(unit, l.leader.GetHistory().ID, block)
	}
	err = run(func(ctx context.Context, sessions extentio.Sessions) error {
		session, err := sessions(ctx, unit.ID)
		if err == nil {
			err = l.verifyDisk(ctx, session, unit, true)
		}
		if err == nil && l.leader.GetClusterVersion() >= base.ClusterVersion7 {
			command.Generation, err = session.ReadGeneration(ctx)
		}
		if err != nil {
			return err
		}
		var list extentio.CommandList
		list.AddWrite(mapDevice(unit.ID), reuselog.GetRecordOffset(unit, stamp.Sequence), block)
		list.AddWrite(mapDevice(unit.ID), reuselog.GetRecordOffset(unit, stamp.Sequence+1), copyBlock)
		list.AddFlush(unit.ID)
		return sessions.Execute(ctx, list.Commands())
	})
	if errors.Is(err, reuselog.ErrWrongDisk) {
		l.rejectDisk(ctx, err)
	}
	if err == nil {
		l.isDiskTrusted.Store(false)
		l.swaps.verifiedMark.Store(&mark)
		if _, err = metastore.Propose(l.leader, command); err == nil {
			l.loggedStampNumber = number
		}
	}
	return err
}

// hasArchiveLabel reports whether every server can read a closing record, and a restore of this release refuses the reuse logs too.
func (m *Manager) hasArchiveLabel() bool {
	return m.leader.GetClusterVersion() >= base.ClusterVersion8 && slices.ContainsFunc(m.listUnits(), func(unit metadata.Unit) bool { return unit.Archive.IsMember })
}
