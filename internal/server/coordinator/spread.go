package coordinator

import (
	"context"

	"github.com/fencefs/fencefs/internal/base"
	"github.com/fencefs/fencefs/internal/metadata"
)

// AdvanceSpread takes one step towards a copy of a snapshot on every unit, and reports whether none remained.
func (c *Coordinator) AdvanceSpread(ctx context.Context, id base.FileID) (isDone bool, err error) {
	var snapshot metadata.Snapshot
	step, err := Query(c, func(state *metadata.State) (step metadata.SpreadStep, err error) {
		if snapshot, err = state.GetSnapshot(id); err != nil {
			return step, err
		}
		return state.FindSpreadStep(snapshot)
	})
	switch {
	case err != nil:
	case step.Unit == 0:
		isDone = true
	case step.Image == 0:
		err = c.CloneSnapshot(ctx, id, []metadata.CloneSpec{{Name: step.Name, IsCopy: true}})
	case !step.HasSnapshot:
		err = c.CreateSnapshots(ctx, []metadata.SnapshotSpec{{Image: step.Image, Name: snapshot.Name}}, nil)
	default:
		_, err = c.RelocateBatch(ctx, metadata.BeginRelocation{File: step.Image, Destination: step.Unit, Flattens: true})
	}
	return isDone, err
}
