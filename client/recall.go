package client

import (
	"context"
	"errors"

	"github.com/buildbarn/go-xdr/pkg/protocols/nfsv4"

	"github.com/fencefs/fencefs/client/internal/layout"
	"github.com/fencefs/fencefs/client/internal/retry"
	"github.com/fencefs/fencefs/internal/base"
	"github.com/fencefs/fencefs/internal/nfs/companion"
	"github.com/fencefs/fencefs/internal/nfs/nfsclient"
)

// forgetLayout stops the use of fileRange. It is called by a step.
func (n *inode) forgetLayout(fileRange base.FileRange) {
	n.mutex.Lock()
	defer n.mutex.Unlock()
	n.invalidateRoles() // It retires the saved writes, which the next call would drop.
	n.invalidateExtents(fileRange)
	n.cancelBackgroundWork()
}

// cancelBackgroundWork follows the loss of cached extents. It ends the prefetch, and leaves the deferred discards allocated.
func (n *inode) cancelBackgroundWork() {
	n.prefetch.file, n.prefetch.nextOffset = nil, 0
	n.discards = layout.DiscardPolicy{}
}

func (n *inode) returnRecalledLayout(*Request) error {
	n.waitForCalls()
	n.freeDeferredRangesWithin(recallDeallocationTimeout)
	n.mutex.Lock()
	recall := n.recalls[0]
	n.mutex.Unlock()
	if recall.StateID.Other == n.cache.StateID.Other {
		recall.StateID.Update(n.cache.StateID)
	}
	n.cache.RecordRecall()
	n.unnamedGrant = nil
	if err := n.returnLayout(recall.Range, recall.StateID); err != nil {
		return err
	}
	n.mutex.Lock()
	n.recalls = n.recalls[1:]
	n.mutex.Unlock()
	n.client.releaseInode(n)
	return nil
}

// ReturnLayouts saves the completed writes of the file and returns its layouts. The File stays open. Call it before
// an exit without Close, or a rebooted unit without a mirror waits for flush receipts that a reboot of this host erases.
func (f *File) ReturnLayouts(ctx context.Context) error {
	return f.waitFor(ctx, f.newInternalRequest(operationReturnLayouts, 0, 0))
}

func (n *inode) returnLayoutsOnRequest(request *Request) error {
	if err := n.returnAllLayouts(); err != nil {
		return err
	}
	request.finish(nil)
	return nil
}

// unnamedGrant is a block of a layout from the companion program, whose replies carry no stateid.
type unnamedGrant struct {
	file   *File
	offset base.FileOffset
}

// returnAllLayouts is returnLayout of the whole file.
func (n *inode) returnAllLayouts() error {
	if err := n.fetchLayoutStateID(); err != nil {
		return err
	}
	return n.returnLayout(base.WholeFile(), n.cache.StateID)
}

// fetchLayoutStateID does nothing but wait for the calls, unless the only grant is unnamed.
func (n *inode) fetchLayoutStateID() error {
	n.waitForCalls()
	if grant := n.unnamedGrant; grant != nil {
		plan := nfsclient.LayoutRequest{Mode: base.IOModeReadWrite, Range: base.NewRange(grant.offset, base.BlockSize)}
		if err := n.fetchLayout(grant.file, plan); retry.IsTransient(err) {
			return err
		}
		n.unnamedGrant = nil
	}
	return nil
}

// returnLayout releases fileRange, which must be drained (safety rule 6). Its
// error is transient: any other means that the server holds nothing under stateID.
func (n *inode) returnLayout(fileRange base.FileRange, stateID nfsclient.StateID) error {
	n.forgetLayout(fileRange)
	if stateID.IsZero() {
		return nil
	}
	remaining, err := n.epoch.ReturnLayout(n.id, stateID, fileRange)
	if nfsclient.HasStatus(err, nfsv4.NFS4ERR_DELAY) || errors.Is(err, companion.ERR_DELAY) {
		return err
	}
	if err == nil || stateID.Other == n.cache.StateID.Other {
		n.mutex.Lock()
		n.cache.StateID = remaining
		n.mutex.Unlock()
		if remaining.IsZero() {
			n.forgetLayout(base.WholeFile())
		}
	}
	return nil
}
