package coordinator

import (
	"context"
	"errors"
	"fmt"
	"time"

	"github.com/fencefs/fencefs/internal/base"
	"github.com/fencefs/fencefs/internal/extentio"
	"github.com/fencefs/fencefs/internal/metadata"
	"github.com/fencefs/fencefs/internal/server/units"
)

// maxAllocationSize is the most of an ALLOCATE that one command covers. It is
// well below the zeroed space that a unit keeps in reserve.
const maxAllocationSize = 256 << 20

// AllocateRange backs fileRange with storage and grows the file to its end (RFC 7862 §15.1).
func (c *Coordinator) AllocateRange(ctx context.Context, requester Requester, id base.FileID, fileRange base.FileRange) error {
	return c.allocateAndGrow(ctx, requester, id, fileRange, fileRange.End)
}

// ReserveRange is AllocateRange that keeps the size.
func (c *Coordinator) ReserveRange(ctx context.Context, requester Requester, id base.FileID, fileRange base.FileRange) error {
	return c.allocateAndGrow(ctx, requester, id, fileRange, 0)
}

func (c *Coordinator) allocateAndGrow(ctx context.Context, requester Requester, id base.FileID, fileRange base.FileRange, minSize base.FileOffset) error {
	if err := checkFileEnd(fileRange.End); err != nil {
		return err
	}
	a := c.newAccess(requester, accessModify, "allocation", id, fileRange)
	remaining, stepSize := fileRange, uint64(maxAllocationSize)
	command := metadata.PrepareWrite{Requester: requester.Requester, File: id, IsAllocation: true}
	a.attempt = func() error {
		var err error
		if c.View(func(state *metadata.State) { err = state.CheckCapacity(id, fileRange.Length()) }); err != nil {
			return err // Failing later would leave the pool full.
		}
		for !remaining.IsEmpty() {
			part := remaining.Intersect(base.NewRange(remaining.Start, stepSize))
			command.Range = metadata.AlignToBlocks(part)
			_, err := c.proposeWriteIfNeeded(a, command)
			switch {
			case err == nil:
				remaining.Start = part.End
			case errors.Is(err, metadata.ErrTooManyExtents) && stepSize > base.BlockSize:
				stepSize /= 2
			default:
				return err
			}
		}
		return c.finishWrite(a, minSize, nil)
	}
	return c.runAccess(ctx, a)
}

// DeallocateRange makes fileRange read as zeros and frees its whole blocks (RFC 7862 §15.4). While no archive
// can record a free, it zeroes them instead, which no restore undoes and which releases space inside their unit.
func (c *Coordinator) DeallocateRange(ctx context.Context, requester Requester, id base.FileID, fileRange base.FileRange) error {
	a := c.newAccess(requester, accessModify, "deallocation", id, fileRange)
	err := checkFreesAccepted(ctx, c, a, fileRange, metadata.Deallocate{})
	keepsExtents := errors.Is(err, units.ErrArchiveRejects)
	if err != nil && !keepsExtents {
		return err
	}
	a.attempt = func() error {
		if layout, _ := c.findLayout(a.Client, id); a.NeedsWriteLayout && len(layout.Write) == 0 {
			return fmt.Errorf("%w: the sender no longer has a write layout of file %d", ErrDelay, id)
		}
		command := metadata.Deallocate{Requester: requester.Requester, File: id, Range: fileRange}
		ranges, err := c.listDeallocatedRanges(a, command)
		for index := 0; err == nil && index < len(ranges); index++ {
			c.View(func(state *metadata.State) { command.Range = state.FindFreeableRange(id, ranges[index]) })
			if keepsExtents {
				command.Range.End = command.Range.Start
			}
			if index < len(ranges)-1 {
				_, err = proposeFree(c, a, ranges[index], command.Range, metadata.DeallocateStep(command))
				a.remaining = a.remaining.Subtract(ranges[index])
			} else {
				_, err = proposeFree(c, a, ranges[index], command.Range, command)
			}
		}
		return err
	}
	if err = c.runAccess(ctx, a); err != nil {
		return err
	}
	return c.WaitForFrees(ctx, id, fileRange)
}

// checkFreesAccepted refuses a request before it frees fileRange with command. A retransmission that may have had an effect passes.
func checkFreesAccepted[R any](ctx context.Context, c *Coordinator, a *access, fileRange base.FileRange, command metadata.Command[R]) error {
	var isApplied bool
	if c.View(func(state *metadata.State) { _, isApplied = metadata.FindResult(state, a.Request, command) }); isApplied || c.hasPendingWrite(a) {
		return nil
	}
	return c.Units.CheckFreesAccepted(ctx, a.file, fileRange)
}

// WaitForFrees precedes the reply to a discard or a change of size, and needs no range lock. It covers every
// pending free in fileRange, because an earlier request or leader may have freed the blocks that the reply concerns.
func (c *Coordinator) WaitForFrees(ctx context.Context, id base.FileID, fileRange base.FileRange) error {
	err := c.Units.ReuseLogs.WaitForPendingFrees(ctx, func(free metadata.PendingFree) bool { return free.File == id && free.Range.Overlaps(fileRange) })
	if err == nil {
		err = c.Units.RequestFileArchive([]base.FileID{id}).WaitUnlessRejected(ctx, time.Time{})
	}
	if err == nil || errors.Is(err, units.ErrArchiveRejects) { // The confirmation of the reply then fails or waits.
		return nil
	}
	return errors.Join(ErrTermEnded, err) // The request has taken effect, so no status may ask for a repetition.
}

// listDeallocatedRanges returns what an attempt at command has to zero and free.
func (c *Coordinator) listDeallocatedRanges(a *access, command metadata.Deallocate) (metadata.RangeSet, error) {
	requested := metadata.RangeSet{command.Range}
	if c.loadRemainingRanges(a, requested); !c.hasPendingWrite(a) {
		return requested, nil
	}
	_, err := Query(c, func(state *metadata.State) (metadata.None, error) {
		return metadata.None{}, state.CheckDeallocate(command)
	})
	return a.remaining, err
}

// SetAttributes is SETATTR. Reducing the size first recalls the layouts beyond it (RFC 8154 §2.4.8).
func (c *Coordinator) SetAttributes(ctx context.Context, requester Requester, id base.FileID, attributes metadata.Attributes) (file metadata.File, err error) {
	command := metadata.SetAttributes{Requester: requester.Requester, File: id, Attributes: attributes, HasNoOpen: requester.HasNoOpen, PageSize: requester.PageSize}
	if attributes.Size == nil {
		return c.setAttributesWithoutSize(ctx, requester, command)
	}
	tail := base.FileRange{Start: base.FileOffset(*attributes.Size), End: metadata.MaxFileSize}
	a := c.newAccess(requester, accessModify, "truncation", id, tail)
	a.attempt = func() (err error) {
		file, err = c.proposeSize(a, command)
		return err
	}
	previous, _ := c.getFile(id)
	if *attributes.Size < previous.Size {
		c.ReleaseEndedUsers(ctx, id)
		if err = checkFreesAccepted(ctx, c, a, tail, command); err != nil {
			return file, err
		}
	}
	if err = c.runAccess(ctx, a); err != nil {
		return file, err
	}
	return file, c.WaitForFrees(ctx, id, base.FileRange{Start: min(tail.Start, base.FileOffset(previous.Size)), End: tail.End})
}

// setAttributesWithoutSize queues only if a new privilege bit or a modification time needs a recall.
func (c *Coordinator) setAttributesWithoutSize(ctx context.Context, requester Requester, command metadata.SetAttributes) (metadata.File, error) {
	file, err := Propose(c, requester.Request, command)
	if !c.isBlocked(err) {
		return file, err
	}
	a := c.newAccess(requester, accessModify, "attribute change", command.File, base.WholeFile())
	a.attempt = func() (err error) {
		file, err = proposeFor(c, a, command)
		return err
	}
	err = c.runAccess(ctx, a)
	return file, err
}

// proposeFree zeroes the ends of fileRange, and replicates command, which frees
// the whole blocks of freed between them.
func proposeFree[R any](c *Coordinator, a *access, fileRange, freed base.FileRange, command metadata.Command[R]) (result R, err error) {
	deallocation := metadata.Deallocate{Requester: a.Requester.Requester, File: a.file, Range: fileRange}
	var isApplied bool
	c.View(func(state *metadata.State) {
		// Zeroing again for a repeated request could destroy what was written since.
		if result, isApplied = metadata.FindResult(state, a.Request, command); !isApplied {
			err = state.CheckDeallocate(deallocation)
		}
	})
	if isApplied || err != nil {
		return result, err
	}
	if err := c.zeroPartialBlocks(a, fileRange.Intersect(base.FileRange{End: metadata.MaxFileSize})); err != nil {
		return result, err
	}
	err = c.zeroKeptBlocks(a, fileRange, freed)
	if err != nil {
		return result, err
	}
	deallocation.Range = freed
	for { // Many extents are freed in steps, so that no command stalls the log.
		var step metadata.DeallocateStep
		var needsStep bool
		if c.View(func(state *metadata.State) { step, needsStep = state.FindDeallocateStep(deallocation) }); !needsStep {
			return proposeFor(c, a, command)
		}
		if a.logsTransfers && !c.hasPendingWrite(a) {
			if err := c.beginWrite(a, nil, nil); err != nil {
				return result, err
			}
		}
		a.remaining = a.remaining.Subtract(step.Range)
		if _, err := proposeFor(c, a, step); err != nil {
			return result, err
		}
		deallocation.Range.End = step.Range.Start // Its layered extents remain.
	}
}

func (c *Coordinator) zeroPartialBlocks(a *access, fileRange base.FileRange) error {
	var segments []Segment
	var segmentExtents [][]base.Extent
	whole := metadata.GetWholeBlocks(fileRange)
	for _, edge := range [...]base.FileRange{{End: whole.Start}, {Start: whole.End, End: fileRange.End}} {
		if edge = edge.Intersect(fileRange); edge.IsEmpty() {
			continue
		}
		extents, err := c.prepareWrite(a, edge, true)
		if err != nil {
			return err
		}
		if extentio.HasData(extents[0]) {
			segments = append(segments, Segment{edge.Start, make([]byte, edge.Length())})
			segmentExtents = append(segmentExtents, extents)
		}
	}
	return c.writeSegmentsOnce(a, segments, segmentExtents, c.Units.LogFlushCounters)
}

// zeroKeptBlocks zeroes the whole blocks of fileRange that lie outside freed, or that a snapshot or another image may see.
func (c *Coordinator) zeroKeptBlocks(a *access, fileRange, freed base.FileRange) error {
	kept := metadata.RangeSet{}.Add(metadata.GetWholeBlocks(fileRange)).Subtract(freed)
	c.View(func(state *metadata.State) {
		kept = kept.Union(state.ListLayeredRanges(a.file, metadata.GetWholeBlocks(freed)))
	})
	for _, blocks := range kept {
		if err := c.zeroBlocksOnce(a, blocks); err != nil {
			return err
		}
	}
	return nil
}
