package coordinator

import (
	"context"
	"errors"
	"slices"

	"github.com/fencefs/fencefs/internal/base"
	"github.com/fencefs/fencefs/internal/metadata"
	"github.com/fencefs/fencefs/internal/mutation"
	"github.com/fencefs/fencefs/internal/server/metastore"
)

// maxSnapshotAttemptCount bounds the repetitions for images that spill to further units meanwhile.
const maxSnapshotAttemptCount = 4

// CreateSnapshots takes the snapshots of one group at a single moment. Their images are paused only for a
// recall, a flush and one log entry. With a verifier, a repetition of a request that has succeeded succeeds.
func (c *Coordinator) CreateSnapshots(ctx context.Context, specs []metadata.SnapshotSpec, verifier *metadata.Verifier) error {
	if err := c.checkSnapshotsEnabled(); err != nil {
		return err
	}
	for mutation.IsDisabled(mutation.SnapshotGroupTogether) && len(specs) > 1 {
		if err := c.CreateSnapshots(ctx, specs[:1], verifier); err != nil {
			return err
		}
		specs = specs[1:]
	}
	var images []base.FileID
	for _, spec := range specs {
		images = append(images, spec.Image)
	}
	unlockSnapshots, err := c.LockSnapshots(ctx, images...)
	if err != nil {
		return err
	}
	defer unlockSnapshots()
	unlock, err := c.lockLayers(ctx, images...)
	if err != nil {
		return err
	}
	defer unlock()
	start, isRepeated := c.BeginRead(), false
	c.View(func(state *metadata.State) { isRepeated = len(specs) > 0 && state.HasSnapshots(specs, verifier) })
	for attemptCount := 1; !isRepeated; attemptCount++ {
		err := c.retryDuringFailover(ctx, images, func() error { return c.attemptSnapshots(ctx, images, specs, verifier) })
		if err == nil {
			break
		}
		if !errors.Is(err, metadata.ErrLayersChanged) || attemptCount == maxSnapshotAttemptCount {
			return err
		}
	}
	return c.confirmLayers(ctx, start, images...)
}

func (c *Coordinator) attemptSnapshots(ctx context.Context, images []base.FileID, specs []metadata.SnapshotSpec, verifier *metadata.Verifier) error {
	start := c.BeginRead()
	prepared, err := metastore.Propose(c.Leader, metadata.PrepareSnapshots{Specs: specs})
	if err != nil {
		return err
	}
	var heads, layers []metadata.LayerID
	var units []base.UnitID
	c.View(func(state *metadata.State) {
		for _, snapshot := range prepared {
			heads, layers = append(heads, snapshot.Head), append(layers, snapshot.Head, snapshot.Frozen)
			units = append(units, state.GetLayer(snapshot.Head).ListUnits()...)
		}
	})
	slices.Sort(units)
	if mutation.IsDisabled(mutation.RecallBeforeSnapshot) {
		images = nil
	}
	if err = c.addLayersToUnits(ctx, start, heads...); err == nil {
		err = c.runWithoutLayouts(ctx, "snapshot", images, func() error {
			return c.commitSnapshots(ctx, slices.Compact(units), metadata.CommitSnapshots{Snapshots: prepared, Verifier: verifier})
		})
	}
	if err != nil {
		c.abandonLayers(layers)
	}
	return err
}

// commitSnapshots runs while the images have no layout. The flush keeps a crash of
// a unit from changing a snapshot that has the unsaved writes of a fenced host.
func (c *Coordinator) commitSnapshots(ctx context.Context, units []base.UnitID, command metadata.CommitSnapshots) error {
	for _, snapshot := range command.Snapshots {
		if err := c.cleanTail(snapshot.Image, metadata.MaxFileSize); err != nil { // A clone could grow over it.
			return err
		}
	}
	if err := c.runDurably(units, nil); err != nil {
		return err
	}
	return ProposeEffect(ctx, c, command)
}

// DeleteSnapshot removes the name of a snapshot. A cleanup job frees its blocks, unless clones need them.
func (c *Coordinator) DeleteSnapshot(ctx context.Context, snapshot base.FileID, force bool) error {
	return changeSnapshotName(ctx, c, snapshot, metadata.DeleteSnapshot{File: snapshot, Force: force})
}

// RenameSnapshot gives a snapshot that is not open another name.
func (c *Coordinator) RenameSnapshot(ctx context.Context, snapshot base.FileID, name string) error {
	return changeSnapshotName(ctx, c, snapshot, metadata.RenameSnapshot{File: snapshot, Name: name})
}

// changeSnapshotName needs none of the snapshot's units, so the images of a lost one can be deleted.
func changeSnapshotName(ctx context.Context, c *Coordinator, snapshot base.FileID, command metadata.Command[metadata.None]) error {
	start, units := c.BeginRead(), slices.DeleteFunc(c.listUnitsOfFiles(snapshot), c.isUnitUnavailable)
	if err := ProposeEffect(ctx, c, command); err != nil {
		return err
	}
	if err := c.ConfirmChange(ctx, start, units); err != nil {
		return err
	}
	return c.ArchiveNames(ctx)
}

// CloneSnapshot creates all of clones, or none. It copies nothing and recalls nothing.
func (c *Coordinator) CloneSnapshot(ctx context.Context, snapshot base.FileID, clones []metadata.CloneSpec) error {
	if err := c.checkSnapshotsEnabled(); err != nil {
		return err
	}
	start, isRepeated := c.BeginRead(), false
	if c.View(func(state *metadata.State) { isRepeated = len(clones) > 0 && state.HasClones(clones) }); !isRepeated {
		err := c.retryDuringFailover(ctx, []base.FileID{snapshot}, func() error { return c.createClones(ctx, start, snapshot, clones) })
		if err != nil {
			return err
		}
	}
	return c.confirmLayers(ctx, start, snapshot, metadata.RootID)
}

func (c *Coordinator) createClones(ctx context.Context, start metastore.ReadMark, snapshot base.FileID, clones []metadata.CloneSpec) error {
	prepared, err := metastore.Propose(c.Leader, metadata.PrepareClones{Snapshot: snapshot, Specs: clones})
	if err != nil {
		return err
	}
	var heads []metadata.LayerID
	for _, clone := range prepared {
		heads = append(heads, clone.Head)
	}
	if err = c.addLayersToUnits(ctx, start, heads...); err == nil {
		err = ProposeEffect(ctx, c, metadata.CreateClones{Snapshot: snapshot, Clones: prepared})
	}
	if err != nil {
		c.abandonLayers(heads)
	}
	return err
}
