package units

import (
	"context"
	"errors"
	"math"
	"slices"
	"sync"
	"time"

	"github.com/fencefs/fencefs/internal/base"
	"github.com/fencefs/fencefs/internal/extentio"
	"github.com/fencefs/fencefs/internal/metadata"
	"github.com/fencefs/fencefs/internal/server/jobs"
	"github.com/fencefs/fencefs/internal/server/metastore"
	"github.com/fencefs/fencefs/internal/server/reuselog"
)

const (
	// ZeroedReserve is the allocatable space that a unit keeps ahead of demand.
	ZeroedReserve = 4 << 30
	// contiguousReserve keeps small freed fragments from making up the whole reserve, and so every new extent.
	contiguousReserve = 256 << 20
	// maxZeroingBytes bounds one batch, so that mediated I/O never queues behind much of it.
	maxZeroingBytes = 1 << 30
	// thirdPartyZeroingDepth bounds the commands, of 2 MiB of written zeros each, behind which the leader's other I/O queues.
	thirdPartyZeroingDepth = 4
	// releaseInterval is how long freed space collects into a batch while the reserve is full.
	releaseInterval = time.Second
	// busyPollInterval replaces pollInterval after a batch. An allocation is not a change
	// that wakes the loop, so a unit could otherwise allocate one reserve per pollInterval.
	busyPollInterval = 10 * time.Millisecond
)

// zeroFreeSpace makes free space allocatable (safety rule 11). It zeroes all
// freed space, which releases it on a thin unit. The never-used end of a unit can
// be terabytes, and is zeroed only to refill the reserve.
func (l *link) zeroFreeSpace(ctx context.Context) {
	z := zeroer{link: l, isCommitCopied: map[reuselog.Move]bool{}}
	l.runSteps(ctx, func(unit metadata.Unit, isReady bool) {
		if isReady {
			l.Jobs.Add(zeroingJob, "unit "+unit.Name, func(context.Context) (jobs.Progress, error) { return z.runStep(ctx) })
		}
	})
}

// zeroingJob has a worker for each unit, and a short back-off because allocations wait for it.
var zeroingJob = jobs.Kind{Name: "zeroing", WorkerCount: math.MaxInt, MinBackoff: pollInterval, MaxBackoff: 2 * time.Second}

// runStep zeroes one batch. The job ends once the unit has needed none for pollInterval.
func (z *zeroer) runStep(ctx context.Context) (jobs.Progress, error) {
	unit, isReady, _ := z.getUnit(z.id) // A removed unit is not ready.
	if !isReady || z.dataSession.Load() == nil {
		return jobs.Progress{IsDone: true}, nil
	}
	var err error
	previousBatchTime := z.batchTime
	switch ranges, archive := z.listRangesToZero(unit), z.leader.GetArchive(); {
	case archive.Phase == metadata.ArchiveActive:
		if len(ranges) > 0 || needsZeroingStamp(unit, archive) {
			err = z.zeroArchivedBatch(ctx, unit, ranges)
		}
	case len(ranges) > 0 || !z.hasCheckedLog:
		err = z.zeroBatch(ctx, ranges)
	}
	if z.batchTime != previousBatchTime {
		return jobs.Progress{}, err
	}
	return jobs.Progress{IsDone: time.Since(z.batchTime) > pollInterval, Pause: busyPollInterval}, err
}

// zeroer is the state of a unit's zeroing job.
type zeroer struct {
	*link
	// batchTime is when the last batch began, and recordTime when the last one with a new record did.
	batchTime, recordTime time.Time
	// hasCheckedLog is set once this term has compared the end of the reuse log with the metadata.
	hasCheckedLog bool
	// isCommitCopied has the result of copyUnrecordedCommits for each commit that it has attempted.
	isCommitCopied map[reuselog.Move]bool
}

func (z *zeroer) listRangesToZero(unit metadata.Unit) (ranges []base.DeviceRange) {
	z.leader.View(func(state *metadata.State) {
		ranges = ListNextBatch(state, unit, time.Since(z.batchTime) > releaseInterval)
		if state.GetUnitSpace(unit.ID).Zeroed < z.archiveStatus.missingBytes.Load() { // An area can exceed the reserve.
			ranges = state.ListDirtyRanges(unit.ID, reuselog.MaxRangesPerRecord, maxZeroingBytes)
		}
	})
	return ranges
}

// ListNextBatch returns no range if the reserve is full and no release is due.
func ListNextBatch(state *metadata.State, unit metadata.Unit, isReleaseDue bool) []base.DeviceRange {
	switch {
	case state.GetUnitSpace(unit.ID).Zeroed < ZeroedReserve || !state.HasZeroedRun(unit.ID, contiguousReserve):
		return state.ListDirtyRanges(unit.ID, reuselog.MaxRangesPerRecord, maxZeroingBytes)
	case isReleaseDue:
		return listFreedRanges(state, unit)
	default:
		return nil
	}
}

// listFreedRanges returns a batch of dirty ranges, without the never-used end of unit.
func listFreedRanges(state *metadata.State, unit metadata.Unit) []base.DeviceRange {
	freed := state.ListDirtyRanges(unit.ID, reuselog.MaxRangesPerRecord, unit.Size)
	if last := len(freed) - 1; last >= 0 && uint64(freed[last].End) == unit.Size {
		freed[last].End = max(freed[last].Start, unit.FreedEnd)
	}
	return state.ListDirtyRanges(unit.ID, reuselog.MaxRangesPerRecord, min(sumLengths(freed), maxZeroingBytes))
}

func sumLengths(ranges []base.DeviceRange) (byteCount uint64) {
	for _, r := range ranges {
		byteCount += r.Length()
	}
	return byteCount
}

// planBatch returns the batch that the reuse log permits in place of ranges. It may be empty.
//
// A batch that fits into the open record takes no other. Once a guest has used many records
// since a backup, new ones stay open, and blocks that no longer fit wait for the next.
func (z *zeroer) planBatch(state *metadata.State, unit metadata.Unit, ranges []base.DeviceRange) metadata.MarkZeroed {
	batch, now := metadata.MarkZeroed{Unit: unit.ID, Ranges: ranges}, time.Now()
	covered := z.reuseLog.selectOpenRanges(unit, ranges)
	if len(covered) < len(ranges) && (reuselog.HasRecordBudget(state, unit, reuselog.ClosedRecordShare, now) || z.isRecordOverdue(state, unit, now)) {
		return batch
	}
	if len(covered) == len(ranges) || now.Sub(z.recordTime) < releaseInterval || !reuselog.HasRecordBudget(state, unit, reuselog.OpenRecordShare, now) {
		batch.Ranges, batch.Record = covered, metadata.RecordExisting
	} else if len(ranges) <= reuselog.MaxRangesPerOpenRecord {
		batch.Record = metadata.RecordOpen
	}
	return batch
}

// isRecordOverdue reports whether unit is short of zeroed space, and the ring has released a record since the zeroing's
// last. That record goes to the zeroing even if moves have taken the log beyond OpenRecordShare, which lasts for hours.
func (z *zeroer) isRecordOverdue(state *metadata.State, unit metadata.Unit, now time.Time) bool {
	recordInterval := 2 * metadata.BackupProtectionTime / time.Duration(reuselog.GetRecordCapacity(unit.Size))
	earlier := unit
	earlier.ZeroingCount -= 2 // The zeroing's own open record and its spare can pass OpenRecordShare.
	return state.GetUnitSpace(unit.ID).Zeroed < contiguousReserve && now.Sub(z.recordTime) >= recordInterval &&
		!reuselog.HasRecordBudget(state, earlier, reuselog.OpenRecordShare, now) && reuselog.HasRecordBudget(state, unit, reuselog.OverdueRecordShare, now)
}

// zeroBatch needs no range hold: no file owns dirty space, and only this loop ends that state.
func (z *zeroer) zeroBatch(ctx context.Context, ranges []base.DeviceRange) error {
	// A pending free must never name allocatable blocks, since its confirmation erases them.
	err := z.waitForUnitFrees(ctx, z.id, z.leader.Clone().GetLastFreeNumber(), true)
	if err == nil {
		err = z.zeroingLock.Acquire(ctx, 1)
	}
	if err != nil {
		return err
	}
	defer z.zeroingLock.Release(1)
	if len(ranges) > 0 {
		z.copyUnrecordedCommits(ctx)
	}
	unit, err := z.reuseLog.begin(ctx, z.RunWrite)
	if err != nil {
		return err
	}
	unlockLog := sync.OnceFunc(z.reuseLog.end)
	defer unlockLog()
	z.hasCheckedLog = true
	batch := z.planBatch(z.leader.Clone(), unit, ranges)
	if len(batch.Ranges) == 0 {
		return nil
	}
	z.batchTime = time.Now()
	if err := z.reuseLog.writeSpare(&unit, &batch); err != nil {
		return err
	}
	if batch.Record != metadata.RecordExisting {
		z.recordTime = z.batchTime
	}
	return z.recordAndZero(unit, batch, unlockLog)
}

// recordAndZero makes the record durable first, or a restore could take the zeroed
// source of a move for the file's data. On a full disk, only the zeroing makes room for it.
func (z *zeroer) recordAndZero(unit metadata.Unit, batch metadata.MarkZeroed, unlockLog func()) error {
	recordErr := z.reuseLog.recordBatch(unit, batch)
	if recordErr == nil {
		return z.countAndZero(unit, batch, unlockLog)
	}
	if !errors.Is(recordErr, metadata.ErrNoSpace) {
		return recordErr
	}
	err := z.zeroRanges(unit, batch.Ranges)
	if err == nil {
		err = z.reuseLog.recordBatch(unit, batch)
	}
	if err != nil {
		return err
	}
	return z.reuseLog.commit(batch)
}

// countAndZero unlocks the log before it zeroes. That can take seconds, and discards wait for the log.
func (z *zeroer) countAndZero(unit metadata.Unit, batch metadata.MarkZeroed, unlockLog func()) error {
	err := z.reuseLog.commit(metadata.MarkZeroed{Unit: unit.ID, Record: batch.Record})
	unlockLog()
	if err == nil {
		err = z.zeroRanges(unit, batch.Ranges)
	}
	if err == nil {
		_, err = metastore.Propose(z.leader, metadata.MarkZeroed{Unit: unit.ID, Ranges: batch.Ranges, Record: metadata.RecordNone})
	}
	return err
}

// zeroRanges returns once ranges durably read as zeros.
func (l *link) zeroRanges(unit metadata.Unit, ranges []base.DeviceRange) error {
	return l.RunWrite(func(ctx context.Context, sessions extentio.Sessions) error {
		var list extentio.CommandList
		for _, r := range ranges {
			if unit.ThirdParty {
				list.AddZeroing(mapDevice(unit.ID), base.FileRange{Start: base.FileOffset(r.Start), End: base.FileOffset(r.End)})
			} else { // The log store waits for its disk once per large command.
				list.AddUnsplitZeroing(unit.ID, r)
			}
		}
		list.AddFlush(unit.ID)
		if !unit.ThirdParty {
			return sessions.Execute(ctx, list.Commands())
		}
		for commands := range slices.Chunk(list.Commands(), thirdPartyZeroingDepth) {
			if err := sessions.Execute(ctx, commands); err != nil {
				return err
			}
		}
		return nil
	})
}

// mapDevice returns the map under which a file offset is the same offset of a unit.
func mapDevice(id base.UnitID) extentio.Map {
	return extentio.Map{{Range: base.FileRange{End: metadata.MaxFileSize}, Unit: id}}
}
