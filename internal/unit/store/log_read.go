package store

import (
	"errors"
	"slices"

	"github.com/fencefs/fencefs/internal/base"
	"github.com/fencefs/fencefs/internal/unit/store/ring"
)

// Reads below minDirectReadSize use the page cache. Larger ones bypass it, so
// that a scan evicts nothing.
const minDirectReadSize = 64 << 10

var errNotCached = errors.New("block is not in the page cache")

func (s *logStore) Read(buffer []byte, offset base.DeviceOffset) error {
	return transferPieces(buffer, offset, s.options.Size, maxReadSize, func(piece []byte, offset base.DeviceOffset) error {
		return readPiece(piece, offset, s.readBlocks)
	})
}

func (s *logStore) readBlocks(buffer []byte, first blockNumber) error {
	s.index.loadEntries(first)
	return s.resolveBlocks(buffer, first, func(stored []storedBlock) error {
		if len(buffer) < minDirectReadSize && s.readVerifiedBlocks(s.cachedLog, stored) == nil {
			return nil
		}
		return s.readVerifiedBlocks(s.log, stored)
	})
}

func (s *logStore) ReadUncached(buffer []byte, offset base.DeviceOffset) error {
	return transferPieces(buffer, offset, s.options.Size, maxReadSize, func(piece []byte, offset base.DeviceOffset) error {
		return readPiece(piece, offset, func(blocks []byte, first blockNumber) error {
			s.index.loadEntries(first)
			return s.resolveBlocks(blocks, first, func(stored []storedBlock) error { return s.readVerifiedBlocks(s.log, stored) })
		})
	})
}

func (s *logStore) TryRead(buffer []byte, offset base.DeviceOffset) bool {
	return len(buffer) < minDirectReadSize && transferPieces(buffer, offset, s.options.Size, maxReadSize, func(piece []byte, offset base.DeviceOffset) error {
		return readPiece(piece, offset, s.readCachedBlocks)
	}) == nil
}

func (s *logStore) readCachedBlocks(buffer []byte, first blockNumber) error {
	if !s.index.isResident(first.region()) {
		return errNotCached
	}
	return s.resolveBlocks(buffer, first, func(stored []storedBlock) error {
		for _, block := range stored {
			if !s.tryReadSlot(block.data, block.source.slot()) || !s.isIntact(block) {
				return errNotCached
			}
		}
		return nil
	})
}

// resolveBlocks fills the blocks of buffer that are holes or in the write cache, and calls read for the others, which it pins.
func (s *logStore) resolveBlocks(buffer []byte, first blockNumber, read func([]storedBlock) error) error {
	var pinned []storedBlock
	defer func() { s.unpinBlocks(pinned) }()
	err := s.accessIndex(func() error {
		for index := range len(buffer) / blockSize {
			number, block := first+blockNumber(index), sliceBlock(buffer, index)
			switch data, stored := s.findBlock(number); {
			case data != nil:
				copy(block, data[:])
			case stored == holeLocation:
				clear(block)
			case s.segments.contains(stored):
				pinned = append(pinned, storedBlock{number, stored, block})
				s.segments.addPins(stored.slot().segment(), 1)
			default:
				return &ChecksumError{Offset: number.offset()}
			}
		}
		return nil
	})
	if err != nil {
		return err
	}
	return read(pinned)
}

// findBlock returns a block's cached data or its location, or neither for a hole.
func (s *logStore) findBlock(number blockNumber) (*[blockSize]byte, location) {
	if cached, isCached := s.cachedBlocks[number]; isCached || !s.indexedRegions.Contains(number.region()) {
		return cached.data, holeLocation
	}
	for _, deallocation := range slices.Backward(s.cachedDeallocations[number.region()]) {
		if deallocation.block <= number && number < deallocation.block+blockNumber(deallocation.blockCount) {
			return nil, deallocation.location
		}
	}
	return nil, s.repairLocation(number)
}

func (s *logStore) unpinBlocks(blocks []storedBlock) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	for _, block := range blocks {
		s.segments.addPins(block.source.slot().segment(), -1)
	}
}

func (s *logStore) GetChecksum(offset base.DeviceOffset) (sum uint32, err error) {
	number := blockAt(offset)
	err = s.accessIndex(func() error {
		if _, stored := s.findBlock(number); stored != holeLocation && stored != invalidLocation {
			sum = uint32(stored.getBlockChecksum(number))
		}
		return nil
	})
	return sum, err
}

func (s *logStore) GetHasher() *ring.Hasher { return s.options.hasher }

func (s *logStore) ListDamagedRanges() (ranges []base.DeviceRange) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	for _, region := range s.damagedRegions.ToArray() {
		ranges = append(ranges, base.NewRange(base.DeviceOffset(region)*regionSize, regionSize))
	}
	return ranges
}

func (s *logStore) AllocationStatus(extent base.DeviceRange) (Allocation, error) {
	return describeAllocation(extent, s.options.Size, func(first blockNumber) (end blockNumber, isAllocated bool, err error) {
		s.index.loadEntries(first)
		err = s.accessIndex(func() error {
			end, isAllocated = s.findRunEnd(first)
			return nil
		})
		return end, isAllocated, err
	})
}

func (s *logStore) findRunEnd(first blockNumber) (end blockNumber, isAllocated bool) {
	switch region := s.indexedRegions.NextValue(first.region()); {
	case region < 0:
		return s.index.getBlockCount(), false
	case region > int64(first.region()):
		return blockNumber(region) * blocksPerRegion, false
	}
	return findRunEndInRegion(first, func(number blockNumber) bool {
		data, stored := s.findBlock(number)
		return data != nil || stored != holeLocation
	})
}

func (s *logStore) corruptBlock(number blockNumber) error {
	if _, err := Sync(s); err != nil {
		return err
	}
	return s.accessIndex(func() error {
		return s.log.flipBit(newAlignedBuffer(blockSize), s.index.getLocation(number).slot().offset())
	})
}
