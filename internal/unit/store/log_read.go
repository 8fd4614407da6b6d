package store

import (
	"cmp"
	"math/bits"
	"slices"
	"sync"

	"golang.org/x/sync/errgroup"

	"github.com/fencefs/fencefs/internal/base"
)

const (
	maxReadSize = 1 << 20
	// Reads below minDirectReadSize use the page cache. Larger ones bypass it, so
	// that a scan evicts nothing and a scrub verifies the disk.
	minDirectReadSize = 64 << 10
	// maxReadGap unneeded blocks cost about as much to read as one more request.
	maxReadGap = 3
	// maxParallelReads bounds the disk reads of one fragmented request.
	maxParallelReads = 16
	// maxDiskReads bounds those of the store. Each occupies a thread and a buffer.
	maxDiskReads = 128
)

// readBufferPools holds aligned buffers of 1, 2, 4, ... blocks.
var readBufferPools [9]sync.Pool

// storedBlock is a block of the log and the memory for its content.
type storedBlock struct {
	number blockNumber
	source location
	data   []byte
}

// readStoredBlocks fills the data of blocks, which it reorders, with one disk read for each group of neighbours.
func (s *logStore) readStoredBlocks(source file, blocks []storedBlock) error {
	maxGap := slot(maxReadGap)
	if source == s.cachedLog {
		maxGap = 0 // A direct write evicts the pages that it replaces, but not reliably while they are being read.
	}
	slices.SortFunc(blocks, func(first, second storedBlock) int { return cmp.Compare(first.source, second.source) })
	var runs [][]storedBlock
	for start, end := 0, 1; start < len(blocks); end++ {
		if end == len(blocks) || blocks[end].source.slot() > blocks[end-1].source.slot()+1+maxGap ||
			blocks[end].source.slot()-blocks[start].source.slot() >= maxReadSize/blockSize {
			runs, start = append(runs, blocks[start:end]), end
		}
	}
	if len(runs) == 1 {
		return s.readRun(source, runs[0])
	}
	var group errgroup.Group
	for first := range min(len(runs), maxParallelReads) {
		group.Go(func() (err error) {
			for index := first; index < len(runs) && err == nil; index += maxParallelReads {
				err = s.readRun(source, runs[index])
			}
			return err
		})
	}
	return group.Wait()
}

// readRun reports a read error as that of one block, which a mirror can then repair.
func (s *logStore) readRun(source file, run []storedBlock) error {
	err := s.transferRun(source, run)
	if err != nil && len(run) > 1 {
		if err := s.readRun(source, run[:len(run)/2]); err != nil {
			return err
		}
		return s.readRun(source, run[len(run)/2:])
	}
	if err != nil {
		return &ChecksumError{Offset: run[0].number.offset(), ReadError: err}
	}
	return nil
}

func (s *logStore) transferRun(source file, run []storedBlock) error {
	s.diskReads <- struct{}{}
	defer func() { <-s.diskReads }()
	start := run[0].source.slot()
	lastIndex := uint(run[len(run)-1].source.slot() - start)
	pool := &readBufferPools[bits.Len(lastIndex)]
	buffer, isPooled := pool.Get().(*[]byte)
	if !isPooled {
		buffer = new(newAlignedBuffer(blockSize << bits.Len(lastIndex)))
	}
	defer pool.Put(buffer)
	if err := s.disk.readAt(source, (*buffer)[:(lastIndex+1)*blockSize], start.offset()); err != nil {
		return err
	}
	for _, block := range run {
		copy(block.data, sliceBlock(*buffer, int(block.source.slot()-start)))
	}
	return nil
}

// readVerifiedBlocks is readStoredBlocks with a check of each checksum.
func (s *logStore) readVerifiedBlocks(source file, blocks []storedBlock) error {
	if err := s.readStoredBlocks(source, slices.Clone(blocks)); err != nil {
		return err
	}
	for _, block := range blocks {
		if computeAddressedChecksum(block.number, block.data) != block.source.checksum() {
			return &ChecksumError{Offset: block.number.offset()}
		}
	}
	return nil
}

func (s *logStore) Read(buffer []byte, offset base.DeviceOffset) error {
	return transferPieces(buffer, offset, s.options.Size, maxReadSize, func(piece []byte, offset base.DeviceOffset) error {
		return readPiece(piece, offset, s.readBlocks)
	})
}

func (s *logStore) readBlocks(buffer []byte, first blockNumber) error {
	s.index.loadEntries(first)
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
	if len(buffer) < minDirectReadSize && s.readVerifiedBlocks(s.cachedLog, pinned) == nil {
		return nil
	}
	return s.readVerifiedBlocks(s.log, pinned)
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
	return nil, s.index.getLocation(number)
}

func (s *logStore) unpinBlocks(blocks []storedBlock) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	for _, block := range blocks {
		s.segments.addPins(block.source.slot().segment(), -1)
	}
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
