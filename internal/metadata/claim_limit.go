package metadata

import (
	"cmp"
	"slices"
	"strings"

	"github.com/fencefs/fencefs/internal/base"
)

// What a host's native claims may use after a fence. Both are an eighth of the host's limits.
const (
	maxClaimsPerHost      = 4096
	maxClaimRangesPerHost = 131072
)

// writesThrough reports whether every native client completes a write to an ordinary file only once it is saved.
func (s *State) writesThrough() bool { return s.GetClusterVersion() >= base.ClusterVersion7 }

// ownedClaim is a row of State.claims.
type ownedClaim struct {
	claim
	file  base.FileID
	owner ownerID
}

// listNativeClaims returns those whose owner starts with prefix.
func (s *State) listNativeClaims(prefix ownerID) (claims []ownedClaim) {
	row, found := s.claimsByOwner.FindNext(prefix, 0)
	for ; found && strings.HasPrefix(string(row.Group), string(prefix)); row, found = s.claimsByOwner.FindNext(row.Group, row.Key+1) {
		if owned, _ := s.claims.Get(row.Key, row.Group); !owned.Stock {
			claims = append(claims, ownedClaim{owned, row.Key, row.Group})
		}
	}
	return claims
}

// evictOldestClaims deletes the native claims of host that exceed its limits. A client that has died never ends its own.
func (s *State) evictOldestClaims(host string) {
	claims := s.listNativeClaims(ClientIdentity{Host: host}.getOwnerID())
	slices.SortStableFunc(claims, func(a, b ownedClaim) int { return cmp.Compare(b.Key, a.Key) })
	var rangeCount int
	for index, owned := range claims {
		if rangeCount += len(owned.Ranges); index >= maxClaimsPerHost || rangeCount > maxClaimRangesPerHost {
			s.evictClaim(owned)
		}
	}
}

// evictReplacedClaims deletes the claims of the processes that client has replaced without their retained writes.
func (s *State) evictReplacedClaims(client Client) {
	for _, owned := range s.listNativeClaims(client.getOwnerID() + "\x00") {
		if owned.owner != client.getClaimOwnerID() {
			s.evictClaim(owned)
		}
	}
}

func (s *State) evictClaim(owned ownedClaim) {
	file, _ := s.files.Get(owned.file)
	intact := slices.Collect(s.scanIntactRanges(owned.file, owned.owner, allBlocks))
	if owned.Key == 0 { // A fence before cluster version 3 has left no other record of its appends.
		s.abandonTail(file, intact)
	}
	for _, r := range intact {
		s.freeOrphans(owned.file, r)
	}
	s.deleteClaim(owned.file, owned.owner)
}
