package ring

import (
	"cmp"
	"errors"
	"fmt"

	"github.com/fencefs/fencefs/internal/cpucache"
)

const (
	// stagingSlotCount bounds the slots that are not yet durable.
	stagingSlotCount = 4 * slotsPerSegment
	// counterSlotCount slots are left to records without changes, so that flushes continue while writes wait for a full log.
	counterSlotCount = 256
)

func (e *engine) Append(record Record) error {
	err := record.validate(e.options.Size)
	if err == nil {
		err = e.lockWithSpace(record.Changes)
	}
	if len(record.Changes) == 0 && errors.Is(err, ErrNoSpace) {
		return e.saveHead(record.Head)
	}
	if err != nil {
		return err
	}
	defer e.mutex.Unlock()
	e.appendRecordLocked(record)
	return nil
}

// appendRecordLocked requires space for record in the log and in the reserve.
func (e *engine) appendRecordLocked(record Record) {
	head := e.appendedHead.raise(record.Head)
	if e.log.head-e.log.sealed+position(len(record.Changes)) > 1+maxFrameEntries {
		e.sealFrame(frameEndsRecord)
	}
	frameStart := e.log.sealed
	for index := range record.Changes {
		change := &record.Changes[index]
		number := cmp.Or(change.Number, record.Sequence, InitialSequence)
		p, added := e.appendEntry(newEntry(change.Kind, change.Block, change.BlockCount, number, change.selectChecksum(e.options.Hasher)))
		if change.Kind == ChangeWrite {
			e.copyToSlot(p, change.Data)
		}
		e.indexNewChange(p, added)
	}
	fenceNonTemporalStores()
	if head != e.appendedHead && e.log.sealed == e.log.head {
		e.openFrame()
	}
	e.appendedHead = head
	if e.log.sealed != frameStart { // Nobody may see the cursor sealed inside a record.
		e.sealFrame(frameEndsRecord)
	}
}

// copyToSlot bypasses the processor's cache for a mapped log, which is too long to stay there.
func (e *engine) copyToSlot(p position, data []byte) {
	if e.staging != nil {
		copy(e.getSlotMemory(p), data)
		return
	}
	if next := p + 1; next < e.log.limit {
		cpucache.PrefetchObject(&e.getSlotMemory(next)[0]) // It starts the page walk.
	}
	copyNonTemporal(e.getSlotMemory(p), data)
}

// indexNewChange completes added with what its block was before, and charges it to the reserve.
func (e *engine) indexNewChange(p position, added *entry) {
	block := added.block()
	if replaced := e.log.indexChange(p, added); replaced != nil && hasRule(ruleKeepTabledChecksum) {
		if added.previousChecksum = replaced.checksum; !replaced.isSwept && hasRule(ruleInheritTabledChecksum) {
			added.previousChecksum = replaced.previousChecksum
		}
	} else if replaced == nil && added.kind() != ChangeDeallocate {
		if _, isFreed := e.log.deallocations.getPosition(block); isFreed || !e.home.getShard(block).getRecord(block.region()).allocated.hasBlock(block.indexInRegion()) {
			added.target |= firstWriteFlag
		}
	}
	e.chargeChange(added)
}

func (c *Change) selectChecksum(hasher *Hasher) Checksum {
	if c.Kind == ChangeWrite && !hasRule(ruleKeepOriginalChecksum) {
		return ComputeBlockChecksum(hasher.GetKey(), c.Data)
	}
	return c.Checksum
}

func (r *Record) validate(size uint64) error {
	if len(r.Changes) > MaxRecordChanges || r.Sequence >= MaxSequence {
		return fmt.Errorf("record %d has %d changes; the limits are %d and %d", r.Sequence, len(r.Changes), MaxSequence-1, MaxRecordChanges)
	}
	for index := range r.Changes {
		change := &r.Changes[index]
		var isValid bool
		switch change.Kind {
		case ChangeWrite:
			isValid = change.BlockCount == 1 && len(change.Data) == blockSize
		case ChangeInvalidate:
			isValid = change.BlockCount == 1
		case ChangeDeallocate:
			isValid = change.BlockCount > 0 && int(change.BlockCount) <= change.Block.countToRegionEnd()
		}
		if number := cmp.Or(change.Number, r.Sequence); !isValid || number > MaxSequence {
			return fmt.Errorf("%w: change of kind %d and number %d, with %d bytes for %d blocks from block %d",
				ErrInvalidRange, change.Kind, number, len(change.Data), change.BlockCount, change.Block)
		}
		err := validateBlocks(change.Block, int(change.BlockCount), size)
		if err != nil {
			return err
		}
	}
	return nil
}

// lockWithSpace returns an error, or holds e.mutex while changes have space both in the log and in the reserve (rule 9a).
func (e *engine) lockWithSpace(changes []Change) error {
	var priorUsedBytes uint64 // What the store releases for these changes is theirs.
	for mayHaveSpace := true; ; {
		err := e.createShards(changes)
		if err == nil {
			if err = e.lockWithSlots(len(changes)); err != nil {
				return err
			}
			for index := range changes {
				e.log.blocks.prefetchWord(changes[index].Block)
			}
			cost := e.computeUncoveredCost(changes)
			if cost == 0 {
				return nil
			}
			e.mutex.Unlock()
			err = e.growReserve(cost, priorUsedBytes)
		}
		if errors.Is(err, ErrNoSpace) && mayHaveSpace {
			if priorUsedBytes == 0 {
				priorUsedBytes, _ = e.measureSpace()
			}
			mayHaveSpace = e.releaseSpace() // One more attempt follows, because a round in the background may have released the rest.
		} else if err != nil {
			return err
		}
	}
}

// countNeededSlots returns how many free slots a record of changeCount changes needs.
func countNeededSlots(changeCount int) position {
	// Headers: one for each full frame, the first, and two at the end of a segment.
	slotCount := position(changeCount + changeCount/maxFrameEntries + 3)
	if changeCount > 0 {
		slotCount += counterSlotCount
	}
	return slotCount
}

// lockWithSlots returns an error, or holds e.mutex while the log has slots for changeCount changes.
func (e *engine) lockWithSlots(changeCount int) error {
	slotCount := countNeededSlots(changeCount)
	e.mutex.Lock()
	for e.failure == nil && e.log.head+slotCount > min(e.log.limit, e.log.durable+stagingSlotCount) {
		if e.reserve.isExhausted.Load() && e.log.head+slotCount > e.log.limit {
			e.mutex.Unlock()
			return fmt.Errorf("the log is full, and its blocks have no space at home: %w", ErrNoSpace)
		}
		e.destageRequests.notify()
		e.spaceFreed.Wait()
	}
	err := e.failure
	if err != nil {
		e.mutex.Unlock()
	}
	return err
}

// getSlotMemory returns the content of a slot, or nil if that is no longer in memory.
func (e *engine) getSlotMemory(p position) []byte {
	switch {
	case e.staging == nil:
		return e.logFile.getMemory(e.log.segments.getOffset(p), blockSize)
	case p+stagingSlotCount < e.log.head || p < e.firstStaged:
		return nil
	default:
		return sliceBlock(e.staging, int(p%stagingSlotCount))
	}
}

// appendEntry puts added in the open frame, or in a new one.
func (e *engine) appendEntry(added entry) (position, *entry) {
	log := &e.log
	for log.sealed == log.head || log.head.slot() == 0 || log.head-log.sealed > maxFrameEntries {
		e.sealFrame(frameSplitsRecord)
		e.openFrame()
	}
	owner := log.segments.getSegment(log.head)
	stored := &owner.entries[log.head.slot()]
	*stored, owner.maxNumber = added, max(owner.maxNumber, added.number)
	log.head++
	return log.head - 1, stored
}

func (e *engine) openFrame() {
	log := &e.log
	if log.head.slot() == 0 {
		e.destageRequests.notify()
	}
	*log.segments.getEntry(log.head) = entry{}
	log.head++
}

// sealFrame gives the open frame, if any, its header. In a mapped log that makes it durable.
func (e *engine) sealFrame(boundary frameBoundary) {
	log := &e.log
	if log.sealed == log.head {
		return
	}
	entries := log.segments.getSegment(log.sealed).entries[log.sealed.slot():][1 : log.head-log.sealed]
	header := frameHeader{start: log.sealed, incarnation: e.incarnation, durable: log.durable, head: e.appendedHead, boundary: boundary, entries: entries}
	header.encode(e.getSlotMemory(log.sealed))
	log.sealed, e.sealedHead = log.head, e.appendedHead
	if e.staging == nil {
		log.durable, e.durableHead = log.sealed, e.sealedHead
	} else {
		e.flushNeeded.Signal()
	}
}
