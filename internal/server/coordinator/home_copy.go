package coordinator

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/fencefs/fencefs/internal/base"
	"github.com/fencefs/fencefs/internal/iscsi/initiator"
	"github.com/fencefs/fencefs/internal/metadata"
	"github.com/fencefs/fencefs/internal/scsi"
	"github.com/fencefs/fencefs/internal/server/metastore"
)

// A step of the copy home ends after either limit. The guest's first writes during the step are copied inside its recall.
const (
	maxHomeCopyStepSize = 4 << 30
	maxHomeCopyStepTime = time.Second
)

// pendingCopy is a range of a file whose extents have yet to be copied home.
type pendingCopy struct {
	bounds base.FileRange
	// hasFailed is set if a unit lacked space, which the later copies may free, or had a corrupt block.
	hasFailed bool
}

// copyNextRange takes a step in the first of j.pendingCopies. A range that fails goes to the end, and reports its next failure.
func (j *layerCleanup) copyNextRange(ctx context.Context) error {
	next := j.pendingCopies[0]
	remaining, failed := next.bounds, base.FileRange{}
	var copyErr error
	var byteCount uint64
	var hasHeadExtents bool
	for deadline := time.Now().Add(maxHomeCopyStepTime); copyErr == nil && byteCount < maxHomeCopyStepSize && time.Now().Before(deadline); {
		batch := j.listNextCopies(remaining)
		if len(batch) == 0 {
			remaining.Start = remaining.End
			break
		}
		becomesPlain := func(copied metadata.HomeCopy) bool { return copied.IsHead && j.copiesOnlyChanges && copyErr == nil }
		bounds := batch[0].Range.Join(batch[len(batch)-1].Range)
		err := j.copyBatch(batch)
		if isCopyIncomplete(err) {
			remaining.Start = bounds.Start
			break
		}
		if remaining.Start, copyErr = bounds.End, err; copyErr == nil || concernsOnlySomeBlocks(copyErr) {
			copyErr = cmp.Or(j.freeZeroExtents(ctx, listCopiedExtents(slices.DeleteFunc(slices.Clone(batch), becomesPlain))), copyErr)
		}
		if concernsOnlySomeBlocks(copyErr) {
			failed = bounds
		} else if copyErr != nil {
			return copyErr
		}
		for _, copied := range batch {
			byteCount, hasHeadExtents = byteCount+copied.Range.Length(), hasHeadExtents || becomesPlain(copied)
		}
	}
	copied := base.FileRange{Start: next.bounds.Start, End: remaining.Start}
	if copyErr != nil {
		copied.End = failed.Start
	}
	if hasHeadExtents {
		if err := j.makeExtentsPlain(ctx, copied); err != nil {
			return err
		}
	}
	if j.pendingCopies[0].bounds = remaining; remaining.IsEmpty() {
		j.pendingCopies = j.pendingCopies[1:]
	}
	if copyErr == nil {
		return nil
	}
	if j.pendingCopies = append(j.pendingCopies, pendingCopy{failed, true}); !next.hasFailed {
		return nil
	}
	return j.describeCopyError(failed, copyErr)
}

func isCopyIncomplete(err error) bool { return scsi.GetSense(err) == scsi.SenseLayerCopyIncomplete }

func concernsOnlySomeBlocks(err error) bool {
	return errors.Is(err, metadata.ErrNoSpace) || scsi.GetSense(err).Key == scsi.MediumError
}

func (j *layerCleanup) describeCopyError(failed base.FileRange, err error) error {
	image, _ := j.getFile(j.file)
	if !errors.Is(err, metadata.ErrNoSpace) {
		err = fmt.Errorf("a block is unreadable until it is overwritten or discarded: %w", err)
	}
	return fmt.Errorf("merge bytes %d to %d of image %q: %w", failed.Start, failed.End, image.Image.Name, err)
}

// listNextCopies returns the first copies in bounds, as far as they have one handle on each unit and fit one command.
func (j *layerCleanup) listNextCopies(bounds base.FileRange) (copies []metadata.HomeCopy) {
	j.View(func(state *metadata.State) { copies = state.ListHomeCopies(j.file, bounds) })
	extents, handles := limitExtents(listCopiedExtents(copies)), map[base.UnitID]base.LayerHandle{}
	for index, extent := range extents {
		if previous, found := handles[extent.Unit]; found && previous != copies[index].Handle {
			return copies[:index]
		}
		handles[extent.Unit], copies[index].Extent = copies[index].Handle, extent
	}
	return copies[:len(extents)]
}

func listCopiedExtents(copies []metadata.HomeCopy) (extents []base.Extent) {
	for _, copied := range copies {
		extents = append(extents, copied.Extent)
	}
	return extents
}

// copyBatch durably copies home a list that has one handle on each unit.
func (j *layerCleanup) copyBatch(copies []metadata.HomeCopy) error {
	extents := listCopiedExtents(copies)
	return j.runDurably(listExtentUnits(extents), func(ctx context.Context, unit base.UnitID, session *initiator.Session) error {
		switch handle := copies[slices.IndexFunc(extents, func(extent base.Extent) bool { return extent.Unit == unit })].Handle; {
		case handle == base.PlainHandle:
			return nil
		case j.copiesOnlyChanges:
			return session.CopyChanges(ctx, handle, listUnitRanges(extents, unit))
		default:
			return session.CopyHome(ctx, handle, listUnitRanges(extents, unit))
		}
	})
}

// makeExtentsPlain recalls bounds, copies what the head has changed there meanwhile, and drops the handle of the extents
// that only it sees. It frees those that are discarded and zero.
func (j *layerCleanup) makeExtentsPlain(ctx context.Context, bounds base.FileRange) error {
	return j.runWithoutLayoutsIn(ctx, "cleanup of snapshots", []base.FileID{j.file}, bounds, func() error {
		for remaining := bounds; ; {
			var copies []metadata.HomeCopy
			if j.View(func(state *metadata.State) { copies = state.ListHomeCopies(j.file, remaining) }); len(copies) == 0 {
				return nil
			}
			remaining.Start = copies[len(copies)-1].Range.End
			if copies = slices.DeleteFunc(copies, func(copied metadata.HomeCopy) bool { return !copied.IsHead }); len(copies) == 0 {
				continue
			}
			if err := j.makeBatchPlain(copies); err != nil {
				return err
			}
		}
	})
}

func (j *layerCleanup) makeBatchPlain(copies []metadata.HomeCopy) error {
	err := j.copyBatch(copies)
	for isCopyIncomplete(err) {
		err = j.copyBatch(copies)
	}
	if err != nil {
		return err
	}
	extents := listCopiedExtents(copies)
	var discarded []base.Extent
	j.View(func(state *metadata.State) { discarded = state.ListFreeableParts(j.file, extents) })
	zeros, err := j.findZeroExtents(discarded)
	if err == nil {
		_, err = metastore.Propose(j.Leader, metadata.MakeExtentsPlain{File: j.file, Ranges: listFileRanges(extents), Zeros: listFileRanges(zeros)})
	}
	return err
}

func listFileRanges(extents []base.Extent) (ranges []base.FileRange) {
	for _, extent := range extents {
		ranges = append(ranges, extent.Range)
	}
	return ranges
}
