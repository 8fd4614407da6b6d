package inference

import (
	"bytes"
	"cmp"
	"context"
	"fmt"
	"maps"
	"slices"
	"sync"
	"time"

	"github.com/fencefs/fencefs/internal/base"
	"github.com/fencefs/fencefs/internal/server/restore/survey"
	"github.com/fencefs/fencefs/internal/server/reuselog"
	"github.com/fencefs/fencefs/internal/server/units"
	"github.com/fencefs/fencefs/internal/unit/control"
)

// laterDataTimeout bounds the search of a unit that does not report its holes, and so has to be read block by block.
const laterDataTimeout = 3 * time.Second

// DescribeLaterData returns notes for each unit of plan that has data in extents that the backup lacks or has not committed,
// or cannot be searched. Only the lost metadata named the files of the former. Only TakeOver or Close may follow, since its timeout ends a session.
func (s *Planner) DescribeLaterData(ctx context.Context, plan survey.Plan) []string {
	boundedContext, cancel := context.WithTimeout(ctx, laterDataTimeout)
	defer cancel()
	notes := make([][]string, len(s.units))
	var group sync.WaitGroup
	for index, unit := range s.units {
		if _, isKept := plan.KeptUnits[unit.Unit]; !isKept {
			continue
		}
		restored, _ := plan.State.LookupUnit(unit.Name)
		unmapped := plan.State.SelectDirtyRanges(restored.ID, s.listAllocatableRanges(unit))
		paths, searchContext := plan.State.ListUnitPaths(restored.ID), boundedContext
		if !unit.ThirdParty {
			searchContext = ctx
		}
		provisional := s.Base.GroupProvisionalRanges(unit.ID)
		for filePath, ranges := range provisional {
			provisional[filePath] = plan.State.SelectDirtyRanges(restored.ID, ranges)
		}
		group.Go(func() {
			var hasData bool
			var err error
			if notes[index], err = unit.describeProvisionalData(searchContext, provisional); err == nil {
				hasData, err = unit.findData(searchContext, unmapped)
			}
			if hasData {
				note := fmt.Sprintf("Unit %s has data in images or extents from after the backup, which is lost once the servers start. Check all images", unit.Name)
				if len(paths) > 0 {
					note += fmt.Sprintf(", first %q", paths)
				}
				notes[index] = append(notes[index], note+".")
			} else if err != nil {
				const format = "Unit %s was searched only in part, and showed no images or extents from after the backup (%v). Any in the rest are lost once the servers start."
				notes[index] = append(notes[index], fmt.Sprintf(format, unit.Name, err))
			}
		})
	}
	group.Wait()
	return slices.Concat(notes...)
}

// describeProvisionalData returns a note for each path whose ranges are not known to be zeros. It reads nothing after an error.
// The restore cannot keep that data: only the lost metadata said whether its writer committed it or was fenced.
func (u *surveyedUnit) describeProvisionalData(ctx context.Context, rangesByPath map[string][]base.DeviceRange) (notes []string, err error) {
	for _, filePath := range slices.Sorted(maps.Keys(rangesByPath)) {
		var hasData bool
		if err == nil {
			hasData, err = u.findData(ctx, rangesByPath[filePath])
		}
		if hasData || err != nil {
			const format = "Check %q: it has extents on unit %s that were uncommitted at the backup. Any writes to them are lost once the servers start."
			notes = append(notes, fmt.Sprintf(format, filePath, u.Name))
		}
	}
	return notes, err
}

// listAllocatableRanges returns the blocks of unit that have been allocatable at some time since the backup, sorted and disjoint.
func (s *Planner) listAllocatableRanges(unit *surveyedUnit) (merged []base.DeviceRange) {
	ranges := s.Base.ListZeroedRanges(unit.ID)
	if s.Base.GetClusterVersion() >= base.ClusterVersion5 { // The backup counts the record of the batch that was running.
		ranges = append(ranges, units.ListNextBatch(s.Base, unit.Unit.Unit, true)...)
	}
	for _, record := range unit.records {
		ranges = append(ranges, record.Ranges...)
	}
	slices.SortFunc(ranges, func(a, b base.DeviceRange) int { return cmp.Compare(a.Start, b.Start) })
	for _, r := range ranges {
		if last := len(merged) - 1; last >= 0 && r.Start <= merged[last].End {
			merged[last] = merged[last].Join(r)
		} else {
			merged = append(merged, r)
		}
	}
	return merged
}

// findData reports whether a byte of the sorted ranges is not zero.
func (u *surveyedUnit) findData(ctx context.Context, ranges []base.DeviceRange) (bool, error) {
	readSize := uint64(control.MaxReadSize)
	if u.ThirdParty {
		readSize = reuselog.MaxReadSize
	}
	zeros := make([]byte, readSize)
	var offset base.DeviceOffset
	for _, r := range ranges {
		for offset = max(offset, r.Start); offset < r.End; {
			blocks := r.Intersect(base.NewRange(offset, readSize))
			data, err := u.ReadBlocks(ctx, blocks)
			if err != nil || !bytes.HasPrefix(zeros, data) {
				return err == nil, err
			}
			if offset, err = u.SeekData(ctx, blocks.End); err != nil {
				return false, err
			}
		}
	}
	return false, nil
}
