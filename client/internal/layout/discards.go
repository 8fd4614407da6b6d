package layout

import (
	"cmp"
	"slices"
	"time"

	"github.com/fencefs/fencefs/internal/base"
	"github.com/fencefs/fencefs/internal/extentio"
)

const (
	// MinDeallocationSize is the shortest run of discards that goes to the server
	// to free extents. A shorter one is a zeroing, which releases space only inside the unit.
	MinDeallocationSize = 1 << 20

	// Deallocations are deferred once minReuseCount writes have gone to discarded
	// ranges, and until none has for reuseTimeout.
	minReuseCount = 2
	reuseTimeout  = 10 * time.Second
	// maxDeferredSize bounds the space that one image keeps from the pool.
	maxDeferredSize = 256 << 20
	// maxUnusedRangeCount bounds the cost of a write and of a close. Further ranges stay allocated.
	maxUnusedRangeCount = 1024
)

// IsWorthFreeing reports whether discarded is long enough for a deallocation, and not known to be a hole.
func (c *Cache) IsWorthFreeing(discarded base.FileRange) bool {
	extent, isCached := c.Extents.Find(discarded.Start)
	isHole := isCached && extent.State == base.NoneData && extent.Range.Covers(discarded)
	return discarded.Length() >= MinDeallocationSize && !isHole
}

// DiscardPolicy keeps the extents of an image that writes again what it discards,
// since freeing and allocating them takes three Raft commits. Such a discard is a
// zeroing, and its range is freed later unless it has been written by then.
//
// It also lists the unused ranges, which read as zeros and need no storage. They are
// freed only at the close, so that no write of a running guest waits for a server because of them.
//
// The deferred and unused ranges read as zeros only while no other attachment
// can have written them, so its user resets it to the zero value when the layout ends.
type DiscardPolicy struct {
	deferred      extentio.Map
	unused        extentio.Map
	lastFreed     base.FileRange
	reuseCount    int
	lastReuseTime time.Time
	isDue         bool
}

// RecordUse precedes a write or an allocation of fileRange.
func (p *DiscardPolicy) RecordUse(fileRange base.FileRange) {
	p.removeUnused(extentio.AlignOutward(fileRange, MinDeallocationSize))
	isReuse := p.lastFreed.Overlaps(fileRange)
	for range p.deferred.Clip(fileRange) {
		isReuse = true
	}
	if isReuse {
		p.deferred.Remove(extentio.AlignOutward(fileRange, MinDeallocationSize))
		p.lastFreed, p.reuseCount, p.lastReuseTime = base.FileRange{}, p.reuseCount+1, time.Now()
	}
}

// RecordFree precedes a deallocation that is not deferred.
func (p *DiscardPolicy) RecordFree(discarded base.FileRange) {
	p.deferred.Remove(discarded)
	p.removeUnused(discarded)
	p.lastFreed = discarded
}

// CanDefer reports whether discarded should keep its extents for now.
func (p *DiscardPolicy) CanDefer(discarded base.FileRange) bool {
	size := discarded.Length()
	for _, extent := range p.deferred {
		size += extent.Range.Length()
	}
	return p.reuseCount >= minReuseCount && size <= maxDeferredSize
}

// Defer adds a range that has been zeroed.
func (p *DiscardPolicy) Defer(discarded base.FileRange) {
	p.deferred.Insert(base.Extent{Range: discarded, State: base.NoneData})
}

// RecordUnused adds the range of extent, unless that has no storage to free. Every later write or allocation calls RecordUse.
func (p *DiscardPolicy) RecordUnused(extent base.Extent) {
	handle, _ := base.SplitAddress(extent.Storage)
	if extentio.IsWritable(extent) && handle == base.PlainHandle && !extent.Range.IsEmpty() && len(p.unused) < maxUnusedRangeCount {
		p.unused.Insert(base.Extent{Range: extent.Range, State: base.NoneData})
	}
}

func (p *DiscardPolicy) removeUnused(fileRange base.FileRange) {
	for range p.unused.Clip(fileRange) {
		p.unused.Remove(fileRange)
		p.unused = p.unused[:min(len(p.unused), maxUnusedRangeCount)]
		return
	}
}

// DeferUnused turns the maxCount longest unused ranges into deferred ones, without the ends that are not aligned to MinDeallocationSize.
// It forgets the others.
func (p *DiscardPolicy) DeferUnused(maxCount int) {
	slices.SortStableFunc(p.unused, func(a, b base.Extent) int { return cmp.Compare(b.Range.Length(), a.Range.Length()) })
	for _, unused := range p.unused[:min(len(p.unused), maxCount)] {
		if aligned := extentio.AlignInward(unused.Range, MinDeallocationSize); !aligned.IsEmpty() {
			p.Defer(aligned)
		}
	}
	p.unused = nil
}

// HasDeferred reports whether a range waits for TakeDeferred.
func (p *DiscardPolicy) HasDeferred() bool { return len(p.deferred) > 0 }

// TakeDeferred removes up to maxCount deferred ranges, and returns their whole blocks.
func (p *DiscardPolicy) TakeDeferred(maxCount int) (ranges []base.FileRange) {
	count := min(len(p.deferred), maxCount)
	for _, deferred := range p.deferred[:count] {
		if blocks := extentio.AlignInward(deferred.Range, base.BlockSize); !blocks.IsEmpty() {
			ranges = append(ranges, blocks)
		}
	}
	p.deferred, p.isDue = p.deferred[count:], false
	return ranges
}

// CheckTimeout reports whether deferred ranges have become due.
func (p *DiscardPolicy) CheckTimeout(now time.Time, canFree bool) bool {
	if p.reuseCount > 0 && now.Sub(p.lastReuseTime) > reuseTimeout {
		p.reuseCount = 0
	}
	p.isDue = canFree && p.reuseCount == 0 && p.HasDeferred()
	return p.isDue
}

// IsDue returns the result of the latest CheckTimeout, until TakeDeferred.
func (p *DiscardPolicy) IsDue() bool { return p.isDue }
