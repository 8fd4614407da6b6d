package client

import (
	"errors"
	"slices"

	"github.com/fencefs/fencefs/internal/base"
	"github.com/fencefs/fencefs/internal/extentio"
	"github.com/fencefs/fencefs/internal/nfs"
	"github.com/fencefs/fencefs/internal/nfs/nfsclient"
)

// A mutation through the server can fail after a part has taken effect. Another host may then
// overwrite that part, so Request.saved records it, and later attempts send only the remainder.

// listUnsavedRanges returns the parts of r.remaining that have not taken effect.
func (r *Request) listUnsavedRanges() (unsaved []base.FileRange) {
	for rest := r.remaining; ; {
		gap, hasGap := r.saved.FindGap(rest)
		if !hasGap {
			return unsaved
		}
		unsaved, rest.Start = append(unsaved, gap), gap.End
	}
}

// isFragmented reports whether r.remaining includes bytes that must not be sent again.
func (r *Request) isFragmented() bool {
	return len(r.saved) > 0 && r.saved[len(r.saved)-1].Range.End > r.remaining.Start
}

func (n *inode) writeUnsavedRanges(requests []*Request, options nfsclient.MutationOptions) error {
	var writes []nfsclient.Write
	var owners []*Request // By the index in writes.
	for _, request := range requests {
		for _, unsaved := range request.listUnsavedRanges() {
			offset := unsaved.Start
			for data := range slices.Chunk(request.getData(unsaved), nfs.MaxIOSize) {
				writes, owners = append(writes, nfsclient.Write{Offset: offset, Data: data}), append(owners, request)
				offset += base.FileOffset(len(data))
			}
		}
	}
	savedCount, err := n.writeThroughServer(requests[0].file, writes, options)
	if err == nil {
		return nil
	}
	partial, isPartial := errors.AsType[*nfsclient.PartialError](err)
	for index, write := range writes {
		if sent := base.NewRange(write.Offset, uint64(len(write.Data))); index < savedCount {
			n.recordSavedRange(owners[index], sent, nil)
		} else if isPartial && index < savedCount+partial.WriteCount {
			n.recordSavedRange(owners[index], sent, partial.Remaining)
		}
	}
	return err
}

// zeroThroughServer applies fileRange of a zeroing or a discard.
func (n *inode) zeroThroughServer(request *Request, fileRange base.FileRange, options nfsclient.MutationOptions) error {
	zero := n.epoch.Server.WriteZeroes
	if request.Operation == OperationDiscard {
		zero = n.epoch.Server.Deallocate
	}
	return zero(n.client.lifetime, n.id, request.file.stateID, fileRange, options)
}

// zeroUnsavedRanges sends a zeroing or a discard.
func (n *inode) zeroUnsavedRanges(request *Request, options nfsclient.MutationOptions) error {
	unsaved := request.listUnsavedRanges()
	for index, sent := range unsaved {
		err := n.zeroThroughServer(request, sent, options)
		if err == nil {
			continue
		}
		for _, earlier := range unsaved[:index] {
			n.recordSavedRange(request, earlier, nil)
		}
		if partial, isPartial := errors.AsType[*nfsclient.PartialError](err); isPartial {
			n.recordSavedRange(request, sent, partial.Remaining)
		}
		return err
	}
	return nil
}

// recordSavedRange keeps the next attempt at request from repeating the bytes of sent that lie outside remaining.
func (n *inode) recordSavedRange(request *Request, sent base.FileRange, remaining []base.FileRange) {
	saved := extentio.Map{{Range: sent, State: base.NoneData}}
	for _, part := range remaining {
		saved.Remove(part)
	}
	n.mutex.Lock()
	defer n.mutex.Unlock()
	for _, extent := range saved {
		request.saved.Insert(extent)
		if request.Operation == OperationWrite && extent.Range.End > n.size {
			n.updateSize(extent.Range.End, 0)
		}
	}
	if gap, hasGap := request.saved.FindGap(request.remaining); hasGap {
		request.remaining.Start = gap.Start
	} else {
		request.finish(nil)
	}
}
