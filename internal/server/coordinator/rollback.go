package coordinator

import (
	"context"
	"errors"
	"fmt"
	"slices"

	"github.com/fencefs/fencefs/internal/base"
	"github.com/fencefs/fencefs/internal/extentio"
	"github.com/fencefs/fencefs/internal/iscsi/initiator"
	"github.com/fencefs/fencefs/internal/metadata"
	"github.com/fencefs/fencefs/internal/mutation"
	"github.com/fencefs/fencefs/internal/server/metastore"
)

// RollBack gives an image the data of one of its snapshots. Unless force is set, the image must not be in use.
// Once it has begun, the cleanup job of this or a later leader finishes it, even if the call fails.
func (c *Coordinator) RollBack(ctx context.Context, id base.FileID, force bool) error {
	snapshot, err := Query(c, func(state *metadata.State) (metadata.Snapshot, error) { return state.GetSnapshot(id) })
	if err != nil {
		return err
	}
	unlock, err := c.lockLayers(ctx, snapshot.ImageID)
	if err != nil {
		return err
	}
	defer unlock()
	start, files := c.BeginRead(), []base.FileID{snapshot.ImageID}
	finish := func() error { return c.finishRollback(ctx, snapshot.ImageID) }
	if err := c.retryDuringFailover(ctx, files, finish); err != nil { // An interrupted one would block this one.
		return err
	}
	err = c.retryDuringFailover(ctx, files, func() error { return c.beginRollback(ctx, files, metadata.BeginRollback{Snapshot: id, Force: force}) })
	if err != nil {
		return err
	}
	if err := c.retryDuringFailover(ctx, files, finish); err != nil {
		return fmt.Errorf("the rollback has begun and will be finished in the background, and the image waits until then: %w", err)
	}
	return c.confirmLayers(ctx, start, snapshot.ImageID)
}

func (c *Coordinator) beginRollback(ctx context.Context, files []base.FileID, command metadata.BeginRollback) (err error) {
	if c.View(func(state *metadata.State) { err = state.CheckRollback(command) }); err != nil { // A refusal recalls nothing.
		return err
	}
	return c.runWithoutLayouts(ctx, "rollback", files, func() error { return ProposeEffect(ctx, c, command) })
}

// finishRollback does nothing unless the image is being rolled back. The caller has its layer lock.
func (c *Coordinator) finishRollback(ctx context.Context, id base.FileID) error {
	start := c.BeginRead()
	image, _ := c.getFile(id)
	if image.Layering.RollbackTarget == 0 {
		return nil
	}
	err := c.emptyDeletedParents(image.Layering.Layer)
	if err == nil {
		err = c.addLayersToUnits(ctx, start, image.Layering.Layer)
	}
	for offset := base.FileOffset(0); err == nil && !mutation.IsDisabled(mutation.ZeroOnRollback); {
		var extents []base.Extent
		if c.View(func(state *metadata.State) { extents = state.ListRollbackExtents(id, offset) }); len(extents) == 0 {
			break
		}
		extents = limitExtents(extents)
		offset = extents[len(extents)-1].Range.End
		if err = c.advanceRollback(image, base.FileRange{Start: extents[0].Range.Start, End: offset}); err == nil {
			err = c.zeroThroughLayer(extents)
		}
		if errors.Is(err, metadata.ErrNoSpace) {
			return fmt.Errorf("roll back image %q: %w; free space there, or delete the image's later snapshots", image.Image.Name, err)
		}
	}
	for isDone := false; err == nil && !isDone; {
		isDone, err = metastore.Propose(c.Leader, metadata.FinishRollback{File: id, Head: image.Layering.Layer})
	}
	return err
}

// advanceRollback precedes the zeroing of bounds, which may need the space of the plain extents.
func (c *Coordinator) advanceRollback(image metadata.File, bounds base.FileRange) (err error) {
	for isDone := c.GetClusterVersion() < base.ClusterVersion8; err == nil && !isDone; {
		isDone, err = metastore.Propose(c.Leader, metadata.AdvanceRollback{File: image.ID, Head: image.Layering.Layer, Zeroed: bounds})
	}
	return err
}

func (c *Coordinator) zeroThroughLayer(extents []base.Extent) error {
	return c.runDurably(listExtentUnits(extents), func(ctx context.Context, unit base.UnitID, session *initiator.Session) error {
		var list extentio.CommandList
		own := slices.DeleteFunc(slices.Clone(extents), func(extent base.Extent) bool { return extent.Unit != unit })
		return getOnlySession(session).Execute(ctx, list.AddZeroing(own, base.WholeFile()))
	})
}
