package client

import (
	"errors"
	"slices"
	"time"

	"github.com/buildbarn/go-xdr/pkg/protocols/nfsv4"

	"github.com/fencefs/fencefs/client/internal/layout"
	"github.com/fencefs/fencefs/client/internal/retry"
	"github.com/fencefs/fencefs/client/internal/session"
	"github.com/fencefs/fencefs/internal/base"
	"github.com/fencefs/fencefs/internal/extentio"
	"github.com/fencefs/fencefs/internal/nfs/companion"
	"github.com/fencefs/fencefs/internal/nfs/nfsclient"
)

// mustMediate reports whether a request that lacks a layout or a session should go through the server.
func (n *inode) mustMediate(until time.Time) bool {
	return n.client.config.DisableDirectIO || time.Now().Before(until)
}

// describeAccess returns the use that a read, a listing, a write or a zeroing makes of its extents.
func (n *inode) describeAccess(request *Request) layout.Access {
	access := layout.Access{Purpose: layout.PurposeRead, IsImage: request.file.isImage(), IsTaken: n.isImageTaken()}
	switch request.Operation {
	case OperationWrite:
		access.Purpose = layout.PurposeWrite
	case OperationDiscard, OperationWriteZeroes:
		access.Purpose = layout.PurposeZeroing
	case operationListRegions:
		access.Purpose = layout.PurposeListing
	}
	return access
}

// prepareDirectIO blocks request on a call for the layout or the session that it lacks.
func (n *inode) prepareDirectIO(request *Request) (prerequisite step, isStarted bool) {
	plan, isMissing := n.cache.PlanFetch(n.describeAccess(request), getRequiredRange(request))
	if !isMissing {
		return n.blockOnCall(request, n.newLoginCall(n.links.AppendMissingUnits(nil, n.cache.Extents, getRequiredRange(request))[0]))
	}
	if len(n.recalls) > 0 {
		return nil, false
	}
	if c := n.calls.findFetch(plan.Range.Start); c != nil {
		request.call = c
		return n.block(request)
	}
	plans := []nfsclient.LayoutRequest{plan}
	if size := request.file.run.getPreallocationSize(); size > 0 && plan.MinLength > 0 && n.isImageTaken() {
		plan = layout.AddPreallocation(plan, size, n.size)
		plans = slices.Insert(plans, 0, plan) // If the pool has no space for it, the second one is tried.
	}
	c := n.newFetchCall(request.file, plans...)
	c.expected = extentio.AlignOutward(base.NewRange(plan.Range.Start, max(plan.MinLength, 1)), preallocationStepSize)
	return n.blockOnCall(request, c)
}

func (n *inode) newLoginCall(unit base.UnitID) *call {
	e, added := n.epoch, session.Link{}
	run := func() (err error) {
		added, err = n.openLink(e, unit)
		return err
	}
	return &call{run: run, apply: func() { n.links.Add(added) }}
}

// resolveRefusal is the step that follows the failure of such a call. If the
// layout or the session was refused, such requests go through the server for a while.
func (n *inode) resolveRefusal(request *Request, err error) error {
	isRefused := errors.Is(err, session.ErrUnreachable) || nfsclient.HasStatus(err, nfsv4.NFS4ERR_LAYOUTUNAVAILABLE, nfsv4.NFS4ERR_BADLAYOUT)
	switch retryTime := time.Now().Add(session.ProbeInterval); {
	case request.isMutation() && isRefused:
		n.mediateWritesUntil = retryTime
	case !request.isMutation() && request.file.isImage() && nfsclient.HasStatus(err, nfsv4.NFS4ERR_ACCESS):
		err = n.checkRole(request)
		if err != nil || request.file.hasRole(companion.ROLE_REVOKED) {
			return err
		}
		n.mediateReadsUntil = retryTime
	case !request.isMutation() && (isRefused || nfsclient.HasStatus(err, nfsv4.NFS4ERR_ACCESS)):
		n.mediateReadsUntil = retryTime
	default:
		return request.file.detectBarring(err)
	}
	return nil
}

// fetchLayout performs, for a step, one LAYOUTGET and caches its extents.
func (n *inode) fetchLayout(file *File, plan nfsclient.LayoutRequest) error {
	n.waitForCalls()
	n.mutex.Lock()
	c := n.newFetchCall(file, plan)
	n.mutex.Unlock()
	err := c.run()
	if err != nil {
		return err
	}
	n.mutex.Lock()
	defer n.mutex.Unlock()
	c.apply()
	return nil
}

// newFetchCall returns a call that caches the extents of the first of plans that the server does not refuse.
func (n *inode) newFetchCall(file *File, plans ...nfsclient.LayoutRequest) *call {
	if n.isImageTaken() { // A read-write layout under another File's stateid would take the image for that File.
		file = n.holder
	}
	e, stateID, minSize, deallocationDone := n.epoch, n.cache.StateID, n.getUncommittedSize(), n.deallocationDone
	if stateID.IsZero() {
		stateID = file.stateID
	}
	var granted nfsclient.Layout
	c := &call{}
	c.run = func() (err error) {
		waitUntilClosed(deallocationDone)
		for _, plan := range plans {
			granted, err = e.GetLayout(n.id, stateID, plan)
			if err == nil || retry.IsTransient(err) {
				break
			}
		}
		return err
	}
	c.apply = func() {
		if !n.log.MustRecover() { // A held zeroing must use the extents, and so the links, that it was accepted with.
			n.sendHeldRecords()
		}
		n.cache.StateID.Update(granted.StateID)
		n.unnamedGrant = nil
		if n.cache.StateID == granted.StateID { // Otherwise a later grant has been applied, perhaps after a truncation.
			n.updateSize(granted.FileSize, minSize)
		}
		n.cache.Merge(granted.Extents, c.stale)
		if file.isImage() && n.prefetch.nextOffset < n.size {
			n.prefetch.file = file
		}
	}
	return c
}
