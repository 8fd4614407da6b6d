package layer

import (
	"fmt"
	"slices"
	"sync"
	"sync/atomic"

	"golang.org/x/sys/cpu"

	"github.com/fencefs/fencefs/internal/base"
)

const (
	stripeCount = 1021 // A prime, so that equally spaced extents use all the stripes.
	// regionOverhead estimates the memory of a region without blocks, in bytes.
	regionOverhead = 128
	// evictionStepCount is the number of stripes that one call visits while the cache is above its limit.
	evictionStepCount = 16
)

// cache has the directories and map pages in memory. Changed blocks stay until a checkpoint has written them.
type cache struct {
	stripes      *[stripeCount]stripe
	limit        int64 // In bytes, like size.
	size         atomic.Int64
	missCount    atomic.Uint64
	evictionStep atomic.Uint64
}

// stripe is the lock of some regions. It is held across their I/O, so that no pool block is freed during a read.
type stripe struct {
	sync.RWMutex
	regions     map[uint64]*region
	transaction transaction
	_           cpu.CacheLinePad
}

// region is the directory of one aligned range of base.LayerRegionSize bytes.
type region struct {
	index     uint64
	directory []*metadataBlock // Empty until the first block has been written.
	pages     []page           // In the order of the directory's slots.
	// changeCount rises with every write, also one in place.
	changeCount uint64
}

// page is the map of one layer in one region.
type page struct {
	handle base.LayerHandle
	number blockNumber
	block  *metadataBlock // It is nil unless cached.
}

var blockBuffers = sync.Pool{New: func() any { return new([blockSize]byte) }}

func (c *cache) getStripe(regionIndex uint64) *stripe { return &c.stripes[regionIndex%stripeCount] }

// waitForHolders returns once every earlier holder of a stripe has released it.
func (c *cache) waitForHolders() {
	for index := range c.stripes {
		c.stripes[index].Lock()
		c.stripes[index].Unlock() //nolint:staticcheck // The wait is the purpose.
	}
}

// evictIfFull drops the clean blocks of a random region in each of the next stripes.
func (c *cache) evictIfFull() {
	for step := 0; step < evictionStepCount && c.size.Load() > c.limit; step++ {
		if s := c.getStripe(c.evictionStep.Add(1)); s.TryLock() {
			for _, r := range s.regions {
				c.evictRegion(s, r)
				break
			}
			s.Unlock()
		}
	}
}

func (c *cache) evictRegion(s *stripe, r *region) {
	isClean := !slices.ContainsFunc(r.directory, func(block *metadataBlock) bool { return !block.isClean() })
	for index := range r.pages {
		if p := &r.pages[index]; p.block != nil && p.block.isClean() {
			p.block = nil
			c.size.Add(-blockSize)
		} else if p.block != nil {
			isClean = false
		}
	}
	if isClean {
		delete(s.regions, r.index)
		c.size.Add(-regionOverhead - int64(len(r.directory))*blockSize)
	}
}

// lockedRegion is a region under its stripe's exclusive lock.
type lockedRegion struct {
	*region
	engine *engine
	stripe *stripe
	tree   *tree
	// usesSpare exempts the change in progress from checkSpareIsKept.
	usesSpare bool
}

// lockRegion returns an error, or a region that the caller must unlock.
func (e *engine) lockRegion(index uint64) (lockedRegion, error) {
	s := e.cache.getStripe(index)
	s.Lock()
	r := lockedRegion{s.regions[index], e, s, e.tree.Load(), false}
	if r.region == nil {
		var err error
		if r.region, err = e.readDirectory(index, r.tree); err != nil {
			s.Unlock()
			return r, err
		}
		if s.regions == nil {
			s.regions = make(map[uint64]*region)
		}
		s.regions[index] = r.region
		e.cache.size.Add(regionOverhead + int64(len(r.directory))*blockSize)
	}
	return r, nil
}

func (r lockedRegion) unlock() {
	r.stripe.transaction.reset()
	r.stripe.Unlock()
	r.engine.cache.evictIfFull()
}

// readMetadataBlock returns a block of the device with its recovered changes.
func (e *engine) readMetadataBlock(number blockNumber) (*metadataBlock, error) {
	replay := e.replay.Load() // Before the read, since a checkpoint drops it after its write.
	data := blockBuffers.Get().(*[blockSize]byte)
	defer blockBuffers.Put(data)
	if err := e.device.Read(data[:], number.getOffset()); err != nil {
		return nil, fmt.Errorf("read layer metadata at offset %d: %w", number.getOffset(), err)
	}
	block := &metadataBlock{number: number, words: new(words)}
	if block.words.decode(data[:]); replay != nil {
		replay.applyTo(block)
	}
	return block, nil
}

// writeNewBlock writes a block that no transaction has changed. One that then requires or allocates it must follow.
func (e *engine) writeNewBlock(number blockNumber, content *words) (*metadataBlock, error) {
	data := blockBuffers.Get().(*[blockSize]byte)
	defer blockBuffers.Put(data)
	content.encode(data[:])
	return &metadataBlock{number: number, words: content}, e.device.Write(data[:], number.getOffset())
}

func (b *metadataBlock) checkMagic(expected uint64) error {
	if b.words[0] != expected {
		return fmt.Errorf("%w: the block at offset %d has magic %#x, expected %#x", ErrCorrupt, b.number.getOffset(), b.words[0], expected)
	}
	return nil
}

func (e *engine) readDirectory(index uint64, t *tree) (*region, error) {
	e.cache.missCount.Add(1)
	r := &region{index: index}
	for number := e.directory.first + blockNumber(index); number != 0; {
		block, err := e.readMetadataBlock(number)
		if err != nil || len(r.directory) == 0 && *block.words == (words{}) {
			return r, err
		}
		if err := block.checkMagic(directoryMagic); err != nil {
			return nil, err
		}
		r.pages = slices.Grow(r.pages, max(0, slices.Index(block.words[directoryHeaderWords:], 0)))
		for slot, word := range block.words[directoryHeaderWords:] {
			p := page{handle: base.LayerHandle(word >> slotHandleShift), number: blockNumber(word & (1<<slotHandleShift - 1))}
			if word == 0 {
				continue
			}
			if t.getState(p.handle) == base.LayerAbsent || !e.pool.contains(p.number) || len(r.pages) != len(r.directory)*slotsPerBlock+slot {
				return nil, fmt.Errorf("%w: the directory of region %d has %#x in slot %d", ErrCorrupt, index, word, slot)
			}
			r.pages = append(r.pages, p)
		}
		r.directory, number = append(r.directory, block), blockNumber(block.words[directoryNextWord])
		if number != 0 && (!e.pool.contains(number) || len(r.pages) != len(r.directory)*slotsPerBlock || uint64(len(r.pages)) > t.layerCount) {
			return nil, fmt.Errorf("%w: the directory of region %d continues at block %d after %d pages", ErrCorrupt, index, number, len(r.pages))
		}
	}
	return r, nil
}

// loadPage makes p.block valid, unless p is nil.
func (r lockedRegion) loadPage(p *page) error {
	if p == nil || p.block != nil {
		return nil
	}
	e := r.engine
	e.cache.missCount.Add(1)
	block, err := e.readMetadataBlock(p.number)
	if err != nil {
		return err
	}
	for index := range blocksPerRegion {
		if value := block.getEntry(index); value.getKind() == 0 || value >= entryStride != (value.getKind() == entryPool) || value >= entryStride && !e.pool.contains(value.getBlock()) {
			return fmt.Errorf("%w: the page of layer %d in region %d has %#x in entry %d", ErrCorrupt, p.handle, r.index, value, index)
		}
	}
	p.block = block
	e.cache.size.Add(blockSize)
	return nil
}
