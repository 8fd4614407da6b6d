package layer

import (
	"fmt"
	"maps"
	"slices"
	"sync"

	"golang.org/x/sync/errgroup"
)

// replayIndex finds the recovered records of a page or a directory, so that recovery need not read either. Those are immutable once it is published.
type replayIndex struct {
	records []record
	// The indexes in records of each block's last record, and of each record's predecessor. They start at 1.
	lastIndexes     map[blockNumber]int32
	previousIndexes []int32

	// loadedBlocks have been read with their records, and so may have later ones. loadMutex guards it, and precedes engine.mutex.
	loadedBlocks map[blockNumber]bool
	loadMutex    *sync.Mutex
}

func newReplayIndex(recordCount int) *replayIndex {
	return &replayIndex{
		records: make([]record, 0, recordCount), lastIndexes: make(map[blockNumber]int32, recordCount/4), previousIndexes: make([]int32, 0, recordCount),
		loadedBlocks: map[blockNumber]bool{}, loadMutex: new(sync.Mutex),
	}
}

func (r *replayIndex) addRecord(logged record) {
	number := logged.getRun().first
	r.records, r.previousIndexes = append(r.records, logged), append(r.previousIndexes, r.lastIndexes[number])
	r.lastIndexes[number] = int32(len(r.records))
}

// listRecords returns the records of a block, oldest first.
func (r *replayIndex) listRecords(number blockNumber) (records []record) {
	for index := r.lastIndexes[number]; index > 0; index = r.previousIndexes[index-1] {
		records = append(records, r.records[index-1])
	}
	slices.Reverse(records)
	return records
}

func (r *replayIndex) applyTo(block *metadataBlock) {
	records := r.listRecords(block.number)
	for _, logged := range records {
		logged.fillWords(block.words)
	}
	if len(records) > 0 {
		r.loadMutex.Lock()
		defer r.loadMutex.Unlock()
		r.loadedBlocks[block.number] = true
	}
}

// writeReplayedBlocks applies the recovered changes on the device. It precedes every write of a later change.
func (e *engine) writeReplayedBlocks() error {
	replay := e.replay.Load()
	if replay == nil {
		return nil
	}
	var corruptNumbers []blockNumber
	data := make([]byte, min(len(replay.lastIndexes), checkpointBatchSize)*blockSize)
	for numbers := range slices.Chunk(slices.Sorted(maps.Keys(replay.lastIndexes)), checkpointBatchSize) {
		blocks := make([]*metadataBlock, len(numbers))
		var group errgroup.Group
		group.SetLimit(readConcurrency)
		for index, number := range numbers {
			group.Go(func() (err error) {
				if blocks[index], err = e.readMetadataBlock(number); isCorruption(err) {
					return nil
				}
				return err
			})
		}
		if err := group.Wait(); err != nil {
			return err
		}
		var intactNumbers []blockNumber
		for index, block := range blocks {
			if block == nil {
				corruptNumbers = append(corruptNumbers, numbers[index])
				continue
			}
			block.words.encode(data[len(intactNumbers)*blockSize:])
			intactNumbers = append(intactNumbers, block.number)
		}
		if err := e.writeScatteredBlocks(intactNumbers, data); err != nil {
			return err
		}
	}
	if len(corruptNumbers) == 0 {
		e.replay.Store(nil)
		return nil
	}
	if err := e.logRecordsAgain(replay, corruptNumbers); err != nil {
		return err
	}
	return e.syncJournal()
}

// logRecordsAgain appends the recovered records of corrupt blocks to the journal, and keeps only those in e.replay.
// So the checkpoint can pass them, and a block that a mirror repairs later still gets its changes.
func (e *engine) logRecordsAgain(replay *replayIndex, numbers []blockNumber) error {
	replay.loadMutex.Lock()
	defer replay.loadMutex.Unlock()
	e.mutex.Lock()
	defer e.mutex.Unlock()
	kept := newReplayIndex(0)
	kept.loadedBlocks, kept.loadMutex = replay.loadedBlocks, replay.loadMutex
	for _, number := range numbers {
		if replay.loadedBlocks[number] {
			return fmt.Errorf("%w: the block at offset %d has become unreadable since the recovery", ErrCorrupt, number.getOffset())
		}
		if e.pool.contains(number) && !e.isBlockUsedLocked(number) {
			continue
		}
		for _, logged := range replay.listRecords(number) {
			logged.header &^= recordIsLast
			kept.addRecord(logged)
		}
	}
	if !e.hasJournalSpaceLocked(uint64(len(kept.records))) {
		return fmt.Errorf("%w: the block at offset %d is unreadable, and the journal has no space for its records", ErrCorrupt, numbers[0].getOffset())
	}
	if len(kept.records) == 0 {
		e.replay.Store(nil)
		return nil
	}
	kept.records[len(kept.records)-1].header |= recordIsLast
	e.log.pending = append(e.log.pending, kept.records...)
	e.log.head.Add(uint64(len(kept.records)))
	e.replay.Store(kept)
	return nil
}
