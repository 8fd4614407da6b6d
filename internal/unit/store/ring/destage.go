package ring

import (
	"cmp"
	"slices"
)

const (
	destageBufferSize = 2 * segmentSize
	// maxReadGap unneeded blocks cost about as much to read as one more request.
	maxReadGap = 4
	// maxWriteGap overwritten blocks of a sequential run are written home too. That saves a read, a write, and in a new file two extents.
	maxWriteGap = 16
)

// destageBatch copies blocks from the log to their homes. It does not verify them: a block
// keeps the checksum that its writer computed, so damage stays detectable (rule 7c).
type destageBatch struct {
	// buffer is nil for a mapped log.
	buffer        []byte
	bufferedSize  int
	reads, writes []transfer
	// neededOffsets are the offsets in the log of the buffered blocks that do not just fill a gap.
	neededOffsets []int64
	relocations   []relocation
}

// survivor is a change that destaging copies.
type survivor struct {
	position position
	action   destageAction
}

type destageAction uint8

const (
	copyHome destageAction = iota
	// fillGap copies a superseded write home, only to join the requests of its neighbors.
	fillGap
	appendAgain
)

// addBlock plans a copy from logOffset. It reports false if the batch is full.
func (b *destageBatch) addBlock(logFile deviceFile, logOffset int64, homeFile deviceFile, homeOffset int64) bool {
	if b.buffer == nil {
		b.writes = append(b.writes, transfer{file: homeFile, offset: homeOffset, buffer: logFile.getMemory(logOffset, blockSize)})
		return true
	}
	gapSize := int64(0)
	if len(b.reads) > 0 {
		last := b.reads[len(b.reads)-1]
		gapSize = logOffset - last.offset - int64(len(last.buffer))
	}
	if gapSize < 0 || gapSize > maxReadGap*blockSize {
		gapSize = 0
	}
	end := b.bufferedSize + int(gapSize) + blockSize
	if end > len(b.buffer) {
		return false
	}
	b.reads = appendTransfer(b.reads, transfer{file: logFile, offset: logOffset - gapSize, buffer: b.buffer[b.bufferedSize:end]})
	b.writes = append(b.writes, transfer{file: homeFile, offset: homeOffset, buffer: b.buffer[end-blockSize : end]})
	b.bufferedSize = end
	return true
}

// copyBlocks runs and empties the batch.
func (e *engine) copyBlocks() error {
	b := &e.destager.destageBatch
	reads, writes, neededOffsets, relocations := b.reads, b.writes, b.neededOffsets, b.relocations
	*b = destageBatch{buffer: b.buffer, reads: reads[:0], writes: writes[:0], neededOffsets: neededOffsets[:0], relocations: relocations[:0]}
	for _, failed := range readWithRetry(&e.destager.device, reads) {
		// A read may include unneeded blocks.
		if slices.Contains(neededOffsets, failed.offset) {
			repeatRead := func() error { return getFirstError(readWithRetry(e.device, []transfer{failed})) }
			if err := e.checkReadError(&e.destager.readFailure, failed.err, repeatRead); err != nil {
				return err
			}
		}
	}
	writes, err := e.relocateBlocks(relocations, writes)
	if err != nil {
		return err
	}
	e.destagedBytes.Add(uint64(len(writes)) * blockSize)
	e.writtenBytes.Add(uint64(len(writes)) * blockSize)
	if b.buffer != nil {
		slices.SortStableFunc(writes, func(first, second transfer) int { return cmp.Compare(first.offset, second.offset) })
		merged := writes[:0]
		for _, next := range writes {
			merged = appendTransfer(merged, next)
		}
		writes = merged
	}
	return e.runWithReserve(func() error {
		e.destager.device.writeBatch(writes)
		return getFirstError(writes)
	})
}

// appendSurvivors lists the changes in [start, end) that a round up to roundEnd copies. The caller holds e.mutex.
func (e *engine) appendSurvivors(survivors []survivor, start, end, roundEnd position) []survivor {
	var previous *entry
	gapCount := -1 // The fillers at the end of survivors, or -1 if the next change cannot continue a run.
	for p, change := range e.log.segments.listChanges(start, end) {
		isNeeded := e.log.needsDestaging(p, change)
		continuesRun := gapCount >= 0 && change.kind() == ChangeWrite && change.block() == previous.block()+1
		if !continuesRun || !isNeeded && (gapCount == maxWriteGap || !e.canFillGap(p, change, roundEnd)) {
			survivors, gapCount = survivors[:len(survivors)-max(gapCount, 0)], -1
		}
		switch previous = change; {
		case isNeeded:
			survivors, gapCount = append(survivors, survivor{p, copyHome}), 0
		case gapCount >= 0:
			survivors, gapCount = append(survivors, survivor{p, fillGap}), gapCount+1
		}
	}
	return survivors[:len(survivors)-max(gapCount, 0)]
}

// canFillGap reports whether the superseded write at p is swept, has space at home, and is the last change of its block in the round.
// Copying it then has the same result as if its successor had come after the round.
func (e *engine) canFillGap(p position, change *entry, roundEnd position) bool {
	block := change.block()
	return e.staging != nil && change.isSwept && !change.isSuperseded(p, roundEnd) &&
		e.home.getShard(block).getRecord(block.region()).allocated.hasBlock(block.indexInRegion())
}

// destageChanges writes the changes in [start, end) to their homes, and makes that durable (rule 6a). With mayRelocate, it appends some again instead.
func (e *engine) destageChanges(start, end position, mayRelocate bool) error {
	d := &e.destager
	_, segments := e.getLogSnapshot()
	var changedFiles []deviceFile
	var deallocations []deallocation
	for partStart := start; partStart < end; partStart = partStart.segmentEnd() {
		e.mutex.Lock()
		d.survivors = e.appendSurvivors(d.survivors[:0], partStart, min(end, partStart.segmentEnd()), end)
		if mayRelocate {
			markRelocations(d.survivors, segments)
		}
		e.mutex.Unlock()

		for _, next := range d.survivors {
			change, logOffset := segments.getEntry(next.position), segments.getOffset(next.position)
			file := e.home.getShard(change.block()).data
			changedFiles = addFile(changedFiles, file)
			if change.kind() == ChangeDeallocate {
				deallocations = append(deallocations, deallocation{first: change.block(), end: change.endBlock()})
			}
			if change.kind() != ChangeWrite {
				continue
			}
			for !d.addBlock(e.logFile, logOffset, file, change.block().homeOffset()) {
				err := e.copyBlocks()
				if err != nil {
					return err
				}
			}
			if next.action != fillGap {
				d.neededOffsets = append(d.neededOffsets, logOffset)
			}
			if last := len(d.writes) - 1; next.action == appendAgain {
				d.relocations, d.writes = append(d.relocations, relocation{change, d.writes[last]}), d.writes[:last]
			}
		}
	}
	err := e.copyBlocks()
	if err != nil {
		return err
	}
	e.forEachSegmentLocked(start, end, func(_, partEnd position) { e.log.advanceDestaged(partEnd) })
	d.readFailure = readFailure{}
	for _, destaged := range deallocations {
		e.logReleaseError(e.punchBlocks(destaged))
	}
	if !hasRule(ruleSyncHomeFirst) {
		return nil
	}
	return e.runOnDiskFiles(changedFiles, deviceFile.sync)
}

// logReleaseError reports space that stays allocated. Splitting an extent can fail on a full file system.
func (e *engine) logReleaseError(err error) {
	if err != nil {
		e.options.Logger.Warn("cannot release unused space of the store", "error", err)
	}
}
