package layer

import (
	"cmp"
	"errors"
	"fmt"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/fencefs/fencefs/internal/base"
	"github.com/fencefs/fencefs/internal/unit/store"
)

// regionVersion changes whenever a region is written or leaves the cache.
type regionVersion struct {
	region      *region
	changeCount uint64
}

func (r lockedRegion) getVersion() regionVersion { return regionVersion{r.region, r.changeCount} }

func (e *engine) CopyHome(handle base.LayerHandle, ranges []base.DeviceRange, checkAbort AbortCheck) error {
	return (&homeCopy{engine: e, handle: handle, ownsAll: true, checkAbort: checkAbort}).copyRanges(ranges)
}

func (e *engine) CopyChanges(handle base.LayerHandle, ranges []base.DeviceRange, checkAbort AbortCheck) error {
	return (&homeCopy{engine: e, handle: handle, checkAbort: checkAbort}).copyRanges(ranges)
}

// homeCopy is one COPY HOME or COPY CHANGES. A block that cannot be copied stays in the pool, and fails the command only at its end.
type homeCopy struct {
	engine *engine
	handle base.LayerHandle
	// ownsAll makes the layer also own the blocks that it has not changed.
	ownsAll    bool
	checkAbort AbortCheck
	buffer     []byte
	deadline   time.Time

	// The results of the current pass. After spaceErr it skips the blocks whose home is a hole.
	spaceErr, corruptionErr error
	hasFreedBlocks          bool
}

// copiedPart is a part of one region, and its runs that the layer is to own at home.
type copiedPart struct {
	part    base.DeviceRange
	runs    []base.DeviceRange
	version regionVersion
}

func (c *homeCopy) copyRanges(ranges []base.DeviceRange) error {
	e := c.engine
	if err := e.prepareCommand(ranges...); err != nil {
		return err
	}
	if err := e.tree.Load().checkHandle(c.handle); err != nil {
		return err
	}
	// Home will change, so no crash may bring back a layer that reads it.
	if err := e.syncJournal(); err != nil {
		return err
	}
	var maxLength uint64
	for _, extent := range ranges {
		maxLength = max(maxLength, extent.Length())
	}
	c.buffer = make([]byte, min(maxLength, base.LayerRegionSize))
	c.deadline = time.Now().Add(e.maxCopyTime)
	err := e.retryWithSpare(func() error {
		for {
			if err := c.runPass(ranges); err != nil || c.spaceErr == nil || time.Now().After(c.deadline) {
				return err
			}
			if !c.hasFreedBlocks {
				return c.spaceErr
			}
			if err := e.releaseFreedBlocks(); err != nil {
				return err
			}
		}
	})
	return cmp.Or(err, c.spaceErr, c.corruptionErr)
}

// runPass implements rule P3. It copies every region, flushes once without holding a lock, and then updates the pages.
// A region that was written in between is copied again and flushed under its lock.
func (c *homeCopy) runPass(ranges []base.DeviceRange) error {
	c.spaceErr, c.corruptionErr, c.hasFreedBlocks = nil, nil, false
	var copies []copiedPart
	for _, extent := range ranges {
		for part := range regionParts(extent) {
			if len(copies) > 0 && !c.ownsAll && time.Now().After(c.deadline) { // Release 0.4.0 would not repeat a COPY HOME.
				return cmp.Or(c.commitCopies(copies), ErrIncomplete)
			}
			err := c.visitPart(part, func(r lockedRegion) error {
				runs, err := c.writeHome(r, part)
				if err == nil && len(runs) > 0 {
					copies = append(copies, copiedPart{part, runs, r.getVersion()})
				}
				return err
			})
			if err != nil {
				return err
			}
		}
	}
	return c.commitCopies(copies)
}

func (c *homeCopy) commitCopies(copies []copiedPart) error {
	e := c.engine
	if len(copies) == 0 {
		return nil
	}
	if err := e.flushHome(); err != nil {
		return err
	}
	for _, copied := range copies {
		err := c.visitPart(copied.part, func(r lockedRegion) (err error) {
			if copied.version != r.getVersion() && e.hasRule(ruleCopyAgain) {
				if copied.runs, err = c.writeHome(r, copied.part); err == nil {
					err = e.flushHome()
				}
			}
			if err != nil {
				return err
			}
			return c.pointHome(r, copied.runs)
		})
		if err != nil {
			return err
		}
	}
	return nil
}

// visitPart calls visit under the lock of the region of part.
func (c *homeCopy) visitPart(part base.DeviceRange, visit func(lockedRegion) error) error {
	return c.postponeError(c.engine.visitRegions([]base.DeviceRange{part}, c.checkAbort, func(r lockedRegion, _ base.DeviceRange) error {
		if err := r.tree.checkHandle(c.handle); err != nil {
			return err
		}
		return visit(r)
	}))
}

// postponeError records err and returns nil if that concerns only some blocks.
func (c *homeCopy) postponeError(err error) error {
	switch {
	case errors.Is(err, store.ErrNoSpace):
		c.spaceErr = err
	case isCorruption(err):
		c.corruptionErr = cmp.Or(c.corruptionErr, err)
	default:
		return err
	}
	return nil
}

func (e *engine) flushHome() error {
	if !e.hasRule(ruleFlushHome) {
		return nil
	}
	return e.device.Sync()
}

// writeHome writes the blocks of part that the layer has elsewhere to home, and returns the runs that it is to own there.
func (c *homeCopy) writeHome(r lockedRegion, part base.DeviceRange) ([]base.DeviceRange, error) {
	e, p := r.engine, r.findPage(r.tree, c.handle)
	if err := r.loadPage(p); err != nil {
		return nil, err
	}
	entries := p.getMap()
	listRuns := func(isMatch func(entry) bool) []base.DeviceRange {
		return appendMatches(nil, part, func(index int) bool { return isMatch(entries.getEntry(index)) })
	}
	inherited := listRuns(func(value entry) bool {
		return value.getKind() != entryHome && (p.handle != c.handle || !value.isOwned())
	})
	if len(inherited) > 0 && e.hasRule(ruleCopyOnlyOwned) {
		return nil, fmt.Errorf("%w: layer %d inherits offset %d from an ancestor, so it cannot copy it home", ErrConflict, c.handle, inherited[0].Start)
	}
	zeros := listRuns(func(value entry) bool { return value.getKind() == entryZero })
	for _, run := range zeros {
		if err := e.device.Deallocate(run); err != nil {
			return nil, err
		}
	}
	getData := func(run base.DeviceRange) []byte { return c.buffer[run.Start-part.Start : run.End-part.Start] }
	runs, err := c.readIntactRuns(entries, listRuns(func(value entry) bool { return value.getKind() == entryPool }), getData)
	if err == nil {
		runs, err = c.writeRuns(runs, getData)
	}
	if c.ownsAll {
		runs = append(runs, listRuns(func(value entry) bool { return value.getKind() == entryHome })...)
	}
	return base.MergeRanges(append(runs, zeros...)), err
}

// readIntactRuns reads runs into getData, and returns them without their corrupt blocks.
func (c *homeCopy) readIntactRuns(entries *metadataBlock, runs []base.DeviceRange, getData func(base.DeviceRange) []byte) (intact []base.DeviceRange, err error) {
	var group errgroup.Group
	group.SetLimit(readConcurrency)
	for _, run := range runs {
		group.Go(func() error { return c.engine.readRuns(entries, getData(run), run) })
	}
	if err := group.Wait(); !isCorruption(err) {
		return runs, err
	}
	for _, run := range runs {
		for start := run.Start; start < run.End; start += blockSize {
			block := base.NewRange(start, blockSize)
			if err := c.engine.readRuns(entries, getData(block), block); err == nil {
				intact = append(intact, block)
			} else if err := c.postponeError(err); err != nil {
				return nil, err
			}
		}
	}
	return base.MergeRanges(intact), nil
}

// writeRuns writes getData to home, and returns the parts of runs for which the store had space.
func (c *homeCopy) writeRuns(runs []base.DeviceRange, getData func(base.DeviceRange) []byte) (written []base.DeviceRange, err error) {
	for _, remaining := range runs {
		for !remaining.IsEmpty() {
			run, wasFull := remaining, c.spaceErr != nil
			if wasFull {
				if run, err = c.engine.findRun(remaining, true); err != nil {
					return nil, err
				} else if run.IsEmpty() {
					break
				}
			}
			switch err := c.engine.overwrite(run, getData(run)); {
			case err == nil:
				written, remaining.Start = append(written, run), run.End
			case wasFull || !errors.Is(err, store.ErrNoSpace):
				return nil, err
			default:
				c.spaceErr = err
			}
		}
	}
	return written, nil
}

// pointHome makes the layer own runs at home, and frees their pool blocks.
func (c *homeCopy) pointHome(r lockedRegion, runs []base.DeviceRange) error {
	if len(runs) == 0 {
		return nil
	}
	s, err := r.loadSubtree(c.handle)
	if err != nil {
		return err
	}
	previousCount := s.root.countPoolBlocks()
	for _, run := range runs {
		end, step := getEntryIndex(run.End-1)+1, getMaxRunLength(1+len(s.descendants))
		for first := getEntryIndex(run.Start); first < end && err == nil; first += step {
			err = r.replaceEntries(s, first, min(step, end-first), entryHome|entryIsOwned)
		}
	}
	c.hasFreedBlocks = c.hasFreedBlocks || s.root.countPoolBlocks() < previousCount
	return err
}
