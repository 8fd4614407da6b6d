package ring

import (
	"cmp"
	"errors"
	"fmt"
)

// stagingSlotCount bounds the slots that are not yet durable.
const stagingSlotCount = 4 * slotsPerSegment

func (e *engine) Append(record Record) error {
	err := record.validate(e.options.Size)
	if err == nil {
		err = e.lockWithSpace(record.Changes)
	}
	if err != nil {
		return err
	}
	defer e.mutex.Unlock()
	head := Head{max(e.appendedHead.Sequence, record.Sequence), max(e.appendedHead.FlushCounter, record.FlushCounter)}
	if e.log.head-e.log.sealed+position(len(record.Changes)) > 1+maxFrameEntries {
		e.sealFrame(frameEndsRecord)
	}
	frameStart := e.log.sealed
	for index := range record.Changes {
		e.log.blocks.prefetchWord(record.Changes[index].Block)
	}
	for index := range record.Changes {
		change := &record.Changes[index]
		number := cmp.Or(change.Number, record.Sequence, InitialSequence)
		p, added := e.appendEntry(newEntry(change.Kind, change.Block, change.BlockCount, number, change.selectChecksum()))
		copy(e.getSlotMemory(p), change.Data)
		e.log.indexChange(p, added)
	}
	if head != e.appendedHead && e.log.sealed == e.log.head {
		e.openFrame()
	}
	e.appendedHead = head
	if e.log.sealed != frameStart { // Nobody may see the cursor sealed inside a record.
		e.sealFrame(frameEndsRecord)
	}
	return nil
}

func (c *Change) selectChecksum() Checksum {
	if c.Kind == ChangeWrite && !hasRule(ruleKeepOriginalChecksum) {
		return ComputeChecksum(c.Data)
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

// lockWithSpace returns an error, or holds e.mutex while changes have space both in the log and at home (rule 9a).
func (e *engine) lockWithSpace(changes []Change) error {
	// Headers: one for each full frame, the first, and two at the end of a segment.
	slotCount := position(len(changes) + len(changes)/maxFrameEntries + 3)
	for {
		e.mutex.Lock()
		for e.failure == nil && e.log.head+slotCount > min(e.log.limit, e.log.durable+stagingSlotCount) {
			e.destageRequests.notify()
			e.spaceFreed.Wait()
		}
		err := e.failure
		if err == nil && e.home.isReserved(changes) {
			return nil
		}
		e.mutex.Unlock()
		if err == nil {
			err = e.reserveHomeSpace(changes)
		}
		for errors.Is(err, ErrNoSpace) && e.releaseSpace() {
			err = e.reserveHomeSpace(changes)
		}
		if err != nil {
			return err
		}
	}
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
