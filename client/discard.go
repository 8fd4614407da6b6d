package client

import (
	"slices"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/fencefs/fencefs/internal/base"
	"github.com/fencefs/fencefs/internal/extentio"
)

const (
	// maxConcurrentDeallocations bounds the deferred ranges that one step frees.
	maxConcurrentDeallocations = 32
	// recallDeallocationTimeout bounds how long they delay the return of a recalled layout.
	recallDeallocationTimeout = 500 * time.Millisecond
)

// planDeallocation reports whether a discard should free extents. On an image it
// widens the request to its run, which the layout has kept other writers from touching.
func (n *inode) planDeallocation(request *Request) bool {
	discarded := request.remaining
	if request.file.isImage() {
		run := &request.file.run
		if hasLayout := n.unnamedGrant != nil || !n.cache.StateID.IsZero(); !hasLayout || n.hasBlockedUse(run.getUnfreedRange()) {
			*run = sequentialRun{operation: OperationDiscard, fileRange: request.remaining}
		}
		discarded = run.getUnfreedRange()
	}
	if !n.cache.IsWorthFreeing(discarded) || n.discards.CanDefer(discarded) && !n.mustMediate(n.mediateWritesUntil) {
		return false
	}
	if request.file.isImage() {
		n.discards.RecordFree(discarded)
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

// deferDeallocation follows a discard that has been retained as a zeroing.
func (n *inode) deferDeallocation(file *File) {
	if unfreed := file.run.getUnfreedRange(); n.isImageTaken() && n.cache.IsWorthFreeing(unfreed) {
		n.discards.Defer(unfreed)
	}
}

// startFreeingDeferredRanges is a step for a drained inode. It does not wait for the server, so
// other ranges stay usable in an outage. A range that the server refuses to free stays zeroed.
func (n *inode) startFreeingDeferredRanges(*Request) error {
	n.waitForDeallocation()
	n.mutex.Lock()
	defer n.mutex.Unlock()
	e, done := n.epoch, make(chan struct{})
	var group errgroup.Group
	for _, blocks := range n.discards.TakeDeferred(maxConcurrentDeallocations) {
		stateID := n.writers[0].stateID
		n.recordLayeredDiscards(blocks)
		n.invalidateExtents(blocks)
		n.cache.InsertHole(blocks)
		group.Go(func() error { return e.Server.DeallocateUnderLayout(n.client.lifetime, n.id, stateID, blocks) })
	}
	n.deallocationDone = done
	go func() {
		defer close(done)
		e.CheckRevocation(group.Wait())
	}()
	return nil
}

// freeDeferredRanges is startFreeingDeferredRanges that waits for the server.
func (n *inode) freeDeferredRanges(*Request) error {
	defer n.waitForDeallocation()
	return n.startFreeingDeferredRanges(nil)
}

// freeDeferredRangesWithin precedes the return of the layout, after which nobody knows these ranges.
func (n *inode) freeDeferredRangesWithin(duration time.Duration) {
	timeout := time.After(duration)
	for n.discards.HasDeferred() || n.isDeallocating() {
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
