package coordinator

import (
	"context"
	"errors"
	"fmt"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/fencefs/fencefs/internal/base"
	"github.com/fencefs/fencefs/internal/extentio"
	"github.com/fencefs/fencefs/internal/metadata"
	"github.com/fencefs/fencefs/internal/wait"
)

const (
	// maxAllocationSize is the part of an ALLOCATE that one command covers. It is
	// well below the zeroed space that a unit keeps in reserve.
	maxAllocationSize = 256 << 20
	// reclaimInterval is the time between searches for deleted files.
	reclaimInterval = 100 * time.Millisecond
	// maxConcurrentReclaims bounds the deleted files that are recalled or freed at one time.
	maxConcurrentReclaims = 256
)

// AllocateRange backs fileRange with storage and grows the file to its end (RFC 7862 §15.1).
func (c *Coordinator) AllocateRange(ctx context.Context, requester Requester, id base.FileID, fileRange base.FileRange) error {
	if err := checkFileEnd(fileRange.End); err != nil {
		return err
	}
	a := c.newAccess(requester, accessModify, "allocation", id, fileRange)
	remaining := fileRange
	a.attempt = func() error {
		var availableBytes uint64
		c.View(func(state *metadata.State) {
			availableBytes = state.GetPoolSpace().Free() + state.GetAllocatedBytes(id)
		})
		if fileRange.Length() > availableBytes { // Failing later would leave the pool full.
			return fmt.Errorf("%w: %d bytes requested", metadata.ErrNoSpace, fileRange.Length())
		}
		for !remaining.IsEmpty() {
			part := remaining.Intersect(base.NewRange(remaining.Start, maxAllocationSize))
			if _, err := c.prepareWrite(a, part, false); err != nil {
				return err
			}
			remaining.Start = part.End
		}
		return c.finishWrite(a, fileRange.End)
	}
	return c.runAccess(ctx, a)
}

// DeallocateRange makes fileRange read as zeros and frees its whole blocks (RFC 7862 §15.4).
func (c *Coordinator) DeallocateRange(ctx context.Context, requester Requester, id base.FileID, fileRange base.FileRange) error {
	a := c.newAccess(requester, accessModify, "deallocation", id, fileRange)
	a.attempt = func() error {
		_, err := proposeFree(c, a, fileRange, metadata.Deallocate{Requester: requester.Requester, File: id, Range: fileRange})
		return err
	}
	return c.runAccess(ctx, a)
}

// SetAttributes is SETATTR. Reducing the size first recalls the layouts beyond it (RFC 8154 §2.4.8).
func (c *Coordinator) SetAttributes(ctx context.Context, requester Requester, id base.FileID, attributes metadata.Attributes) (file metadata.File, err error) {
	command := metadata.SetAttributes{Requester: requester.Requester, File: id, Attributes: attributes}
	if attributes.Size == nil {
		return c.setAttributesWithoutSize(ctx, requester, command)
	}
	tail := base.FileRange{Start: base.FileOffset(*attributes.Size), End: metadata.MaxFileSize}
	a := c.newAccess(requester, accessModify, "truncation", id, tail)
	a.attempt = func() (err error) {
		file, _ = c.getFile(id)
		if file.Type == metadata.TypeRegular && *attributes.Size < file.Size {
			file, err = proposeFree(c, a, tail, command)
		} else {
			file, err = proposeFor(c, a, command)
		}
		return err
	}
	err = c.runAccess(ctx, a)
	return file, err
}

// setAttributesWithoutSize queues only if a new privilege bit needs a recall.
func (c *Coordinator) setAttributesWithoutSize(ctx context.Context, requester Requester, command metadata.SetAttributes) (metadata.File, error) {
	file, err := Propose(c, requester.Request, command)
	if !c.isBlocked(err) {
		return file, err
	}
	a := c.newAccess(requester, accessModify, "mode change", command.File, base.WholeFile())
	a.attempt = func() (err error) {
		file, err = proposeFor(c, a, command)
		return err
	}
	err = c.runAccess(ctx, a)
	return file, err
}

// proposeFree zeroes the partial blocks at the ends of fileRange, and replicates
// command, which frees the blocks between them.
func proposeFree[R any](c *Coordinator, a *access, fileRange base.FileRange, command metadata.Command[R]) (result R, err error) {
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
	for { // Many extents are freed in steps, so that no command stalls the log.
		var step metadata.DeallocateStep
		var needsStep bool
		if c.View(func(state *metadata.State) { step, needsStep = state.FindDeallocateStep(deallocation) }); !needsStep {
			return proposeFor(c, a, command)
		}
		if _, err := proposeFor(c, a, step); err != nil {
			return result, err
		}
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
	return c.writeSegments(segments, segmentExtents)
}

// reclaimFiles frees the storage of deleted files, those of earlier terms included.
func (c *Coordinator) reclaimFiles(ctx context.Context) {
	var inProgress sync.Map
	var group errgroup.Group
	group.SetLimit(maxConcurrentReclaims)
	for ; ctx.Err() == nil; wait.Sleep(ctx, reclaimInterval) {
		var files []base.FileID
		c.View(func(state *metadata.State) { files = state.ListDeletedFiles() })
		for _, id := range files {
			if _, isRunning := inProgress.LoadOrStore(id, nil); isRunning {
				continue
			}
			group.Go(func() error {
				defer inProgress.Delete(id)
				if err := c.reclaimFile(ctx, id); !errors.Is(err, ErrDelay) {
					c.logFailure("cannot free a deleted file", err, "file", id)
				}
				return nil
			})
		}
	}
	_ = group.Wait() // No goroutine returns an error.
}

func (c *Coordinator) reclaimFile(ctx context.Context, id base.FileID) error {
	for {
		isDone, err := ProposeExclusive(ctx, c, "deletion", id, metadata.ReclaimFile{File: id})
		if isDone || err != nil {
			return err
		}
	}
}
