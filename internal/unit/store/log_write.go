package store

import (
	"errors"

	"github.com/fencefs/fencefs/internal/base"
)

// partialBlock is the current content of the block that was last written in part.
// A sequence of unaligned writes, such as a journal's, then needs no read.
type partialBlock struct {
	number  blockNumber
	isValid bool
	content [blockSize]byte
}

// discardPartialBlock precedes any other change to the blocks of one locked region.
func (s *logStore) discardPartialBlock(first, end blockNumber) {
	if partial := &s.partialBlocks[computeLockIndex(first.offset())]; first <= partial.number && partial.number < end {
		partial.isValid = false
	}
}

func (s *logStore) Write(data []byte, offset base.DeviceOffset) error {
	return transferPieces(data, offset, s.options.Size, regionSize, s.writePiece)
}

func (s *logStore) writePiece(data []byte, offset base.DeviceOffset) (err error) {
	defer s.lockRegion(offset).Unlock()
	number := blockAt(offset)
	if len(data) >= blockSize {
		s.discardPartialBlock(number, number+blockNumber(len(data)/blockSize))
		return s.writeBlocks(data, number)
	}
	partial := &s.partialBlocks[computeLockIndex(offset)]
	if (!partial.isValid || partial.number != number) && s.readCachedBlocks(partial.content[:], number) != nil {
		err = s.readBlocks(partial.content[:], number)
	}
	if err == nil {
		copy(partial.content[offset%blockSize:], data)
		err = s.writeBlocks(partial.content[:], number)
	}
	partial.number, partial.isValid = number, err == nil
	return err
}

func (s *logStore) writeBlocks(blocks []byte, first blockNumber) error {
	key, err := s.options.hasher.PrepareWrite()
	if err != nil {
		return err
	}
	s.index.prefetchEntry(first) // For the commit.
	for index := range len(blocks) / blockSize {
		number, block := first+blockNumber(index), sliceBlock(blocks, index)
		if err := s.appendBlock(number, block, computeAddressedChecksum(key, number, block)); err != nil {
			return err
		}
	}
	return nil
}

func (s *logStore) appendBlock(number blockNumber, block []byte, sum checksum) error {
	return s.accessIndex(func() error {
		if err := s.reserveSpace(number); err != nil {
			return err
		}
		open, err := s.acquireRecord(writeReserve, func() streamNumber { return s.selectStream(number) })
		if err != nil {
			return err
		}
		data, _ := open.appendBlock(number, block, sum)
		s.cachedBlocks[number] = cachedBlock{data, open}
		s.peakCachedCount = max(s.peakCachedCount, len(s.cachedBlocks))
		return nil
	})
}

// reserveSpace refuses a block that is not yet allocated, unless the log is large
// enough to overwrite every block afterwards, whoever fills the file system.
func (s *logStore) reserveSpace(number blockNumber) error {
	for startCount := s.segments.shortageCount; s.failure == nil && s.segments.countSurplus(len(s.cachedBlocks)) <= 0; s.spaceChanged.Wait() {
		if data, stored := s.findBlock(number); data != nil || s.segments.contains(stored) {
			return nil
		}
		if s.isFullSince(startCount) {
			return s.log.wrapError("extend", ErrNoSpace)
		}
		s.requestMaintenance()
	}
	return s.allocateIndexPage(number)
}

// allocateIndexPage makes a full disk fail a Write instead of its commit.
func (s *logStore) allocateIndexPage(number blockNumber) (err error) {
	if s.indexedRegions.Contains(number.region()) && !s.copyOnlyRegions.Contains(number.region()) {
		return nil
	}
	runUnlocked(&s.mutex, func() {
		if err = s.index.allocatePages(s.disk, number); errors.Is(err, ErrNoSpace) {
			request := indexPageRequest{number, make(chan error)}
			s.indexPageRequests <- request
			err = <-request.result
		}
	})
	if err == nil {
		s.indexedRegions.Add(number.region())
		s.copyOnlyRegions.Remove(number.region())
		_ = s.copyRegion(number.region()) // Maintenance retries.
	}
	return err
}

func (s *logStore) Deallocate(extent base.DeviceRange) error {
	return deallocatePieces(s, extent, func(piece base.DeviceRange) error {
		return s.appendDeallocation(blockAt(piece.Start), blockAt(piece.End), holeLocation)
	})
}

func (s *logStore) InvalidateBlock(offset base.DeviceOffset, sum uint32) error {
	if err := validateRange(base.NewRange(offset, base.SectorSize), s.options.Size); err != nil {
		return err
	}
	number, replacement := blockAt(offset), invalidLocation
	if sum != UnknownChecksum {
		replacement = newLocation(lostSlot, checksum(sum)^checksum(number))
	}
	return s.appendDeallocation(number, number+1, replacement)
}

func (s *logStore) appendDeallocation(first, end blockNumber, replacement location) error {
	defer s.lockRegion(first.offset()).Unlock()
	s.discardPartialBlock(first, end)
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if err := s.allocateIndexPage(first); err != nil {
		return err
	}
	open, err := s.acquireBarrierRecord(deallocationReserve)
	if err != nil {
		return err
	}
	deallocation := change{kind: changeDeallocate, block: first, blockCount: uint16(end - first), location: replacement}
	open.changes = append(open.changes, deallocation)
	s.cachedDeallocations[first.region()] = append(s.cachedDeallocations[first.region()], deallocation)
	for number := first; number < end; number++ {
		delete(s.cachedBlocks, number)
	}
	return nil
}

func (s *logStore) RaiseFlushCounter(minimum base.FlushCounter) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if minimum > s.raisedCounter {
		_, err := s.acquireRecord(deallocationReserve, selectMainStream)
		s.recordFailure(err)
		s.raisedCounter = max(s.raisedCounter, minimum) // acquireRecord may have released the mutex.
	}
}
