package metadata

import (
	"fmt"

	"github.com/fencefs/fencefs/internal/base"
)

// A claim is what remains of a write layout after its key has been fenced. It
// blocks nobody. It records which of the ranges no other writer has touched
// since, which is where the owner may still repeat its writes (safety
// rule 9). It belongs to the client owner and its base.RetentionID, so it outlives the client's session.
//
// From cluster version 7, no completed write depends on a native client's claim. It may therefore
// shrink or end at any time, which only fails a write that the fence has interrupted.
//
// A stock client resends fenced writes without marking them as replays, so its
// claim covers the whole file, and is kept empty once broken in order to refuse
// all of that incarnation's later writes (safety rule 14).
type claim struct {
	Ranges RangeSet // They may include broken blocks: see claim_bitmap.go.
	Stock  bool
	// Key is the latest key whose fence has added to a native client's claim.
	Key base.Key `since:"7"`
}

func (s *State) addClaim(client Client, layout Layout) {
	file, found := s.files.Get(layout.File)
	if !found || len(layout.Write) == 0 || file.IsImage && !client.Stock {
		return
	}
	owner := client.getClaimOwnerID()
	updated, _ := s.claims.Get(file.ID, owner)
	updated.Ranges = updated.Ranges.Union(layout.Write)
	if client.Stock {
		updated = claim{Ranges: RangeSet{allBlocks}, Stock: true}
	} else {
		s.abandonTail(file, layout.Write)
		if s.writesThrough() {
			updated.Key = layout.Key
		}
		key := newClaimKey(file.ID, owner)
		for _, blocks := range layout.Write {
			s.clearBrokenBlocks(key, GetWholeBlocks(blocks))
		}
	}
	s.claims.Set(file.ID, owner, updated)
	s.claimsByOwner.Set(owner, file.ID, None{})
}

func (s *State) checkClaim(a access) error {
	own, found := s.claims.Get(a.file.ID, a.client.getClaimOwnerID())
	isReplay := found && own.Stock || a.Resume && !a.file.IsImage
	if isReplay && !s.isIntact(a.file.ID, a.client.getClaimOwnerID(), a.blocks) && !s.canReplayOlderClaim(a) {
		return fmt.Errorf("%w: file %d, bytes %d to %d", ErrOwnershipLost, a.file.ID, a.blocks.Start, a.blocks.End)
	}
	return nil
}

// isIntact reports whether owner still claims all of r.
func (s *State) isIntact(id base.FileID, owner ownerID, r base.FileRange) bool {
	return r.IsEmpty() || s.findIntactRange(id, owner, r) == r
}

// findClaimOwners returns the owners other than writer that claim some of r.
func (s *State) findClaimOwners(id base.FileID, r base.FileRange, writer ownerID) (owners []ownerID) {
	for owner := range s.claims.Scan(id) {
		if owner != writer && !s.findIntactRange(id, owner, r).IsEmpty() {
			owners = append(owners, owner)
		}
	}
	return owners
}

// breakClaims removes r from the claims of every owner except writer.
func (s *State) breakClaims(id base.FileID, r base.FileRange, writer ownerID) {
	for _, owner := range s.findClaimOwners(id, r, writer) {
		broken, _ := s.claims.Get(id, owner)
		for _, lost := range broken.Ranges.Intersect(r) {
			s.freeOrphans(id, lost)
		}
		switch remaining := broken.Ranges.Subtract(r); {
		case broken.Stock:
			s.claims.Set(id, owner, claim{Stock: true})
		case len(remaining) > len(broken.Ranges) && !s.canSplitClaim(owner, broken) && !s.canSplitFullClaim(owner, broken, r):
			if !s.markBrokenBlocks(newClaimKey(id, owner), r) {
				s.claims.Set(id, owner, claim{Ranges: remaining[1:], Key: broken.Key}) // The owner can no longer replay there.
			}
		case len(remaining) > 0:
			s.claims.Set(id, owner, claim{Ranges: remaining, Key: broken.Key})
		default:
			s.deleteClaim(id, owner)
		}
	}
}

func (s *State) canSplitClaim(owner ownerID, claimed claim) bool {
	return s.CanSplitLayout(Layout{Host: owner.getHost(), Write: claimed.Ranges})
}

func (s *State) deleteClaim(id base.FileID, owner ownerID) {
	s.claims.Delete(id, owner)
	s.claimsByOwner.Delete(owner, id)
	s.claimBitmaps.DeleteGroup(newClaimKey(id, owner))
}

// clipToClaims shrinks window so that a grant breaks no claim that a.blocks alone would leave intact.
func (s *State) clipToClaims(a access, window base.FileRange) base.FileRange {
	for _, owner := range s.findClaimOwners(a.file.ID, window, a.client.getClaimOwnerID()) {
		if other, _ := s.claims.Get(a.file.ID, owner); !other.Ranges.Overlaps(a.blocks) {
			window = window.Intersect(other.Ranges.findGap(a.blocks))
		} else if !other.Stock && s.GetClusterVersion() >= base.ClusterVersion3 {
			return a.blocks
		}
	}
	return window
}
