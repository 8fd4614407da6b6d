package units

import (
	"bytes"
	"context"
	"fmt"
	"slices"
	"sync"
	"time"

	"github.com/fencefs/fencefs/internal/base"
	"github.com/fencefs/fencefs/internal/unit/control"
)

// laterDataTimeout bounds the delay that DescribeLaterData adds to a restore.
const laterDataTimeout = 3 * time.Second

// DescribeLaterData returns a note for each unit of plan that has, or may have, data in extents from after
// the backup. Only the lost metadata named their files. It is the last use of s before Close.
func (s *Survey) DescribeLaterData(ctx context.Context, plan RestorePlan) []string {
	ctx, cancel := context.WithTimeout(ctx, laterDataTimeout)
	defer cancel()
	notes := make([]string, len(plan.keptUnits))
	var group sync.WaitGroup
	for index, unit := range plan.keptUnits {
		restored, _ := plan.State.LookupUnit(unit.Name)
		unmapped := plan.State.SelectDirtyRanges(restored.ID, s.listAllocatableRanges(unit))
		paths := plan.State.ListUnitPaths(restored.ID)
		group.Go(func() {
			const format = "Unit %s %s data in images or extents from after the backup, which is lost once the servers start. Check all images, first %q."
			if hasData, err := unit.findData(ctx, unmapped); hasData {
				notes[index] = fmt.Sprintf(format, unit.Name, "has", paths)
			} else if err != nil {
				notes[index] = fmt.Sprintf(format, unit.Name, "was not read completely, and may have", paths)
			}
		})
	}
	group.Wait()
	return slices.DeleteFunc(notes, func(note string) bool { return note == "" })
}

// listAllocatableRanges returns the blocks of unit that have been allocatable at some time since the backup.
func (s *Survey) listAllocatableRanges(unit *surveyedUnit) []base.DeviceRange {
	ranges := s.backup.ListZeroedRanges(unit.ID)
	for _, record := range unit.records {
		ranges = append(ranges, record.Ranges...)
	}
	return ranges
}

// findData reports whether a byte of ranges is not zero.
func (u *surveyedUnit) findData(ctx context.Context, ranges []base.DeviceRange) (bool, error) {
	readSize := uint64(control.MaxReadSize)
	if u.ThirdParty {
		readSize = maxReadSize
	}
	zeros := make([]byte, readSize)
	for _, remaining := range ranges {
		for ; !remaining.IsEmpty(); remaining.Start += base.DeviceOffset(readSize) {
			data, err := u.readBlocks(ctx, remaining.Intersect(base.NewRange(remaining.Start, readSize)))
			if err != nil || !bytes.HasPrefix(zeros, data) {
				return err == nil, err
			}
		}
	}
	return false, nil
}
