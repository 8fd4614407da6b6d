package coordinator

import (
	"bytes"
	"cmp"
	"context"
	"fmt"
	"time"

	"github.com/fencefs/fencefs/internal/base"
	"github.com/fencefs/fencefs/internal/extentio"
	"github.com/fencefs/fencefs/internal/metadata"
	"github.com/fencefs/fencefs/internal/scsi"
	"github.com/fencefs/fencefs/internal/server/reuselog"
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
	// maxAttemptDelay bounds the time between two attempts at one batch.
	maxAttemptDelay = time.Second
)

var errCopyTimeout = fmt.Errorf("the copy took longer than %v", copyTimeout)

// RelocateBatch recalls the layouts of a file and moves one batch of the extents that command selects.
func (c *Coordinator) RelocateBatch(ctx context.Context, command metadata.BeginRelocation) (moveCount int, err error) {
	deadline := time.Now().Add(c.config.MaxWait)
	for delay := retryInterval / 8; ; delay = min(2*delay, maxAttemptDelay) {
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
	command.MaxBytes = relocationBatchSize
	unlock, err := c.lockLayers(ctx, command.File)
	if err != nil {
		return 0, err
	}
	defer unlock()
	// It waits before the recall, so that the file's writer does not.
	err = c.relocationSlots.Acquire(ctx, 1)
	if err != nil {
		return 0, err
	}
	defer c.relocationSlots.Release(1)
	if file, _ := c.getFile(command.File); file.IsLayered() {
		if err := c.checkRelocationFits(command); err != nil {
			return 0, err
		}
		return c.relocateLayeredBatch(ctx, command)
	} else if command.Unit == 0 && command.Destination == 0 { // It has nothing to flatten.
		return 0, nil
	}
	var failure error
	var relocation metadata.Relocation
	var id metadata.RelocationID
	a := c.newAccess(Requester{}, accessModify, "relocation", command.File, base.WholeFile())
	a.attempt = func() (err error) {
		relocation, err = proposeFor(c, a, command)
		if metadata.IsTemporary(err) {
			failure, err = err, nil
		}
		moveCount = len(relocation.Moves)
		if moveCount == 0 {
			return err
		}
		id = c.Units.ReuseLogs.IdentifyRelocation(relocation)
		failure = c.copyRelocation(id, relocation)
		defer c.confirmSources(c.BeginRead(), c.listUnitsOfFiles(command.File))
		// The file stays blocked until the relocation ends, so only the end of the term may prevent that.
		return c.WaitUntil(c.Context(), retryInterval, func() bool {
			_, err := proposeFor(c, a, metadata.EndRelocation{File: command.File, Commit: failure == nil})
			return err == nil
		})
	}
	err = c.runAccess(ctx, a)
	err = cmp.Or(err, failure)
	if err == nil {
		recordContext, cancel := context.WithTimeoutCause(c.Context(), copyTimeout, errCopyTimeout)
		defer cancel()
		c.logFailure("cannot record the commit of a relocation", c.Units.RecordCommit(recordContext, id, relocation), "file", command.File)
	}
	return moveCount, err
}

// copyRelocation makes the targets, and the records with which a restore finds
// them, durable. It never waits for a unit to return, since the file is blocked.
func (c *Coordinator) copyRelocation(id metadata.RelocationID, relocation metadata.Relocation) error {
	ctx, cancel := context.WithTimeoutCause(c.Context(), copyTimeout, errCopyTimeout)
	defer cancel()
	contents, checksums := make([][]byte, len(relocation.Moves)), make([]uint32, len(relocation.Moves))
	for index, move := range relocation.Moves {
		data := make([]byte, move.Source.Range.Length())
		err := c.readSource(ctx, move.Source, data)
		if isMediumError(err) {
			return &unreadableError{c.findUnreadableBlocks(ctx, move.Source), err}
		}
		if err != nil {
			return err
		}
		contents[index], checksums[index] = data, reuselog.UpdateCopyChecksum(0, data)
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
	return c.Units.RecordMoves(ctx, id, relocation, checksums)
}

func (c *Coordinator) readSource(ctx context.Context, source base.Extent, data []byte) error {
	return c.Units.RunUnsettled(ctx, func(ctx context.Context, sessions extentio.Sessions) error {
		return sessions.Read(ctx, extentio.Map{source}, source.Range.Start, data)
	})
}

func isMediumError(err error) bool { return scsi.GetSense(err).Key == scsi.MediumError }

// unreadableError reports blocks of a file that their unit cannot read.
type unreadableError struct {
	blocks metadata.RangeSet
	cause  error
}

func (e *unreadableError) Error() string {
	return fmt.Sprintf("bytes %d to %d of the file are unreadable; overwrite or discard them: %v", e.blocks[0].Start, e.blocks[0].End, e.cause)
}

func (e *unreadableError) Unwrap() error { return e.cause }

// findUnreadableBlocks bisects a source whose read has failed with a medium error. The result is not empty.
func (c *Coordinator) findUnreadableBlocks(ctx context.Context, source base.Extent) (blocks metadata.RangeSet) {
	whole := source.Range
	middle := whole.Start + base.FileOffset(whole.Length()/base.BlockSize/2*base.BlockSize)
	if middle == whole.Start {
		return metadata.RangeSet{whole}
	}
	for _, half := range [...]base.FileRange{{Start: whole.Start, End: middle}, {Start: middle, End: whole.End}} {
		err := c.readSource(ctx, source.Clip(half), make([]byte, half.Length()))
		if isMediumError(err) {
			blocks = blocks.Union(c.findUnreadableBlocks(ctx, source.Clip(half)))
		}
	}
	if blocks == nil { // The error does not repeat.
		return metadata.RangeSet{whole}
	}
	return blocks
}

var sparseCopyZeros [sparseCopySize]byte

// addSparseCopy adds the writes of data to target. That is already zeroed, so skipping zeros keeps a thin unit thin.
func (c *Coordinator) addSparseCopy(list *extentio.CommandList, target base.Extent, data []byte) {
	for start := 0; start < len(data); start += sparseCopySize {
		if chunk := data[start:min(start+sparseCopySize, len(data))]; !bytes.Equal(chunk, sparseCopyZeros[:len(chunk)]) {
			c.addCopy(list, target, target.Range.Start+base.FileOffset(start), chunk)
		}
	}
}

// addCopy adds a write that the landing record does not take for a guest's.
func (c *Coordinator) addCopy(list *extentio.CommandList, target base.Extent, offset base.FileOffset, data []byte) {
	for _, command := range list.AddWrite(extentio.Map{target}, offset, data) {
		command.CDB.SetGroupNumber(c.config.CopyGroupNumber)
	}
}
