package client

import (
	"errors"
	"fmt"
	"slices"
	"sync"
	"time"

	"github.com/buildbarn/go-xdr/pkg/protocols/nfsv4"

	"github.com/fencefs/fencefs/internal/base"
	"github.com/fencefs/fencefs/internal/extentio"
	"github.com/fencefs/fencefs/internal/nfs/companion"
	"github.com/fencefs/fencefs/internal/nfs/nfsclient"
)

const (
	initialGrantSize = 1 << 20
	maxGrantSize     = 64 << 20
	// unlimitedGrantSize is the range asked for where that conflicts with no other
	// host. The size limit of the reply usually ends it sooner.
	unlimitedGrantSize = 1 << 40
	// maxConcurrentAllocations bounds the waiting writes that one step allocates for.
	maxConcurrentAllocations = 32
)

// grantPolicy sizes the layouts of a file that other hosts may write. Large
// grants save calls and small ones avoid conflicts, so the size doubles while
// access is sequential and drops to one block at a recall. Grants are aligned
// to their size, which keeps them inside a power-of-two partition of the file.
type grantPolicy struct {
	size    base.FileOffset
	lastEnd base.FileOffset
}

func (p *grantPolicy) chooseEnd(blocks base.FileRange) base.FileOffset {
	if blocks.Start == p.lastEnd && blocks.Start > 0 {
		p.size = min(2*p.size, maxGrantSize)
	}
	p.lastEnd = extentio.AlignOutward(blocks, p.size).End
	return p.lastEnd
}

// mustMediate reports whether a request that lacks a layout or a session should go through the server.
func (n *inode) mustMediate(until time.Time) bool {
	return n.client.config.DisableDirectIO || time.Now().Before(until)
}

// prepareDirectIO gets the layout and the sessions that request lacks. If
// either is refused, such requests go through the server for a while.
func (n *inode) prepareDirectIO(request *Request) error {
	err := n.fetchMissingLayouts(request)
	if err == nil {
		err = n.linkUnits(n.appendUnlinkedUnits(nil, getRequiredRange(request)))
	}

	isRefused := errors.Is(err, errUnreachable) || nfsclient.HasStatus(err, nfsv4.NFS4ERR_LAYOUTUNAVAILABLE, nfsv4.NFS4ERR_BADLAYOUT)
	switch retryTime := time.Now().Add(reachabilityProbeInterval); {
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

func (n *inode) fetchMissingLayouts(request *Request) error {
	missing, isMissing := n.findMissingBlocks(request)
	if !isMissing {
		return nil
	}
	var others sync.WaitGroup
	defer others.Wait()
	for _, plan := range n.planOtherLayouts(request, missing) {
		// A failure shows again when a request needs that range.
		others.Go(func() { n.epoch.checkRevocation(n.fetchLayout(request.file, plan)) })
	}
	return n.fetchLayoutAhead(request.file, missing)
}

// findMissingBlocks plans the LAYOUTGET for the first part of request that the cached extents do not permit.
func (n *inode) findMissingBlocks(request *Request) (plan nfsclient.LayoutRequest, isMissing bool) {
	blocks := extentio.AlignOutward(getRequiredRange(request), base.BlockSize)
	for extent := range n.extents.Clip(blocks) {
		if extent.Range.Start != blocks.Start || request.isMutation() && !n.canMutate(request, extent) {
			break
		}
		blocks.Start = extent.Range.End
	}
	if blocks.IsEmpty() {
		return plan, false
	}

	plan = nfsclient.LayoutRequest{Mode: base.IOModeReadWrite, Range: blocks}
	if request.Operation == OperationWrite {
		plan.MinLength = blocks.Length()
	} else if !n.isImageTaken() {
		plan.Mode = base.IOModeRead
	}
	switch _, isCached := n.extents.Find(blocks.Start); {
	case n.isImageTaken() && isCached:
		plan.Range.End += maxGrantSize // Enough for the new extent; the rest is known.
	case n.isImageTaken() || plan.Mode == base.IOModeRead && (request.file.isImage() || n.grant.size >= initialGrantSize):
		plan.Range.End += unlimitedGrantSize
	default:
		plan.Range.End = n.grant.chooseEnd(blocks)
	}
	return plan, true
}

// planOtherLayouts returns the LAYOUTGETs that an image's writer sends along with
// headPlan, for the writes behind head that need space too, so that they share a Raft commit.
func (n *inode) planOtherLayouts(head *Request, headPlan nfsclient.LayoutRequest) []nfsclient.LayoutRequest {
	n.mutex.Lock()
	defer n.mutex.Unlock()
	plans := []nfsclient.LayoutRequest{headPlan}
	preallocated := base.NewRange(head.remaining.End, uint64(head.file.run.getPreallocationSize()))
	request := head.next
	for count := 0; n.isImageTaken() && request != nil && count < maxConcurrentAllocations; request, count = request.next, count+1 {
		if request.Operation != OperationWrite || request.file != head.file || request.isFinished || request.remaining.End > n.size {
			continue
		}
		plan, isMissing := n.findMissingBlocks(request)
		if isMissing && !slices.ContainsFunc(plans, func(other nfsclient.LayoutRequest) bool {
			return other.Range.Start/preallocationStepSize == plan.Range.Start/preallocationStepSize
		}) && !preallocated.Overlaps(request.remaining) {
			plans = append(plans, plan)
		}
	}
	return plans[1:]
}

// fetchLayoutAhead is fetchLayout that also allocates ahead of an image's sequential writer, if the pool has space.
func (n *inode) fetchLayoutAhead(file *File, plan nfsclient.LayoutRequest) error {
	n.mutex.Lock()
	size := file.run.getPreallocationSize()
	n.mutex.Unlock()
	if size > 0 && plan.MinLength > 0 && n.isImageTaken() {
		allocated := base.NewRange(plan.Range.Start, plan.MinLength+uint64(size)).Intersect(base.FileRange{End: base.FileOffset(file.Size())})
		enlarged := plan
		enlarged.MinLength = extentio.AlignOutward(allocated, base.BlockSize).Length()
		enlarged.Range.End += size
		if err := n.fetchLayout(file, enlarged); err == nil || isTransient(err) {
			return err
		}
	}
	return n.fetchLayout(file, plan)
}

// fetchLayout performs one LAYOUTGET and caches its extents.
func (n *inode) fetchLayout(file *File, plan nfsclient.LayoutRequest) error {
	n.waitForDeallocation()
	minSize := n.getUncommittedSize()
	n.mutex.Lock()
	stateID := n.layoutStateID
	n.mutex.Unlock()
	if n.isImageTaken() { // A read-write layout under another File's stateid would take the image for that File.
		file = n.holder
	}
	if stateID.IsZero() {
		stateID = file.stateID
	}
	layout, err := n.epoch.session.GetLayout(n.client.lifetime, n.id, stateID, plan)
	if err != nil {
		return err
	}
	granted := extentio.Map(layout.Extents)
	if _, isGranted := granted.Find(plan.Range.Start); !isGranted {
		return fmt.Errorf("LAYOUTGET returned no extent at offset %d", plan.Range.Start)
	} else if layout.Key != n.epoch.key {
		return fmt.Errorf("layout is for key %v: %w", layout.Key, companion.ERR_KEY_REVOKED)
	}

	n.mutex.Lock()
	defer n.mutex.Unlock()
	if !n.mustRecover { // A held zeroing must use the extents, and so the links, that it was accepted with.
		n.sendHeldRecords()
	}
	n.layoutStateID.Update(layout.StateID)
	n.unnamedGrant = nil
	n.updateSize(layout.FileSize, minSize)
	span := base.FileRange{Start: granted[0].Range.Start, End: granted[len(granted)-1].Range.End}
	for cached := range n.extents.Clip(span) {
		if extentio.IsWritable(cached) { // It may have writes that the server does not know of.
			granted.Insert(cached)
		}
	}
	n.extents.Replace(span, granted...)
	return nil
}
