package coordinator

import (
	"context"
	"fmt"
	"slices"

	"github.com/fencefs/fencefs/internal/base"
	"github.com/fencefs/fencefs/internal/extentio"
	"github.com/fencefs/fencefs/internal/iscsi/initiator"
	"github.com/fencefs/fencefs/internal/metadata"
	"github.com/fencefs/fencefs/internal/server/jobs"
	"github.com/fencefs/fencefs/internal/server/metastore"
	"github.com/fencefs/fencefs/internal/wait"
)

// transferJob finishes the layer transfers that a failure or an earlier term has left.
var transferJob = jobs.Kind{Name: "layer-transfer", WorkerCount: 2, MinBackoff: reclaimInterval, MaxBackoff: cleanupJob.MaxBackoff}

// relocateLayeredBatch is attemptRelocation for a layered image. The caller has its layer lock.
func (c *Coordinator) relocateLayeredBatch(ctx context.Context, command metadata.BeginRelocation) (moveCount int, err error) {
	command.CopiesLayers = true
	if err := c.finishTransfer(ctx, command.File); err != nil {
		return 0, err
	}
	var readers []base.FileID
	if c.View(func(state *metadata.State) {
		readers, err = state.ListLayerReaders(command.File), state.CheckLayeredRelocation(command)
	}); err != nil { // A refusal recalls nothing.
		return 0, err
	}
	start, sources := c.BeginRead(), c.listUnitsOfFiles(command.File)
	err = c.runWithoutLayouts(ctx, "relocation", readers, func() (err error) {
		moveCount, err = c.moveVersions(ctx, command)
		var hasRemainingBytes bool
		if c.View(func(state *metadata.State) { hasRemainingBytes = state.HasRemainingBytes(command) }); err == nil && moveCount > 0 && !hasRemainingBytes {
			_, err = c.moveVersions(ctx, command) // The batch without moves ends the relocation.
		}
		c.confirmSources(start, sources)
		return err
	})
	if err == nil {
		err = c.finishTransfer(ctx, command.File)
	}
	if err == nil {
		err = c.confirmLayers(ctx, start, command.File)
	}
	return moveCount, err
}

// moveVersions runs one batch while no reader of the image has a layout.
func (c *Coordinator) moveVersions(ctx context.Context, command metadata.BeginRelocation) (moveCount int, err error) {
	relocation, err := metastore.Propose(c.Leader, command)
	if len(relocation.Moves) == 0 {
		return 0, err
	}
	failure := c.finishTransfer(ctx, command.File)
	if failure == nil {
		failure = c.copyVersions(relocation)
	}
	// The image stays blocked until the relocation ends, so only the end of the term may prevent that.
	if err := c.WaitUntil(c.Context(), retryInterval, func() bool {
		_, err := metastore.Propose(c.Leader, metadata.EndRelocation{File: command.File, Commit: failure == nil})
		return err == nil
	}); err != nil {
		return 0, err
	}
	return len(relocation.Moves), failure
}

// copyVersions makes every version of the moves durable. One session per unit
// carries the whole copy, so a unit that restarts and loses an unflushed write fails it.
func (c *Coordinator) copyVersions(relocation metadata.Relocation) error {
	ctx, cancel := context.WithTimeoutCause(c.Context(), copyTimeout, errCopyTimeout)
	defer cancel()
	var versions []metadata.VersionCopy
	c.View(func(state *metadata.State) {
		for _, move := range relocation.Moves {
			versions = append(versions, state.ListVersionCopies(relocation.File, move)...)
		}
	})
	err := c.Units.RunUnsettled(ctx, func(ctx context.Context, openSession extentio.Sessions) (err error) {
		opened := map[base.UnitID]*initiator.Session{}
		var flushes extentio.CommandList
		for _, move := range relocation.Moves {
			for _, unit := range [...]base.UnitID{move.Source.Unit, move.Target.Unit} {
				if opened[unit] != nil {
					continue
				}
				if opened[unit], err = openSession(ctx, unit); err != nil {
					return err
				}
				flushes.AddFlush(unit)
			}
		}
		sessions := extentio.Sessions(func(_ context.Context, unit base.UnitID) (*initiator.Session, error) { return opened[unit], nil })
		for _, version := range versions {
			if err := c.copyVersion(ctx, sessions, version); err != nil {
				return fmt.Errorf("copy bytes %d to %d: %w", version.Source.Range.Start, version.Source.Range.End, err)
			}
		}
		return sessions.Execute(ctx, flushes.Commands())
	})
	if err != nil {
		return err
	}
	return c.Units.RecordMoves(ctx, c.Units.ReuseLogs.IdentifyRelocation(relocation), relocation, nil)
}

// copyVersion writes the blocks in which a version differs from its base, or else all that are not zero.
func (c *Coordinator) copyVersion(ctx context.Context, sessions extentio.Sessions, version metadata.VersionCopy) error {
	source, ranges := version.Source, []base.FileRange{version.Source.Range}
	if version.Base != base.PlainHandle {
		session, _ := sessions(ctx, source.Unit)
		handle, start := base.SplitAddress(source.Storage)
		runs, err := session.CompareLayers(ctx, version.Base, handle, base.NewRange(start, source.Range.Length()))
		if ranges = nil; err != nil {
			return err
		}
		for _, run := range runs {
			ranges = append(ranges, base.NewRange(source.Range.Start+base.FileOffset(run.Start-start), run.Length()))
		}
	}
	var reads, writes extentio.CommandList
	contents := make([][]byte, len(ranges))
	for index, r := range ranges {
		contents[index] = make([]byte, r.Length())
		reads.AddRead(extentio.Map{source}, r.Start, contents[index])
		c.config.Metrics.relocatedBytes.Add(float64(r.Length()))
	}
	if err := sessions.Execute(ctx, reads.Commands()); err != nil {
		return err
	}
	for index, r := range ranges {
		if version.Base == base.PlainHandle {
			c.addSparseCopy(&writes, version.Target, contents[index])
		} else {
			c.addCopy(&writes, version.Target, r.Start, contents[index])
		}
	}
	return sessions.Execute(ctx, writes.Commands())
}

// finishTransfers resumes the transfers that no relocation is working on.
func (c *Coordinator) finishTransfers(ctx context.Context) {
	for ; ctx.Err() == nil; wait.Sleep(ctx, reclaimInterval) {
		var files []base.FileID
		c.View(func(state *metadata.State) { files = state.ListLayerTransfers() })
		for _, id := range files {
			c.Units.Jobs.Add(transferJob, fmt.Sprint("file ", id), func(ctx context.Context) (jobs.Progress, error) {
				unlock, err := c.lockLayers(ctx, id)
				if err != nil {
					return jobs.Progress{}, err
				}
				defer unlock()
				err = c.finishTransfer(ctx, id)
				return jobs.Progress{IsDone: err == nil}, err
			})
		}
	}
}

// finishTransfer does nothing unless the file has a metadata.LayerTransfer. The caller has its layer lock.
func (c *Coordinator) finishTransfer(ctx context.Context, id base.FileID) error {
	start, rows := c.BeginRead(), metadata.LayerRows{}
	var transfer metadata.LayerTransfer
	var found bool
	c.View(func(state *metadata.State) {
		transfer, found = state.GetLayerTransfer(id)
		for _, unit := range slices.Concat(transfer.Joining, transfer.Leaving) {
			rows[unit] = state.ListTransferRows(id, unit)
		}
	})
	if !found {
		return nil
	}
	if err := c.confirmLayers(ctx, start, id); err != nil {
		return err
	}
	// A leaving unit does not join: an earlier attempt may have deleted some of its rows, which is irreversible.
	joining := slices.DeleteFunc(slices.Clone(transfer.Joining), func(unit base.UnitID) bool {
		return len(rows[unit]) == 0 || slices.Contains(transfer.Leaving, unit)
	})
	err := c.runDurably(joining, func(ctx context.Context, unit base.UnitID, session *initiator.Session) error {
		if err := c.checkReplicasSupportLayers(unit); err != nil {
			return err
		}
		return session.SetLayers(ctx, rows[unit])
	})
	for _, unit := range transfer.Leaving {
		for _, row := range slices.Backward(rows[unit]) { // A leaf is dropped without a merge.
			if err == nil {
				err = c.eraseRow(unit, row)
			}
		}
	}
	if err == nil {
		_, err = metastore.Propose(c.Leader, metadata.FinishLayerTransfer{File: id})
	}
	return err
}

// eraseRow durably removes a row without children, and all its pages. The unit may lack the row of row.Parent.
func (c *Coordinator) eraseRow(id base.UnitID, row base.LayerRow) (err error) {
	search := &sweep{layer: metadata.LayerID(row.Generation), unit: id}
	row.State = base.LayerDeleted
	for isErased := false; err == nil && !isErased; {
		err = c.runDurably([]base.UnitID{id}, func(ctx context.Context, _ base.UnitID, session *initiator.Session) (err error) {
			isErased, err = removeLayerRanges(ctx, session, row, true, func() ([]base.DeviceRange, error) { return search.takeRanges(c) })
			return err
		})
	}
	return err
}
