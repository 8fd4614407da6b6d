package client

import (
	"slices"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/fencefs/fencefs/internal/base"
	"github.com/fencefs/fencefs/internal/extentio"
)

const (
	// minDeallocationSize is the shortest run of discards that goes to the server
	// to free extents. A shorter one is a zeroing, which releases space only inside the unit.
	minDeallocationSize = 1 << 20

	// Deallocations are deferred once minReuseCount writes have gone to discarded
	// ranges, and until none has for reuseTimeout.
	minReuseCount = 2
	reuseTimeout  = 10 * time.Second
	// maxDeferredSize bounds the space that one image keeps from the pool.
	maxDeferredSize = 256 << 20
	// maxConcurrentDeallocations bounds the deferred ranges that one step frees.
	maxConcurrentDeallocations = 32
	// recallDeallocationTimeout bounds how long they delay the return of a recalled layout.
	recallDeallocationTimeout = 500 * time.Millisecond
)

// discardPolicy keeps the extents of an image that writes again what it discards,
// since freeing and allocating them takes three Raft commits. Such a discard is a
// zeroing, and its range is freed later unless it has been written by then.
//
// The deferred ranges read as zeros only while no other attachment can have
// written them, so the policy is reset whenever inode.holder is cleared.
type discardPolicy struct {
	deferred      extentio.Map
	lastFreed     base.FileRange
	reuseCount    int
	lastReuseTime time.Time
	isDue         bool // The next step frees deferred ranges.
}

// recordUse precedes a write or an allocation of fileRange.
func (p *discardPolicy) recordUse(fileRange base.FileRange) {
	isReuse := p.lastFreed.Overlaps(fileRange)
	for range p.deferred.Clip(fileRange) {
		isReuse = true
	}
	if isReuse {
		p.deferred.Remove(extentio.AlignOutward(fileRange, minDeallocationSize))
		p.lastFreed, p.reuseCount, p.lastReuseTime = base.FileRange{}, p.reuseCount+1, time.Now()
	}
}

func (p *discardPolicy) canDefer(discarded base.FileRange) bool {
	size := discarded.Length()
	for _, extent := range p.deferred {
		size += extent.Range.Length()
	}
	return p.reuseCount >= minReuseCount && size <= maxDeferredSize
}

// checkTimeout reports whether deferred ranges have become due.
func (p *discardPolicy) checkTimeout(now time.Time, canFree bool) bool {
	if p.reuseCount > 0 && now.Sub(p.lastReuseTime) > reuseTimeout {
		p.reuseCount = 0
	}
	p.isDue = canFree && p.reuseCount == 0 && len(p.deferred) > 0
	return p.isDue
}

// planDeallocation reports whether a discard should free extents. On an image it
// widens the request to its run, which the layout has kept other writers from touching.
func (n *inode) planDeallocation(request *Request) bool {
	discarded := request.remaining
	if request.file.isImage() {
		run := &request.file.run
		if hasLayout := n.unnamedGrant != nil || !n.layoutStateID.IsZero(); !hasLayout || n.hasBlockedUse(run.getUnfreedRange()) {
			*run = sequentialRun{operation: OperationDiscard, fileRange: request.remaining}
		}
		discarded = run.getUnfreedRange()
	}
	if !n.isWorthFreeing(discarded) || n.discards.canDefer(discarded) && !n.mustMediate(n.mediateWritesUntil) {
		return false
	}
	if request.file.isImage() {
		n.discards.deferred.Remove(discarded)
		n.discards.lastFreed = discarded
	}
	request.unwidenedStart, request.takeCount = request.remaining.Start, request.file.attachment.takeCount
	request.remaining, request.isDeallocation, request.file.run.freedEnd = discarded, true, discarded.End
	return true
}

// undoOutdatedWidening restores the range of a discard that was widened under a layout that has been lost since.
func (n *inode) undoOutdatedWidening(request *Request) {
	file := request.file
	if request.isDeallocation && file.isImage() && (n.holder != file || request.takeCount != file.attachment.takeCount) {
		request.remaining.Start, request.isDeallocation = request.unwidenedStart, false
	}
}

// isWidened reports whether r frees bytes that only the layout keeps other writers from.
func (r *Request) isWidened() bool { return r.isDeallocation && r.remaining.Start < r.unwidenedStart }

// hasBlockedUse reports whether a blocked request other than a discard uses a block of fileRange.
func (n *inode) hasBlockedUse(fileRange base.FileRange) bool {
	blocks := extentio.AlignOutward(fileRange, base.BlockSize)
	return slices.ContainsFunc(n.blocked, func(earlier *Request) bool {
		return earlier.Operation != OperationDiscard && earlier.remaining.Overlaps(blocks)
	})
}

func (n *inode) isWorthFreeing(discarded base.FileRange) bool {
	extent, isCached := n.extents.Find(discarded.Start)
	isHole := isCached && extent.State == base.NoneData && extent.Range.Covers(discarded)
	return discarded.Length() >= minDeallocationSize && !isHole
}

// deferDeallocation follows a discard that has been retained as a zeroing.
func (n *inode) deferDeallocation(file *File) {
	if unfreed := file.run.getUnfreedRange(); n.isImageTaken() && n.isWorthFreeing(unfreed) {
		n.discards.deferred.Insert(base.Extent{Range: unfreed, State: base.NoneData})
	}
}

// startFreeingDeferredRanges is a step for a drained inode. It does not wait for the server, so
// other ranges stay usable in an outage. A range that the server refuses to free stays zeroed.
func (n *inode) startFreeingDeferredRanges(*Request) error {
	n.waitForDeallocation()
	n.mutex.Lock()
	defer n.mutex.Unlock()
	count := min(len(n.discards.deferred), maxConcurrentDeallocations)
	e, done := n.epoch, make(chan struct{})
	var group errgroup.Group
	for _, deferred := range n.discards.deferred[:count] {
		blocks, stateID := extentio.AlignInward(deferred.Range, base.BlockSize), n.writers[0].stateID
		if !blocks.IsEmpty() {
			n.cacheHole(blocks)
			group.Go(func() error { return e.Server.DeallocateUnderLayout(n.client.lifetime, n.id, stateID, blocks) })
		}
	}
	n.discards.deferred, n.discards.isDue, n.deallocationDone = n.discards.deferred[count:], false, done
	go func() {
		defer close(done)
		e.CheckRevocation(group.Wait())
	}()
	return nil
}

// cacheHole replaces the cached extents of blocks, which are being freed. A hole's unit is the one that proves the key
// live, so it must be the home unit, under which the server lists holes: fences and drains omit a unit that the file has left.
// If no cached hole names the home unit, the next request for blocks asks the server.
func (n *inode) cacheHole(blocks base.FileRange) {
	n.invalidateExtents(blocks)
	if index := slices.IndexFunc(n.extents, func(extent base.Extent) bool { return extent.State == base.NoneData }); index >= 0 {
		n.extents.Insert(base.Extent{Range: blocks, Unit: n.extents[index].Unit, State: base.NoneData})
	}
}

// freeDeferredRanges is startFreeingDeferredRanges that waits for the server.
func (n *inode) freeDeferredRanges(*Request) error {
	defer n.waitForDeallocation()
	return n.startFreeingDeferredRanges(nil)
}

// freeDeferredRangesForRecall precedes the return of the layout, after which nobody knows these ranges.
func (n *inode) freeDeferredRangesForRecall() {
	timeout := time.After(recallDeallocationTimeout)
	for len(n.discards.deferred) > 0 || n.isDeallocating() {
		if !n.isDeallocating() {
			_ = n.startFreeingDeferredRanges(nil)
		}
		select {
		case <-n.deallocationDone:
		case <-timeout:
			return
		}
	}
}

func (n *inode) isDeallocating() bool {
	return n.deallocationDone != nil && !isClosed(n.deallocationDone)
}

// waitForDeallocation precedes every call of a step that lists or writes extents.
// Otherwise a deallocation that arrives later would free them.
func (n *inode) waitForDeallocation() { waitUntilClosed(n.deallocationDone) }
