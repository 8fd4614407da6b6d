package store

import (
	"math/rand/v2"

	"github.com/fencefs/fencefs/internal/base"
)

const (
	// maxCachedRecords bounds the write cache, to about 32 MiB.
	maxCachedRecords = 32
	// maxCachedDeallocation is the longest Deallocate, in bytes, that is cached
	// block by block. A longer one waits until the index reflects it.
	maxCachedDeallocation = 1 << 20
)

// writeCache holds the changes that the index does not reflect yet.
type writeCache struct {
	cachedBlocks map[blockNumber]cachedBlock
	openRecord   *record
	// sealedRecords are waiting for the committer, or being committed.
	sealedRecords []*record
	spareRecords  []*record
	waiters       []FlushWaiter
	// head and headCounter belong to the open record, or to the next one.
	head        logPosition
	headCounter base.FlushCounter
	// uncachedCounter is that of the last record with a change that cachedBlocks omits.
	uncachedCounter base.FlushCounter
	// nextSegment is 0, or reserved for when head leaves its segment, so that sealing cannot fail.
	nextSegment segmentNumber
}

// cachedBlock is the latest content of a block; data is nil for a hole.
type cachedBlock struct {
	data   *[blockSize]byte
	record *record
}

// record is a header block and the data blocks that follow it.
type record struct {
	recordHeader
	content []byte
}

func newRecord() *record { return &record{content: newAlignedBuffer(maxRecordSize)} }

func (r *record) reset(position logPosition) {
	r.recordHeader, r.content = recordHeader{position: position, changes: r.changes[:0]}, r.content[:blockSize]
}

func (r *record) getEndSlot() slot { return r.position.slot + slot(len(r.content)/blockSize) }

func (r *record) isFull() bool {
	return len(r.changes) == maxChangesPerRecord || len(r.content)/blockSize > r.position.slot.countRecordCapacity()
}

// appendBlock copies block into r and returns the copy and its location.
func (r *record) appendBlock(number blockNumber, block []byte, sum checksum) (*[blockSize]byte, location) {
	stored := newLocation(r.getEndSlot(), sum)
	r.changes = append(r.changes, change{kind: changeWrite, block: number, blockCount: 1, location: stored})
	r.content = append(r.content, block...)
	return (*[blockSize]byte)(r.content[len(r.content)-blockSize:]), stored
}

func (s *logStore) Write(data []byte, offset base.DeviceOffset) error {
	return transferPieces(data, offset, s.options.Size, regionSize, func(piece []byte, offset base.DeviceOffset) error {
		defer s.lockRegion(offset).Unlock()
		return writePiece(piece, offset, s.readForUpdate, s.writeBlocks)
	})
}

// readForUpdate reads a block as the end of the log has it, so that writing it back undoes no Deallocate in progress.
func (s *logStore) readForUpdate(block []byte, number blockNumber) error {
	s.mutex.Lock()
	isCacheComplete := s.uncachedCounter <= s.durable.counter
	s.mutex.Unlock()
	if !isCacheComplete {
		if _, err := Sync(s); err != nil {
			return err
		}
	}
	return s.readBlocks(block, number)
}

func (s *logStore) writeBlocks(blocks []byte, first blockNumber) error {
	for index := range len(blocks) / blockSize {
		block := sliceBlock(blocks, index)
		if err := s.appendBlock(first+blockNumber(index), block, computeChecksum(block)); err != nil {
			return err
		}
	}
	return nil
}

func (s *logStore) appendBlock(number blockNumber, block []byte, sum checksum) error {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if err := s.allocateIndexPage(number); err != nil {
		return err
	}
	open, err := s.acquireRecord(writeReserve)
	if err != nil {
		return err
	}
	data, _ := open.appendBlock(number, block, sum)
	s.cachedBlocks[number] = cachedBlock{data, open}
	return nil
}

// allocateIndexPage makes a full disk fail a Write instead of its commit.
func (s *logStore) allocateIndexPage(number blockNumber) (err error) {
	if s.indexedRegions.Contains(number.region()) {
		return nil
	}
	runUnlocked(&s.mutex, func() { err = s.index.file.allocate(0, computeEntryOffset(number-number%blocksPerRegion), blockSize) })
	if err == nil {
		s.indexedRegions.Add(number.region())
	}
	return err
}

func (s *logStore) Deallocate(extent base.DeviceRange) error {
	mustWait := false
	err := deallocatePieces(s, extent, regionSize, func(piece base.DeviceRange) error {
		defer s.lockRegion(piece.Start).Unlock()
		mustWait = extent.Length() > maxCachedDeallocation
		return s.appendDeallocation(blockAt(piece.Start), blockAt(piece.End), holeLocation, !mustWait)
	})
	if err == nil && mustWait {
		_, err = Sync(s)
	}
	return err
}

func (s *logStore) InvalidateBlock(offset base.DeviceOffset) error {
	if err := validateRange(base.NewRange(offset, base.SectorSize), s.options.Size); err != nil {
		return err
	}
	defer s.lockRegion(offset).Unlock()
	if err := s.appendDeallocation(blockAt(offset), blockAt(offset)+1, invalidLocation, false); err != nil {
		return err
	}
	_, err := Sync(s)
	return err
}

func (s *logStore) appendDeallocation(first, end blockNumber, replacement location, isCached bool) error {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if err := s.allocateIndexPage(first); err != nil {
		return err
	}
	open, err := s.acquireRecord(deallocationReserve)
	if err != nil {
		return err
	}
	open.changes = append(open.changes, change{kind: changeDeallocate, block: first, blockCount: uint16(end - first), location: replacement})
	if !isCached {
		s.uncachedCounter = s.headCounter
		return nil
	}
	for number := first; number < end; number++ {
		s.cachedBlocks[number] = cachedBlock{record: open}
	}
	return nil
}

func (s *logStore) RaiseFlushCounter(minimum base.FlushCounter) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if minimum >= s.headCounter {
		_, err := s.acquireRecord(cleanerReserve)
		s.recordFailure(err)
		s.headCounter = max(s.headCounter, minimum)
	}
}

// acquireRecord returns an open record with room for one change. It leaves
// reserve segments free, and may release s.mutex while it waits.
func (s *logStore) acquireRecord(reserve int) (*record, error) {
	shortageCount := s.segments.shortageCount
	for s.failure == nil {
		switch {
		case s.openRecord != nil && !s.openRecord.isFull():
			return s.openRecord, nil
		case s.openRecord != nil:
			s.sealRecord()
		case len(s.sealedRecords) >= maxCachedRecords:
			s.spaceChanged.Wait()
		case s.nextSegment != 0:
			s.startRecord()
		case s.segments.countAvailable() > reserve:
			s.nextSegment = s.segments.takeFree()
			s.requestMaintenance()
		case reserve == cleanerReserve || s.segments.shortageCount != shortageCount:
			return nil, s.log.wrapError("extend", ErrNoSpace)
		default:
			s.requestMaintenance()
			s.spaceChanged.Wait()
		}
	}
	return nil, s.failure
}

func (s *logStore) startRecord() {
	if len(s.spareRecords) == 0 {
		s.spareRecords = append(s.spareRecords, newRecord())
	}
	s.openRecord = popLast(&s.spareRecords)
	s.openRecord.reset(s.head)
}

func (s *logStore) sealRecord() {
	sealed := s.openRecord
	s.head = logPosition{slot: sealed.getEndSlot(), recordID: rand.Uint64()}
	if s.head.slot.isSegmentEnd() {
		s.segments.replayable = append(s.segments.replayable, s.nextSegment)
		s.head.slot, s.nextSegment = s.nextSegment.firstSlot(), 0
	}
	sealed.next, sealed.counter = s.head, s.headCounter
	s.headCounter++
	s.openRecord, s.sealedRecords = nil, append(s.sealedRecords, sealed)
	s.commitNeeded.Signal()
}

func popLast[Element any](stack *[]Element) Element {
	last := (*stack)[len(*stack)-1]
	*stack = (*stack)[:len(*stack)-1]
	return last
}
