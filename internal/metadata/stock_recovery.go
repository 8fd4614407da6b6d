package metadata

import (
	"fmt"

	"github.com/fencefs/fencefs/internal/base"
)

// Linux opens a file again, unasked, after the server has deleted its open, and then
// sends its old dirty pages. It never regains a lock. From cluster version 3 a stock
// client therefore loses its state one file at a time, and a claim outlives each
// deleted attachment. The claim ends once the client has nothing old to send.

func (s *State) hasStockRecovery() bool { return s.GetClusterVersion() >= base.ClusterVersion3 }

// RevokeFileState fences a stock client whose lease has ended, and deletes its
// locks of File. Its state of other files stays valid (RFC 8881 §8.4.3).
type RevokeFileState struct {
	Client base.ClientID
	File   base.FileID
	Cause  string
	// IncludesOpens also deletes its opens. Linux recovers each at its next use, so a new open by name
	// can come first and end the claim. Set it only if they are read-only or File has no name.
	IncludesOpens bool
}

func (c RevokeFileState) apply(s *State) (None, error) {
	client, err := s.GetClient(c.Client)
	if err != nil {
		return None{}, err
	}
	s.fenceClient(c.Client, c.Cause)
	for _, lock := range s.locks.Values(c.File) {
		if lock.Client == c.Client {
			s.deleteLockState(lock)
			s.markLockLost(client)
		}
	}
	if !c.IncludesOpens {
		return None{}, nil
	}
	for _, open := range s.opens.Values(c.File) {
		if open.Client == c.Client {
			s.markOpenLost(client, open)
			s.deleteOpenOrLock(c.Client, c.File, open.StateID.Number)
		}
	}
	for _, attachment := range s.attachments.Values(c.File) {
		if attachment.Client == c.Client {
			s.detachFromLostClient(attachment, client)
		}
	}
	s.deleteIfUnreferenced(c.File)
	return None{}, nil
}

// markLockLost ends the direct I/O of a stock client, because Linux checks for a lost lock only before READ and WRITE.
func (s *State) markLockLost(client Client) {
	if client.Stock && s.hasStockRecovery() {
		s.markIncarnationFenced(client)
	}
}

// markOpenLost ends the direct I/O of a stock client that loses an open for writing. Linux recovers
// it with the request of a new open with O_DIRECT, even if it writes through its page cache.
func (s *State) markOpenLost(client Client, open Open) {
	if host, _ := s.hosts.Get(client.Host); client.Stock && host.InitiatorName != "" && open.Access&ShareWrite != 0 && s.mediatesAllBufferedWrites() {
		s.markIncarnationFenced(client)
	}
}

// ListClientOpens returns the opens of client, oldest first.
func (s *State) ListClientOpens(client base.ClientID) (opens []Open) {
	for number, reference := range s.stateIDs.Scan(client) {
		if open, found := s.opens.Get(reference.File, number); found {
			opens = append(opens, open)
		}
	}
	return opens
}

// MayRenewKey reports whether client may get a new key after a fence. A stock
// client registers it on its old nexus, which would revive the layouts that it has cached.
func (s *State) MayRenewKey(client Client) bool {
	return client.Confirmed && (!client.Stock || s.hasStockRecovery() && !s.isIncarnationFenced(client))
}

// claimLostAttachment replaces the attachment of a stock client with a claim, which is broken if it has lost the image.
func (s *State) claimLostAttachment(attachment Attachment, client Client) {
	if !client.Stock || !s.hasStockRecovery() {
		return
	}
	remaining := claim{Stock: true}
	if !attachment.Barred {
		remaining.Ranges = RangeSet{allBlocks}
	}
	s.claims.Set(attachment.File, client.getOwnerID(), remaining)
	s.claimsByOwner.Set(client.getOwnerID(), attachment.File, None{})
	s.markIncarnationFenced(client) // Otherwise its next client id would count as a reboot.
}

// breakDisplacedClaims extends a transition that revokes attachments to those that a claim has replaced.
func (s *State) breakDisplacedClaims(id base.FileID, ownership Ownership) {
	if ownership.cause == "" || !s.hasStockRecovery() {
		return
	}
	holder, _ := s.attachments.Get(id, ownership.Writer)
	client, _ := s.clients.Get(holder.Client)
	for _, owner := range s.findClaimOwners(id, allBlocks, client.getOwnerID()) {
		if displaced, _ := s.claims.Get(id, owner); displaced.Stock {
			s.claims.Set(id, owner, claim{Stock: true})
		}
	}
}

// checkStockReopen precedes an open of file by a stock client. Linux recovers an open
// by filehandle, and abandons it at NFS4ERR_STALE. It repeats a new open by name.
func (s *State) checkStockReopen(client Client, file base.FileID, isByHandle bool) error {
	own, found := s.claims.Get(file, client.getOwnerID())
	switch {
	case !found || len(own.Ranges) > 0:
		return nil
	case isByHandle && s.GetOpenAccess(client.ID, file)&ShareWrite == 0:
		return fmt.Errorf("%w: file %d has had another writer since host %q lost its open", ErrStaleFile, file, client.Host)
	}
	s.deleteClaimIfClosed(client.ID, file)
	return nil
}

// deleteClaimIfClosed ends a stock client's claim unless it has file open for writing. Linux closes only after its last write.
func (s *State) deleteClaimIfClosed(id base.ClientID, file base.FileID) {
	client, _ := s.clients.Get(id)
	if client.Stock && s.hasStockRecovery() && s.GetOpenAccess(id, file)&ShareWrite == 0 {
		s.deleteClaim(file, client.getOwnerID())
	}
}

// forgetFencedIncarnation follows the reboot or the last unmount of a stock client, which then has no layout and nothing to resend.
func (s *State) forgetFencedIncarnation(id ownerID) {
	s.updateClientOwner(id, func(owner *clientOwner) { owner.FencedVerifier = nil })
	for _, file := range s.claimsByOwner.Keys(id) {
		s.deleteClaim(file, id)
	}
}
