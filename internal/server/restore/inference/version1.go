package inference

import (
	"context"
	"fmt"
	"maps"
	"slices"

	"github.com/fencefs/fencefs/internal/base"
	"github.com/fencefs/fencefs/internal/server/restore/survey"
)

// assessUnrecordedMoves names the files that a cluster of version 1, which recorded no relocation, may have moved.
func (p *planner) assessUnrecordedMoves(ctx context.Context) error {
	if len(p.ClearedPaths) > 0 {
		const cause = "blocks were freed after the backup, and a cluster of version 1 did not record whether their data was relocated"
		p.Risks = append(p.Risks, survey.Risk{Kind: survey.RiskOther, Cause: cause, Paths: p.ClearedPaths})
	}
	// A source that was removed before its next zeroing shows nothing. Only data on another unit does.
	for _, id := range slices.Sorted(maps.Keys(p.present)) {
		source, paths := p.present[id], p.State.ListUnitPaths(id)
		if len(paths) == 0 || slices.ContainsFunc(source.Found.Histories, func(history base.History) bool { return history.ID != base.NoHistoryID }) {
			continue // A unit with a history id was still a member at version 2.
		}
		for _, target := range p.units {
			if target == source {
				continue
			}
			if target.hasLaterData == nil {
				target.hasLaterData = new(p.mayHoldLaterData(ctx, target))
			}
			if *target.hasLaterData {
				cause := fmt.Sprintf("unit %s may hold data from after the backup, and a cluster of version 1 did not record whether that was relocated from unit %s", target.Name, source.Name)
				p.Risks = append(p.Risks, survey.Risk{Kind: survey.RiskOther, Cause: cause, Paths: paths})
				break
			}
		}
	}
	return ctx.Err()
}

// mayHoldLaterData is false if all blocks of unit that were allocatable since the backup read as zeros.
func (p *planner) mayHoldLaterData(ctx context.Context, unit *surveyedUnit) bool {
	if unit.Failure != nil || unit.logFailure != nil {
		_, err := p.Base.LookupUnit(unit.Name)
		return unit.ID != 0 || err != nil
	}
	hasData, err := unit.findData(ctx, p.listAllocatableRanges(unit))
	return hasData || err != nil
}
