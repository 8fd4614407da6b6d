package coordinator

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/fencefs/fencefs/internal/base"
	"github.com/fencefs/fencefs/internal/extentio"
	"github.com/fencefs/fencefs/internal/iscsi/initiator"
	"github.com/fencefs/fencefs/internal/metadata"
	"github.com/fencefs/fencefs/internal/scsi"
	"github.com/fencefs/fencefs/internal/server/jobs"
	"github.com/fencefs/fencefs/internal/server/metastore"
	"github.com/fencefs/fencefs/internal/wait"
)

const (
	// maxLayerStepSize bounds the bytes of an image that one step covers, and so how long it delays a snapshot.
	maxLayerStepSize = 256 << 20
	// sweepStepSize is the part of a unit that one step searches for the last pages of a layer, in regions.
	sweepStepSize = 2048
)

// cleanupJob has several workers, because most steps wait for the flush of one unit.
var cleanupJob = jobs.Kind{Name: "layers", WorkerCount: 8, MinBackoff: reclaimInterval, MaxBackoff: 10 * time.Second}

// cleanUpLayers finishes the rollbacks and deletions of this and earlier terms.
func (c *Coordinator) cleanUpLayers(ctx context.Context) {
	for ctx.Err() == nil {
		var files []base.FileID
		c.View(func(state *metadata.State) { files = state.ListLayerCleanups() })
		for _, id := range files {
			cleanup := &layerCleanup{Coordinator: c, file: id}
			c.Units.Jobs.Add(cleanupJob, formatFileSubject(id), cleanup.runStep)
		}
		wait.Sleep(ctx, reclaimInterval)
	}
}

// layerCleanup takes the steps of metadata.CleanupNumber for one file. Each can be repeated, so its progress is not logged.
type layerCleanup struct {
	*Coordinator
	file base.FileID
	// removedLayer has been merged in the extents below removalOffset, and then by sweeps.
	removedLayer  metadata.LayerID
	removalOffset base.FileOffset
	sweeps        map[base.UnitID]*sweep
	// pendingCopies are the ranges that have not been copied home under number.
	number        metadata.CleanupNumber
	pendingCopies []pendingCopy
	// copiesOnlyChanges is false before cluster version 8. The head must then own its extents at home until they all become plain.
	copiesOnlyChanges bool
}

func (j *layerCleanup) runStep(ctx context.Context) (jobs.Progress, error) {
	unlock, err := j.lockLayers(ctx, j.file)
	if err != nil {
		return jobs.Progress{}, err
	}
	defer unlock()
	rollbackErr := j.finishRollback(ctx, j.file)
	var removable metadata.Layer
	j.View(func(state *metadata.State) {
		number, copiesOnlyChanges := state.GetCleanupNumber(j.file), state.GetClusterVersion() >= base.ClusterVersion8
		if number != j.number || copiesOnlyChanges != j.copiesOnlyChanges {
			j.number, j.copiesOnlyChanges, j.pendingCopies = number, copiesOnlyChanges, []pendingCopy{{bounds: base.WholeFile()}}
		}
		removable, _ = state.FindRemovableLayer(j.file)
	})
	isDone := false
	switch {
	case rollbackErr != nil && (removable.ID == 0 || !errors.Is(rollbackErr, metadata.ErrNoSpace)): // A removal frees space for it.
		err = rollbackErr
	case j.number == 0:
		isDone = true
	case removable.ID != 0:
		err = j.removeNextRanges(ctx, removable)
	case len(j.pendingCopies) > 0:
		err = j.copyNextRange(ctx)
	default:
		isDone, err = j.finishCleanup(ctx)
	}
	if errors.Is(err, metadata.ErrLayersChanged) {
		j.number = 0
		return jobs.Progress{Pause: reclaimInterval}, nil
	}
	return jobs.Progress{IsDone: isDone}, err
}

// removeNextRanges merges a part of layer into its child, or forgets it once no part remains.
func (j *layerCleanup) removeNextRanges(ctx context.Context, layer metadata.Layer) error {
	if layer.ID != j.removedLayer {
		start := j.BeginRead()
		_, err := metastore.Propose(j.Leader, metadata.BeginLayerRemoval{Layer: layer.ID})
		if err == nil {
			err = j.confirmLayers(ctx, start, j.file)
		}
		if err != nil {
			return err
		}
		j.removedLayer, j.removalOffset, j.sweeps = layer.ID, 0, map[base.UnitID]*sweep{}
	}
	var extents []base.Extent
	var rows metadata.LayerRows
	j.View(func(state *metadata.State) {
		extents, rows = limitExtents(state.ListLayerExtents(layer.ID, j.removalOffset)), state.ListLayerRows(base.LayerDeleted, layer.ID)
	})
	for id := range rows {
		j.sweeps[id] = cmp.Or(j.sweeps[id], &sweep{layer: layer.ID, unit: id})
	}
	hasPages := make(chan bool, len(rows))
	err := j.runDurably(layer.ListUnits(), func(ctx context.Context, id base.UnitID, session *initiator.Session) error {
		if len(rows[id]) == 0 { // The unit has been removed.
			return nil
		}
		isErased, err := removeLayerRanges(ctx, session, rows[id][0], false, func() ([]base.DeviceRange, error) {
			if len(extents) == 0 {
				return j.sweeps[id].takeRanges(j.Coordinator)
			}
			return listUnitRanges(extents, id), nil
		})
		if !isErased {
			hasPages <- true
		}
		return err
	})
	switch {
	case err != nil:
		clear(j.sweeps)
		return err
	case len(hasPages) == 0:
		j.recordFreedSpace(layer.ListUnits())
		_, err = metastore.Propose(j.Leader, metadata.ForgetLayer{Layer: layer.ID})
		return err
	case len(extents) > 0:
		j.removalOffset = extents[len(extents)-1].Range.End
	}
	return nil
}

// sweep is the search for the pages that a layer has outside its extents on one unit. It starts again after a failure.
type sweep struct {
	layer metadata.LayerID
	unit  base.UnitID
	// batches is nil until the first step, which most layers do not need.
	batches [][]base.DeviceRange
}

func (s *sweep) takeRanges(c *Coordinator) (ranges []base.DeviceRange, err error) {
	if s.batches == nil {
		c.View(func(state *metadata.State) { ranges = state.ListSweepRanges(s.layer, s.unit) })
		s.batches = scsi.BatchLayerRanges(ranges)
	}
	count := min(len(s.batches), sweepStepSize/scsi.MaxLayerRegionCount)
	if ranges, s.batches = slices.Concat(s.batches[:count]...), s.batches[count:]; count == 0 {
		err = fmt.Errorf("layer %d still has pages after its removal from the whole unit", s.layer)
	}
	return ranges, err
}

// removeLayerRanges deletes row and merges it in the result of takeRanges. If it had no pages before, it erases the row instead.
// With keepsStoredParent, it ignores row.Parent.
func removeLayerRanges(ctx context.Context, session *initiator.Session, row base.LayerRow, keepsStoredParent bool, takeRanges func() ([]base.DeviceRange, error)) (isErased bool, err error) {
	_, stored, err := session.GetLayersFrom(ctx, row.Handle)
	if err != nil || len(stored) == 0 || stored[0].Handle != row.Handle { // An abandoned layer may never have reached the unit.
		return true, err
	}
	if keepsStoredParent {
		row.Parent = stored[0].Parent
	}
	if stored[0].State != base.LayerDeleted {
		err = session.SetLayers(ctx, []base.LayerRow{row})
	}
	if err != nil {
		return false, err
	}
	if stored[0].PageCount > 0 {
		ranges, err := takeRanges()
		if err != nil {
			return false, err
		}
		return false, session.RemoveLayer(ctx, row.Handle, ranges)
	}
	row.State = base.LayerAbsent
	return true, session.SetLayers(ctx, []base.LayerRow{row})
}

// freeZeroExtents frees those of extents that a discard or a rollback has left without data. It recalls only if there are any.
func (j *layerCleanup) freeZeroExtents(ctx context.Context, extents []base.Extent) error {
	var readers []base.FileID
	j.View(func(state *metadata.State) {
		readers, extents = state.ListLayerReaders(j.file), state.ListFreeableParts(j.file, extents)
	})
	candidates, err := j.findZeroExtents(extents)
	if err != nil || len(candidates) == 0 {
		return err
	}
	return j.runWithoutLayouts(ctx, "cleanup of snapshots", readers, func() error {
		j.View(func(state *metadata.State) { candidates = state.ListFreeableParts(j.file, candidates) }) // An allocation may have preceded the hold.
		zeros, err := j.findZeroExtents(candidates)
		if err != nil || len(zeros) == 0 {
			return err
		}
		_, err = metastore.Propose(j.Leader, metadata.FreeZeroExtents{File: j.file, Ranges: listFileRanges(zeros)})
		return err
	})
}

// findZeroExtents returns the parts of extents, between multiples of metadata.DefaultExtentSize, that are zero in every layer.
func (c *Coordinator) findZeroExtents(extents []base.Extent) ([]base.Extent, error) {
	partsByExtent := make([][]base.Extent, len(extents))
	err := c.runOnUnits(listExtentUnits(extents), func(ctx context.Context, unit base.UnitID, session *initiator.Session) error {
		for index, extent := range extents {
			if extent.Unit != unit {
				continue
			}
			runs, err := session.FindZeros(ctx, extent.StorageRange())
			if err != nil {
				return err
			}
			partsByExtent[index] = listAlignedParts(extent, runs)
		}
		return nil
	})
	return slices.Concat(partsByExtent...), err
}

// listAlignedParts returns the parts of extent in runs, shortened so that they cut it only at multiples of metadata.DefaultExtentSize.
func listAlignedParts(extent base.Extent, runs []base.DeviceRange) (parts []base.Extent) {
	for _, run := range runs {
		zeros := base.NewRange(extent.Range.Start+base.FileOffset(run.Start-extent.Storage), run.Length())
		part := zeros
		if zeros.Start != extent.Range.Start {
			part.Start = extentio.AlignOutward(base.FileRange{End: zeros.Start}, metadata.DefaultExtentSize).End
		}
		if zeros.End != extent.Range.End {
			part.End -= zeros.End % metadata.DefaultExtentSize
		}
		if !part.IsEmpty() {
			parts = append(parts, extent.Clip(part))
		}
	}
	return parts
}

func (j *layerCleanup) finishCleanup(ctx context.Context) (isDone bool, err error) {
	propose := func() (err error) {
		isDone, err = metastore.Propose(j.Leader, metadata.FinishLayerCleanup{File: j.file, Number: j.number})
		return err
	}
	var endsLayers bool
	var units []base.UnitID
	j.View(func(state *metadata.State) {
		if layers := state.ListLayers(j.file); len(layers) > 0 {
			endsLayers, units = state.CanEndLayers(j.file), layers[len(layers)-1].ListUnits()
		}
	})
	if j.recordFreedSpace(units); !endsLayers {
		err = propose()
		return isDone, err
	}
	err = j.runWithoutLayouts(ctx, "cleanup of snapshots", []base.FileID{j.file}, propose)
	return isDone, err
}

// recordFreedSpace precedes the end of a cleanup, after which an allocation no longer waits for its space.
func (j *layerCleanup) recordFreedSpace(units []base.UnitID) {
	j.logFailure("cannot record the size of a layer pool", j.recordPoolSizes(units))
}

// limitExtents returns the first maxLayerStepSize bytes of extents.
func limitExtents(extents []base.Extent) []base.Extent {
	remaining := uint64(maxLayerStepSize)
	for index, extent := range extents {
		if extent.Range.Length() >= remaining {
			// It ends at a multiple of the extent size, so that freeZeroExtents adds no fragments.
			bounds := extentio.AlignOutward(base.NewRange(extent.Range.Start, remaining), metadata.DefaultExtentSize)
			return append(extents[:index:index], extent.Clip(bounds))
		}
		remaining -= extent.Range.Length()
	}
	return extents
}

func listExtentUnits(extents []base.Extent) (units []base.UnitID) {
	for _, extent := range extents {
		units = append(units, extent.Unit)
	}
	slices.Sort(units)
	return slices.Compact(units)
}

func listUnitRanges(extents []base.Extent, unit base.UnitID) (ranges []base.DeviceRange) {
	for _, extent := range extents {
		if extent.Unit == unit {
			ranges = append(ranges, extent.StorageRange())
		}
	}
	return base.MergeRanges(ranges)
}
