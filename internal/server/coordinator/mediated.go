package coordinator

import (
	"context"
	"fmt"
	"slices"

	"github.com/fencefs/fencefs/internal/base"
	"github.com/fencefs/fencefs/internal/extentio"
	"github.com/fencefs/fencefs/internal/metadata"
	"github.com/fencefs/fencefs/internal/server/units"
)

// ReadFile reads the committed data of a file at offset into buffer. It returns
// the byte count and whether the read reached the end of the file.
func (c *Coordinator) ReadFile(ctx context.Context, id base.FileID, offset base.FileOffset, buffer []byte) (byteCount int, isAtEnd bool, err error) {
	// A hole is answered without touching a unit, so only Raft can tell that this
	// server's extent map is current (safety rule 12).
	if err := c.ReadIndex(ctx); err != nil {
		return 0, false, err
	}
	requested := base.NewRange(offset, uint64(len(buffer)))
	a := c.newAccess(Requester{}, accessRead, "mediated read", id, requested)
	a.attempt = func() error {
		file, extents, err := c.mapRead(id, requested)
		if err != nil {
			return err
		}
		size := base.FileOffset(file.Size)
		byteCount, isAtEnd = int(requested.Intersect(base.FileRange{End: size}).Length()), requested.End >= size
		return c.Units.RunRead(func(ctx context.Context, sessions extentio.Sessions) error {
			return sessions.Read(ctx, extents, offset, buffer[:byteCount])
		})
	}
	if err := c.runAccess(ctx, a); err != nil {
		return 0, false, err
	}
	c.config.Metrics.mediatedReadBytes.Add(float64(byteCount))
	return byteCount, isAtEnd, nil
}

// mapRead returns the extents of the blocks that cover requested, also beyond the size.
func (c *Coordinator) mapRead(id base.FileID, requested base.FileRange) (file metadata.File, extents extentio.Map, err error) {
	c.View(func(state *metadata.State) {
		if file, _, err = state.MapRead(id, requested); err == nil {
			extents = state.MapExtents(file, metadata.AlignToBlocks(requested), 0)
		}
	})
	return file, extents, err
}

// Segment is the data of one write.
type Segment struct {
	Offset base.FileOffset
	Data   []byte
}

func (s Segment) getRange() base.FileRange { return base.NewRange(s.Offset, uint64(len(s.Data))) }

// clip returns the part of s in fileRange, which must overlap it.
func (s Segment) clip(fileRange base.FileRange) Segment {
	part := s.getRange().Intersect(fileRange)
	return Segment{part.Start, s.Data[part.Start-s.Offset : part.End-s.Offset]}
}

func (s Segment) getSectors() base.FileRange {
	return extentio.AlignOutward(s.getRange(), base.SectorSize)
}

// WriteFile writes segments in order, and returns once all are durable. They
// share one socket write and one flush per unit.
//
// The server keeps no unstable data. That costs a client that batches its writes
// nothing, and it leaves nothing to lose when a unit or the leader restarts: the
// write verifier is constant and COMMIT has no work (safety rule 10).
func (c *Coordinator) WriteFile(ctx context.Context, requester Requester, id base.FileID, segments []Segment) error {
	segments = slices.DeleteFunc(slices.Clone(segments), func(segment Segment) bool { return len(segment.Data) == 0 })
	if len(segments) == 0 {
		return nil
	}
	_, span, byteCount := measureSegments(segments)
	if err := checkFileEnd(span.End); err != nil {
		return err
	}
	a := c.newAccess(requester, accessModify, "mediated write", id, span)
	a.attempt = func() error { return c.attemptWrite(a, segments) }
	if err := c.runAccess(ctx, a); err != nil {
		return err
	}
	c.config.Metrics.mediatedWriteBytes.Add(float64(byteCount))
	return nil
}

// measureSegments needs at least one segment.
func measureSegments(segments []Segment) (ranges []base.FileRange, span base.FileRange, byteCount int) {
	ranges, span = make([]base.FileRange, len(segments)), segments[0].getRange()
	for index, segment := range segments {
		ranges[index], span, byteCount = segment.getRange(), span.Join(segment.getRange()), byteCount+len(segment.Data)
	}
	return ranges, span, byteCount
}

// isFinished reports whether a has a stored metadata.FinishWrite. Repeating its I/O could destroy what was written since.
func (c *Coordinator) isFinished(a *access) (isFinished bool) {
	c.View(func(state *metadata.State) {
		_, isFinished = metadata.FindResult(state, a.Request, metadata.FinishWrite{})
	})
	return isFinished
}

func (c *Coordinator) attemptWrite(a *access, segments []Segment) error {
	if c.isFinished(a) {
		return nil
	}
	ranges, span, _ := measureSegments(segments)
	if a.PageSize != 0 && !c.hasPendingWrite(a) { // Linux answers no recall before the reply to a retransmission.
		var err error
		if c.View(func(state *metadata.State) { err = state.CheckWriteEnd(a.Client, a.file, span.End, a.PageSize) }); err != nil {
			return err
		}
	}
	if c.loadRemainingRanges(a, metadata.RangeSet{}.Union(ranges)); a.logsTransfers {
		if segments = clipSegments(segments, a.remaining); len(segments) == 0 {
			return c.finishWrite(a, 0, nil)
		}
		ranges, span, _ = measureSegments(segments)
	}
	var extents [][]base.Extent
	c.View(func(state *metadata.State) {
		// One check covers a batch of overwrites. Its error may concern only the gaps between them.
		extents, _ = state.MapOverwrites(metadata.PrepareWrite{Requester: a.Requester.Requester, File: a.file, Range: span}, ranges...)
	})
	for _, unmapped := range ranges[len(extents):] {
		prepared, err := c.prepareWrite(a, unmapped, false)
		if err != nil {
			return err
		}
		extents = append(extents, prepared)
	}
	if a.tailError != nil {
		if err := c.overwriteUnreadableTail(a, segments, extents); err != nil {
			return err
		}
	}
	return c.runAppend(a.file, span.End, func() error {
		var counters []metadata.UnitFlushCounter
		deferCounters := func(flushed []metadata.UnitFlushCounter) error {
			counters = flushed
			return nil
		}
		if err := c.writeSegmentsOnce(a, segments, extents, deferCounters); err != nil {
			_ = c.resolveWrites(a.file, span) // That drops its checksums. After a failure, the next writer resolves it.
			return err
		}
		return c.finishWrite(a, span.End, counters)
	})
}

func checkFileEnd(end base.FileOffset) error {
	if end > metadata.MaxFileSize {
		return fmt.Errorf("%w: offset %d exceeds %d", metadata.ErrFileTooLarge, end, uint64(metadata.MaxFileSize))
	}
	return nil
}

// TakeImage makes the requester's attachment the writer of an image, as its first mediated write would.
func (c *Coordinator) TakeImage(ctx context.Context, requester metadata.Requester, id base.FileID) error {
	firstBlock := base.FileRange{End: base.BlockSize}
	a := c.newAccess(Requester{Requester: requester}, accessModify, "takeover", id, firstBlock)
	a.attempt = func() error {
		_, err := c.prepareWrite(a, firstBlock, true)
		return err
	}
	return c.runAccess(ctx, a)
}

// prepareWrite returns the extents of the blocks that cover fileRange, which a
// may then write. Overwriting committed extents needs no log entry.
func (c *Coordinator) prepareWrite(a *access, fileRange base.FileRange, skipAllocation bool) (extentio.Map, error) {
	command := metadata.PrepareWrite{Requester: a.Requester.Requester, File: a.file, Range: metadata.AlignToBlocks(fileRange), SkipAllocation: skipAllocation}
	return c.proposeWriteIfNeeded(a, command)
}

func (c *Coordinator) proposeWriteIfNeeded(a *access, command metadata.PrepareWrite) (extentio.Map, error) {
	var restorable metadata.RestoreClaims
	extents, err := Query(c, func(state *metadata.State) ([][]base.Extent, error) {
		restorable = state.AppendBrokenClaims(a.restorableClaims, command)
		return state.MapOverwrites(command, command.Range)
	})
	if err != nil {
		return nil, err
	} else if extents != nil {
		return extents[0], nil
	}
	prepared, err := proposeFor(c, a, command)
	if err == nil && !command.IsAllocation {
		if len(a.restorableClaims.Ranges) == 0 {
			a.remainingBeforeBreak = a.remaining
		}
		a.restorableClaims = restorable
	}
	return prepared, err
}

// writeSegments durably writes each segment to the extents with the same index.
func (c *Coordinator) writeSegments(a *access, segments []Segment, extents [][]base.Extent, recordCounters units.CounterRecorder) error {
	operation := func(ctx context.Context, sessions extentio.Sessions) error {
		var list extentio.CommandList
		batchStart := 0
		for index, segment := range segments {
			// A unit may reorder the commands of one batch.
			sharesSector := func(earlier Segment) bool { return earlier.getSectors().Overlaps(segment.getSectors()) }
			if slices.ContainsFunc(segments[batchStart:index], sharesSector) {
				if err := executeDurably(ctx, sessions, &list); err != nil {
					return err
				}
				batchStart = index
			}
			if err := sessions.PrepareWrite(ctx, &list, extents[index], segment.Offset, segment.Data); err != nil {
				return err
			}
		}
		return executeDurably(ctx, sessions, &list)
	}
	return c.writeOverClaims(a, func() error { return c.runWrite(a, recordCounters, operation) })
}

// executeDurably runs list followed by a flush of each of its units, and empties it.
func executeDurably(ctx context.Context, sessions extentio.Sessions, list *extentio.CommandList) error {
	defer list.Reset()
	var flushed []base.UnitID
	for _, command := range list.Commands() {
		if !slices.Contains(flushed, command.Unit) {
			flushed = append(flushed, command.Unit)
			list.AddFlush(command.Unit)
		}
	}
	return sessions.Execute(ctx, list.Commands())
}

// finishWrite records a write that ended at end, with its unlogged flush counters. An overwrite that is not pending needs a FinishWrite
// only for stock clients: they validate a cache or a backup by the attributes, and
// their delayed requests can reach a later term through a follower.
func (c *Coordinator) finishWrite(a *access, end base.FileOffset, counters []metadata.UnitFlushCounter) error {
	needsEntry, err := Query(c, func(state *metadata.State) (bool, error) {
		client, _ := state.GetClient(a.Client)
		file, err := state.GetFile(a.file)
		return uint64(end) > file.Size || client.Stock || state.HasSeenStockClient() || c.Units.HasStockHosts(), err
	})
	needsEntry = needsEntry || c.hasPendingWrite(a)
	if err == nil && (!needsEntry || c.GetClusterVersion() < base.ClusterVersion8) {
		err, counters = c.Units.LogFlushCounters(counters), nil
	}
	if err == nil && needsEntry {
		_, err = proposeFor(c, a, metadata.FinishWrite{File: a.file, MinSize: uint64(end), PageSize: a.PageSize, Counters: counters})
	}
	return err
}
