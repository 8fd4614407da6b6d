package nfsd

import (
	"context"
	"slices"
	"sync"
	"sync/atomic"

	"github.com/buildbarn/go-xdr/pkg/protocols/nfsv4"

	"github.com/fencefs/fencefs/internal/base"
	"github.com/fencefs/fencefs/internal/metadata"
	"github.com/fencefs/fencefs/internal/nfs"
)

// session is the part of an NFS session that lives in the leader's memory: the
// slots with their reply cache (RFC 8881 §2.10.6), and the back channel. A new
// leader rebuilds it from the replicated record when the client next uses it.
type session struct {
	id   metadata.SessionID
	fore channelLimits
	// isInherited means that an earlier leader created the session, so that its
	// sequence numbers may have advanced without this leader's knowledge.
	isInherited bool
	backChannel *backChannel
	// lifetime ends with the session or the term. Requests run under it, not
	// under their connection, so a retransmission finds a definite result.
	lifetime context.Context
	cancel   context.CancelCauseFunc
	// operations is held for reading by each running operation on a file.
	operations  sync.RWMutex
	isUnloading atomic.Bool

	refusedOpens refusedOpens

	mutex sync.Mutex
	slots map[uint32]*slot // The slots used in this term.
	// requestCount numbers the requests in the order of their start.
	requestCount uint64
}

// slot is the latest request on one slot. The session's mutex guards it.
type slot struct {
	sequence uint32
	// uid and operationCount distinguish a false retry from a retransmission (RFC 8881 §2.10.6.1.3.1).
	uid, operationCount uint32
	// startCount and finishCount are the session's requestCount at its start and its end.
	startCount, finishCount uint64
	highestIndex            uint32 // sa_highest_slotid
	// holdsLease means that the client's lease must not expire while the request runs.
	holdsLease bool
	// finished is nil unless the request is running, and is closed when it ends.
	finished chan struct{}
	// reply is nil if the request was abandoned. A retransmission then runs
	// again, as it would at a new leader.
	reply []byte
	// layoutFiles lists the files whose layouts the request may change.
	layoutFiles []base.FileID
	// grants has the stateids of the layouts in the reply, until the client acknowledges them.
	grants []metadata.StateID
}

// acquireSlot starts request on the slot with the given index. For a
// retransmission it returns the cached reply instead of a slot, after waiting
// for the original: NFS4ERR_DELAY would send the client into its backoff.
func (s *session) acquireSlot(index uint32, request slot) (*slot, []byte, error) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	latest := s.slots[index]
	for ; latest != nil && latest.finished != nil; latest = s.slots[index] {
		s.waitUntilFinished(latest)
	}
	switch {
	case s.lifetime.Err() != nil:
		return nil, nil, context.Cause(s.lifetime)
	case latest == nil && (s.isInherited || request.sequence == 1), latest != nil && request.sequence == latest.sequence+1:
	case latest == nil || request.sequence != latest.sequence:
		return nil, nil, metadata.ErrMisordered
	case request.uid != latest.uid || request.operationCount != latest.operationCount:
		return nil, nil, nfs.Error(nfsv4.NFS4ERR_SEQ_FALSE_RETRY)
	case latest.reply != nil:
		return nil, latest.reply, nil
	}
	if latest != nil && latest.operationCount == 1 && request.sequence != latest.sequence { // Linux always awaits the reply to a sole SEQUENCE.
		s.forgetReceivedReplies(max(index, request.highestIndex), latest.finishCount)
	}
	s.requestCount++
	request.finished, request.startCount = make(chan struct{}), s.requestCount
	s.slots[index] = &request
	return &request, nil, nil
}

// forgetReceivedReplies follows a request that the client sent after the first requestCount, and
// with no slot above highestIndex in use (RFC 8881 §2.10.6.1). No recall has to refer to those any more.
func (s *session) forgetReceivedReplies(highestIndex uint32, requestCount uint64) {
	for index, latest := range s.slots {
		if index > highestIndex && latest.startCount <= requestCount && latest.finished == nil {
			latest.layoutFiles, latest.grants = nil, nil
		}
	}
}

// waitUntilFinished releases the mutex until the running request ends.
func (s *session) waitUntilFinished(running *slot) {
	finished := running.finished
	s.mutex.Unlock()
	defer s.mutex.Lock()
	<-finished
}

// releaseSlot ends a request and caches reply, which is nil if the request was abandoned.
func (s *session) releaseSlot(running *slot, reply []byte) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	close(running.finished)
	running.finished, running.reply, running.finishCount = nil, reply, s.requestCount
}

// isHoldingLease reports whether a request with holdsLease is running.
func (s *session) isHoldingLease() bool {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	for _, latest := range s.slots {
		if latest.holdsLease && latest.finished != nil {
			return true
		}
	}
	return false
}

// runOperation runs an operation on a file, unless the session has ended.
func (s *session) runOperation(run func() error) error {
	s.operations.RLock()
	defer s.operations.RUnlock()
	if s.lifetime.Err() != nil {
		return context.Cause(s.lifetime)
	}
	return run()
}

// drain ends the session and waits for its operations on files. After it, no
// I/O of the session can reach a unit (safety rule 6).
func (s *session) drain() {
	s.cancel(metadata.ErrBadSession)
	s.operations.Lock()
	defer s.operations.Unlock()
}

// addLayoutFile records that the reply on running may change the layout of file.
func (s *session) addLayoutFile(running *slot, file base.FileID) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	running.layoutFiles = append(running.layoutFiles, file)
}

// listReferringCalls returns the requests whose replies may change the layout of
// file and may not have reached the client (RFC 8881 §2.10.6.3).
func (s *session) listReferringCalls(file base.FileID) nfsv4.ReferringCallList4 {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	list := nfsv4.ReferringCallList4{RclSessionid: s.id}
	for index, latest := range s.slots {
		if slices.Contains(latest.layoutFiles, file) {
			list.RclReferringCalls = append(list.RclReferringCalls, nfsv4.ReferringCall4{RcSequenceid: latest.sequence, RcSlotid: index})
		}
	}
	return list
}

// addGrant records that the reply on running grants a layout with stateID.
func (s *session) addGrant(running *slot, stateID metadata.StateID) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	running.grants = append(running.grants, stateID)
}

// acknowledgeGrants follows a LAYOUTRETURN with the stateid returned. Linux has either received
// each grant up to that sequence number, or will discard it because of its barrier (plh_barrier).
func (s *session) acknowledgeGrants(returned metadata.StateID) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	for _, latest := range s.slots {
		latest.grants = slices.DeleteFunc(latest.grants, func(grant metadata.StateID) bool {
			return grant.Number == returned.Number && grant.Sequence <= returned.Sequence
		})
	}
}

// mayHaveGrantInTransit reports whether the client may yet receive and use a grant of layout.
func (s *session) mayHaveGrantInTransit(layout metadata.Layout) bool {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	isOfLayout := func(grant metadata.StateID) bool { return grant.Number == layout.StateID.Number }
	for _, latest := range s.slots {
		if latest.reply == nil && slices.Contains(latest.layoutFiles, layout.File) || slices.ContainsFunc(latest.grants, isOfLayout) {
			return true
		}
	}
	return false
}
