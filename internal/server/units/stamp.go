package units

import (
	"context"
	"encoding/binary"
	"errors"

	"github.com/fencefs/fencefs/internal/extentio"
	"github.com/fencefs/fencefs/internal/metadata"
	"github.com/fencefs/fencefs/internal/server/metastore"
	"github.com/fencefs/fencefs/internal/wait"
)

// A stamp replaces the flush counter that a third-party unit lacks (safety rule 13). It is one
// sector, which a power loss does not tear, at the start of the reuse log's next slot: stampMagic,
// the unit's Incarnation, and a metadata.UnitStamp. Readers of the log take it for an interrupted record.
// From cluster version 4 on, the following slot holds a copy, in case the target cannot read the first.

const stampMagic = "fencefs-stamp-1\n"

type storedStamp struct {
	Magic       [len(stampMagic)]byte
	Incarnation uint64
	metadata.UnitStamp
}

// encodeStamp returns a whole block, because a target cannot write part of an unreadable one.
func encodeStamp(unit metadata.Unit, stamp metadata.UnitStamp) []byte {
	block := make([]byte, recordSize)
	_, _ = binary.Encode(block, binary.BigEndian, storedStamp{[len(stampMagic)]byte([]byte(stampMagic)), unit.Incarnation, stamp}) // It fits.
	return block
}

func decodeStamp(unit metadata.Unit, block []byte) (stamp metadata.UnitStamp, isValid bool) {
	var stored storedStamp
	_, err := binary.Decode(block, binary.BigEndian, &stored)
	return stored.UnitStamp, err == nil && string(stored.Magic[:]) == stampMagic && stored.Incarnation == unit.Incarnation
}

func isStampOf(unit metadata.Unit, sequence uint64, block []byte) bool {
	stamp, isValid := decodeStamp(unit, block)
	return isValid && stamp.Sequence == sequence
}

// readSlotOrStampCopy returns the slot of sequence. If that is unreadable and held a stamp, it returns the stamp's copy.
func readSlotOrStampCopy(unit metadata.Unit, sequence uint64, readBlocks blockReader) ([]byte, error) {
	block, err := readBlocks(getSlotRange(unit, sequence))
	if err == nil {
		return block, nil
	}
	next, _ := readBlocks(getSlotRange(unit, sequence+1)) // The write of a record at sequence zeroes it.
	if isStampOf(unit, sequence, next) {
		return next, nil
	}
	return nil, err
}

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
	run := func(operation Operation) error { return l.RunUnsettled(ctx, operation) }
	unit, err := l.reuseLog.begin(ctx, run)
	if err != nil {
		return err
	}
	defer l.reuseLog.end()
	stamp := metadata.UnitStamp{Sequence: unit.ZeroingCount, Counter: unit.Stamp.Counter + 1}
	mark := *l.swaps.verifiedMark.Load()
	if l.stampsMarks() && l.maySwap() {
		mark, err = l.selectNextMark(ctx, mark)
		if err != nil {
			return err
		}
	}
	block := encodeStamp(unit, stamp)
	l.addMark(block, unit, mark)
	err = run(func(ctx context.Context, sessions extentio.Sessions) error {
		session, err := sessions(ctx, unit.ID)
		if err == nil {
			err = verifyLogicalUnit(ctx, session, unit, l.leader.GetHistory().ID, true)
		}
		if err != nil {
			return err
		}
		var list extentio.CommandList
		list.AddWrite(mapDevice(unit.ID), getRecordOffset(unit, stamp.Sequence), block)
		list.AddWrite(mapDevice(unit.ID), getRecordOffset(unit, stamp.Sequence+1), block)
		list.AddFlush(unit.ID)
		return sessions.Execute(ctx, list.Commands())
	})
	if errors.Is(err, errWrongDisk) {
		l.rejectDisk(ctx, err)
	}
	if err == nil {
		l.isDiskTrusted.Store(false)
		l.swaps.verifiedMark.Store(&mark)
		_, err = metastore.Propose(l.leader, metadata.RecordUnitStamp{Unit: unit.ID, Stamp: stamp})
	}
	return err
}
