package layer

import (
	"context"
	"fmt"
	"sync"

	"github.com/bits-and-blooms/bitset"

	"github.com/fencefs/fencefs/internal/base"
)

// bitmapGrowth is the number of bitmap blocks that are written at once. They describe 1 GiB.
const bitmapGrowth = 8

// allocator has the states of the pool's blocks: free, in the reserve, taken
// by a caller, used, and freed. engine.mutex guards the fields before refillMutex.
type allocator struct {
	bitmapBlocks []*metadataBlock // A set bit is a used block.
	usedCount    uint64           // It includes taken blocks.
	// reserve has free blocks that are durably zero (rule J1).
	reserve      []blockRun
	reserveCount uint64
	// abandoned blocks were taken but never committed.
	abandoned []blockRun
	// freed blocks wait for a checkpoint (rule J5). unreleasedCount includes those of a checkpoint in progress.
	freed           []blockRun
	unreleasedCount uint64
	// needsSweep is set if any free block may occupy space in the store.
	needsSweep bool
	// changedBlocks records the blocks whose bit changes during a Check.
	changedBlocks *bitset.BitSet

	refillMutex sync.Mutex
	unavailable bitset.BitSet // The blocks that are not free.
	lowestFree  uint          // No block below it is free.
}

func (e *engine) getPoolIndex(number blockNumber) uint { return uint(number - e.pool.first) }

func (e *engine) getUsage() base.PoolUsage {
	e.mutex.Lock()
	defer e.mutex.Unlock()
	return base.PoolUsage{UsedBytes: e.allocator.usedCount * blockSize, CapacityBytes: e.getDataBlockLimit() * blockSize}
}

// getDataBlockLimit may be below usedCount. It does not apply to pages and directories, which a discard or a deletion can need.
func (e *engine) getDataBlockLimit() uint64 {
	if e.getPoolLimit == nil {
		return e.dataBlockLimit
	}
	return min(e.dataBlockLimit, e.getPoolLimit()/blockSize)
}

// markBlocksLocked changes the bitmap for a transaction that ends at head.
func (e *engine) markBlocksLocked(run blockRun, isUsed bool, head uint64) {
	a := &e.allocator
	for index := e.getPoolIndex(run.first); index < e.getPoolIndex(run.getEnd()); index++ {
		block := a.bitmapBlocks[index/bitsPerBitmapBlock]
		word := &block.words[1+index%bitsPerBitmapBlock/64]
		if *word &^= 1 << (index % 64); isUsed {
			*word |= 1 << (index % 64)
		}
		e.markDirtyLocked(block, head)
		if a.changedBlocks != nil {
			a.changedBlocks.Set(index)
		}
	}
	switch {
	case isUsed:
	case e.hasRule(ruleFreeAfterCheckpoint):
		a.freed, a.unreleasedCount = appendRun(a.freed, run), a.unreleasedCount+run.count
	default:
		a.abandoned = append(a.abandoned, run)
	}
}

func (e *engine) isBlockUsedLocked(number blockNumber) bool {
	index := e.getPoolIndex(number)
	return e.allocator.bitmapBlocks[index/bitsPerBitmapBlock].words[1+index%bitsPerBitmapBlock/64]&(1<<(index%64)) != 0
}

// copyBitmapLocked returns the used blocks.
func (e *engine) copyBitmapLocked() *bitset.BitSet {
	content := make([]uint64, 0, len(e.allocator.bitmapBlocks)*(wordsPerBlock-1))
	for _, block := range e.allocator.bitmapBlocks {
		content = append(content, block.words[1:]...)
	}
	return bitset.From(content)
}

// takeBlocks returns between 1 and maxCount zeroed blocks, while fewer than limit are used. The caller commits or abandons them.
func (e *engine) takeBlocks(maxCount, limit uint64) (blockRun, error) {
	a := &e.allocator
	for {
		e.mutex.Lock()
		if a.usedCount >= limit {
			e.mutex.Unlock()
			return blockRun{}, fmt.Errorf("%w: its limit is %d bytes", errPoolFull, limit*blockSize)
		}
		if a.reserveCount > 0 {
			break
		}
		e.mutex.Unlock()
		if err := e.refillReserve(); err != nil {
			return blockRun{}, err
		}
		if err := e.checkpointIfReserveIsEmpty(); err != nil {
			return blockRun{}, err
		}
	}
	defer e.mutex.Unlock()
	source := &a.reserve[0]
	run := blockRun{source.first, min(source.count, maxCount, limit-a.usedCount)}
	if *source = (blockRun{run.getEnd(), source.count - run.count}); source.count == 0 {
		a.reserve = a.reserve[1:]
	}
	a.reserveCount, a.usedCount = a.reserveCount-run.count, a.usedCount+run.count
	if e.needsRefillLocked() {
		notify(e.refillRequests)
	}
	return run, nil
}

// checkpointIfReserveIsEmpty releases freed blocks if a refill has found no others.
func (e *engine) checkpointIfReserveIsEmpty() error {
	a := &e.allocator
	e.mutex.Lock()
	isExhausted := a.reserveCount == 0 && a.usedCount+a.unreleasedCount >= e.getUsableBlockCount()
	e.mutex.Unlock()
	if !isExhausted {
		return nil
	}
	return e.releaseFreedBlocks()
}

func (e *engine) abandonBlocks(runs ...blockRun) {
	e.mutex.Lock()
	defer e.mutex.Unlock()
	for _, run := range runs {
		e.allocator.abandoned = appendRun(e.allocator.abandoned, run)
		e.allocator.usedCount -= run.count
	}
}

// needsRefillLocked reports whether a quarter of the reserve is gone. Each refill flushes, which bounds the blocks that recovery verifies.
func (e *engine) needsRefillLocked() bool {
	return e.allocator.reserveCount <= e.reserveBlockCount*3/4
}

// refillReserve erases the lowest free blocks and adds them to the reserve.
func (e *engine) refillReserve() error {
	a := &e.allocator
	a.refillMutex.Lock()
	defer a.refillMutex.Unlock()
	e.mutex.Lock()
	needsRefill, missingCount, abandoned := e.needsRefillLocked(), e.reserveBlockCount-a.reserveCount, a.abandoned
	a.abandoned = nil
	e.mutex.Unlock()
	e.makeAvailable(abandoned)
	if !needsRefill {
		return nil
	}
	runs, err := e.findFreeBlocks(missingCount)
	if err != nil || len(runs) == 0 {
		return err
	}
	if e.hasRule(ruleEraseBeforeUse) {
		err = e.deallocateRuns(runs)
	}
	if err == nil && e.hasRule(ruleFlushErasure) {
		err = e.syncJournal()
	}
	if err != nil {
		return err
	}
	var count uint64
	for _, run := range runs {
		a.unavailable.FlipRange(e.getPoolIndex(run.first), e.getPoolIndex(run.getEnd()))
		a.lowestFree, count = e.getPoolIndex(run.getEnd()), count+run.count
	}
	e.mutex.Lock()
	defer e.mutex.Unlock()
	a.reserve, a.reserveCount = append(a.reserve, runs...), a.reserveCount+count
	return nil
}

// findFreeBlocks returns the lowest free blocks, at most maxCount. It extends the bitmap if that describes none. It needs refillMutex.
func (e *engine) findFreeBlocks(maxCount uint64) ([]blockRun, error) {
	a := &e.allocator
	blockCount := uint64(len(a.bitmapBlocks)) // It changes only under refillMutex.
	runs := e.listFreeRuns(a.lowestFree, uint(blockCount*bitsPerBitmapBlock), maxCount)
	added := blockRun{e.bitmap.first + blockNumber(blockCount), min(bitmapGrowth, e.bitmap.count-blockCount)}
	if len(runs) > 0 || added.count == 0 {
		return runs, nil
	}
	blocks, err := e.extendArea(added, bitmapMagic, func(s *superblock) { s.bitmapBlockCount = blockCount + added.count })
	if err != nil {
		return nil, err
	}
	e.mutex.Lock()
	a.bitmapBlocks = append(a.bitmapBlocks, blocks...)
	e.mutex.Unlock()
	return e.findFreeBlocks(maxCount)
}

// listFreeRuns returns at most maxCount free blocks with an index in [start, end). It needs refillMutex.
func (e *engine) listFreeRuns(start, end uint, maxCount uint64) (runs []blockRun) {
	unavailable := &e.allocator.unavailable
	for index := start; maxCount > 0; index, maxCount = index+1, maxCount-1 {
		if next, isFound := unavailable.NextClear(index); isFound {
			index = next
		} else {
			index = max(index, unavailable.Len())
		}
		if index >= min(end, uint(e.getUsableBlockCount())) {
			break
		}
		runs = appendRun(runs, blockRun{e.pool.first + blockNumber(index), 1})
	}
	return runs
}

// makeAvailable makes runs free. It needs refillMutex.
func (e *engine) makeAvailable(runs []blockRun) {
	a := &e.allocator
	for _, run := range runs {
		for number := run.first; number < run.getEnd(); number++ {
			a.unavailable.Clear(e.getPoolIndex(number))
		}
		a.lowestFree = min(a.lowestFree, e.getPoolIndex(run.first))
	}
}

func (e *engine) deallocateRuns(runs []blockRun) error {
	ranges := make([]base.DeviceRange, len(runs))
	for index, run := range runs {
		ranges[index] = run.getRange()
	}
	for _, extent := range base.MergeRanges(ranges) {
		if err := context.Cause(e.lifetime); err != nil {
			return err
		}
		if err := e.device.Deallocate(extent); err != nil {
			return err
		}
	}
	return nil
}

// releaseBlocks returns the space of runs, whose transactions a checkpoint has passed, and makes them free.
func (e *engine) releaseBlocks(runs []blockRun) error {
	a := &e.allocator
	err := e.deallocateRuns(runs)
	a.refillMutex.Lock()
	defer a.refillMutex.Unlock()
	e.makeAvailable(runs)
	e.mutex.Lock()
	defer e.mutex.Unlock()
	for _, run := range runs {
		a.unreleasedCount -= run.count
	}
	a.needsSweep = a.needsSweep || err != nil
	return err
}

// sweepFreeBlocks deallocates every free block.
func (e *engine) sweepFreeBlocks() error {
	a := &e.allocator
	sweepBlock := func(index uint) (isDone bool, err error) {
		a.refillMutex.Lock()
		defer a.refillMutex.Unlock()
		if index >= uint(len(a.bitmapBlocks)) {
			return true, nil
		}
		return false, e.deallocateRuns(e.listFreeRuns(index*bitsPerBitmapBlock, (index+1)*bitsPerBitmapBlock, bitsPerBitmapBlock))
	}
	for index := uint(0); ; index++ {
		if isDone, err := sweepBlock(index); isDone || err != nil {
			return err
		}
	}
}
