package layer

import (
	"bytes"
	"errors"
	"fmt"

	"golang.org/x/sync/errgroup"

	"github.com/fencefs/fencefs/internal/base"
	"github.com/fencefs/fencefs/internal/unit/store"
)

var zeroBlock [blockSize]byte

// isZero reports whether data, which is at most a block, has only zeros.
func isZero(data []byte) bool { return bytes.Equal(data, zeroBlock[:len(data)]) }

func getRegionIndex(offset base.DeviceOffset) uint64 { return uint64(offset / base.LayerRegionSize) }

func getEntryIndex(offset base.DeviceOffset) int { return int(offset / blockSize % blocksPerRegion) }

// clipToAlignment returns the part of extent before the next multiple of alignment.
func clipToAlignment(extent base.DeviceRange, alignment base.DeviceOffset) base.DeviceRange {
	return base.DeviceRange{Start: extent.Start, End: min(extent.End, (extent.Start/alignment+1)*alignment)}
}

// regionParts iterates over the parts of extent in each region.
func regionParts(extent base.DeviceRange) func(yield func(base.DeviceRange) bool) {
	return func(yield func(base.DeviceRange) bool) {
		for !extent.IsEmpty() {
			part := clipToAlignment(extent, base.LayerRegionSize)
			if extent.Start = part.End; !yield(part) {
				return
			}
		}
	}
}

func (e *engine) checkRange(extent base.DeviceRange, alignment base.DeviceOffset) error {
	if extent.End < extent.Start || uint64(extent.End) > e.unitSize || (extent.Start|extent.End)%alignment != 0 {
		return fmt.Errorf("%w: bytes %d to %d are not multiples of %d below the unit's size %d", store.ErrInvalidRange, extent.Start, extent.End, alignment, e.unitSize)
	}
	return nil
}

// prepareAccess validates addresses. The handle is checked again under each region's lock.
func (e *engine) prepareAccess(addresses base.DeviceRange) (base.LayerHandle, base.DeviceRange, error) {
	handle, extent := base.SplitRange(addresses)
	err := e.Recover()
	if err == nil {
		err = e.checkRange(extent, base.SectorSize)
	}
	if err == nil {
		err = e.tree.Load().checkHandle(handle)
	}
	return handle, extent, err
}

// locateRun returns the kind of the first block of extent, and the longest range of the device that holds a prefix of extent.
func locateRun(entries *metadataBlock, extent base.DeviceRange) (entry, base.DeviceRange) {
	index, length := getEntryIndex(extent.Start), uint64(blockSize-extent.Start%blockSize)
	first := entries.getEntry(index).getTarget()
	for next := first.getSuccessor(); length < extent.Length(); next, length = next.getSuccessor(), length+blockSize {
		if index++; entries.getEntry(index).getTarget() != next {
			break
		}
	}
	return first.getKind(), base.NewRange(locateOffset(first, extent.Start), min(length, extent.Length()))
}

// locateOffset returns the place in the device of an offset whose entry is value.
func locateOffset(value entry, offset base.DeviceOffset) base.DeviceOffset {
	if value.getKind() == entryPool {
		return value.getBlock().getOffset() + offset%blockSize
	}
	return offset
}

// findCachedMap returns the entries through which a layer reads, or nil. It needs a lock of s.
func (e *engine) findCachedMap(s *stripe, regionIndex uint64, handle base.LayerHandle) *metadataBlock {
	if r, t := s.regions[regionIndex], e.tree.Load(); r != nil && t.checkHandle(handle) == nil {
		return r.findPage(t, handle).getMap()
	}
	return nil
}

// useMap calls use with a layer's entries in one region, which do not change meanwhile.
func (e *engine) useMap(regionIndex uint64, handle base.LayerHandle, use func(*metadataBlock) error) error {
	s := e.cache.getStripe(regionIndex)
	s.RLock()
	if entries := e.findCachedMap(s, regionIndex, handle); entries != nil {
		defer s.RUnlock()
		return use(entries)
	}
	s.RUnlock()
	r, err := e.lockLayer(regionIndex, handle)
	if err != nil {
		return err
	}
	defer r.unlock()
	entries, err := r.loadMap(handle)
	if err != nil {
		return err
	}
	return use(entries)
}

// lockLayer is lockRegion for I/O through handle.
func (e *engine) lockLayer(regionIndex uint64, handle base.LayerHandle) (lockedRegion, error) {
	r, err := e.lockRegion(regionIndex)
	if err == nil {
		if err = r.tree.checkHandle(handle); err != nil {
			r.unlock()
		}
	}
	return r, err
}

func (e *engine) Read(buffer []byte, address base.DeviceOffset) error {
	handle, extent, err := e.prepareAccess(base.NewRange(address, uint64(len(buffer))))
	if err != nil {
		return err
	}
	for part := range regionParts(extent) {
		err := e.useMap(getRegionIndex(part.Start), handle, func(entries *metadataBlock) error {
			return e.readRuns(entries, buffer[part.Start-extent.Start:], part)
		})
		if err != nil {
			return err
		}
	}
	return nil
}

// readRuns reads extent, which is in one region, into the start of buffer. Runs that wait for the disk do so concurrently.
func (e *engine) readRuns(entries *metadataBlock, buffer []byte, extent base.DeviceRange) error {
	if kind, run := locateRun(entries, extent); kind != entryZero && run.Length() == extent.Length() {
		return e.device.Read(buffer[:run.Length()], run.Start)
	}
	var group errgroup.Group
	group.SetLimit(readConcurrency)
	for !extent.IsEmpty() {
		kind, run := locateRun(entries, extent)
		if part := buffer[:run.Length()]; !e.tryReadRun(kind, part, run.Start) {
			group.Go(func() error { return e.device.Read(part, run.Start) })
		}
		buffer, extent.Start = buffer[run.Length():], extent.Start+base.DeviceOffset(run.Length())
	}
	return group.Wait()
}

func (e *engine) tryReadRun(kind entry, buffer []byte, offset base.DeviceOffset) bool {
	if kind == entryZero {
		clear(buffer)
		return true
	}
	return e.device.TryRead(buffer, offset)
}

func (e *engine) TryRead(buffer []byte, address base.DeviceOffset) bool {
	handle, extent := base.SplitRange(base.NewRange(address, uint64(len(buffer))))
	if e.getPhase() != phaseServing || extent.IsEmpty() || e.checkRange(extent, base.SectorSize) != nil {
		return false
	}
	for part := range regionParts(extent) {
		if !e.tryReadRegion(handle, buffer[part.Start-extent.Start:], part) {
			return false
		}
	}
	return true
}

func (e *engine) tryReadRegion(handle base.LayerHandle, buffer []byte, extent base.DeviceRange) bool {
	s := e.cache.getStripe(getRegionIndex(extent.Start))
	if !s.TryRLock() {
		return false
	}
	defer s.RUnlock()
	entries := e.findCachedMap(s, getRegionIndex(extent.Start), handle)
	for entries != nil && !extent.IsEmpty() {
		kind, run := locateRun(entries, extent)
		if !e.tryReadRun(kind, buffer[:run.Length()], run.Start) {
			return false
		}
		buffer, extent.Start = buffer[run.Length():], extent.Start+base.DeviceOffset(run.Length())
	}
	return entries != nil
}

func (e *engine) AllocationStatus(addresses base.DeviceRange) (allocation store.Allocation, err error) {
	handle, extent, err := e.prepareAccess(addresses)
	if err != nil {
		return allocation, err
	}
	if extent.IsEmpty() {
		return allocation, fmt.Errorf("%w: the range at offset %d is empty", store.ErrInvalidRange, extent.Start)
	}
	// One call describes up to a command's worth of regions, so that a sparse image needs few.
	for extent = extent.Intersect(base.NewRange(extent.Start, maxStatusLength)); !extent.IsEmpty(); {
		var next store.Allocation
		err := e.useMap(getRegionIndex(extent.Start), handle, func(entries *metadataBlock) (err error) {
			kind, run := locateRun(entries, clipToAlignment(extent, base.LayerRegionSize))
			if next = (store.Allocation{Length: run.Length(), IsAllocated: kind == entryPool}); kind == entryHome {
				next, err = e.device.AllocationStatus(run)
			}
			return err
		})
		if err != nil || allocation.Length > 0 && next.IsAllocated != allocation.IsAllocated {
			return allocation, err
		}
		allocation.Length, allocation.IsAllocated = allocation.Length+next.Length, next.IsAllocated
		extent.Start += base.DeviceOffset(next.Length)
	}
	return allocation, nil
}

// maxStatusLength limits the result of AllocationStatus, and so the metadata that it reads, in bytes.
const maxStatusLength = 64 << 20

func (e *engine) Write(data []byte, address base.DeviceOffset) error {
	return e.changeRange(base.NewRange(address, uint64(len(data))), data)
}

func (e *engine) Deallocate(addresses base.DeviceRange) error { return e.changeRange(addresses, nil) }

// changeRange writes data to addresses. Here and below, nil data deallocates.
func (e *engine) changeRange(addresses base.DeviceRange, data []byte) error {
	handle, extent, err := e.prepareAccess(addresses)
	if err != nil {
		return err
	}
	for part := range regionParts(extent) {
		change := func() error { return e.changeRegion(handle, part, skipBytes(data, uint64(part.Start-extent.Start))) }
		if data == nil {
			err = e.retryWithSpare(change)
		} else {
			err = e.retryWithSpace(func() error { return e.retryAfterRefill(change) })
		}
		if err != nil {
			return err
		}
	}
	return nil
}

// retryWithSpace repeats an idempotent change that lacked space, once the space of freed blocks has been returned.
func (e *engine) retryWithSpace(change func() error) error {
	err := change()
	if !errors.Is(err, store.ErrNoSpace) {
		return err
	}
	if err := e.releaseFreedBlocks(); err != nil {
		return err
	}
	return change()
}

func skipBytes(data []byte, count uint64) []byte {
	if data == nil {
		return nil
	}
	return data[count:]
}

func (e *engine) changeRegion(handle base.LayerHandle, extent base.DeviceRange, data []byte) error {
	r, err := e.lockLayer(getRegionIndex(extent.Start), handle)
	if err != nil {
		return err
	}
	defer r.unlock()
	r.changeCount++
	r.usesSpare = data == nil
	s, err := r.loadSubtree(handle)
	for err == nil && !extent.IsEmpty() {
		var length uint64
		if extent.Start%blockSize != 0 || extent.Length() < blockSize {
			part := clipToAlignment(extent, blockSize)
			length, err = part.Length(), r.changePartialBlock(s, part, data)
		} else {
			length, err = r.changeBlocks(s, extent.Start, int(extent.Length()/blockSize), data)
		}
		data, extent.Start = skipBytes(data, length), extent.Start+base.DeviceOffset(length)
	}
	return err
}

// action is how a layer stores a change to one block.
type action int

const (
	actionOverwrite action = iota
	actionMarkZero
	actionRedirect
)

// selectAction decides for length bytes at the start of data. The pool never gets a block of zeros (rule J2).
func (e *engine) selectAction(current entry, data []byte, length uint64) action {
	switch {
	case current == entryHome|entryIsOwned:
		return actionOverwrite
	case data == nil || isZero(data[:length]) && e.hasRule(ruleNeverStoreZeros):
		return actionMarkZero
	case current.ownsPoolBlock():
		return actionOverwrite
	default:
		return actionRedirect
	}
}

// overwrite changes owned blocks in place.
func (e *engine) overwrite(extent base.DeviceRange, data []byte) error {
	if data == nil {
		return e.device.Deallocate(extent)
	}
	return e.device.Write(data[:extent.Length()], extent.Start)
}

func (r lockedRegion) overwriteForGuest(extent base.DeviceRange, data []byte) error {
	if !r.usesSpare {
		if err := r.engine.checkSpareIsKept(extent); err != nil {
			return err
		}
	}
	return r.engine.overwrite(extent, data)
}

func (r lockedRegion) changePartialBlock(s subtree, part base.DeviceRange, data []byte) error {
	e, current := r.engine, s.root.block.getEntry(getEntryIndex(part.Start))
	if e.selectAction(current, data, part.Length()) == actionOverwrite {
		return r.overwriteForGuest(base.NewRange(locateOffset(current, part.Start), part.Length()), data)
	}
	merged, start := blockBuffers.Get().(*[blockSize]byte), part.Start&^(blockSize-1)
	defer blockBuffers.Put(merged)
	if current.getKind() == entryZero {
		clear(merged[:])
	} else if err := e.device.Read(merged[:], locateOffset(current, start)); err != nil {
		return err
	}
	changed := merged[part.Start-start : part.End-start]
	clear(changed[copy(changed, data):])
	_, err := r.changeBlocks(s, start, 1, merged[:])
	return err
}

// changeBlocks changes the first of maxCount blocks at offset, and the next ones that need the same action. It returns their length.
func (r lockedRegion) changeBlocks(s subtree, offset base.DeviceOffset, maxCount int, data []byte) (uint64, error) {
	e, entries, first := r.engine, s.root.block, getEntryIndex(offset)
	selected, count := e.selectAction(entries.getEntry(first), data, blockSize), 1
	for maxCount = min(maxCount, getMaxRunLength(1+len(s.descendants))); count < maxCount; count++ {
		current := entries.getEntry(first + count)
		if e.selectAction(current, skipBytes(data, uint64(count)*blockSize), blockSize) != selected ||
			selected == actionOverwrite && current != entries.getEntry(first+count-1).getSuccessor() {
			break
		}
	}
	length := uint64(count) * blockSize
	switch selected {
	case actionOverwrite:
		return length, r.overwriteForGuest(base.NewRange(locateOffset(entries.getEntry(first), offset), length), data)
	case actionMarkZero:
		return length, r.replaceEntries(s, first, count, entryZero|entryIsOwned)
	}
	run, err := e.takeBlocks(uint64(count), e.getDataBlockLimit())
	if err != nil {
		return 0, err
	}
	if err := r.overwriteForGuest(run.getRange(), data); err != nil {
		e.abandonBlocks(run)
		return 0, err
	}
	e.redirectedCount.Add(run.count)
	r.stripe.transaction.allocated = append(r.stripe.transaction.allocated, run)
	return run.count * blockSize, r.replaceEntries(s, first, int(run.count), newPoolEntry(run.first))
}
