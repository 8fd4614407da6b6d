package layer

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
)

// checkpointBatchSize is the number of blocks that a checkpoint copies for one flush of the journal.
const checkpointBatchSize = 4096

// isCheckpointUrgentLocked reports whether half of the journal is used, or a quarter of the cache is dirty.
func (e *engine) isCheckpointUrgentLocked() bool {
	return e.log.head.Load()-uint64(e.log.tail) > e.journalBlockCount*recordsPerBlock/2 ||
		int64(len(e.dirtyBlocks)) > max(e.cache.limit/blockSize/4, checkpointBatchSize/4)
}

func (e *engine) isCheckpointDueLocked() bool {
	return e.isCheckpointUrgentLocked() || e.allocator.unreleasedCount > 0 || e.allocator.needsSweep || e.replay.Load() != nil || len(e.emptyDirectories) > 0
}

// runMaintenance is checkpointIf, and the work that may wait for the next one.
func (e *engine) runMaintenance(isNeededLocked func() bool) error {
	if err := e.checkpointIf(isNeededLocked); err != nil {
		return err
	}
	if err := errors.Join(e.releaseDirectories(), e.maintainSpare()); err != nil || !e.needsSync.Swap(false) {
		return err
	}
	return e.device.Sync()
}

func (e *engine) releaseFreedBlocks() error {
	return e.checkpointIf(func() bool { return e.allocator.unreleasedCount > 0 || e.allocator.needsSweep })
}

// checkpointIf waits for a checkpoint in progress. If isNeededLocked holds then,
// it writes every changed block, empties the journal, and releases the freed blocks.
func (e *engine) checkpointIf(isNeededLocked func() bool) error {
	e.checkpointMutex.Lock()
	defer e.checkpointMutex.Unlock()
	a := &e.allocator
	e.mutex.Lock()
	if !isNeededLocked() {
		e.mutex.Unlock()
		return nil
	}
	head, blocks, freed, needsSweep := position(e.log.head.Load()), e.dirtyBlocks, a.freed, a.needsSweep
	e.dirtyBlocks, a.freed = nil, nil
	e.mutex.Unlock()

	isReleasing := len(freed) > 0 || needsSweep
	err := e.writeReplayedBlocks()
	if err == nil {
		err = e.writeDirtyBlocks(blocks)
	}
	if err == nil {
		err = e.updateSuperblock(func(s *superblock) { s.tail, s.isReleasing = head, isReleasing })
	}
	e.mutex.Lock()
	if err != nil {
		e.relistBlocksLocked(blocks)
		a.freed = append(a.freed, freed...)
		e.mutex.Unlock()
		return fmt.Errorf("checkpoint of the layers: %w", err)
	}
	e.log.tail = head
	e.mutex.Unlock()
	e.checkpointCount.Add(1)
	if !isReleasing {
		return nil
	}
	return e.finishRelease(freed, needsSweep)
}

func (e *engine) finishRelease(freed []blockRun, needsSweep bool) error {
	if err := e.releaseBlocks(freed); err != nil {
		return err
	}
	if needsSweep {
		if err := e.sweepFreeBlocks(); err != nil {
			return err
		}
		e.mutex.Lock()
		e.allocator.needsSweep = false
		e.mutex.Unlock()
	}
	return e.updateSuperblock(func(s *superblock) { s.isReleasing = false })
}

// relistBlocksLocked returns the unwritten blocks of a failed checkpoint to dirtyBlocks.
// A clean one must stay out, because the cache may replace it with a newer copy.
func (e *engine) relistBlocksLocked(blocks []*metadataBlock) {
	blocks = slices.DeleteFunc(blocks, (*metadataBlock).isClean)
	for _, block := range blocks {
		block.isListed = true
	}
	e.dirtyBlocks = append(e.dirtyBlocks, blocks...)
	sortBlocks(e.dirtyBlocks)
	e.dirtyBlocks = slices.Compact(e.dirtyBlocks)
}

func sortBlocks(blocks []*metadataBlock) {
	slices.SortFunc(blocks, func(a, b *metadataBlock) int { return cmp.Compare(a.number, b.number) })
}

// writeDirtyBlocks copies blocks, makes the transactions in the copies durable, and only then writes them (rule J4a).
func (e *engine) writeDirtyBlocks(blocks []*metadataBlock) error {
	sortBlocks(blocks)
	data := make([]byte, min(len(blocks), checkpointBatchSize)*blockSize)
	for batch := range slices.Chunk(blocks, checkpointBatchSize) {
		positions, numbers := make([]uint64, len(batch)), make([]blockNumber, len(batch))
		for index, block := range batch {
			e.mutex.Lock()
			content := *block.words
			positions[index], numbers[index], block.isListed = block.changed.Load(), block.number, false
			e.mutex.Unlock()
			content.encode(data[index*blockSize:])
		}
		flush := e.syncJournal
		if !e.hasRule(ruleJournalBeforePage) {
			flush = e.WriteJournal
		}
		if err := flush(); err != nil {
			return err
		}
		if err := e.writeScatteredBlocks(numbers, data); err != nil {
			return err
		}
		for index, block := range batch {
			block.saved.Store(positions[index])
		}
	}
	return nil
}

// writeScatteredBlocks writes the consecutive blocks of data to numbers.
func (e *engine) writeScatteredBlocks(numbers []blockNumber, data []byte) error {
	var runs []blockRun
	for _, number := range numbers {
		runs = appendRun(runs, blockRun{number, 1})
	}
	for _, run := range runs {
		if err := context.Cause(e.lifetime); err != nil {
			return err
		}
		if err := e.device.Write(data[:run.count*blockSize], run.first.getOffset()); err != nil {
			return err
		}
		data = data[run.count*blockSize:]
	}
	return nil
}
