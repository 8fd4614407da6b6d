package layer

import (
	"fmt"
	"slices"

	"golang.org/x/sync/errgroup"

	"github.com/fencefs/fencefs/internal/base"
)

// prepareCommand recovers the journal and validates ranges of whole blocks.
func (e *engine) prepareCommand(ranges ...base.DeviceRange) error {
	for _, extent := range ranges {
		if err := e.checkRange(extent, blockSize); err != nil {
			return err
		}
	}
	return e.Recover()
}

// visitRegions calls visit for each part of ranges, under its region's lock. checkAbort may be nil.
func (e *engine) visitRegions(ranges []base.DeviceRange, checkAbort AbortCheck, visit func(r lockedRegion, part base.DeviceRange) error) error {
	visitPart := func(part base.DeviceRange) error {
		if checkAbort != nil {
			if err := checkAbort(); err != nil {
				return err
			}
		}
		r, err := e.lockRegion(getRegionIndex(part.Start))
		if err != nil {
			return err
		}
		defer r.unlock()
		return visit(r, part)
	}
	for _, extent := range ranges {
		for part := range regionParts(extent) {
			if err := visitPart(part); err != nil {
				return err
			}
		}
	}
	return nil
}

func (r lockedRegion) loadAllPages() error {
	var group errgroup.Group
	group.SetLimit(readConcurrency)
	for index := range r.pages {
		if p := &r.pages[index]; p.block == nil {
			group.Go(func() error { return r.loadPage(p) })
		}
	}
	return group.Wait()
}

func (e *engine) Reset(extent base.DeviceRange) error {
	if err := e.Recover(); err != nil {
		return err
	}
	if blocks := (base.DeviceRange{Start: (extent.Start + blockSize - 1) &^ (blockSize - 1), End: extent.End &^ (blockSize - 1)}); e.tree.Load().layerCount > 0 {
		if err := e.checkRange(extent, base.SectorSize); err != nil {
			return err
		}
		if err := e.visitRegions([]base.DeviceRange{blocks}, nil, lockedRegion.resetBlocks); err != nil {
			return err
		}
	}
	return e.device.Deallocate(extent)
}

// resetBlocks makes every layer inherit part from home, and drops the pages that then own nothing.
func (r lockedRegion) resetBlocks(part base.DeviceRange) error {
	if err := r.loadAllPages(); err != nil || len(r.pages) == 0 {
		r.recordEmptyDirectory()
		return err
	}
	r.changeCount++
	end, step := getEntryIndex(part.End-1)+1, getMaxRunLength(len(r.pages))
	for first := getEntryIndex(part.Start); first < end; first += step {
		for slot := range r.pages {
			for index := first; index < min(first+step, end); index++ {
				r.stripe.transaction.setEntry(&r.pages[slot], index, entryHome)
			}
		}
		if err := r.commit(); err != nil {
			return err
		}
	}
	for slot := len(r.pages) - 1; slot >= 0; slot-- {
		if !slices.ContainsFunc(r.pages[slot].block.words[:], func(word uint64) bool { return entry(word).isOwned() }) {
			if err := r.dropPage(slot); err != nil {
				return err
			}
		}
	}
	return nil
}

func (e *engine) RemoveLayer(handle base.LayerHandle, ranges []base.DeviceRange, checkAbort AbortCheck) error {
	if err := e.prepareCommand(ranges...); err != nil {
		return err
	}
	e.tableMutex.Lock()
	defer e.tableMutex.Unlock()
	t := e.tree.Load()
	if t.getState(handle) == base.LayerAbsent {
		return nil
	}
	removed := &t.nodes[handle]
	if removed.state != base.LayerDeleted || len(removed.children) > 1 && e.hasRule(ruleMergeOnlyChild) {
		return fmt.Errorf("%w: layer %d has state %d and children %v; removal needs state %d and at most one child",
			ErrConflict, handle, removed.state, removed.children, base.LayerDeleted)
	}
	// The child will overwrite blocks that it takes over, so no crash may bring back another layer that reads them.
	if err := e.syncJournal(); err != nil {
		return err
	}
	return e.visitRegions(ranges, checkAbort, func(r lockedRegion, _ base.DeviceRange) error { return r.removePage(handle, removed.children) })
}

// removePage implements rule P2 in one transaction.
func (r lockedRegion) removePage(handle base.LayerHandle, children []base.LayerHandle) error {
	slot, t := r.findOwnPage(handle), &r.stripe.transaction
	if slot < 0 {
		return nil
	}
	removed := &r.pages[slot]
	if err := r.loadPage(removed); err != nil {
		return err
	}
	r.changeCount++
	ownedCount := removed.countPoolBlocks()
	t.addToCount(handle, rowBlockCount, -ownedCount)
	var child *page
	if len(children) > 0 {
		childSlot := r.findOwnPage(children[0])
		if childSlot < 0 {
			return r.transferPage(slot, children[0], ownedCount)
		}
		child = &r.pages[childSlot]
	}
	if err := r.loadPage(child); err != nil {
		return err
	}
	for index := range blocksPerRegion {
		switch value := removed.block.getEntry(index); {
		case child != nil && !child.block.getEntry(index).isOwned():
			t.setEntry(child, index, value)
		case value.ownsPoolBlock() || value.getKind() == entryPool && !r.engine.hasRule(ruleFreeOnlyOwned):
			t.freeBlock(value.getBlock())
		}
	}
	return r.dropPage(slot)
}

func (p *page) countPoolBlocks() (count int) {
	for _, word := range p.block.words {
		if entry(word).ownsPoolBlock() {
			count++
		}
	}
	return count
}

// transferPage commits the transaction, and gives the page in slot and its ownedCount blocks to child.
func (r lockedRegion) transferPage(slot int, child base.LayerHandle, ownedCount int) error {
	t, transferred := &r.stripe.transaction, r.pages[slot]
	t.addToCount(transferred.handle, rowPageCount, -1)
	t.addToCount(child, rowPageCount, 1)
	t.addToCount(child, rowBlockCount, ownedCount)
	transferred.handle = child
	r.setSlot(slot, transferred)
	if err := r.commit(); err != nil {
		return err
	}
	r.pages[slot] = transferred
	return nil
}

// appendMatches adds the blocks of part whose entry index satisfies isMatch to runs.
func appendMatches(runs []base.DeviceRange, part base.DeviceRange, isMatch func(index int) bool) []base.DeviceRange {
	for offset := part.Start &^ (blockSize - 1); offset < part.End; offset += blockSize {
		if !isMatch(getEntryIndex(offset)) {
			continue
		}
		if last := len(runs) - 1; last >= 0 && runs[last].End == offset {
			runs[last].End += blockSize
		} else {
			runs = append(runs, base.NewRange(offset, blockSize))
		}
	}
	return runs
}

func (e *engine) CompareLayers(a, b base.LayerHandle, extent base.DeviceRange, checkAbort AbortCheck) (runs []base.DeviceRange, err error) {
	checkHandles := func(t *tree) error {
		for _, handle := range []base.LayerHandle{a, b} {
			if err := t.checkHandle(handle); err != nil && handle != base.PlainHandle {
				return err
			}
		}
		return nil
	}
	if err := e.prepareCommand(extent); err != nil {
		return nil, err
	}
	if err := checkHandles(e.tree.Load()); err != nil || a == b {
		return nil, err
	}
	err = e.visitRegions([]base.DeviceRange{extent}, checkAbort, func(r lockedRegion, part base.DeviceRange) error {
		if err := checkHandles(r.tree); err != nil {
			return err
		}
		first, err := r.loadMap(a)
		if err != nil {
			return err
		}
		second, err := r.loadMap(b)
		if err == nil && first != second {
			runs = appendMatches(runs, part, func(index int) bool { return first.getEntry(index).getTarget() != second.getEntry(index).getTarget() })
		}
		return err
	})
	if err != nil {
		return nil, err
	}
	return runs, nil
}

func (e *engine) FindZeros(extent base.DeviceRange, checkAbort AbortCheck) (runs []base.DeviceRange, err error) {
	if err := e.prepareCommand(extent); err != nil {
		return nil, err
	}
	addZeros := func(loadPages func() ([]page, error), part base.DeviceRange) error {
		for !part.IsEmpty() {
			allocation, err := e.device.AllocationStatus(part)
			if err != nil {
				return err
			}
			if !allocation.IsAllocated {
				pages, err := loadPages()
				if err != nil {
					return err
				}
				runs = appendMatches(runs, base.NewRange(part.Start, allocation.Length), func(index int) bool {
					return !slices.ContainsFunc(pages, func(p page) bool { return p.block.getEntry(index).getKind() == entryPool })
				})
			}
			part.Start += base.DeviceOffset(allocation.Length)
		}
		return nil
	}
	if e.getPhase() == phaseUnformatted {
		err = addZeros(func() ([]page, error) { return nil, nil }, extent)
	} else {
		err = e.visitRegions([]base.DeviceRange{extent}, checkAbort, func(r lockedRegion, part base.DeviceRange) error {
			return addZeros(func() ([]page, error) { return r.pages, r.loadAllPages() }, part)
		})
	}
	if err != nil {
		return nil, err
	}
	return runs, nil
}
