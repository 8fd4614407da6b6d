package ring

import (
	"errors"
	"math/rand/v2"
	"sync/atomic"

	"github.com/bits-and-blooms/bitset"
	"golang.org/x/sys/unix"
)

// createEngineFiles makes an empty store on target, with the head and the source of initial.
func createEngineFiles(target device, initial checkpointHeader) error {
	e := &engine{device: target}
	err := e.openFiles(unix.O_CREAT | unix.O_TRUNC)
	if err == nil {
		err = errors.Join(e.logFile.allocate(0, minSegmentCount*segmentStride), e.logFile.sync(), e.checkpoints.reserveSpace(0))
	}
	first := checkpoint{checkpointHeader: initial}
	first.Generation, first.Incarnation = 1, rand.Uint64()
	for number := range segmentNumber(minSegmentCount) {
		first.segments = append(first.segments, number)
	}
	if err == nil {
		err = errors.Join(e.checkpoints.writeCopies(first.encode(nil)), target.syncDirectory())
	}
	return errors.Join(err, e.closeFiles())
}

// openEngine recovers the store on source. The caller starts its goroutines.
func openEngine(options Options, source device) (*engine, error) {
	e := &engine{options: options, device: source, destageRequests: make(signal, 1), sweepRequests: make(signal, 1), stopped: make(chan struct{})}
	e.localChanges, e.diskReadSemaphore = newLocalChanges(e), make(chan struct{}, maxDiskReadCount)
	e.flushNeeded.L, e.spaceFreed.L = &e.mutex, &e.mutex
	e.home.device, e.home.shards, e.home.blocksPerChunk = source, make([]atomic.Pointer[shard], (options.Size-1)/homeFileSize+1), 1
	err := e.openFiles(0)
	if err == nil && !source.isMapped() {
		var stagingError error
		e.home.blocksPerChunk = blocksPerDiskChunk
		e.staging, stagingError = mapBuffer(stagingSlotCount * blockSize)
		e.destager.buffer, err = mapBuffer(destageBufferSize)
		err = errors.Join(err, stagingError)
	}
	if err == nil {
		err = e.recoverState()
	}
	if err != nil {
		return nil, errors.Join(err, e.closeFiles())
	}
	return e, nil
}

func (e *engine) openFiles(flags int) (err error) {
	for index, name := range checkpointFileNames {
		e.checkpoints.files[index], err = e.device.openFile(name, flags, computeCheckpointCapacity(MaxSize/homeFileSize))
		if err != nil {
			return err
		}
	}
	e.logFile, err = e.device.openFile(logFileName, flags, maxSegmentCount*segmentStride)
	return err
}

func (e *engine) recoverState() error {
	// A killed process leaves writes that are readable but not durable. Those to home and the table are repeated.
	if hasRule(ruleSyncBeforeRecovery) {
		err := syncFiles([]deviceFile{e.logFile, e.checkpoints.files[0], e.checkpoints.files[1]})
		if err != nil {
			return err
		}
	}
	last, err := e.checkpoints.loadNewest()
	if err == nil {
		err = e.restoreCheckpoint(last)
	}
	if err == nil {
		err = (&logScanner{engine: e, slots: newAlignedBuffer(segmentSize)}).scanLog()
	}
	if err == nil {
		err = e.replayLog()
	}
	if err != nil {
		return err
	}
	e.firstStaged = e.log.head
	if hasRule(ruleCheckpointAfterRecovery) {
		e.incarnation = rand.Uint64()
		err = e.writeCheckpoint(nil)
	}
	if err == nil {
		e.releaseUnlistedSegments()
	}
	return err
}

func (e *engine) restoreCheckpoint(last checkpoint) error {
	if e.options.Size < last.Size {
		return newShrinkError(last.Size, e.options.Size)
	}
	log := &e.log
	e.home.size, e.home.checkpointedSize = e.options.Size, last.Size
	e.checkpoints.last, e.incarnation, e.durableHead = last.checkpointHeader, last.Incarnation, last.DurableHead
	log.segments.start = last.Tail.segmentStart()
	for _, number := range last.segments {
		log.segments.list = append(log.segments.list, &segment{number: number})
		e.destager.allocatedSegments.Set(uint(number))
	}
	log.logCursors = logCursors{tail: last.Tail, destaged: last.Tail, swept: last.Swept, durable: last.Durable, limit: log.segments.end()}
	for _, state := range last.shards {
		opened, err := e.home.openShard(state.number, 0)
		if err != nil {
			return err
		}
		opened.freedNumber, opened.tabledRegions = state.freedNumber, *bitset.From(state.tabledWords)
		opened.reservedRegions = *opened.tabledRegions.Clone()
	}
	return checkFileSize(e.logFile, logFileName, int64(e.destager.allocatedSegments.Len())*segmentStride)
}

// replayLog derives the state in memory from the entries that the scan found.
func (e *engine) replayLog() (err error) {
	log := &e.log
	log.sealed, log.head, e.sealedHead, e.appendedHead = log.durable, log.durable, e.durableHead, e.durableHead
	for p, logged := range log.segments.listChanges(log.tail, log.head) {
		holder := log.segments.getSegment(p)
		holder.maxNumber = max(holder.maxNumber, logged.number)
		owner := e.home.getShard(logged.block())
		if owner == nil {
			owner, err = e.home.openShard(logged.block().shard(), 0)
		}
		if err != nil {
			return err
		}
		owner.reservedRegions.Set(logged.block().regionInShard())
	}
	log.buildIndexes()
	return nil
}

// releaseUnlistedSegments frees what a crash left of a change of the log's size.
func (e *engine) releaseUnlistedSegments() {
	size, usedBytes := e.logFile.measureSize()
	if usedBytes < uint64(len(e.log.segments.list)+1)*segmentStride {
		return
	}
	for number := segmentNumber(0); number.offset() < size; number++ {
		if !e.destager.allocatedSegments.Test(uint(number)) {
			e.logReleaseError(e.logFile.punchHole(number.offset(), segmentStride))
		}
	}
}
