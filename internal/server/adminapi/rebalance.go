package adminapi

import (
	"cmp"
	"context"
	"slices"

	"github.com/fencefs/fencefs/internal/admin"
	"github.com/fencefs/fencefs/internal/base"
	"github.com/fencefs/fencefs/internal/metadata"
	"github.com/fencefs/fencefs/internal/server/coordinator"
)

func addRebalanceEndpoints(r router) {
	addQuery(r, admin.Rebalance, leader.startRebalance)
	addQuery(r, admin.GetRebalanceProgress, leader.getRebalanceProgress)
	addChange(r, admin.CancelRebalance, func(l leader, _ context.Context, _ admin.Empty) error {
		return propose(l, metadata.EndRebalanceStep{AbandonmentCause: "it was cancelled"})
	})
}

func (l leader) startRebalance(_ context.Context, request admin.RebalanceRequest) (admin.RebalancePlan, error) {
	p, err := l.newRebalancePlanner()
	if err != nil {
		return admin.RebalancePlan{}, err
	}
	if steps := l.state.GetRebalance().Steps; len(steps) > 0 {
		return p.describeSteps(steps, admin.RebalancePlan{WasRunning: true}), nil
	}
	steps := p.planSwitchovers()
	if !request.IsPrimariesOnly {
		steps = append(steps, p.planMoves()...)
	}
	steps = steps[:min(len(steps), metadata.MaxRebalanceStepCount)]
	if !request.IsDryRun {
		started, err := coordinator.Propose(l.Coordinator, metadata.RequestID{}, metadata.StartRebalance{Steps: steps})
		if err != nil || !slices.Equal(started.Steps, steps) {
			return p.describeSteps(started.Steps, admin.RebalancePlan{WasRunning: true}), err
		}
	}
	return p.describeSteps(steps, admin.RebalancePlan{Units: p.units, Skipped: p.skipped}), nil
}

// describeSteps completes plan. No list of the result is nil.
func (p *rebalancePlanner) describeSteps(steps []metadata.RebalanceStep, plan admin.RebalancePlan) admin.RebalancePlan {
	plan.Switchovers, plan.Moves = []admin.RebalanceSwitchover{}, []admin.RebalanceMove{}
	plan.Units, plan.Skipped = append([]admin.RebalanceUnit{}, plan.Units...), append([]admin.RebalanceSkip{}, plan.Skipped...)
	for _, step := range steps {
		if step.Primary != "" {
			plan.Switchovers = append(plan.Switchovers, admin.RebalanceSwitchover{Unit: p.getUnitName(step.Unit), Primary: step.Primary})
		} else if file, err := p.state.GetFile(step.File); err == nil {
			sources := slices.DeleteFunc(append([]base.UnitID{file.HomeUnit}, p.state.ListFileUnits(file)...), func(id base.UnitID) bool { return id == step.Unit })
			plan.Moves = append(plan.Moves, admin.RebalanceMove{
				Image: p.imageNames[file.ID], Source: p.getUnitName(append(sources, step.Unit)[0]), Destination: p.getUnitName(step.Unit),
				Bytes: p.state.GetBytesOutsideUnit(file.ID, step.Unit) + p.state.SumPoolBytes(file.ID, p.poolBytes), Load: p.state.GetFileLoad(file.ID, p.now),
			})
		}
	}
	return plan
}

func (l leader) getRebalanceProgress(context.Context, admin.Empty) (admin.RebalanceProgress, error) {
	rebalance := l.state.GetRebalance()
	progress := admin.RebalanceProgress{RemainingStepCount: len(rebalance.Steps), AbandonedStepCount: rebalance.AbandonedCount, AbandonmentCause: rebalance.AbandonmentCause}
	for _, step := range rebalance.Steps {
		progress.RemainingBytes += l.state.GetBytesOutsideUnit(step.File, step.Unit)
		progress.Obstacle = cmp.Or(progress.Obstacle, l.ExplainMoveDelay(l.state, step))
	}
	return progress, nil
}

// abandonPlannedMove precedes the operator's own relocation of file, which a rebalance would otherwise undo.
func (l leader) abandonPlannedMove(file base.FileID, name string) error {
	for _, step := range l.state.GetRebalance().Steps {
		if step.File == file {
			return propose(l, metadata.EndRebalanceStep{Step: step, AbandonmentCause: "the operator has relocated image " + name})
		}
	}
	return nil
}
