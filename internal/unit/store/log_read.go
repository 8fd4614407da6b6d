package store

import (
	"sync"

	"golang.org/x/sync/errgroup"

	"github.com/fencefs/fencefs/internal/base"
)

const (
	maxReadSize = 1 << 20
	// maxParallelReads bounds the disk reads of one fragmented request.
	maxParallelReads = 16
)

var readBufferPool = sync.Pool{New: func() any { return (*[maxReadSize]byte)(newAlignedBuffer(maxReadSize)) }}

// diskRead is an aligned buffer and the slot from which to fill it.
type diskRead struct {
	buffer []byte
	start  slot
}

func (r diskRead) getEndSlot() slot { return r.start + slot(len(r.buffer)/blockSize) }

// appendRead adds a read of one block, or extends the last read if at most
// maxGap blocks lie between the two, both on the disk and in their buffer.
func appendRead(reads []diskRead, block []byte, position slot, maxGap slot) []diskRead {
	if len(reads) > 0 {
		last := &reads[len(reads)-1]
		distance := int(position-last.start) * blockSize
		if position-last.getEndSlot() <= maxGap && cap(last.buffer)-cap(block) == distance {
			last.buffer = last.buffer[:distance+blockSize]
			return reads
		}
	}
	return append(reads, diskRead{block, position})
}

func (s *logStore) performReads(reads []diskRead) error {
	if len(reads) == 1 {
		return s.log.readAt(reads[0].buffer, reads[0].start.offset())
	}
	var group errgroup.Group
	group.SetLimit(maxParallelReads)
	for _, read := range reads {
		group.Go(func() error { return s.log.readAt(read.buffer, read.start.offset()) })
	}
	return group.Wait()
}

func (s *logStore) Read(buffer []byte, offset base.DeviceOffset) error {
	return transferPieces(buffer, offset, s.options.Size, maxReadSize, func(piece []byte, offset base.DeviceOffset) error {
		return readPiece(piece, offset, s.readBlocks)
	})
}

func (s *logStore) readBlocks(buffer []byte, first blockNumber) error {
	locations := make([]location, len(buffer)/blockSize)
	defer s.unpinLocations(locations)
	if err := s.accessIndex(func() error { return s.locateBlocks(buffer, first, locations) }); err != nil {
		return err
	}
	return s.readLocations(buffer, first, locations)
}

// locateBlocks fills the blocks of buffer that are cached or holes. For each
// other block it sets the location and pins its segment.
func (s *logStore) locateBlocks(buffer []byte, first blockNumber, locations []location) error {
	for index := range locations {
		number := first + blockNumber(index)
		switch data, stored := s.findBlock(number); {
		case data != nil:
			copy(sliceBlock(buffer, index), data[:])
		case stored == holeLocation:
			clear(sliceBlock(buffer, index))
		case s.segments.contains(stored):
			locations[index] = stored
			s.segments.addPins(stored.slot().segment(), 1)
		default:
			return &ChecksumError{Offset: number.offset()}
		}
	}
	return nil
}

// findBlock returns a block's cached data or its location, or neither for a hole.
func (s *logStore) findBlock(number blockNumber) (*[blockSize]byte, location) {
	if cached, isCached := s.cachedBlocks[number]; isCached || !s.indexedRegions.Contains(number.region()) {
		return cached.data, holeLocation
	}
	return nil, s.index.entries[number]
}

func (s *logStore) unpinLocations(locations []location) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	for _, stored := range locations {
		if stored != holeLocation {
			s.segments.addPins(stored.slot().segment(), -1)
		}
	}
}

// readLocations reads and verifies each block of buffer whose location is not holeLocation.
func (s *logStore) readLocations(buffer []byte, first blockNumber, locations []location) error {
	aligned := readBufferPool.Get().(*[maxReadSize]byte)
	defer readBufferPool.Put(aligned)
	var reads []diskRead
	for index, stored := range locations {
		if stored != holeLocation {
			reads = appendRead(reads, sliceBlock(aligned[:], index), stored.slot(), 0)
		}
	}
	if err := s.performReads(reads); err != nil {
		return err
	}
	for index, stored := range locations {
		if stored == holeLocation {
			continue
		}
		block := sliceBlock(aligned[:], index)
		if computeChecksum(block) != stored.checksum() {
			return &ChecksumError{Offset: (first + blockNumber(index)).offset()}
		}
		copy(sliceBlock(buffer, index), block)
	}
	return nil
}

func (s *logStore) AllocationStatus(extent base.DeviceRange) (Allocation, error) {
	return describeAllocation(extent, s.options.Size, func(first blockNumber) (end blockNumber, isAllocated bool, err error) {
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
		return blockNumber(len(s.index.entries)), false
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
		return s.log.flipBit(newAlignedBuffer(blockSize), s.index.entries[number].slot().offset())
	})
}
