package adminapi

import (
	"context"

	"github.com/fencefs/fencefs/internal/admin"
	"github.com/fencefs/fencefs/internal/metadata"
)

func (l leader) spreadSnapshot(ctx context.Context, request admin.NameRequest) (progress admin.SpreadProgress, err error) {
	snapshot, err := l.lookupSnapshot(request.Name)
	if err == nil {
		progress.IsDone, err = l.AdvanceSpread(ctx, snapshot.ID)
	}
	if err != nil || progress.IsDone {
		return progress, err
	}
	l.View(func(state *metadata.State) {
		// A failure leaves the step empty, and the next request reports it.
		original, _ := state.GetSnapshot(snapshot.ID)
		step, _ := state.FindSpreadStep(original)
		if progress.Unit = l.getUnitName(step.Unit); step.Image != 0 {
			progress.RemainingBytes = state.GetRemainingBytes(metadata.BeginRelocation{File: step.Image, Destination: step.Unit, Flattens: true})
		}
	})
	return progress, nil
}
