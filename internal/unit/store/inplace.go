package store

import (
	"errors"
	"path/filepath"
	"sync"
	"sync/atomic"

	"github.com/fencefs/fencefs/internal/base"
)

const regionLockCount = 256

// inPlaceStore keeps each block at its own offset of a sparse data file, and
// its checksums in a checksumTable.
//
// A block and its checksum cannot change atomically, so a change takes three
// steps: record the new checksum beside the old one, write the block, drop the
// old checksum. A reader accepts either. The kernel copies a page without
// checking for signals, so a process that is killed at any point leaves every
// block readable. A power loss writes pages back in no order; see recoverChecksums.
type inPlaceStore struct {
	size      uint64
	data      file
	checksums *checksumTable
	flusher
	syncCount   atomic.Uint64
	regionLocks [regionLockCount]regionLock
}

// regionLock serializes access to the blocks and checksums of the regions that hash to it.
type regionLock struct {
	sync.Mutex
	_ [56]byte // Pads to a cache line.
}

var blockPool = sync.Pool{New: func() any { return new([blockSize]byte) }}

func openInPlaceStore(options Options, isNew bool) (Store, error) {
	data, err := openFile(filepath.Join(options.Directory, "data"), creationFlags(isNew))
	if err != nil {
		return nil, err
	}
	checksums, err := openChecksumTable(filepath.Join(options.Directory, "checksums"), options.Size, isNew)
	if err != nil {
		return nil, errors.Join(err, data.close())
	}
	s := &inPlaceStore{size: options.Size, data: data, checksums: checksums}
	if err := s.recoverChecksums(options); err != nil {
		return nil, errors.Join(err, data.close(), checksums.close())
	}
	s.flusher = memoryFlusher{&checksums.header.flushCounter}
	if !IsMemoryBacked(options.Directory) {
		s.flusher = &groupFlusher{commit: s.commitFlush, durableCounter: s.FlushCounter()}
	}
	return s, nil
}

func (s *inPlaceStore) commitFlush(counter base.FlushCounter) error {
	s.syncCount.Add(1)
	return s.checksums.accessMapping(func() error {
		s.checksums.header.flushCounter.Store(uint64(counter))
		return s.syncFiles()
	})
}

func (s *inPlaceStore) syncFiles() error { return errors.Join(s.data.sync(), s.checksums.file.sync()) }

func (s *inPlaceStore) lockRegion(offset base.DeviceOffset) *regionLock {
	const goldenRatio = 0x9e3779b97f4a7c15 // Fibonacci hashing spreads aligned extents.
	lock := &s.regionLocks[uint64(offset/regionSize)*goldenRatio>>32%regionLockCount]
	lock.Lock()
	return lock
}

func (s *inPlaceStore) Size() uint64 { return s.size }

func (s *inPlaceStore) Read(buffer []byte, offset base.DeviceOffset) error {
	return transferPieces(buffer, offset, s.size, regionSize, s.readPiece)
}

func (s *inPlaceStore) readPiece(buffer []byte, offset base.DeviceOffset) error {
	defer s.lockRegion(offset).Unlock()
	if len(buffer) >= blockSize {
		return s.readBlocks(buffer, blockAt(offset))
	}
	block := blockPool.Get().(*[blockSize]byte)
	defer blockPool.Put(block)
	err := s.readBlocks(block[:], blockAt(offset))
	copy(buffer, block[offset%blockSize:])
	return err
}

func (s *inPlaceStore) readBlocks(buffer []byte, first blockNumber) error {
	var storage [blocksPerRegion]checksumPair
	pairs := storage[:len(buffer)/blockSize]
	if err := s.checksums.readPairs(pairs, first); err != nil {
		return err
	}
	if err := s.data.readAt(buffer, int64(first.offset())); err != nil {
		return err
	}
	for index, pair := range pairs {
		if _, isValid := pair.match(sliceBlock(buffer, index)); !isValid {
			return &ChecksumError{Offset: (first + blockNumber(index)).offset()}
		}
	}
	return nil
}

func (s *inPlaceStore) Write(data []byte, offset base.DeviceOffset) error {
	return transferPieces(data, offset, s.size, regionSize, s.writePiece)
}

func (s *inPlaceStore) writePiece(data []byte, offset base.DeviceOffset) error {
	defer s.lockRegion(offset).Unlock()
	if len(data) >= blockSize {
		return s.replaceBlocks(blockAt(offset), len(data)/blockSize, data)
	}
	block := blockPool.Get().(*[blockSize]byte)
	defer blockPool.Put(block)
	if err := s.readBlocks(block[:], blockAt(offset)); err != nil {
		return err
	}
	copy(block[offset%blockSize:], data)
	return s.replaceBlocks(blockAt(offset), 1, block[:])
}

// replaceBlocks writes data to count blocks of one locked region, or deallocates them if data is nil.
func (s *inPlaceStore) replaceBlocks(first blockNumber, count int, data []byte) error {
	return s.checksums.accessMapping(func() error {
		pairs := s.checksums.pairs[first:][:count]
		for index, pair := range pairs {
			previous, err := s.resolveChecksum(pair, first+blockNumber(index))
			if err != nil {
				return err
			}
			current := holeChecksum
			if data != nil {
				current = computeChecksum(sliceBlock(data, index))
			}
			pairs[index] = newChecksumPair(current, previous)
		}
		var err error
		if data != nil {
			err = s.data.writeAt(data, int64(first.offset()))
		} else {
			err = s.data.punchHole(int64(first.offset()), int64(count)*blockSize)
		}
		if err != nil {
			return err
		}
		for index, pair := range pairs {
			pairs[index] = newChecksumPair(pair.current(), pair.current())
		}
		return nil
	})
}

// resolveChecksum returns the member of pair that describes the stored block.
// The two differ only after an interrupted or failed change.
func (s *inPlaceStore) resolveChecksum(pair checksumPair, number blockNumber) (checksum, error) {
	if pair.current() == pair.previous() {
		return pair.current(), nil
	}
	block := make([]byte, blockSize)
	err := s.data.readAt(block, int64(number.offset()))
	matched, _ := pair.match(block)
	return matched, err
}

func (s *inPlaceStore) Deallocate(extent base.DeviceRange) error {
	return deallocatePieces(s, extent, regionSize, func(piece base.DeviceRange) error {
		defer s.lockRegion(piece.Start).Unlock()
		if err := s.replaceBlocks(blockAt(piece.Start), int(piece.Length()/blockSize), nil); err != nil {
			return err
		}
		if piece.Length() < regionSize {
			return nil
		}
		return s.checksums.releaseRegion(blockAt(piece.Start))
	})
}

func (s *inPlaceStore) AllocationStatus(extent base.DeviceRange) (Allocation, error) {
	return describeAllocation(extent, s.size, func(first blockNumber) (blockNumber, bool, error) {
		defer s.lockRegion(first.offset()).Unlock()
		return s.checksums.findRunEnd(first)
	})
}

func (s *inPlaceStore) Statistics() Statistics {
	statistics := measureSpace(s.data, s.checksums.file)
	statistics.SyncCount = s.syncCount.Load()
	return statistics
}

func (s *inPlaceStore) corruptBlock(number blockNumber) error {
	defer s.lockRegion(number.offset()).Unlock()
	return s.data.flipBit(make([]byte, blockSize), int64(number.offset()))
}

func (s *inPlaceStore) Close() error {
	_, err := Sync(s)
	if err == nil {
		err = s.recordBootID(bootID{})
	}
	return errors.Join(err, s.data.close(), s.checksums.close())
}
