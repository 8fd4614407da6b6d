package coordinator

import (
	"bytes"
	"cmp"
	"context"
	"fmt"
	"slices"
	"time"

	"github.com/fencefs/fencefs/internal/base"
	"github.com/fencefs/fencefs/internal/extentio"
	"github.com/fencefs/fencefs/internal/metadata"
	"github.com/fencefs/fencefs/internal/server/units"
	"github.com/fencefs/fencefs/internal/wait"
)

const (
	// relocationBatchSize bounds the copy during which a file has no layout, and so a guest's stall.
	relocationBatchSize = 32 << 20
	// maxRelocationCount bounds the batches that are in memory at a time.
	maxRelocationCount = 4
	// sparseCopySize is the granularity at which a copy skips zeros.
	sparseCopySize = 64 << 10
	// copyTimeout bounds how long a target whose disk hangs keeps a file blocked.
	copyTimeout = 20 * time.Second
	// A file whose batch has failed waits for minDrainBackoff, and twice as long after each further failure.
	minDrainBackoff, maxDrainBackoff = time.Second, time.Minute
)

var errCopyTimeout = fmt.Errorf("the copy took longer than %v", copyTimeout)

// drainBackoff delays a file that cannot be moved. Each attempt recalls its layout and uses records of the reuse logs.
type drainBackoff struct {
	delay     time.Duration
	retryTime time.Time
}

// drainUnits moves the files off every draining unit. Each pass moves one batch
// of every file, so that a file's writer gets its layout back between batches.
func (c *Coordinator) drainUnits(ctx context.Context) {
	backoffs := map[base.FileID]drainBackoff{}
	c.RunOnChange(ctx, time.Second, func() {
		var draining []metadata.Unit
		c.View(func(state *metadata.State) {
			draining = slices.DeleteFunc(state.ListUnits(), func(unit metadata.Unit) bool { return !unit.Draining })
		})
		if len(draining) == 0 {
			clear(backoffs)
		}
		for _, unit := range draining {
			for hasMoved := true; hasMoved; {
				hasMoved = c.runDrainPass(ctx, unit.ID, backoffs)
			}
		}
	})
}

// runDrainPass moves one batch of each file of a unit, and reports whether it moved any data.
func (c *Coordinator) runDrainPass(ctx context.Context, id base.UnitID, backoffs map[base.FileID]drainBackoff) (hasMoved bool) {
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
		if startTime.Before(backoffs[file].retryTime) {
			continue
		}
		moveCount, err := c.RelocateBatch(ctx, metadata.BeginRelocation{File: file, Unit: id})
		c.logFailure("cannot move a file off a draining unit", err, "file", file, "unit", id)
		if err != nil {
			delay := min(max(2*backoffs[file].delay, minDrainBackoff), maxDrainBackoff)
			backoffs[file] = drainBackoff{delay, time.Now().Add(delay)}
			continue
		}
		delete(backoffs, file)
		if moveCount > 0 {
			hasMoved, longestStall = true, max(longestStall, time.Since(startTime))
		}
	}
	wait.Sleep(ctx, longestStall) // Even the writer of the only file runs half of the time.
	return hasMoved
}

// RelocateBatch recalls the layouts of a file and moves one batch of the extents that command selects.
func (c *Coordinator) RelocateBatch(ctx context.Context, command metadata.BeginRelocation) (moveCount int, err error) {
	command.MaxBytes = relocationBatchSize
	deadline := time.Now().Add(c.config.MaxWait)
	for delay := retryInterval / 8; ; delay = min(2*delay, minDrainBackoff) {
		moveCount, err = c.attemptRelocation(ctx, command)
		if !metadata.IsTemporary(err) || time.Now().After(deadline) {
			return moveCount, err
		}
		wait.Sleep(ctx, delay) // The next attempt fails if ctx has ended.
	}
}

// attemptRelocation waits only for the file's layouts. If it waited in the file's
// queue for a destination, the file's writer would depend on that unit too.
func (c *Coordinator) attemptRelocation(ctx context.Context, command metadata.BeginRelocation) (moveCount int, err error) {
	// It waits before the recall, so that the file's writer does not.
	err = c.relocationSlots.Acquire(ctx, 1)
	if err != nil {
		return 0, err
	}
	defer c.relocationSlots.Release(1)
	var failure error
	a := c.newAccess(Requester{}, accessModify, "relocation", command.File, base.WholeFile())
	a.attempt = func() error {
		relocation, err := proposeFor(c, a, command)
		if metadata.IsTemporary(err) {
			failure, err = err, nil
		}
		if moveCount = len(relocation.Moves); moveCount == 0 {
			return err
		}
		failure = c.copyRelocation(relocation)
		// The file stays blocked until the relocation ends, so only the end of the term may prevent that.
		return c.WaitUntil(c.Context(), retryInterval, func() bool {
			_, err := proposeFor(c, a, metadata.EndRelocation{File: command.File, Commit: failure == nil})
			return err == nil
		})
	}
	err = c.runAccess(ctx, a)
	return moveCount, cmp.Or(err, failure)
}

// copyRelocation makes the targets, and the records with which a restore finds
// them, durable. It never waits for a unit to return, since the file is blocked.
func (c *Coordinator) copyRelocation(relocation metadata.Relocation) error {
	ctx, cancel := context.WithTimeoutCause(c.Context(), copyTimeout, errCopyTimeout)
	defer cancel()
	contents, checksums := make([][]byte, len(relocation.Moves)), make([]uint32, len(relocation.Moves))
	for index, move := range relocation.Moves {
		data := make([]byte, move.Source.Range.Length())
		err := c.Units.RunUnsettled(ctx, func(ctx context.Context, sessions extentio.Sessions) error {
			return sessions.Read(ctx, extentio.Map{move.Source}, move.Source.Range.Start, data)
		})
		if err != nil {
			return err
		}
		contents[index], checksums[index] = data, units.UpdateCopyChecksum(0, data)
		c.config.Metrics.relocatedBytes.Add(float64(len(data)))
	}
	err := c.Units.RunUnsettled(ctx, func(ctx context.Context, sessions extentio.Sessions) error {
		var list extentio.CommandList
		for index, move := range relocation.Moves {
			c.addSparseCopy(&list, move.Target, contents[index])
		}
		return executeDurably(ctx, sessions, &list)
	})
	if err != nil {
		return err
	}
	return c.Units.RecordMoves(ctx, relocation, checksums)
}

var sparseCopyZeros [sparseCopySize]byte

// addSparseCopy adds the writes of data to target. That is already zeroed, so skipping zeros keeps a thin unit thin.
func (c *Coordinator) addSparseCopy(list *extentio.CommandList, target base.Extent, data []byte) {
	for start := 0; start < len(data); start += sparseCopySize {
		if chunk := data[start:min(start+sparseCopySize, len(data))]; !bytes.Equal(chunk, sparseCopyZeros[:len(chunk)]) {
			for _, command := range list.AddWrite(extentio.Map{target}, target.Range.Start+base.FileOffset(start), chunk) {
				command.CDB.SetGroupNumber(c.config.CopyGroupNumber)
			}
		}
	}
}
