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
			c.Units.Jobs.Add(cleanupJob, fmt.Sprint("file ", id), cleanup.runStep)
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
	// The extents below copyOffset have been copied home under number.
	number     metadata.CleanupNumber
	copyOffset base.FileOffset
	// spaceError is the failure of one of those copies in a full unit. The later ones may free the space that it needs.
	spaceError error
}

func (j *layerCleanup) runStep(ctx context.Context) (jobs.Progress, error) {
	unlock, err := j.lockLayers(ctx, j.file)
	if err != nil {
		return jobs.Progress{}, err
	}
	defer unlock()
	if err := j.finishRollback(ctx, j.file); err != nil {
		return jobs.Progress{}, err
	}
	var removable metadata.Layer
	var copies []metadata.HomeCopy
	j.View(func(state *metadata.State) {
		if number := state.GetCleanupNumber(j.file); number != j.number {
			j.number, j.copyOffset, j.spaceError = number, 0, nil
		}
		if removable, _ = state.FindRemovableLayer(j.file); removable.ID == 0 {
			copies = state.ListHomeCopies(j.file, j.copyOffset)
		}
	})
	isDone := false
	switch {
	case j.number == 0:
		isDone = true
	case removable.ID != 0:
		err = j.removeNextRanges(ctx, removable)
	case len(copies) > 0:
		err = j.copyNextExtents(ctx, copies)
	case j.spaceError != nil:
		err, j.copyOffset, j.spaceError = j.spaceError, 0, nil
	default:
		isDone, err = j.finishCleanup(ctx)
	}
	if errors.Is(err, metadata.ErrLayersChanged) {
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

// copyNextExtents copies the first of copies home, as far as they have one handle on each unit.
func (j *layerCleanup) copyNextExtents(ctx context.Context, copies []metadata.HomeCopy) error {
	var extents []base.Extent
	copiesByUnit := map[base.UnitID]metadata.HomeCopy{}
	for _, next := range copies {
		if previous, found := copiesByUnit[next.Unit]; found && previous.Handle != next.Handle {
			break
		}
		extents, copiesByUnit[next.Unit] = append(extents, next.Extent), next
	}
	extents = limitExtents(extents)
	err := j.runDurably(listExtentUnits(extents), func(ctx context.Context, unit base.UnitID, session *initiator.Session) error {
		switch source := copiesByUnit[unit]; {
		case source.Handle == base.PlainHandle:
			return nil
		case source.IsHead || j.GetClusterVersion() < base.ClusterVersion8: // Release 0.4.0 lacks COPY CHANGES.
			return session.CopyHome(ctx, source.Handle, listUnitRanges(extents, unit))
		default:
			return session.CopyChanges(ctx, source.Handle, listUnitRanges(extents, unit))
		}
	})
	if errors.Is(err, metadata.ErrNoSpace) {
		j.spaceError, err = err, nil
	}
	if err == nil {
		err = j.freeZeroExtents(ctx, extents)
	}
	if err == nil {
		j.copyOffset = extents[len(extents)-1].Range.End
	}
	return err
}

// freeZeroExtents frees those of extents that a discard or a rollback has left without data. It recalls only if there are any.
func (j *layerCleanup) freeZeroExtents(ctx context.Context, extents []base.Extent) error {
	var readers []base.FileID
	j.View(func(state *metadata.State) {
		_, err := state.GetFile(j.file)
		readers = state.ListLayerReaders(j.file)
		extents = slices.DeleteFunc(slices.Clone(extents), func(extent base.Extent) bool { return err != nil || state.IsInherited(j.file, extent.Range.Start) })
	})
	candidates, err := j.findZeroExtents(extents)
	if err != nil || len(candidates) == 0 {
		return err
	}
	return j.runWithoutLayouts(ctx, "cleanup of snapshots", readers, func() error {
		zeros, err := j.findZeroExtents(candidates)
		if err != nil || len(zeros) == 0 {
			return err
		}
		command := metadata.FreeZeroExtents{File: j.file}
		for _, extent := range zeros {
			command.Ranges = append(command.Ranges, extent.Range)
		}
		_, err = metastore.Propose(j.Leader, command)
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
	if j.View(func(state *metadata.State) { endsLayers = state.CanEndLayers(j.file) }); !endsLayers {
		err = propose()
		return isDone, err
	}
	err = j.runWithoutLayouts(ctx, "cleanup of snapshots", []base.FileID{j.file}, propose)
	return isDone, err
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
