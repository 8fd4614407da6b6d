package client

import (
	"errors"
	"fmt"

	"github.com/fencefs/fencefs/internal/base"
	"github.com/fencefs/fencefs/internal/nfs/companion"
)

// startAllocation sends an allocation through the server, unless the range is known to have storage.
func (n *inode) startAllocation(request *Request) (prerequisite step, isStarted bool) {
	if n.rejection != nil {
		return n.planImmediateMutation(request), false
	}
	if !n.canModify(request.file) {
		return n.afterDrain((*inode).addWriter), false
	}
	request.file.run.include(request) // It ends a run of discards, which would free this range again.
	n.discards.recordUse(request.remaining)
	_, needsStorage := n.extents.FindGap(request.remaining)
	needsStorage = needsStorage || n.hasLayoutUpdate() // An extent that is cached as written may be uncommitted.
	for extent := range n.extents.Clip(request.remaining) {
		needsStorage = needsStorage || extent.State != base.ReadWriteData
	}
	if needsStorage {
		return n.startRemapping(request)
	}
	n.complete(request, nil)
	return nil, true
}

// checkAllocationPastEnd is the step that refuses such an allocation while a server might grow the file for it.
func (n *inode) checkAllocationPastEnd(*Request) error {
	err := n.epoch.declareRetentionID(n.client.lifetime)
	if errors.Is(err, companion.ERR_UNSUPPORTED) {
		return fmt.Errorf("%w: an allocation past the size needs cluster version 3; finish upgrading the servers and units", ErrOutOfRange)
	}
	return err
}
