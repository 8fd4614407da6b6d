package store

import (
	"cmp"
	"fmt"
	"math/rand/v2"
	"slices"
	"time"

	"golang.org/x/sync/errgroup"
	"golang.org/x/sys/unix"
)

const (
	// maxVictimCount segments can be read in parallel, because on a saturated disk each read waits behind the writers.
	maxVictimCount = 16
	// coldBlocksPerSegment is a lower bound that leaves space for record headers.
	coldBlocksPerSegment = slotsPerSegment - 8
	// memoryRoundPause follows a round on tmpfs, which never waits otherwise. The runtime polls
	// sockets only when a processor is idle or every 10 ms, so successive rounds would delay flushes.
	memoryRoundPause = 500 * time.Microsecond
)

// cleaner copies the live blocks of mostly obsolete segments to cold segments.
// Those are not part of the replayed log: the copies are made durable first,
// and then announced by changeRelocate in ordinary records. A block is copied
// with its checksum, unverified, so a corrupt one stays detectable.
type cleaner struct {
	store  *logStore
	record *record
	// head is where the next cold record goes, in a pinned segment, or 0.
	head slot
	// pinned are the segments to unpin when the round ends.
	pinned []segmentNumber
	// buffers has a segment's size for each victim. It stays mapped until the store is idle.
	buffers []byte
}

// victim is a segment that is being cleaned.
type victim struct {
	number segmentNumber
	// content has the segment's layout, and the blocks from loadedIndex on have been read.
	// If there are none, the live blocks are packed at its start instead, to touch fewer pages.
	content     []byte
	loadedIndex int
	liveBlocks  []storedBlock
}

// assignBuffers sets the content of victims. Only the blocks that are read become resident.
// On the heap all would, and the garbage collector would let the heap grow by as much again.
func (c *cleaner) assignBuffers(victims []victim) (err error) {
	if c.buffers == nil {
		c.buffers, err = unix.Mmap(-1, 0, maxVictimCount*segmentSize, unix.PROT_READ|unix.PROT_WRITE, unix.MAP_PRIVATE|unix.MAP_ANONYMOUS)
		if err != nil {
			return fmt.Errorf("map buffers for %d segments: %w", maxVictimCount, err)
		}
		_ = unix.Madvise(c.buffers, unix.MADV_NOHUGEPAGE) // Only a hint.
	}
	for index := range victims {
		victims[index].content = c.buffers[index*segmentSize:][:segmentSize]
	}
	return nil
}

func (c *cleaner) releaseBuffers() (err error) {
	if c.buffers != nil {
		c.buffers, err = nil, unix.Munmap(c.buffers)
	}
	return err
}

// cleanSegments runs one round, and reports whether it found a victim.
func (c *cleaner) cleanSegments() (hasCleaned bool, err error) {
	victims, parallelCount := c.selectVictims()
	if len(victims) == 0 {
		return false, nil
	}
	defer c.finishRound()
	err = c.assignBuffers(victims)
	if err != nil {
		return false, err
	}
	var group errgroup.Group
	group.SetLimit(parallelCount)
	for index := range victims {
		group.Go(func() error {
			if err := c.store.loadVictim(&victims[index]); err != nil {
				c.store.abandonVictim(&victims[index], err)
			}
			return nil
		})
	}
	_ = group.Wait() // No call fails.
	var blocks []storedBlock
	for _, loaded := range victims {
		blocks = append(blocks, loaded.liveBlocks...)
	}
	slices.SortFunc(blocks, func(first, second storedBlock) int { return cmp.Compare(first.number, second.number) })
	targets, err := c.copyBlocks(blocks)
	if err != nil {
		return false, err
	}
	if err := c.store.relocateBlocks(blocks, targets); err != nil {
		return false, err
	}
	c.store.requestMaintenance()
	return true, nil
}

// selectVictims pins the best segments whose live blocks fit in the free ones.
// A burst of reads delays flushes, so they are read in parallel only as far as
// cleaning has fallen behind.
func (c *cleaner) selectVictims() (victims []victim, parallelCount int) {
	c.store.mutex.Lock()
	defer c.store.mutex.Unlock()
	t, liveCount := &c.store.segments, 0
	ranked := t.rankVictims(rand.IntN(len(t.states)))
	missingCount, victimCount := t.computeFreeTarget()-len(t.free), min(maxVictimCount, (len(ranked)+7)/8)
	if c.store.disk.memory != nil { // No sync has to be shared, and a round occupies a processor without a pause.
		victimCount = min(victimCount, max(1, missingCount))
	}
	for _, number := range ranked[:victimCount] {
		liveCount += int(t.states[number].liveCount)
		neededCount := (liveCount + coldBlocksPerSegment - 1) / coldBlocksPerSegment
		if neededCount >= len(t.free) { // One more is for the records that announce the copies.
			break
		}
		t.promisedCount = neededCount
		t.addPins(number, 1)
		victims = append(victims, victim{number: number})
		c.pinned = append(c.pinned, number)
	}
	return victims, max(1, 4*(missingCount-1))
}

func (c *cleaner) finishRound() {
	c.store.mutex.Lock()
	defer c.store.mutex.Unlock()
	for _, number := range c.pinned {
		c.store.segments.addPins(number, -1)
	}
	c.pinned, c.store.segments.promisedCount = nil, 0
	if c.store.disk.memory != nil && len(c.store.segments.free) > writeReserve+1 {
		c.store.spaceChanged.Broadcast()
		runUnlocked(&c.store.mutex, func() { time.Sleep(memoryRoundPause) })
	}
}

// loadVictim finds and reads the live blocks of v.
func (s *logStore) loadVictim(v *victim) error {
	candidates := make([]blockNumber, 0, slotsPerSegment)
	if err := s.visitHeaders(v, func(header recordHeader) {
		for _, c := range header.changes {
			if c.kind == changeWrite {
				candidates = append(candidates, c.block)
			}
		}
	}); err != nil {
		return err
	}
	slices.Sort(candidates)
	candidates = slices.Compact(candidates)
	s.index.loadEntries(candidates...)
	if err := s.accessIndex(func() error { s.findLiveBlocks(v, candidates); return nil }); err != nil {
		return err
	}
	// A damaged index may point more blocks at a segment than it has slots.
	isPacked := v.loadedIndex == slotsPerSegment && len(v.liveBlocks) <= slotsPerSegment
	var unread []storedBlock
	for index := range v.liveBlocks {
		block, bufferIndex := &v.liveBlocks[index], index
		if !isPacked {
			bufferIndex = int(block.source.slot() % slotsPerSegment)
		}
		block.data = sliceBlock(v.content, bufferIndex)
		if bufferIndex < v.loadedIndex {
			unread = append(unread, *block)
		}
	}
	return s.readStoredBlocks(s.log, unread)
}

// abandonVictim pins v until releaseUnreadableSegments. Its blocks stay where they are, because the error may be transient.
func (s *logStore) abandonVictim(v *victim, cause error) {
	s.options.Logger.Error("cannot clean a segment", "segment", v.number, "error", cause)
	s.mutex.Lock()
	defer s.mutex.Unlock()
	v.liveBlocks = nil
	s.segments.addPins(v.number, 1)
	s.segments.unreadable = append(s.segments.unreadable, v.number)
}

// releaseUnreadableSegments lets abandoned victims be freed or cleaned again.
func (s *logStore) releaseUnreadableSegments() {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	for len(s.segments.unreadable) > 0 {
		s.segments.addPins(popLast(&s.segments.unreadable), -1)
	}
}

// visitHeaders calls visit for the records of v, up to the first invalid header.
func (s *logStore) visitHeaders(v *victim, visit func(recordHeader)) error {
	v.loadedIndex = slotsPerSegment
	for index, headerCount := 0, 0; index < slotsPerSegment; headerCount++ {
		position := v.number.firstSlot() + slot(index)
		if index < v.loadedIndex {
			buffer := v.content[:blockSize]
			if headerCount > 4+index/32 && s.disk.memory == nil { // The records are small: one read of the rest is faster.
				buffer, v.loadedIndex = v.content[index*blockSize:], index
			}
			if err := s.readInChunks(buffer, position.offset()); err != nil {
				return err
			}
		}
		encoded := v.content[:blockSize]
		if index >= v.loadedIndex {
			encoded = sliceBlock(v.content, index)
		}
		header, isValid := decodeRecordHeader(encoded, position)
		if !isValid {
			break
		}
		visit(header)
		index++
		for _, c := range header.changes {
			if c.kind == changeWrite {
				index++
			}
		}
	}
	return nil
}

// readInChunks lets the committer's writes pass between the parts of a long read.
func (s *logStore) readInChunks(buffer []byte, offset int64) error {
	for chunk := range slices.Chunk(buffer, maxReadSize) {
		if err := s.disk.readAt(s.log, chunk, offset); err != nil {
			return err
		}
		offset += maxReadSize
	}
	return nil
}

// findLiveBlocks sets v.liveBlocks, without their data. Only the index is trusted:
// if candidates miss a block, a header is corrupt and the whole index is searched.
func (s *logStore) findLiveBlocks(v *victim, candidates []blockNumber) {
	addIfLive := func(number blockNumber) {
		if number >= s.index.getBlockCount() {
			return
		}
		if stored := s.index.getLocation(number); stored.slot().segment() == v.number {
			v.liveBlocks = append(v.liveBlocks, storedBlock{number: number, source: stored})
		}
	}
	v.liveBlocks = make([]storedBlock, 0, max(0, s.segments.states[v.number].liveCount))
	for _, number := range candidates {
		addIfLive(number)
	}
	if state := &s.segments.states[v.number]; len(v.liveBlocks) < int(state.liveCount) {
		v.liveBlocks = v.liveBlocks[:0]
		for _, region := range s.indexedRegions.ToArray() {
			for index := range blockNumber(blocksPerRegion) {
				addIfLive(blockNumber(region)*blocksPerRegion + index)
			}
		}
		s.segments.liveBlockCount -= int64(state.liveCount) - int64(len(v.liveBlocks))
		state.liveCount = int32(len(v.liveBlocks))
	}
}

// copyBlocks durably writes blocks to cold segments and returns their new locations.
func (c *cleaner) copyBlocks(blocks []storedBlock) (targets []location, err error) {
	for cold := c.record; len(blocks) > 0; {
		if c.head == 0 {
			c.head = c.takePromisedSegment().firstSlot()
		}
		for cold.reset(c.head); len(blocks) > 0 && !cold.isFull(); blocks = blocks[1:] {
			_, target := cold.appendBlock(blocks[0].number, blocks[0].data, blocks[0].source.checksum())
			targets = append(targets, target)
		}
		if err := c.store.writeRecord(cold); err != nil {
			return nil, err
		}
		if c.head = cold.getEndSlot(); c.head.isSegmentEnd() {
			c.head, c.pinned = 0, append(c.pinned, cold.position.segment())
		}
	}
	return targets, c.store.disk.sync(c.store.log)
}

func (c *cleaner) takePromisedSegment() segmentNumber {
	c.store.mutex.Lock()
	defer c.store.mutex.Unlock()
	c.store.segments.promisedCount--
	return c.store.segments.takeFree()
}

// relocateBlocks points each block that has not changed meanwhile at its target, and waits for the index.
func (s *logStore) relocateBlocks(blocks []storedBlock, targets []location) error {
	for index, block := range blocks {
		err := s.accessIndex(func() error {
			s.segments.promisedCount = 0
			open, err := s.acquireBarrierRecord(cleanerReserve)
			if _, stored := s.findBlock(block.number); err == nil && stored == block.source {
				open.changes = append(open.changes, change{kind: changeRelocate, block: block.number, blockCount: 1, location: targets[index]})
			}
			s.statistics.RelocatedBytes += blockSize
			return err
		})
		if err != nil {
			return err
		}
	}
	_, err := Sync(s)
	return err
}
