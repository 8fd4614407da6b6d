package layer

import (
	"errors"
	"fmt"
	"slices"

	"golang.org/x/sync/errgroup"

	"github.com/fencefs/fencefs/internal/unit/store"
)

// recoverState implements rule J3. After an error it can run again.
func (e *engine) recoverState(superblockData []byte) (err error) {
	if e.savedSuperblock, err = decodeSuperblock(superblockData, e.unitSize); err != nil {
		return err
	}
	saved := e.savedSuperblock
	e.journalBlockCount = saved.journalBlockCount
	tableBlocks, err := e.readArea(blockRun{e.table.first, saved.tableBlockCount}, tableMagic)
	if err != nil {
		return err
	}
	bitmapBlocks, err := e.readArea(blockRun{e.bitmap.first, saved.bitmapBlockCount}, bitmapMagic)
	if err != nil {
		return err
	}
	records, err := e.recoverJournal(saved)
	if err != nil {
		return err
	}
	if e.hasRule(ruleFlushRecovery) {
		if err := e.device.Sync(); err != nil {
			return err
		}
	}
	e.mutex.Lock()
	e.tableBlocks, e.allocator.bitmapBlocks, e.allocator.needsSweep = tableBlocks, bitmapBlocks, saved.isReleasing
	e.replayRecordsLocked(saved.tail, records)
	e.mutex.Unlock()
	e.startService()
	return nil
}

func (e *engine) readArea(run blockRun, magic uint64) (blocks []*metadataBlock, err error) {
	data, errs := e.readBlocks([]blockRun{run})
	for index, err := range errs {
		block := &metadataBlock{number: run.first + blockNumber(index), words: new(words)}
		if block.words.decode(data[index*blockSize:]); err != nil {
			return nil, err
		}
		if err := block.checkMagic(magic); err != nil {
			return nil, err
		}
		blocks = append(blocks, block)
	}
	return blocks, nil
}

// readBlocks reads runs concurrently. It returns their blocks one after another, and the error of each.
func (e *engine) readBlocks(runs []blockRun) (data []byte, errs []error) {
	const maxReadCount = 64
	var count uint64
	for _, run := range runs {
		count += run.count
	}
	data, errs = make([]byte, count*blockSize), make([]error, count)
	var group errgroup.Group
	group.SetLimit(readConcurrency)
	var nextIndex uint64
	for _, run := range runs {
		for start := uint64(0); start < run.count; start += maxReadCount {
			first, index, count := run.first+blockNumber(start), nextIndex+start, min(maxReadCount, run.count-start)
			group.Go(func() error {
				if e.device.Read(data[index*blockSize:][:count*blockSize], first.getOffset()) != nil {
					for step := range count {
						errs[index+step] = e.device.Read(data[(index+step)*blockSize:][:blockSize], (first + blockNumber(step)).getOffset())
					}
				}
				return nil
			})
		}
		nextIndex += run.count
	}
	_ = group.Wait() // Errors are in errs.
	return data, errs
}

// recoverJournal finds the end of the journal and overwrites the remainder. It returns the records from the start of the tail's block.
func (e *engine) recoverJournal(saved superblock) ([]record, error) {
	data, errs := e.readBlocks([]blockRun{{e.journal.first, e.journalBlockCount}})
	first := saved.tail.getSequence()
	start, durable, hasEnded := position(first*recordsPerBlock), saved.tail, false
	var parts [][]record
	var unclearedSequences []uint64 // Of the blocks that are damaged or have records.
	for sequence := first; sequence < first+e.journalBlockCount; sequence++ {
		index := sequence % e.journalBlockCount
		block, isIntact := decodeJournalBlock(data[index*blockSize:])
		if isIntact = isIntact && errs[index] == nil; !isIntact && !hasEnded {
			return nil, errors.Join(fmt.Errorf("%w: journal block %d is unreadable", ErrCorrupt, sequence), errs[index])
		}
		if !isIntact || block.sequence != sequence {
			block = journalBlock{}
		}
		if !isIntact || len(block.records) > 0 {
			unclearedSequences = append(unclearedSequences, sequence)
		}
		if durable = max(durable, block.durable); !hasEnded {
			parts, hasEnded = append(parts, block.records), len(block.records) < recordsPerBlock
		}
	}
	records := slices.Concat(parts...)
	if end := start + position(len(records)); end < durable {
		return nil, fmt.Errorf("%w: the journal ends at record %d, but %d were flushed", ErrCorrupt, end, durable)
	}
	if index := slices.IndexFunc(records, func(r record) bool { return !e.isValidRecord(r, saved) }); index >= 0 {
		return nil, fmt.Errorf("%w: journal record %d is %#x", ErrCorrupt, start+position(index), records[index].header)
	}
	count, err := e.countCompleteRecords(records[durable-start:])
	if err != nil {
		return nil, err
	}
	records = records[:int(durable-start)+count]
	for _, sequence := range unclearedSequences {
		kept := records[min((sequence-first)*recordsPerBlock, uint64(len(records))):]
		if len(kept) < recordsPerBlock && e.hasRule(ruleOverwriteRemainder) {
			if err := e.writeBlocks(blockRun{e.locateJournalBlock(sequence), 1}, journalBlock{sequence, durable, kept}.encode); err != nil {
				return nil, err
			}
		}
	}
	return records, nil
}

func (e *engine) isValidRecord(r record, saved superblock) bool {
	run, pool := r.getRun(), blockRun{e.pool.first, min(e.pool.count, saved.bitmapBlockCount*bitsPerBitmapBlock)}
	switch r.getKind() {
	case recordFill:
		return r.getIndex()+run.count <= wordsPerBlock &&
			(pool.contains(run.first) || e.directory.contains(run.first) || blockRun{e.table.first, saved.tableBlockCount}.contains(run.first))
	case recordAllocate, recordFree:
		return pool.contains(run.first) && run.getEnd() <= pool.getEnd()
	default:
		return r.getKind() == recordRequire && e.directory.contains(run.first)
	}
}

// countCompleteRecords returns the length of the prefix of records whose transactions are whole and have all their new blocks.
// Such a block was durably zero and is never given zeros (rules J1 and J2), so zeros show that its write was lost.
func (e *engine) countCompleteRecords(records []record) (count int, err error) {
	getNewBlocks := func(r record) (run blockRun) {
		if kind := r.getKind(); (kind == recordAllocate || kind == recordRequire) && e.hasRule(ruleVerifyTail) {
			return r.getRun()
		}
		return run
	}
	var runs []blockRun
	for _, r := range records {
		if run := getNewBlocks(r); run.count > 0 {
			runs = appendRun(runs, run)
		}
	}
	data, errs := e.readBlocks(runs)
	for index, r := range records {
		for range getNewBlocks(r).count {
			_, isCorrupt := errors.AsType[*store.ChecksumError](errs[0]) // It may have been flushed, so it stays an error.
			if !isCorrupt && (errs[0] != nil || isZero(data[:blockSize])) {
				return count, errs[0]
			}
			data, errs = data[blockSize:], errs[1:]
		}
		if r.isLast() {
			count = index + 1
		}
	}
	return count, nil
}

// replayRecordsLocked applies the result of recoverJournal to the table and the bitmap, and indexes the other changes.
func (e *engine) replayRecordsLocked(tail position, records []record) {
	log, a := &e.log, &e.allocator
	log.tail, log.pending = tail, slices.Clone(records[len(records)/recordsPerBlock*recordsPerBlock:])
	records = records[tail%recordsPerBlock:]
	head := uint64(tail) + uint64(len(records))
	log.written.Store(head) // Before head, since WriteJournal may run.
	log.durable.Store(head)
	log.head.Store(head)
	replay := newReplayIndex(len(records))
	for _, r := range records {
		switch kind, run := r.getKind(), r.getRun(); {
		case kind == recordAllocate || kind == recordFree:
			e.markBlocksLocked(run, kind == recordAllocate, head)
		case kind == recordFill && e.table.contains(run.first):
			block := e.tableBlocks[run.first-e.table.first]
			r.fillWords(block.words)
			e.markDirtyLocked(block, head)
		case kind == recordFill:
			replay.addRecord(r)
		}
	}
	if len(replay.lastIndexes) > 0 {
		e.replay.Store(replay)
	}
	a.unavailable = *e.copyBitmapLocked()
	a.usedCount = uint64(a.unavailable.Count())
	for _, run := range a.freed {
		a.unavailable.FlipRange(e.getPoolIndex(run.first), e.getPoolIndex(run.getEnd()))
	}
}
