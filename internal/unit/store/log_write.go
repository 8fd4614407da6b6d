package store

import "github.com/fencefs/fencefs/internal/base"

// maxCachedDeallocation is the longest Deallocate, in bytes, that is cached
// block by block. A longer one waits until the index reflects it.
const maxCachedDeallocation = 1 << 20

func (s *logStore) Write(data []byte, offset base.DeviceOffset) error {
	return transferPieces(data, offset, s.options.Size, regionSize, func(piece []byte, offset base.DeviceOffset) error {
		defer s.lockRegion(offset).Unlock()
		return writePiece(piece, offset, s.readForUpdate, s.writeBlocks)
	})
}

// readForUpdate reads a block as the end of the log has it, so that writing it back undoes no Deallocate in progress.
func (s *logStore) readForUpdate(block []byte, number blockNumber) error {
	s.mutex.Lock()
	isCacheComplete := s.uncachedSequence <= s.durable.sequence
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
	return s.accessIndex(func() error {
		if err := s.allocateIndexPage(number); err != nil {
			return err
		}
		open, err := s.acquireRecord(writeReserve, func() streamNumber { return s.selectStream(number) })
		if err != nil {
			return err
		}
		data, _ := open.appendBlock(number, block, sum)
		s.cachedBlocks[number] = cachedBlock{data, open}
		return nil
	})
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
	open, err := s.acquireBarrierRecord(deallocationReserve)
	if err != nil {
		return err
	}
	open.changes = append(open.changes, change{kind: changeDeallocate, block: first, blockCount: uint16(end - first), location: replacement})
	if !isCached {
		s.uncachedSequence = s.nextSequence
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
	if minimum > s.raisedCounter {
		_, err := s.acquireRecord(cleanerReserve, selectMainStream)
		s.recordFailure(err)
		s.raisedCounter = minimum
	}
}
