package client

import (
	"time"

	"github.com/fencefs/fencefs/client/internal/layout"
	"github.com/fencefs/fencefs/internal/base"
	"github.com/fencefs/fencefs/internal/extentio"
)

// closeDeallocationTimeout bounds how long the unused ranges delay a close. Their deallocation waits for a unit that is down.
const closeDeallocationTimeout = 3 * time.Second

// recordUnusedRange follows the retention of sectors of request, before which their extent was as given.
// A zeroing is recorded in parts, because a later write can pass it in a part that has been retained.
func (n *inode) recordUnusedRange(request *Request, sectors base.FileRange, extent base.Extent) {
	switch {
	case !n.isImageTaken():
	case request.Operation == OperationWriteZeroes && request.MayDeallocate && request.Length >= layout.MinDeallocationSize:
		n.discards.RecordUnused(extent.Clip(sectors))
	case request.Operation == OperationWrite && extent.State == base.InvalidData && request.file.run.getPreallocationSize() > 0:
		// The first write commits all of the extent, so the server cannot tell which part was allocated ahead.
		if end := extentio.AlignOutward(request.remaining, preallocationStepSize).End; end < extent.Range.End {
			n.discards.RecordUnused(extent.Clip(base.FileRange{Start: end, End: extent.Range.End}))
		}
	}
}

// freeUnusedRanges precedes the return of the layouts at a close. A deallocation that outlasts
// it keeps the inode, so that the take of a later Open waits for it and loses no write to it.
func (n *inode) freeUnusedRanges() {
	n.mutex.Lock()
	n.discards.DeferUnused(maxConcurrentDeallocations) // One round, because the next command and an agent's stop wait only briefly for a close.
	n.mutex.Unlock()
	n.freeDeferredRangesWithin(closeDeallocationTimeout)
	if done := n.deallocationDone; n.isDeallocating() {
		n.client.retainInode(n)
		go func() {
			<-done
			n.client.releaseInode(n)
		}()
	}
}
