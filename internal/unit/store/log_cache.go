package store

import (
	"slices"

	"golang.org/x/sys/unix"

	"github.com/fencefs/fencefs/internal/base"
)

// maxCachedRecords bounds the write cache, to about 32 MiB.
const maxCachedRecords = 32

// writeCache holds the changes that the index does not reflect yet.
type writeCache struct {
	// A cached block is newer than any cached deallocation of it. Those are listed by region, oldest first.
	cachedBlocks        map[blockNumber]cachedBlock
	peakCachedCount     int // The largest length of cachedBlocks.
	cachedDeallocations map[uint32][]change
	streams             [streamCount]stream
	// sealedRecords are waiting for the committer, or being committed.
	sealedRecords []*record
	spareRecords  []*record
	recordMemory  []byte
	waiters       []FlushWaiter
	// next and nextSequence belong to the next record that is sealed.
	next         recordLink
	nextSequence sequenceNumber
	// raisedCounter becomes sealedCounter once every change before it is in a sealed record.
	raisedCounter, sealedCounter base.FlushCounter
	lastCommitSize               int
	lifetimes                    lifetimeTable
}

// shrinkCachedBlocks replaces a map that an earlier burst has enlarged. Maps never
// shrink, and each access to a large and nearly empty one misses the processor's cache.
func (c *writeCache) shrinkCachedBlocks() {
	const minReplacedCount = 512
	if blockCount := c.lastCommitSize / blockSize; len(c.cachedBlocks) == 0 && c.peakCachedCount > max(minReplacedCount, 16*blockCount) {
		c.cachedBlocks, c.peakCachedCount = map[blockNumber]cachedBlock{}, 0
	}
}

// cachedBlock is the latest content of a block, and the record that holds it.
type cachedBlock struct {
	data   *[blockSize]byte
	record *record
}

// record is a header block and the data blocks that follow it.
type record struct {
	recordHeader
	content []byte
	// isBarrier marks a record with changes other than writes.
	isBarrier bool
}

// allocateRecords fills spareRecords, with one more for the cleaner. They lie
// in huge pages, so that writing one is a single DMA segment instead of 253.
func (c *writeCache) allocateRecords() (err error) {
	const recordCount = maxCachedRecords + streamCount + 1
	c.recordMemory, err = unix.Mmap(-1, 0, recordCount*recordBufferSize, unix.PROT_READ|unix.PROT_WRITE, unix.MAP_PRIVATE|unix.MAP_ANONYMOUS)
	_ = unix.Madvise(c.recordMemory, unix.MADV_HUGEPAGE) // Only a hint.
	for content := range slices.Chunk(c.recordMemory, recordBufferSize) {
		c.spareRecords = append(c.spareRecords, &record{content: content})
	}
	return err
}

func (r *record) reset(position slot) {
	*r = record{recordHeader: recordHeader{position: position, changes: r.changes[:0]}, content: r.content[:blockSize]}
}

func (r *record) getEndSlot() slot { return r.position + slot(len(r.content)/blockSize) }

func (r *record) isFull() bool {
	return len(r.changes) == maxChangesPerRecord || len(r.content)/blockSize > r.position.countRecordCapacity()
}

// appendBlock copies block into r and returns the copy and its location.
func (r *record) appendBlock(number blockNumber, block []byte, sum checksum) (*[blockSize]byte, location) {
	stored := newLocation(r.getEndSlot(), sum)
	r.changes = append(r.changes, change{kind: changeWrite, block: number, blockCount: 1, location: stored})
	r.content = append(r.content, block...)
	return (*[blockSize]byte)(r.content[len(r.content)-blockSize:]), stored
}

// acquireBarrierRecord returns the only open record, and keeps it so until it is sealed.
func (s *logStore) acquireBarrierRecord(reserve int) (*record, error) {
	open, err := s.acquireRecord(reserve, selectMainStream)
	if err == nil {
		s.sealRecordsFrom(mainStream + 1)
		open.isBarrier = true
	}
	return open, err
}

// acquireRecord returns an open record with space for one change. It leaves
// reserve segments free, and may release s.mutex while it waits.
func (s *logStore) acquireRecord(reserve int, selectStream func() streamNumber) (*record, error) {
	for startCount := s.segments.shortageCount; s.failure == nil; {
		// A write must not fill a segment that another caller took from the reserve.
		if reserve < writeReserve || len(s.segments.free) >= writeReserve {
			if open := s.prepareRecord(selectStream, reserve); open != nil {
				return open, nil
			}
		}
		if len(s.sealedRecords) < maxCachedRecords {
			if reserve == cleanerReserve || s.segments.countSurplus(0) < 0 && s.isFullSince(startCount) {
				return nil, s.log.wrapError("extend", ErrNoSpace)
			}
			s.requestMaintenance()
		}
		s.spaceChanged.Wait()
	}
	return nil, s.failure
}

// isFullSince reports whether maintenance has found the file system full since
// shortageCount was startCount. The first round may have begun before a Deallocate.
func (s *logStore) isFullSince(startCount uint64) bool {
	return s.segments.shortageCount > startCount+1
}

// prepareRecord is acquireRecord without waiting. It returns nil if the cache is full or no segment is available.
func (s *logStore) prepareRecord(selectStream func() streamNumber, reserve int) *record {
	for {
		number := selectStream()
		switch selected := &s.streams[number]; {
		case selected.openRecord != nil && !selected.openRecord.isFull():
			return selected.openRecord
		case selected.openRecord != nil:
			s.sealRecord(number)
		case len(s.sealedRecords) >= maxCachedRecords:
			return nil
		case selected.nextSegment != 0:
			selected.openRecord = popLast(&s.spareRecords)
			selected.openRecord.reset(s.next.heads[number])
		case s.segments.countAvailable() > reserve:
			selected.nextSegment = s.segments.takeFree()
			s.requestMaintenance()
		default:
			return nil
		}
	}
}

func (c *writeCache) hasOpenRecord() bool {
	return slices.ContainsFunc(c.streams[:], func(s stream) bool { return s.openRecord != nil })
}

func (s *logStore) sealRecordsFrom(first streamNumber) {
	for number := first; number < streamCount; number++ {
		s.sealRecord(number)
	}
}

// sealRecord gives the open record of a stream, if any, its position in the order of the log.
func (s *logStore) sealRecord(number streamNumber) {
	selected := &s.streams[number]
	sealed := selected.openRecord
	if sealed == nil {
		return
	}
	head := sealed.getEndSlot()
	if head.isSegmentEnd() {
		s.segments.replayable = append(s.segments.replayable, filledSegment{sealed.position.segment(), s.nextSequence})
		head, selected.nextSegment = selected.nextSegment.firstSlot(), 0
	}
	sealed.id, sealed.sequence = s.next.id, s.nextSequence
	s.next.heads[number], s.next.id = head, s.next.id+1
	s.nextSequence++
	sealed.next = s.next
	selected.openRecord, s.sealedRecords = nil, append(s.sealedRecords, sealed)
	if !s.hasOpenRecord() {
		s.sealedCounter = s.raisedCounter
	}
	sealed.flushCounter = s.sealedCounter
	s.commitNeeded.Signal()
}

func popLast[Element any](stack *[]Element) Element {
	last := (*stack)[len(*stack)-1]
	*stack = (*stack)[:len(*stack)-1]
	return last
}
