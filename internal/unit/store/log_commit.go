package store

import (
	"slices"

	"github.com/fencefs/fencefs/internal/base"
)

func (s *logStore) Flush(waiter FlushWaiter) (base.FlushCounter, bool) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if !s.hasOpenRecord() && len(s.sealedRecords) == 0 && s.failure == nil {
		return s.durable.flushCounter, true
	}
	s.waiters = append(s.waiters, waiter)
	s.commitNeeded.Signal()
	return 0, false
}

func (s *logStore) runCommitter() {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	var waiters []FlushWaiter
	for len(s.waiters) > 0 || !s.isClosing {
		if len(s.waiters) == 0 && len(s.sealedRecords) == 0 {
			s.commitNeeded.Wait()
			continue
		}
		waiters, s.waiters = s.waiters, waiters[:0]
		if len(waiters) > 0 {
			s.sealRecordsFrom(mainStream)
		}
		if len(s.sealedRecords) > 0 {
			s.commitRecords()
		}
		counter, failure := s.durable.flushCounter, s.failure
		runUnlocked(&s.mutex, func() {
			for _, waiter := range waiters {
				waiter.CompleteFlush(counter, failure)
			}
		})
	}
}

// commitRecords makes the sealed records durable and moves them to the index. It releases s.mutex meanwhile.
func (s *logStore) commitRecords() {
	records, durableSequence, err := s.sealedRecords, s.durable.sequence, s.failure
	runUnlocked(&s.mutex, func() {
		if err == nil {
			err = s.persistRecords(records, durableSequence)
		}
		for index := 0; index < len(records) && err == nil; index++ {
			s.startReadback(records[index])
			err = s.accessIndex(func() error { return s.retireRecord(records[index]) })
		}
	})
	s.recordFailure(err)
	s.statistics.SyncCount++
	s.lastCommitSize = 0
	for _, committed := range records {
		s.lastCommitSize += len(committed.content)
	}
	s.statistics.WrittenBytes += uint64(s.lastCommitSize) // The kernel writes the tables back, which is not counted.
	s.shrinkCachedBlocks()
	s.spareRecords = append(s.spareRecords, records...)
	s.sealedRecords = slices.Delete(s.sealedRecords, 0, len(records))
	s.spaceChanged.Broadcast()
}

func (s *logStore) persistRecords(records []*record, durableSequence sequenceNumber) error {
	for _, sealed := range records {
		sealed.durableSequence = durableSequence
		if err := s.writeRecord(sealed); err != nil {
			return err
		}
	}
	return s.disk.sync(s.log)
}

func (s *logStore) writeRecord(r *record) error {
	r.encode(r.content)
	return s.disk.writeAt(s.log, r.content, r.position.offset())
}

// retireRecord moves the changes of a durable record from the write cache to the index.
func (s *logStore) retireRecord(r *record) error {
	if err := s.applyRecord(r.recordHeader); err != nil {
		return err
	}
	for _, c := range r.changes {
		switch region := c.block.region(); {
		case c.kind == changeWrite && s.cachedBlocks[c.block].record == r:
			delete(s.cachedBlocks, c.block)
		case c.kind == changeDeallocate && len(s.cachedDeallocations[region]) == 1:
			delete(s.cachedDeallocations, region)
		case c.kind == changeDeallocate:
			s.cachedDeallocations[region] = s.cachedDeallocations[region][1:]
		}
	}
	return nil
}

// applyRecord updates the index with a durable record.
func (s *logStore) applyRecord(header recordHeader) error {
	for _, c := range header.changes {
		if err := validateRange(base.NewRange(c.block.offset(), uint64(c.blockCount)*blockSize), s.options.Size); err != nil {
			return err
		}
		for number := c.block; number < c.block+blockNumber(c.blockCount); number++ {
			previous := s.index.getLocation(number)
			s.index.setLocation(number, c.location)
			if previous == invalidLocation {
				s.search.forgetBlock(number)
			}
			if previous == c.location {
				continue
			}
			if c.kind == changeWrite && s.segments.contains(previous) {
				s.lifetimes.recordLifetime(c.block, s.segments.computeAge(previous.slot().segment()))
			}
			s.segments.addLiveBlocks(c.location, 1)
			s.segments.addLiveBlocks(previous, -1)
		}
	}
	s.durable = recordHeader{next: header.next, sequence: header.sequence, flushCounter: header.flushCounter}
	s.index.setDurableSequence(header.sequence)
	s.segments.replayRecordCount++
	return nil
}
