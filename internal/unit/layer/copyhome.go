package layer

import (
	"errors"
	"fmt"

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
	return e.copyBlocks(handle, ranges, checkAbort, func(_ lockedRegion, part base.DeviceRange) []base.DeviceRange { return []base.DeviceRange{part} })
}

func (e *engine) CopyChanges(handle base.LayerHandle, ranges []base.DeviceRange, checkAbort AbortCheck) error {
	return e.copyBlocks(handle, ranges, checkAbort, func(r lockedRegion, part base.DeviceRange) []base.DeviceRange {
		p := r.findPage(r.tree, handle)
		if p == nil {
			return nil
		}
		return appendMatches(nil, part, func(index int) bool { return p.block.getEntry(index).getKind() != entryHome })
	})
}

// runSelector returns the runs of part that a layer is to own at home. The page through which it reads them is loaded.
type runSelector func(r lockedRegion, part base.DeviceRange) []base.DeviceRange

// copyBlocks implements rule P3. It copies every region, flushes once without holding a lock, and then updates the pages.
// A region that was written in between is copied again and flushed under its lock.
func (e *engine) copyBlocks(handle base.LayerHandle, ranges []base.DeviceRange, checkAbort AbortCheck, selectRuns runSelector) error {
	if err := e.prepareCommand(ranges...); err != nil {
		return err
	}
	if err := e.tree.Load().checkHandle(handle); err != nil {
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
	buffer := make([]byte, min(maxLength, base.LayerRegionSize))
	return e.retryWithSpace(func() error {
		var spaceErr error
		postponeSpaceError := func(err error) error {
			if errors.Is(err, store.ErrNoSpace) {
				spaceErr, err = err, nil
			}
			return err
		}
		var copiedParts []base.DeviceRange
		var versions []regionVersion
		err := e.visitRegions(ranges, checkAbort, func(r lockedRegion, part base.DeviceRange) error {
			err := r.writeHome(handle, part, buffer)
			if err == nil && len(selectRuns(r, part)) > 0 {
				copiedParts, versions = append(copiedParts, part), append(versions, r.getVersion())
			}
			return postponeSpaceError(err)
		})
		if err == nil && len(copiedParts) > 0 {
			err = e.flushHome()
		}
		if err != nil {
			return err
		}
		err = e.visitRegions(copiedParts, checkAbort, func(r lockedRegion, part base.DeviceRange) (err error) {
			if versions[0] != r.getVersion() && e.hasRule(ruleCopyAgain) {
				if err = r.writeHome(handle, part, buffer); err == nil {
					err = e.flushHome()
				}
			}
			if versions = versions[1:]; err == nil {
				err = r.pointHome(handle, part, selectRuns)
			}
			return postponeSpaceError(err)
		})
		if err != nil {
			return err
		}
		return spaceErr
	})
}

func (e *engine) flushHome() error {
	if !e.hasRule(ruleFlushHome) {
		return nil
	}
	return e.device.Sync()
}

// writeHome writes the blocks of part that a layer has elsewhere to home. buffer is at least as long as part.
func (r lockedRegion) writeHome(handle base.LayerHandle, part base.DeviceRange, buffer []byte) error {
	e := r.engine
	if err := r.tree.checkHandle(handle); err != nil {
		return err
	}
	p := r.findPage(r.tree, handle)
	if err := r.loadPage(p); err != nil || p == nil {
		return err
	}
	listRuns := func(isMatch func(entry) bool) []base.DeviceRange {
		return appendMatches(nil, part, func(index int) bool { return isMatch(p.block.getEntry(index)) })
	}
	inherited := listRuns(func(value entry) bool {
		return value.getKind() != entryHome && (p.handle != handle || !value.isOwned())
	})
	if len(inherited) > 0 && e.hasRule(ruleCopyOnlyOwned) {
		return fmt.Errorf("%w: layer %d inherits offset %d from an ancestor, so it cannot copy it home", ErrConflict, handle, inherited[0].Start)
	}
	for _, run := range listRuns(func(value entry) bool { return value.getKind() == entryZero }) {
		if err := e.device.Deallocate(run); err != nil {
			return err
		}
	}
	runs := listRuns(func(value entry) bool { return value.getKind() == entryPool })
	var group errgroup.Group
	group.SetLimit(readConcurrency)
	for _, run := range runs {
		group.Go(func() error { return e.readRuns(p.block, buffer[run.Start-part.Start:], run) })
	}
	if err := group.Wait(); err != nil {
		return err
	}
	for _, run := range runs {
		if err := e.overwrite(run, buffer[run.Start-part.Start:]); err != nil {
			return err
		}
	}
	return nil
}

// pointHome makes a layer own the selected runs of part at home, and frees their pool blocks.
func (r lockedRegion) pointHome(handle base.LayerHandle, part base.DeviceRange, selectRuns runSelector) error {
	if err := r.tree.checkHandle(handle); err != nil {
		return err
	}
	s, err := r.loadSubtree(handle)
	if err != nil {
		return err
	}
	for _, run := range selectRuns(r, part) {
		end, step := getEntryIndex(run.End-1)+1, getMaxRunLength(1+len(s.descendants))
		for first := getEntryIndex(run.Start); first < end && err == nil; first += step {
			err = r.replaceEntries(s, first, min(step, end-first), entryHome|entryIsOwned)
		}
	}
	return err
}
