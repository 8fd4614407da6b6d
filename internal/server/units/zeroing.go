package units

import (
	"context"
	"math"
	"slices"
	"time"

	"github.com/fencefs/fencefs/internal/base"
	"github.com/fencefs/fencefs/internal/extentio"
	"github.com/fencefs/fencefs/internal/metadata"
	"github.com/fencefs/fencefs/internal/server/jobs"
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
	// releaseInterval is how long freed space collects into a batch while the reserve is full. It thus
	// limits the rate of a large release, but only while each disk has more space left than that would return.
	releaseInterval = time.Second
	// busyPollInterval replaces pollInterval after a batch. An allocation is not a change
	// that wakes the loop, so a unit could otherwise allocate one reserve per pollInterval.
	busyPollInterval = 10 * time.Millisecond
)

// zeroFreeSpace makes free space allocatable (safety rule 11). It zeroes all
// freed space, which releases it on a thin unit. The never-used end of a unit can
// be terabytes, and is zeroed only to refill the reserve.
func (l *link) zeroFreeSpace(ctx context.Context) {
	z := zeroer{link: l}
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
	switch ranges, archive := z.listRangesToZero(unit), z.leader.GetArchive(); archive.Phase {
	case metadata.ArchiveActive:
		if len(ranges) > 0 || needsZeroingStamp(unit, archive) {
			err = z.zeroArchivedBatch(ctx, unit, ranges)
		}
	default:
		err = z.reuseLog.ZeroBatch(ctx, ranges, func() { z.batchTime = time.Now() })
	}
	if z.batchTime != previousBatchTime {
		return jobs.Progress{}, err
	}
	return jobs.Progress{IsDone: time.Since(z.batchTime) > pollInterval, Pause: busyPollInterval}, err
}

// zeroer is the state of a unit's zeroing job.
type zeroer struct {
	*link
	batchTime time.Time // When the last batch began.
}

func (z *zeroer) listRangesToZero(unit metadata.Unit) (ranges []base.DeviceRange) {
	availableBytes := z.getAvailableDiskBytes(unit)
	z.leader.View(func(state *metadata.State) {
		ranges = ListNextBatch(state, unit, time.Since(z.batchTime) > releaseInterval || state.GetFreedBytes(unit) > max(availableBytes, maxZeroingBytes))
		if state.GetUnitSpace(unit.ID).Zeroed < z.archiveStatus.missingBytes.Load() { // An area can exceed the reserve.
			ranges = state.ListDirtyRanges(unit.ID, reuselog.MaxRangesPerRecord, maxZeroingBytes)
		}
	})
	return ranges
}

// getAvailableDiskBytes returns the least that a replica of unit can still write, among those that report it.
func (z *zeroer) getAvailableDiskBytes(unit metadata.Unit) uint64 {
	availableBytes := uint64(math.MaxUint64)
	statuses, _ := z.listStatuses(unit)
	for _, status := range statuses {
		if status != nil && (status.AvailableBytes > 0 || status.IsDiskFull) {
			availableBytes = min(availableBytes, status.AvailableBytes+status.ReleasableBytes)
		}
	}
	return availableBytes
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
