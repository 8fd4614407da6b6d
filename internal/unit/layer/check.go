package layer

import (
	"errors"
	"fmt"

	"github.com/bits-and-blooms/bitset"

	"github.com/fencefs/fencefs/internal/base"
	"github.com/fencefs/fencefs/internal/unit/store"
)

// maxProblemCount limits the result of Check, so that it fits one reply.
const maxProblemCount = 100

// checker collects what the directories and pages say about the pool.
type checker struct {
	engine       *engine
	owned, twice bitset.BitSet
	counts       map[base.LayerHandle]layerCounts
	isIncomplete bool // Some metadata was unreadable, so blocks without an owner are expected.
	problems     []string
}

type layerCounts struct{ pageCount, blockCount uint64 }

func (c *checker) addProblem(format string, arguments ...any) {
	if len(c.problems) < maxProblemCount {
		c.problems = append(c.problems, fmt.Sprintf(format, arguments...))
	}
}

// Check visits one region at a time. A block stays in its region until it is freed,
// so ignoring the blocks that were allocated or freed meanwhile leaves a consistent view.
func (e *engine) Check(checkAbort AbortCheck) ([]string, error) {
	if err := e.Recover(); err != nil || e.getPhase() == phaseUnformatted {
		return nil, err
	}
	e.checkMutex.Lock()
	defer e.checkMutex.Unlock()
	c, changed := &checker{engine: e, counts: map[base.LayerHandle]layerCounts{}}, new(bitset.BitSet)
	e.mutex.Lock()
	head := e.log.head.Load()
	e.allocator.changedBlocks = changed
	e.mutex.Unlock()
	err := c.checkRegions(checkAbort)
	rows := e.listRows(1, int(base.MaxLayerHandle))
	e.mutex.Lock()
	used, isUnchanged := e.copyBitmapLocked(), head == e.log.head.Load()
	e.allocator.changedBlocks = nil
	e.mutex.Unlock()
	if err != nil {
		return nil, err
	}
	reportBlocks := func(blocks *bitset.BitSet, problem string) {
		blocks = blocks.Difference(changed)
		if first, isFound := blocks.NextSet(0); isFound {
			c.addProblem("%d pool blocks %s; the first is at offset %d", blocks.Count(), problem, (e.pool.first + blockNumber(first)).getOffset())
		}
	}
	reportBlocks(&c.twice, "have several owners")
	reportBlocks(c.owned.Difference(used), "have an owner but are free")
	if c.isIncomplete {
		return c.problems, nil
	}
	reportBlocks(used.Difference(&c.owned), "are used but have no owner")
	for _, row := range rows {
		if actual, expected := c.counts[row.Handle], (layerCounts{row.PageCount, row.BlockCount}); isUnchanged && actual != expected {
			c.addProblem("layer %d has %+v, but its row says %+v", row.Handle, actual, expected)
		}
	}
	return c.problems, nil
}

// checkRegions visits the regions whose directory has been written.
func (c *checker) checkRegions(checkAbort AbortCheck) error {
	e := c.engine
	for remaining := e.directory.getRange(); !remaining.IsEmpty(); {
		allocation, err := e.device.AllocationStatus(remaining)
		if err != nil {
			return err
		}
		first := uint64(remaining.Start/blockSize) - uint64(e.directory.first)
		for index := first; allocation.IsAllocated && index < first+allocation.Length/blockSize; index++ {
			extent := base.NewRange(base.DeviceOffset(index*base.LayerRegionSize), blockSize)
			err := e.visitRegions([]base.DeviceRange{extent}, checkAbort, c.checkRegion)
			if isCorruption(err) {
				c.isIncomplete = true
				c.addProblem("region %d: %.300s", index, err)
			} else if err != nil {
				return err
			}
		}
		remaining.Start += base.DeviceOffset(allocation.Length)
	}
	return nil
}

func isCorruption(err error) bool {
	_, hasWrongChecksum := errors.AsType[*store.ChecksumError](err)
	return hasWrongChecksum || errors.Is(err, ErrCorrupt)
}

func (c *checker) addOwner(number blockNumber) {
	index := c.engine.getPoolIndex(number)
	if c.owned.Test(index) {
		c.twice.Set(index)
	}
	c.owned.Set(index)
}

func (c *checker) checkRegion(r lockedRegion, _ base.DeviceRange) error {
	if err := r.loadAllPages(); err != nil {
		return err
	}
	for _, block := range r.directory[min(1, len(r.directory)):] {
		c.addOwner(block.number)
	}
	for slot := range r.pages {
		p := &r.pages[slot]
		c.addOwner(p.number)
		counts := c.counts[p.handle]
		c.counts[p.handle] = layerCounts{counts.pageCount + 1, counts.blockCount + uint64(p.countPoolBlocks())}
		if r.findOwnPage(p.handle) != slot {
			c.addProblem("layer %d has several pages in region %d", p.handle, r.index)
		}
		inherited := r.findPage(r.tree, r.tree.nodes[p.handle].parent).getMap()
		for index := range blocksPerRegion {
			value, expected := p.block.getEntry(index), inherited.getEntry(index).getTarget()
			if value.ownsPoolBlock() {
				c.addOwner(value.getBlock())
			} else if !value.isOwned() && value != expected {
				c.addProblem("layer %d inherits entry %#x for block %d of region %d, but its ancestor has %#x", p.handle, value, index, r.index, expected)
			}
		}
	}
	return nil
}
