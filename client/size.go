package client

import (
	"errors"
	"fmt"

	"github.com/fencefs/fencefs/client/internal/layout"
	"github.com/fencefs/fencefs/internal/base"
	"github.com/fencefs/fencefs/internal/nfs/companion"
	"github.com/fencefs/fencefs/internal/oncrpc"
)

// startRequestPastEnd refuses or shortens a request that cannot extend the
// file. Another host may have extended it without a recall, so it asks first.
func (n *inode) startRequestPastEnd(request *Request) (prerequisite step, isStarted bool) {
	switch {
	case !request.isSizeCurrent && request.fetchedSize == nil && !request.isMutation():
		return n.startSizeCheck(request)
	case !request.isSizeCurrent && (request.fetchedSize == nil || *request.fetchedSize != n.committedSize):
		return (*inode).fetchSize, false
	case request.isMutation() && request.file.isImage():
		request.finish(fmt.Errorf("range ends at %d, image size is %d: %w", request.remaining.End, n.size, ErrOutOfRange))
	case request.Operation == OperationAllocate && !request.remaining.IsEmpty():
		return n.startAllocation(request)
	case request.Operation == OperationDiscard && request.remaining.Length() >= layout.MinDeallocationSize && !n.log.IsRejected():
		return n.startMutation(request) // It frees what an allocation has reserved there.
	default:
		request.remaining = base.FileRange{Start: min(request.remaining.Start, n.size), End: n.size}
	}
	return n.startRequest(request)
}

// startSizeCheck uses a call, which does not stop other requests while no server answers.
// Its reply is not ordered with those of other calls, so fetchSize follows unless it confirms the known size.
func (n *inode) startSizeCheck(request *Request) (prerequisite step, isStarted bool) {
	session, size := n.epoch.Server, base.FileOffset(maxFileSize) // No file has this size.
	return n.blockOnAttempt(request, func() error {
		attributes, err := session.GetAttributes(n.client.lifetime, n.id)
		if err == nil {
			size = attributes.Size
		}
		return err
	}, func(error) { request.fetchedSize = &size })
}

func (n *inode) fetchSize(request *Request) error {
	n.waitForCalls() // Their replies may have an older size.
	n.mutex.Lock()
	minSize := n.getUncommittedSize()
	n.mutex.Unlock()
	attributes, err := n.epoch.Server.GetAttributes(n.client.lifetime, n.id)
	if err != nil {
		return fmt.Errorf("GETATTR: %w", err)
	}
	n.mutex.Lock()
	defer n.mutex.Unlock()
	n.updateSize(attributes.Size, minSize)
	request.isSizeCurrent = true
	return nil
}

// getUncommittedSize returns the size to which unsynced writes extend the file,
// or 0. It is read before the server is asked, since a commit may overtake the answer.
func (n *inode) getUncommittedSize() base.FileOffset {
	if n.size > n.committedSize && !n.log.IsEmpty() {
		return n.size
	}
	return 0
}

func (n *inode) updateSize(committedSize, uncommittedSize base.FileOffset) {
	n.committedSize, n.size = committedSize, max(committedSize, uncommittedSize)
}

// takeImageForTruncation refuses to shrink the image of another member, even a silent one. The take would revoke it before the server could refuse.
func (n *inode) takeImageForTruncation(request *Request) error {
	file, session := request.file, n.epoch.Server
	n.mutex.Lock()
	isShrunkByCandidate := request.remaining.Start < n.size && file.hasRole(companion.ROLE_CANDIDATE)
	n.mutex.Unlock()
	if isShrunkByCandidate {
		query := companion.EvidenceArguments{Client: uint64(session.ClientID), File: uint64(n.id), Owner: []byte(file.owner), AsksMembers: true}
		if evidence, err := session.Companion.GetEvidence(n.client.lifetime, query); err != nil && !errors.Is(err, oncrpc.ErrProcedureUnavailable) {
			return err
		} else if evidence.Source != 0 {
			return fmt.Errorf("%w: attachment %d is a member", ErrInUse, evidence.Source)
		}
	}
	return n.addWriter(request)
}

// truncate is the step of Truncate, whose size is the request's offset.
func (n *inode) truncate(request *Request) error {
	if err := n.returnAllLayouts(); err != nil {
		return err
	}
	size := request.remaining.Start
	if err := n.epoch.Server.Truncate(n.client.lifetime, n.id, request.file.stateID, size); err != nil {
		return err
	}
	n.mutex.Lock()
	defer n.mutex.Unlock()
	n.updateSize(size, 0)
	request.finish(nil)
	return nil
}
