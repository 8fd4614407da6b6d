package store

import (
	"bytes"
	"cmp"
	"errors"
	"path/filepath"
	"sync/atomic"

	"golang.org/x/sys/unix"

	"github.com/fencefs/fencefs/internal/base"
	"github.com/fencefs/fencefs/internal/unit/store/ring"
)

// inPlaceStore keeps each block at its own offset of a sparse data file on tmpfs, and
// its checksums in a blockTable. A write is at once as durable as it will ever be.
//
// A block and its checksum cannot change atomically, so a change takes three
// steps: record the new checksum beside the old one, write the block, drop the
// old checksum. A reader accepts either. The kernel copies a page without
// checking for signals (for the other path see mappedData), so a process that
// is killed at any point leaves every block readable. A disk would write those
// pages back in any order, and a torn write could not be told from corruption.
type inPlaceStore struct {
	size      uint64
	data      file
	checksums *blockTable[checksumPair]
	mapped    *mappedData
	hasher    *ring.Hasher
	// tabledRegions had a page of checksums when they were last read. A load from any other could allocate one.
	tabledRegions recentRegions
	writtenBytes  atomic.Uint64
	regionLocks
}

// checksumPair holds the two checksums that a block may have, in one word so
// that they change together.
type checksumPair uint64

func newChecksumPair(current, previous checksum) checksumPair {
	return checksumPair(previous)<<32 | checksumPair(current)
}

func (p checksumPair) current() checksum  { return checksum(p) }
func (p checksumPair) previous() checksum { return checksum(p >> 32) }

func (p checksumPair) isSettled() bool { return p.current() == p.previous() }

// match returns the member of p that block has, or the current one and false.
func (p checksumPair) match(hasher *ring.Hasher, block []byte) (checksum, bool) {
	if min(p.current(), p.previous()) == holeChecksum && bytes.Equal(block, zeroBlock[:]) {
		return holeChecksum, true
	}
	if !p.isSettled() && isBlockIntact(hasher, block, p.previous()) {
		return p.previous(), true
	}
	return p.current(), isBlockIntact(hasher, block, p.current())
}

func openInPlaceStore(options Options, previousSize uint64) (Store, error) {
	data, err := openFile(filepath.Join(options.Directory, dataFileName), creationFlags(previousSize))
	if err != nil {
		return nil, err
	}
	checksums, err := openBlockTable[checksumPair](filepath.Join(options.Directory, checksumsFileName), options.Size, previousSize)
	if err != nil {
		return nil, errors.Join(err, data.close())
	}
	mapped, err := openMappedData(data, options)
	if err != nil {
		return nil, errors.Join(err, data.close(), checksums.close())
	}
	s := &inPlaceStore{size: options.Size, data: data, checksums: checksums, mapped: mapped, hasher: options.hasher}
	if err = data.truncate(int64(s.size)); err == nil {
		err = checksums.file.accessMapping(func() error { return mapped.finishOverwrites(checksums.entries) })
	}
	if err != nil {
		return nil, errors.Join(err, s.Close())
	}
	return s, nil
}

func (s *inPlaceStore) Flush(FlushWaiter) (base.FlushCounter, bool) { return s.FlushCounter(), true }

func (s *inPlaceStore) FlushCounter() base.FlushCounter {
	return base.FlushCounter(s.checksums.header.counter.Load())
}

func (s *inPlaceStore) RaiseFlushCounter(minimum base.FlushCounter) {
	base.RaiseCounter(&s.checksums.header.counter, uint64(minimum))
}

func (s *inPlaceStore) GetLogCorruption() error { return nil }

func (s *inPlaceStore) RetryLogRecovery() error { return errors.ErrUnsupported }

func (s *inPlaceStore) DiscardCorruptLog() error { return errors.ErrUnsupported }

func (s *inPlaceStore) Size() uint64 { return s.size }

func (s *inPlaceStore) Read(buffer []byte, offset base.DeviceOffset) error {
	return transferPieces(buffer, offset, s.size, regionSize, s.readPiece)
}

func (s *inPlaceStore) ReadUncached(buffer []byte, offset base.DeviceOffset) error {
	return s.Read(buffer, offset)
}

func (s *inPlaceStore) GetHasher() *ring.Hasher { return s.hasher }

func (s *inPlaceStore) TryRead(buffer []byte, offset base.DeviceOffset) bool {
	return transferPieces(buffer, offset, s.size, regionSize, func(piece []byte, offset base.DeviceOffset) error {
		defer s.lockRegion(offset).Unlock()
		return readPiece(piece, offset, s.readMappedBlocks)
	}) == nil
}

// readMappedBlocks is readBlocks without a system call for the leading blocks that are allocated.
func (s *inPlaceStore) readMappedBlocks(buffer []byte, first blockNumber) error {
	if !s.tabledRegions.contains(first.region()) {
		return s.readBlocks(buffer, first)
	}
	return s.checksums.file.accessMapping(func() error {
		for ; len(buffer) > 0; buffer, first = buffer[blockSize:], first+1 {
			if !s.mapped.readBlock(first, buffer[:blockSize], &s.checksums.entries[first]) {
				return s.readBlocks(buffer, first)
			}
		}
		return nil
	})
}

// Prefetch overlaps the page walks of a batch, which otherwise take a sixth of a write.
func (s *inPlaceStore) Prefetch(extents []base.DeviceRange) {
	for _, extent := range extents {
		if number := blockAt(extent.Start); uint64(extent.Start) < s.size {
			_, _ = s.mapped.prefetchBlock(number, &s.checksums.entries[number], 1) // The access reports any error.
		}
	}
}

func (s *inPlaceStore) readPiece(buffer []byte, offset base.DeviceOffset) error {
	defer s.lockRegion(offset).Unlock()
	return readPiece(buffer, offset, s.readBlocks)
}

func (s *inPlaceStore) readBlocks(buffer []byte, first blockNumber) error {
	var storage [blocksPerRegion]checksumPair
	pairs := storage[:len(buffer)/blockSize]
	if err := s.checksums.readEntries(pairs, first); err != nil {
		return err
	}
	if pairs[0] != 0 {
		s.tabledRegions.add(first.region())
	}
	if err := s.data.readAt(buffer, int64(first.offset())); err != nil {
		return err
	}
	for index, pair := range pairs {
		if _, isValid := pair.match(s.hasher, sliceBlock(buffer, index)); !isValid {
			return &ChecksumError{Offset: (first + blockNumber(index)).offset()}
		}
	}
	return nil
}

func (s *inPlaceStore) Write(data []byte, offset base.DeviceOffset) error {
	s.writtenBytes.Add(uint64(len(data)))
	return transferPieces(data, offset, s.size, regionSize, s.writePiece)
}

func (s *inPlaceStore) writePiece(data []byte, offset base.DeviceOffset) error {
	defer s.lockRegion(offset).Unlock()
	if len(data) >= blockSize {
		return s.writeBlocks(data, blockAt(offset))
	}
	block := blockPool.Get().(*[blockSize]byte)
	defer blockPool.Put(block)
	if err := s.readForUpdate(block[:], blockAt(offset)); err != nil {
		return err
	}
	copy(block[offset%blockSize:], data)
	return s.writeBlocks(block[:], blockAt(offset))
}

func (s *inPlaceStore) readForUpdate(block []byte, number blockNumber) error {
	return s.checksums.file.accessMapping(func() error {
		if s.mapped.readBlock(number, block, &s.checksums.entries[number]) {
			return nil
		}
		return s.readBlocks(block, number)
	})
}

func (s *inPlaceStore) writeBlocks(blocks []byte, first blockNumber) error {
	key, err := s.hasher.PrepareWrite()
	if err != nil {
		return err
	}
	return s.checksums.file.accessMapping(func() error {
		for ; ; blocks, first = blocks[blockSize:], first+1 {
			isWritten, err := s.mapped.overwriteBlock(key, first, blocks[:blockSize], &s.checksums.entries[first])
			if err != nil || isWritten && len(blocks) == blockSize {
				return err
			}
			if !isWritten {
				break
			}
		}
		return s.replaceBlocks(first, len(blocks)/blockSize, blocks)
	})
}

// replaceBlocks writes data to count blocks of one locked region, or deallocates them if data is nil.
func (s *inPlaceStore) replaceBlocks(first blockNumber, count int, data []byte) error {
	return s.checksums.file.accessMapping(func() error {
		pairs := s.checksums.entries[first:][:count]
		for index, pair := range pairs {
			previous, err := s.resolveChecksum(pair, first+blockNumber(index))
			if err != nil {
				return err
			}
			current := holeChecksum
			if data != nil {
				current = computeBlockChecksum(s.hasher.GetKey(), sliceBlock(data, index))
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
	if pair.isSettled() {
		return pair.current(), nil
	}
	block := make([]byte, blockSize)
	err := s.data.readAt(block, int64(number.offset()))
	matched, _ := pair.match(s.hasher, block)
	return matched, err
}

func (s *inPlaceStore) Deallocate(extent base.DeviceRange) error {
	return deallocatePieces(s, extent, func(piece base.DeviceRange) error {
		defer s.lockRegion(piece.Start).Unlock()
		if err := s.replaceBlocks(blockAt(piece.Start), int(piece.Length()/blockSize), nil); err != nil {
			return err
		}
		if piece.Length() < regionSize {
			return nil
		}
		return s.checksums.file.punchHole(computeEntryOffset(blockAt(piece.Start)), blockSize)
	})
}

// invalidChecksum is stored for UnknownChecksum. The hole under it does not match it.
var invalidChecksum = ^computeChecksum(zeroBlock[:])

func (s *inPlaceStore) InvalidateBlock(offset base.DeviceOffset, sum uint32) error {
	if err := validateRange(base.NewRange(offset, base.SectorSize), s.size); err != nil {
		return err
	}
	defer s.lockRegion(offset).Unlock()
	stored := cmp.Or(checksum(sum), invalidChecksum)
	return s.checksums.file.accessMapping(func() error {
		s.checksums.entries[blockAt(offset)] = newChecksumPair(stored, stored)
		return s.data.punchHole(int64(blockAt(offset).offset()), blockSize)
	})
}

// MatchesChecksum needs only one of the entry and the data to be intact.
func (s *inPlaceStore) MatchesChecksum(content []byte, offset base.DeviceOffset, peer PeerHistory) (bool, error) {
	defer s.lockRegion(offset).Unlock()
	var pairs [1]checksumPair
	stored := make([]byte, blockSize)
	if err := errors.Join(s.checksums.readEntries(pairs[:], blockAt(offset)), s.data.readAt(stored, int64(offset))); err != nil {
		return false, err
	}
	pair, isStored := pairs[0], bytes.Equal(content, stored)
	if !pair.isSettled() {
		return isStored, nil
	}
	// Damage leaves an entry settled only if it fills it with one byte; any other is the checksum of another version.
	// Under a settled entry, zeros are what InvalidateBlock or the loss of the data leaves.
	isFilled := pair == pair>>8|pair<<56
	return peer.isVersion(s.hasher, content, ring.Checksum(pair.current())) || isFilled && isStored && !bytes.Equal(stored, zeroBlock[:]), nil
}

func (s *inPlaceStore) GetChecksum(offset base.DeviceOffset) (uint32, error) {
	defer s.lockRegion(offset).Unlock()
	var pairs [1]checksumPair
	err := s.checksums.readEntries(pairs[:], blockAt(offset))
	// An interrupted change leaves two candidates, and a zeroed entry none.
	if !pairs[0].isSettled() || pairs[0].current() == invalidChecksum {
		return UnknownChecksum, err
	}
	return uint32(pairs[0].current()), err
}

// ListDamagedRanges returns none, because Open does not read the table.
func (s *inPlaceStore) ListDamagedRanges() []base.DeviceRange { return nil }

func (s *inPlaceStore) AllocationStatus(extent base.DeviceRange) (Allocation, error) {
	return describeAllocation(extent, s.size, s.findRunEnd)
}

// findRunEnd reports a hole only where the data file has one too, so that a
// block whose entry was zeroed is still scrubbed, and is not mirrored as a hole.
func (s *inPlaceStore) findRunEnd(first blockNumber) (end blockNumber, isAllocated bool, err error) {
	defer s.lockRegion(first.offset()).Unlock()
	if end, isAllocated, err = s.findEntryRunEnd(first); isAllocated || err != nil {
		return end, isAllocated, err
	}
	dataOffset, err := s.data.seek(int64(first.offset()), unix.SEEK_DATA)
	if holeEnd := blockAt(base.DeviceOffset(dataOffset)); holeEnd > first {
		return min(end, holeEnd), false, err
	}
	return first + 1, true, err
}

func (s *inPlaceStore) findEntryRunEnd(first blockNumber) (end blockNumber, isAllocated bool, err error) {
	if end, err = s.checksums.seekEntry(first, unix.SEEK_DATA); err != nil || end > first {
		return end, false, err
	}
	var pairs [blocksPerRegion]checksumPair
	err = s.checksums.readEntries(pairs[first%blocksPerRegion:], first)
	end, isAllocated = findRunEndInRegion(first, func(number blockNumber) bool { return pairs[number%blocksPerRegion] != 0 })
	return end, isAllocated, err
}

func (s *inPlaceStore) Statistics() Statistics {
	statistics := measureSpace(s.data, s.checksums.file)
	statistics.WrittenBytes = s.writtenBytes.Load()
	return statistics
}

func (s *inPlaceStore) corruptBlock(number blockNumber) error {
	defer s.lockRegion(number.offset()).Unlock()
	return s.data.flipBit(make([]byte, blockSize), int64(number.offset()))
}

func (s *inPlaceStore) Close() error {
	return errors.Join(s.mapped.close(), s.data.close(), s.checksums.close())
}
