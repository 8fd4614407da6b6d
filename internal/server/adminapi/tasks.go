package adminapi

import (
	"cmp"
	"context"

	"github.com/fencefs/fencefs/internal/admin"
)

func (l leader) listTasks(ctx context.Context, request admin.Empty) ([]admin.Task, error) {
	tasks := []admin.Task{}
	for _, unit := range l.state.ListUnits() {
		tasks = append(tasks, listUnitTasks(l.describeUnit(unit), l.DescribeDrainFailure(unit))...)
	}
	rebalance, err := l.getRebalanceProgress(ctx, request)
	if rebalance.RemainingStepCount > 0 {
		tasks = append(tasks, admin.Task{Kind: admin.TaskRebalance, RemainingBytes: &rebalance.RemainingBytes, Detail: rebalance.Obstacle})
	}
	for name, file := range l.scanImages {
		if file.Layering.RollbackTarget != 0 {
			tasks = append(tasks, admin.Task{Kind: admin.TaskRollback, Subject: name})
		}
	}
	for _, id := range l.state.ListLayerCleanups() {
		file, _ := l.state.GetFile(id)
		tasks = append(tasks, admin.Task{Kind: admin.TaskCleanup, Subject: file.Image.Name})
	}
	return tasks, err
}

func listUnitTasks(unit admin.Unit, drainFailure string) (tasks []admin.Task) {
	if unit.IsDraining && !unit.IsEmpty() {
		tasks = append(tasks, admin.Task{Kind: admin.TaskDrain, Subject: unit.Name, RemainingBytes: &unit.AllocatedBytes, Detail: cmp.Or(unit.Reason, drainFailure)})
	}
	if unit.Conversion.Step != "" {
		tasks = append(tasks, admin.Task{Kind: admin.TaskConversion, Subject: unit.Name, Detail: unit.Conversion.Step})
	}
	for _, replica := range unit.Replicas {
		switch {
		case replica.IsInSync:
		case replica.IsUp && unit.State == admin.UnitInService:
			tasks = append(tasks, admin.Task{Kind: admin.TaskResync, Subject: replica.Name, RemainingBytes: &replica.ResyncRemainingBytes})
		default:
			tasks = append(tasks, admin.Task{Kind: admin.TaskResync, Subject: replica.Name, Detail: "the replica or its primary is down"})
		}
	}
	return tasks
}
