package metadata

import (
	"fmt"

	"github.com/fencefs/fencefs/internal/base"
)

// PrepareWrite breaks claims before any data is written, so that a write with an unknown outcome
// counts as done (safety rule 9). The leader restores them where it knows that nothing was written.
//
// Only cluster versions 5 and 6 do that. This file serves their logs, and clients of release 0.3.0 during an upgrade.

// maxRestoredSize bounds the ranges of RestoreClaims, which the leader may read. It exceeds the blocks of the largest NFS record.
const maxRestoredSize = 4 << 20

// ClaimedRange is a part of a native client's claim.
type ClaimedRange struct {
	Owner  string
	Blocks base.FileRange
}

// RestoreClaims undoes the effect of PrepareWrite commands on claims. The caller has held Ranges since
// before it listed them, against every grant and every other write, and their data is unchanged.
type RestoreClaims struct {
	File       base.FileID
	Generation uint64 // The file's, when Ranges were listed.
	Ranges     []ClaimedRange
}

// AppendBrokenClaims adds to undo what command would break. command has no conflict, so no claim can arise there first.
func (s *State) AppendBrokenClaims(undo RestoreClaims, command PrepareWrite) RestoreClaims {
	file, _ := s.files.Get(command.File)
	if file.IsImage || s.GetClusterVersion() < base.ClusterVersion5 || s.writesThrough() {
		return undo
	}
	if len(undo.Ranges) == 0 {
		undo = RestoreClaims{File: file.ID, Generation: file.Generation}
	}
	writer, _ := s.clients.Get(command.Client)
	blocks := AlignToBlocks(command.Range)
	var size uint64
	for _, listed := range undo.Ranges {
		size += listed.Blocks.Length()
	}
	for owner, claimed := range s.claims.Scan(file.ID) {
		if claimed.Stock || owner == writer.getClaimOwnerID() { // A write outside the held range can break a stock claim too.
			continue
		}
		for intact := range s.scanIntactRanges(file.ID, owner, blocks) {
			if size += intact.Length(); size > maxRestoredSize {
				return undo
			}
			undo.Ranges = append(undo.Ranges, ClaimedRange{string(owner), intact})
		}
	}
	return undo
}

func (c RestoreClaims) apply(s *State) (None, error) {
	file, err := s.getRegularFile(c.File)
	if err != nil {
		return None{}, err
	}
	if file.IsImage || file.Generation != c.Generation {
		return None{}, fmt.Errorf("%w: file %d has no claims of generation %d", ErrOwnershipLost, c.File, c.Generation)
	}
	for _, restored := range c.Ranges {
		owner := ownerID(restored.Owner)
		previous, _ := s.claims.Get(c.File, owner)
		updated := claim{Ranges: previous.Ranges.Add(restored.Blocks)}
		if len(updated.Ranges) > len(previous.Ranges) && !s.canSplitClaim(owner, previous) {
			continue
		}
		s.clearBrokenBlocks(newClaimKey(c.File, owner), GetWholeBlocks(restored.Blocks))
		s.claims.Set(c.File, owner, updated)
		s.claimsByOwner.Set(owner, c.File, None{})
	}
	return None{}, nil
}
