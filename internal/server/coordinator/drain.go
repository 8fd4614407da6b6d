package coordinator

import (
	"bytes"
	"context"
	"time"

	"github.com/fencefs/fencefs/internal/base"
	"github.com/fencefs/fencefs/internal/extentio"
	"github.com/fencefs/fencefs/internal/metadata"
	"github.com/fencefs/fencefs/internal/wait"
)

const (
	// relocationBatchSize bounds the copy during which a file has no layout, and so a guest's stall.
	relocationBatchSize = 32 << 20
	// maxRelocationCount bounds the batches that are in memory at a time.
	maxRelocationCount = 4
	// sparseCopySize is the granularity at which a copy skips zeros.
	sparseCopySize = 64 << 10
)

// drainUnits moves the files off every draining unit. Each pass moves one batch
// of every file, so that a file's writer gets its layout back between batches.
func (c *Coordinator) drainUnits(ctx context.Context) {
	c.RunOnChange(ctx, time.Second, func() {
		var units []metadata.Unit
		c.View(func(state *metadata.State) { units = state.ListUnits() })
		for _, unit := range units {
			for unit.Draining && c.runDrainPass(ctx, unit.ID) {
			}
		}
	})
}

// runDrainPass moves one batch of each file of a unit, and reports whether it moved any data.
func (c *Coordinator) runDrainPass(ctx context.Context, id base.UnitID) (hasMoved bool) {
	var longestStall time.Duration
	for _, file := range c.Clone().ListUnitFiles(id) {
		var canDrain bool
		c.View(func(state *metadata.State) {
			unit, _ := state.GetUnit(id)
			canDrain = unit.Draining && state.IsUnitReady(unit)
		})
		if !canDrain || ctx.Err() != nil {
			return false
		}
		startTime := time.Now()
		moveCount, err := c.RelocateBatch(ctx, metadata.BeginRelocation{File: file, Unit: id})
		c.logFailure("cannot move a file off a draining unit", err, "file", file, "unit", id)
		if err == nil && moveCount > 0 {
			hasMoved, longestStall = true, max(longestStall, time.Since(startTime))
		}
	}
	wait.Sleep(ctx, longestStall) // Even the writer of the only file runs half of the time.
	return hasMoved
}

// RelocateBatch recalls the layouts of a file and moves one batch of the extents that command selects.
func (c *Coordinator) RelocateBatch(ctx context.Context, command metadata.BeginRelocation) (moveCount int, err error) {
	// It waits before the recall, so that the file's writer does not.
	if err := c.relocationSlots.Acquire(ctx, 1); err != nil {
		return 0, err
	}
	defer c.relocationSlots.Release(1)
	file := command.File
	command.MaxBytes = relocationBatchSize
	a := c.newAccess(Requester{}, accessModify, "relocation", file, base.WholeFile())
	a.attempt = func() error {
		relocation, err := proposeFor(c, a, command)
		if moveCount = len(relocation.Moves); moveCount == 0 {
			return err
		}
		copyErr := c.copyMoves(relocation.Moves)
		// The file stays blocked until the relocation ends, so only the end of the term may prevent that.
		if err := c.WaitUntil(c.Context(), retryInterval, func() bool {
			_, err := proposeFor(c, a, metadata.EndRelocation{File: file, Commit: copyErr == nil})
			return err == nil
		}); err != nil {
			return err
		}
		return copyErr
	}
	err = c.runAccess(ctx, a)
	return moveCount, err
}

// copyMoves durably copies each source to its target. A target is already
// zeroed, so skipping zeros keeps a thin unit thin.
func (c *Coordinator) copyMoves(moves []metadata.Move) error {
	var segments []Segment
	var targets [][]base.Extent
	zeros := make([]byte, sparseCopySize)
	for _, move := range moves {
		data := make([]byte, move.Source.Range.Length())
		if err := c.Units.RunRead(func(ctx context.Context, sessions extentio.Sessions) error {
			return sessions.Read(ctx, extentio.Map{move.Source}, move.Source.Range.Start, data)
		}); err != nil {
			return err
		}
		for start := 0; start < len(data); start += sparseCopySize {
			if chunk := data[start:min(start+sparseCopySize, len(data))]; !bytes.Equal(chunk, zeros[:len(chunk)]) {
				segments = append(segments, Segment{move.Source.Range.Start + base.FileOffset(start), chunk})
				targets = append(targets, extentio.Map{move.Target})
			}
		}
		c.config.Metrics.relocatedBytes.Add(float64(len(data)))
	}
	return c.Units.RunWrite(func(ctx context.Context, sessions extentio.Sessions) error {
		var list extentio.CommandList
		for index, segment := range segments {
			for _, command := range list.AddWrite(targets[index], segment.Offset, segment.Data) {
				command.CDB.SetGroupNumber(c.config.CopyGroupNumber)
			}
		}
		return executeDurably(ctx, sessions, &list)
	})
}
