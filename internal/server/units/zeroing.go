package units

import (
	"context"
	"time"

	"github.com/fencefs/fencefs/internal/base"
	"github.com/fencefs/fencefs/internal/extentio"
	"github.com/fencefs/fencefs/internal/metadata"
	"github.com/fencefs/fencefs/internal/server/metastore"
)

const (
	// zeroedReserve is the allocatable space that a unit keeps ahead of demand.
	zeroedReserve = 4 << 30
	// contiguousReserve keeps small freed fragments from making up the whole reserve, and so every new extent.
	contiguousReserve = 256 << 20
	// maxZeroingBytes bounds one batch, so that mediated I/O never queues behind much of it.
	maxZeroingBytes = 1 << 30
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
	var batchTime time.Time
	l.leader.RunOnChange(ctx, pollInterval, func() {
		_ = l.leader.WaitUntil(ctx, busyPollInterval, func() (isIdle bool) { // An error also ends RunOnChange.
			unit, isReady, err := l.getUnit(l.id)
			if err != nil || !isReady || l.dataSession.Load() == nil {
				return true
			}
			if ranges := l.listRangesToZero(unit, time.Since(batchTime) > releaseInterval); len(ranges) > 0 {
				batchTime = time.Now()
				err = l.zeroRanges(unit, ranges)
				l.logFailure(ctx, "cannot zero free space", err)
			}
			return err != nil || time.Since(batchTime) > pollInterval
		})
	})
}

// listRangesToZero returns the next batch, which is empty if the reserve is full and no release is due.
func (l *link) listRangesToZero(unit metadata.Unit, isReleaseDue bool) (ranges []base.DeviceRange) {
	l.leader.View(func(state *metadata.State) {
		if state.GetUnitSpace(l.id).Zeroed < zeroedReserve || !state.HasZeroedRun(l.id, contiguousReserve) {
			ranges = state.ListDirtyRanges(l.id, maxRangesPerRecord, maxZeroingBytes)
		} else if isReleaseDue {
			ranges = listFreedRanges(state, unit)
		}
	})
	return ranges
}

// listFreedRanges returns a batch of dirty ranges, without the one at the end of unit.
func listFreedRanges(state *metadata.State, unit metadata.Unit) []base.DeviceRange {
	var freedBytes uint64
	for _, run := range state.ListDirtyRanges(unit.ID, maxRangesPerRecord, unit.Size) {
		if uint64(run.End) < unit.Size {
			freedBytes += run.Length()
		}
	}
	return state.ListDirtyRanges(unit.ID, maxRangesPerRecord, min(freedBytes, maxZeroingBytes))
}

// zeroRanges needs no range hold: no file owns dirty space, and only this loop ends that state.
func (l *link) zeroRanges(unit metadata.Unit, ranges []base.DeviceRange) error {
	if err := l.RunWrite(func(ctx context.Context, sessions extentio.Sessions) error {
		var list extentio.CommandList
		for _, r := range ranges {
			if unit.ThirdParty {
				list.AddZeroing(mapDevice(unit.ID), base.FileRange{Start: base.FileOffset(r.Start), End: base.FileOffset(r.End)})
			} else { // The log store waits for its disk once per large command.
				list.AddUnsplitZeroing(unit.ID, r)
			}
		}
		record := reuseRecord{Sequence: unit.ZeroingCount, Ranges: ranges}
		list.AddWrite(mapDevice(unit.ID), getRecordOffset(unit, record.Sequence), record.encode())
		list.AddZeroing(mapDevice(unit.ID), base.NewRange(getRecordOffset(unit, record.Sequence+1), recordSize))
		list.AddFlush(unit.ID)
		return sessions.Execute(ctx, list.Commands())
	}); err != nil {
		return err
	}
	_, err := metastore.Propose(l.leader, metadata.MarkZeroed{Unit: unit.ID, Ranges: ranges})
	return err
}

// mapDevice returns the map under which a file offset is the same offset of a unit.
func mapDevice(id base.UnitID) extentio.Map {
	return extentio.Map{{Range: base.FileRange{End: metadata.MaxFileSize}, Unit: id}}
}
