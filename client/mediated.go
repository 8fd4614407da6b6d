package client

import (
	"errors"

	"github.com/buildbarn/go-xdr/pkg/protocols/nfsv4"

	"github.com/fencefs/fencefs/client/internal/retry"
	"github.com/fencefs/fencefs/internal/base"
	"github.com/fencefs/fencefs/internal/extentio"
	"github.com/fencefs/fencefs/internal/nfs/nfsclient"
	"github.com/fencefs/fencefs/internal/wait"
)

// maxMediatedRequestCount bounds the waiting requests that one step sends through the server.
const maxMediatedRequestCount = 64

// mutateThroughServer sends a mutation, and the writes that wait behind it,
// through the server. They are durable when they complete, so they need no layout.
func (n *inode) mutateThroughServer(head *Request) error {
	n.waitForDeallocation()
	requests := n.collectMediatedRequests(head)
	session, options := n.epoch.Server, nfsclient.MutationOptions{NeedsRemainder: !head.file.isImage()}
	var err error
	switch {
	case head.Operation == OperationWrite:
		err = n.writeUnsavedRanges(requests, options)
	case head.Operation == OperationAllocate:
		err = session.Allocate(n.client.lifetime, n.id, head.file.stateID, head.remaining)
	case head.isWidened():
		err = session.DeallocateUnderLayout(n.client.lifetime, n.id, head.file.stateID, head.remaining)
	default:
		err = n.zeroUnsavedRanges(head, options)
	}
	if err != nil && !errors.Is(err, ErrOutcomeUnknown) {
		// The error may belong to any of the requests, so each is repeated by itself.
		if len(requests) > 1 && !retry.IsTransient(err) {
			head.isIsolated, err = true, retry.ErrTransient
		}
		return head.file.detectBarring(err)
	}

	n.mutex.Lock()
	defer n.mutex.Unlock()
	for _, request := range requests {
		if request.isFinished { // It was saved before the error.
			continue
		}
		if request.finish(err); err == nil && request.Operation == OperationWrite && request.remaining.End > n.size {
			n.updateSize(request.remaining.End, 0)
		}
	}
	return nil
}

// collectMediatedRequests returns head and the writes that can go with it, and
// invalidates their cached extents, which the server is about to change (safety rule 6).
func (n *inode) collectMediatedRequests(head *Request) []*Request {
	n.mutex.Lock()
	defer n.mutex.Unlock()
	requests := []*Request{head}
	n.recordMediatedStart(head)
	canBatch := head.Operation == OperationWrite && !head.isIsolated && len(n.blocked) == 0
	for next := head.next; canBatch && next != nil && len(requests) < maxMediatedRequestCount; next = next.next {
		if next.Operation == OperationSync {
			continue
		}
		canBatch = next.Operation == OperationWrite && next.file == head.file && !next.isFinished &&
			!next.remaining.IsEmpty() && (next.remaining.End <= n.size || !head.file.isImage()) && !n.mustFollowRead(next) && !next.isUnresolvedRepetition()
		if canBatch {
			n.recordMediatedStart(next)
			requests = append(requests, next)
		}
	}
	for _, request := range requests {
		n.invalidateExtents(extentio.AlignOutward(request.remaining, base.BlockSize))
		if request.Operation == OperationWrite {
			n.discards.RecordUse(request.remaining)
		}
	}
	return requests
}

func (n *inode) writeThroughServer(file *File, writes []nfsclient.Write, options nfsclient.MutationOptions) (savedCount int, err error) {
	for _, write := range writes {
		n.client.counters.mediatedWriteBytes.Add(uint64(len(write.Data)))
	}
	return n.epoch.Server.WriteDurably(n.client.lifetime, n.id, file.stateID, writes, options)
}

// startMediatedRead reads through the server, once the server can see the
// retained writes that matter. Such reads run concurrently, and are not steps.
func (n *inode) startMediatedRead(request *Request) (prerequisite step, isStarted bool) {
	dependsOnLog := n.log.Overlaps(request.remaining) || n.size > n.committedSize && !n.log.IsEmpty()
	if dependsOnLog && !n.ignoresRejectedRecords(request.file) {
		if n.log.IsRejected() {
			return (*inode).readOverRejectedRecords, false
		}
		return n.startSaving(), false
	}
	n.reads.mediated[request] = request.remaining
	go n.runMediatedRead(n.epoch.Server, request.file.stateID, request)
	return nil, true
}

func (n *inode) runMediatedRead(session *nfsclient.Session, stateID nfsclient.StateID, request *Request) {
	var err error
	if request.Operation == OperationRead {
		err = n.readThroughServer(session, stateID, request)
	} else {
		err = n.seekThroughServer(session, stateID, request)
	}
	mustRetry := retry.IsTransient(err)
	if mustRetry {
		wait.Sleep(n.client.lifetime, serverRetryDelay)
	}

	n.mutex.Lock()
	delete(n.reads.mediated, request)
	if mustRetry {
		n.repeatRead(request)
	} else {
		n.complete(request, err)
	}
	n.advanceAndUnlock()
}

func (n *inode) readThroughServer(session *nfsclient.Session, stateID nfsclient.StateID, request *Request) error {
	byteCount, err := session.Read(n.client.lifetime, n.id, stateID, request.remaining.Start, request.getData(request.remaining))
	if err != nil {
		return err
	}
	n.client.counters.mediatedReadBytes.Add(uint64(byteCount))
	request.remaining = base.NewRange(request.remaining.Start, uint64(byteCount))
	return nil
}

// seekThroughServer finds the first region of a listing.
func (n *inode) seekThroughServer(session *nfsclient.Session, stateID nfsclient.StateID, request *Request) error {
	start := request.remaining.Start
	end, err := session.Seek(n.client.lifetime, n.id, stateID, start, nfsv4.NFS4_CONTENT_DATA)
	isHole := end > start
	hasNoData := nfsclient.HasStatus(err, nfsv4.NFS4ERR_NXIO)
	if hasNoData || err == nil && !isHole {
		end, err = session.Seek(n.client.lifetime, n.id, stateID, start, nfsv4.NFS4_CONTENT_HOLE)
	}
	if nfsclient.HasStatus(err, nfsv4.NFS4ERR_NXIO) { // Another host has truncated the file.
		request.regions = nil
		return nil
	}
	if err == nil && end <= start { // The file changed between the two calls.
		err = retry.ErrTransient
	}
	request.regions = []Region{{int64(start), int64(min(end, request.remaining.End) - start), isHole}}
	return err
}
