package metadata

import (
	"fmt"
	"slices"

	"github.com/fencefs/fencefs/internal/base"
)

// SetRetentionID records the base.RetentionID of a native client.
type SetRetentionID struct {
	Client base.ClientID
	ID     base.RetentionID
}

func (c SetRetentionID) apply(s *State) (None, error) {
	client, err := s.GetClient(c.Client)
	if err == nil {
		client.RetentionID = c.ID
		s.clients.Set(c.Client, client)
		if s.writesThrough() {
			s.evictReplacedClaims(client)
		}
	}
	return None{}, err
}

// getClaimOwnerID returns the owner of the claims of c. A process that replaces c without its retained writes is another writer.
func (c Client) getClaimOwnerID() ownerID {
	if c.RetentionID == 0 {
		return c.getOwnerID()
	}
	return ownerID(fmt.Sprintf("%s\x00%x", c.getOwnerID(), c.RetentionID))
}

// canReplayOlderClaim reports whether a replays under a claim that was made before its client had a
// base.RetentionID. Its grant breaks that claim, so a repetition of the request finds the layout instead.
func (s *State) canReplayOlderClaim(a access) bool {
	older := slices.Collect(s.scanIntactRanges(a.file.ID, a.client.getOwnerID(), a.blocks))
	own := slices.Collect(s.scanIntactRanges(a.file.ID, a.client.getClaimOwnerID(), a.blocks))
	layout, _ := s.layouts.Get(a.file.ID, a.client.Key)
	return a.client.RetentionID != 0 && layout.Write.Union(older).Union(own).Covers(a.blocks)
}

// FindReplayableRange returns the first part of r that checkClaim lets client replay in an ordinary file, or an empty range.
func (s *State) FindReplayableRange(client Client, id base.FileID, r base.FileRange) (first base.FileRange, err error) {
	if _, err := s.getRegularFile(id); err != nil {
		return first, err
	}
	parts := []base.FileRange{s.findIntactRange(id, client.getClaimOwnerID(), r)}
	if client.RetentionID != 0 {
		layout, _ := s.layouts.Get(id, client.Key)
		parts = append(append(parts, s.findIntactRange(id, client.getOwnerID(), r)), layout.Write.Intersect(r)...)
	}
	for _, part := range parts {
		if !part.IsEmpty() && (first.IsEmpty() || part.Start < first.Start) {
			first = part
		}
	}
	return first, nil
}

// CheckRetentionID fails with ErrOwnershipLost if another process than that of client has opened a last.
func (a Attachment) CheckRetentionID(client Client) error {
	if a.RetentionID != 0 && a.RetentionID != client.RetentionID {
		return fmt.Errorf("%w: another process on host %q has resumed attachment %d", ErrOwnershipLost, a.Host, a.ID)
	}
	return nil
}

// maxExpiredSessionsPerHost bounds the sessions for which GetOutcome answers.
const maxExpiredSessionsPerHost = 128

// expiredSession is what remains of a session that was deleted with its client.
type expiredSession struct {
	Requests []appliedRequest // The latest of each slot.
	// Writes are the pending writes that remain of the session. The deletion of a file removes its own from State.pendingWrites.
	Writes []WriteID `since:"6"`
}

type appliedRequest struct {
	Slot, Sequence uint32
}

// recordExpiredSession precedes the deletion of a session whose client may not have received its last replies.
func (s *State) recordExpiredSession(client Client, id SessionID) {
	if client.Stock {
		s.recordExpiredStockSession(client, id)
		return
	}
	if s.GetClusterVersion() < base.ClusterVersion3 {
		return
	}
	var expired expiredSession
	for index, stored := range s.slots.Scan(id.getNumber()) {
		write, isPending := s.findSlotWrite(id, index)
		if isPending && len(write.Remaining) == 0 || slices.ContainsFunc(stored.Results, func(result storedResult) bool { return result.OperationIndex > 0 }) {
			expired.Requests = append(expired.Requests, appliedRequest{index, stored.Sequence})
		} else if isPending && s.GetClusterVersion() >= base.ClusterVersion6 {
			expired.Writes = append(expired.Writes, write.ID)
			s.pendingWritesBySlot.Delete(id.getNumber(), index)
		}
	}
	s.addExpiredSession(client.Host, id, expired)
}

// addExpiredSession evicts the record of the oldest session of a host that has maxExpiredSessionsPerHost.
func (s *State) addExpiredSession(host string, id SessionID, expired expiredSession) {
	if numbers := s.expiredSessions.Keys(host); len(numbers) >= maxExpiredSessionsPerHost {
		oldest, _ := s.expiredSessions.Get(host, numbers[0])
		for _, write := range oldest.Writes {
			s.pendingWrites.Delete(write.File, write.Number)
		}
		s.expiredSessions.Delete(host, numbers[0])
	}
	s.expiredSessions.Set(host, id.getNumber(), expired)
}

// GetOutcome reports whether the latest request on a slot of an expired session of host has changed the state.
func (s *State) GetOutcome(host string, request RequestID) (isApplied bool, err error) {
	expired, found := s.expiredSessions.Get(host, request.Session.getNumber())
	if !found {
		return false, fmt.Errorf("expired session %x: %w", request.Session, ErrNotFound)
	}
	return slices.Contains(expired.Requests, appliedRequest{request.Slot, request.Sequence}), nil
}

// IsSessionKnown reports whether a session of host exists or still has its record, so that FindFailedWrite misses none of its writes.
func (s *State) IsSessionKnown(host string, id SessionID) bool {
	_, isExpired := s.expiredSessions.Get(host, id.getNumber())
	return isExpired || s.getClientHost(id.Client()) == host
}

// FindFailedWrite returns the PendingWrite on a file of a request of host that has failed, or whose session has expired.
// It ignores request.OperationIndex.
func (s *State) FindFailedWrite(host string, id base.FileID, request RequestID) (_ PendingWrite, found bool) {
	if !s.IsSessionKnown(host, request.Session) {
		return PendingWrite{}, false
	}
	for _, write := range s.pendingWrites.Scan(id) {
		if request.OperationIndex = write.Request.OperationIndex; write.Request == request {
			return write, true
		}
	}
	return PendingWrite{}, false
}
