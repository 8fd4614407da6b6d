package store

import (
	"cmp"
	"errors"
	"slices"
	"time"
)

const (
	// A store that takes no segment for idleInterval returns its free ones to the file system.
	idleInterval = 2 * time.Second
	// A checkpoint is due after this many records, each of which costs one read at recovery.
	maxReplayRecordCount = 8192
	minSpareSegmentCount = 16
	// unreadableRetryInterval is the time between attempts to clean a segment that gave a read error.
	unreadableRetryInterval = time.Minute

	// On tmpfs a new page costs several times as much as cleaning one. While there is a victim, the log therefore
	// grows by one segment for this many that it takes. It reaches the same size, without a period of overload.
	memoryGrowthInterval = 16
	// A checkpoint on tmpfs needs no sync, so it is due as soon as it can unpin this many segments.
	maxMemoryReplayableCount = 8
)

func (s *logStore) requestMaintenance() {
	select {
	case s.maintenanceRequests <- struct{}{}:
	default:
	}
}

// runMaintenance keeps segments free for writers and bounds the size of the
// log. It runs one task at a time, so when cleaning cannot keep up, writers
// run out of free segments and wait for it.
func (s *logStore) runMaintenance(stop <-chan struct{}) {
	ticker := time.NewTicker(idleInterval)
	defer ticker.Stop()
	retryTicks := time.Tick(unreadableRetryInterval)
	for hasRequests := false; ; {
		isIdle := false
		select {
		case <-stop:
			return
		case <-s.maintenanceRequests:
			hasRequests = true
		case request := <-s.indexPageRequests:
			err := s.exchangeSegmentForIndexPages(request.number)
			s.publishResults(err)
			request.result <- err
		case <-retryTicks:
			s.releaseUnreadableSegments()
		case <-ticker.C:
			isIdle, hasRequests = !hasRequests, false
			s.index.recent.reset()
			_ = s.copyMissingRegions(maxCopiedRegionCount) // The next tick retries.
		}
		s.publishResults(s.growForFirstWrites(), s.maintainSpace(isIdle))
	}
}

// publishResults wakes those who wait for a round of maintenance.
func (s *logStore) publishResults(results ...error) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	isFull := false
	for _, err := range results {
		if errors.Is(err, ErrNoSpace) {
			isFull = true
		} else {
			s.recordFailure(err)
		}
	}
	if isFull {
		s.segments.shortageCount++
	}
	s.spaceChanged.Broadcast()
}

func (s *logStore) growForFirstWrites() error {
	err := s.allocateSegments(s.measureDemand(false).missingCount)
	if errors.Is(err, ErrNoSpace) {
		_, syncErr := Sync(s) // Cached overwrites and deallocations then no longer count as live.
		return cmp.Or(syncErr, err)
	}
	return err
}

// indexPageRequest asks for the index pages of a block, which the file system has refused.
type indexPageRequest struct {
	number blockNumber
	result chan error
}

// exchangeSegmentForIndexPages lets a first write use the space that a Deallocate has freed
// inside the log. It runs as maintenance, so that the log cannot take the segment back in between.
func (s *logStore) exchangeSegmentForIndexPages(number blockNumber) error {
	err := s.checkpointAll()
	for hasCleaned := true; err == nil && hasCleaned; {
		if err = s.index.allocatePages(s.disk, number); !errors.Is(err, ErrNoSpace) {
			return err
		}
		s.mutex.Lock()
		hasSurplus, hasFree := s.segments.countSurplus(len(s.cachedBlocks)) > 1, len(s.segments.free) > writeReserve
		s.mutex.Unlock()
		switch {
		case !hasSurplus:
			return err
		case hasFree:
			return cmp.Or(s.releaseSegments(1, writeReserve), s.index.allocatePages(s.disk, number))
		}
		hasCleaned, err = s.cleaner.cleanSegments()
	}
	return cmp.Or(err, s.log.wrapError("shrink", ErrNoSpace))
}

// spaceDemand compares the state of the log with its targets, in segments.
type spaceDemand struct {
	freeTarget       int
	missingFreeCount int // Negative for a surplus.
	missingCount     int // Of allocated segments, for first writes. Negative for a surplus.
	growthLimit      int // Negative if the log is too large.
	isCheckpointDue  bool
	prefersCleaning  bool // To growth within growthLimit.
}

func (s *logStore) measureDemand(isIdle bool) spaceDemand {
	isMemoryBacked := s.disk.memory != nil
	availableCount := int(s.log.measureAvailableBytes(isMemoryBacked) / segmentSize)
	if s.options.SpaceLimit > 0 {
		availableCount = int(s.Statistics().AvailableBytes / segmentSize)
	}
	s.mutex.Lock()
	defer s.mutex.Unlock()
	t := &s.segments
	liveCount := int(t.liveBlockCount / slotsPerSegment)
	// Spare space shrinks as the file system fills, whoever fills it.
	spareCount := min(int(float64(liveCount)*s.options.SpareRatio), max(availableCount/2, liveCount/4))
	spareCount = max(spareCount, minSpareSegmentCount)
	missingCount := t.computeFreeTarget() - writeReserve - t.countSurplus(len(s.cachedBlocks))
	return spaceDemand{
		freeTarget:       t.computeFreeTarget(),
		missingFreeCount: t.computeFreeTarget() - len(t.free),
		missingCount:     missingCount,
		growthLimit:      max(liveCount+spareCount+t.computeFreeTarget()-t.countAllocated(), missingCount),
		isCheckpointDue: len(t.replayable) > spareCount/2 || t.replayRecordCount > maxReplayRecordCount ||
			isMemoryBacked && len(t.replayable) >= maxMemoryReplayableCount || isIdle && (t.replayRecordCount > 0 || s.hasOpenRecord()),
		prefersCleaning: isMemoryBacked && t.takenCount < t.grownAt+memoryGrowthInterval,
	}
}

func (s *logStore) maintainSpace(isIdle bool) error {
	if s.measureDemand(isIdle).isCheckpointDue {
		if err := s.checkpointAll(); err != nil {
			return err
		}
	}
	// The tolerance keeps a log at its limit from releasing and allocating in turn.
	const shrinkTolerance = 2 * maxVictimCount
	switch demand := s.measureDemand(isIdle); {
	case demand.missingFreeCount > 0:
		return s.supplySegments(demand)
	case demand.growthLimit < -shrinkTolerance:
		if err := s.releaseSegments(min(-demand.missingFreeCount, -demand.growthLimit), demand.freeTarget); err != nil {
			return err
		}
		_, err := s.cleaner.cleanSegments()
		return err
	case isIdle:
		return cmp.Or(s.cleaner.releaseBuffers(), s.releaseSegments(min(-demand.missingFreeCount, -demand.missingCount), demand.freeTarget))
	default:
		return nil
	}
}

// supplySegments frees or allocates segments in the cheapest way that works.
func (s *logStore) supplySegments(demand spaceDemand) error {
	if demand.growthLimit > 0 && demand.prefersCleaning {
		if hasCleaned, err := s.cleaner.cleanSegments(); hasCleaned || err != nil {
			return err
		}
	}
	if count := min(demand.missingFreeCount, demand.growthLimit); count > 0 {
		if s.disk.memory != nil {
			count = 1 // Each segment that a writer takes or waits for starts another round.
		}
		if err := s.allocateSegments(count); !errors.Is(err, ErrNoSpace) {
			return err
		}
	}
	if hasCleaned, err := s.cleaner.cleanSegments(); hasCleaned || err != nil {
		return err
	}
	if err := s.checkpointAll(); err != nil || s.measureDemand(false).missingFreeCount <= 0 {
		return err
	}
	if hasCleaned, err := s.cleaner.cleanSegments(); hasCleaned || err != nil {
		return err
	}
	return s.allocateSegments(1)
}

func (s *logStore) allocateSegments(count int) (err error) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	for t := &s.segments; count > 0; count-- {
		if len(t.unallocated) == 0 {
			if len(t.states) == maxSegmentCount {
				return s.log.wrapError("extend", ErrNoSpace)
			}
			t.unallocated, t.states = append(t.unallocated, segmentNumber(len(t.states))), append(t.states, segment{})
		}
		index := len(t.unallocated) - 1 // Others only append while the mutex is released.
		number := t.unallocated[index]
		runUnlocked(&s.mutex, func() { err = s.disk.allocate(s.log, 0, number.firstSlot().offset(), segmentSize) })
		if err != nil {
			return err
		}
		t.unallocated = slices.Delete(t.unallocated, index, index+1)
		t.free, t.grownAt = append(t.free, number), t.takenCount
		s.spaceChanged.Broadcast()
	}
	return nil
}

// releaseSegments returns up to count free segments to the file system, while more than minFreeCount remain.
func (s *logStore) releaseSegments(count, minFreeCount int) (err error) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	for t := &s.segments; count > 0 && len(t.free) > minFreeCount && t.countSurplus(len(s.cachedBlocks)) > 1 && err == nil; count-- {
		number := popLast(&t.free)
		t.unallocated = append(t.unallocated, number)
		runUnlocked(&s.mutex, func() { err = s.disk.allocate(s.log, punchHoleMode, number.firstSlot().offset(), segmentSize) })
	}
	return err
}

// checkpointAll flushes the store and moves the checkpoint to the end of the log.
func (s *logStore) checkpointAll() error {
	if _, err := Sync(s); err != nil {
		return err
	}
	s.mutex.Lock()
	defer s.mutex.Unlock()
	t := &s.segments
	checkpoint, recordCount := s.durable, t.replayRecordCount
	if recordCount == 0 {
		return nil
	}
	var err error
	if runUnlocked(&s.mutex, func() { err = s.writeCheckpoint(checkpoint) }); err != nil {
		s.recordFailure(err) // The kernel has dropped the pages that it could not write.
		return s.failure
	}
	t.replayRecordCount -= recordCount
	for ; len(t.replayable) > 0 && t.replayable[0].lastSequence <= checkpoint.sequence; t.replayable = t.replayable[1:] {
		t.addPins(t.replayable[0].number, -1)
	}
	return nil
}

// writeCheckpoint makes the index durable, and then stores checkpoint as the record in slot 0.
func (s *logStore) writeCheckpoint(checkpoint recordHeader) error {
	if err := s.index.syncTables(s.disk); err != nil {
		return err
	}
	return s.persistRecords([]*record{{recordHeader: checkpoint, content: newAlignedBuffer(blockSize)}}, checkpoint.sequence)
}
