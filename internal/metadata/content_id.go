package metadata

import (
	"crypto/sha256"
	"encoding/binary"
	"fmt"

	"github.com/fencefs/fencefs/internal/base"
)

// computeContentID is unique. Every cluster and every restore has its own history, in which
// only a server's trusted old disk can reuse a file id, and then at another time.
func (s *State) computeContentID(snapshot base.FileID) base.ContentID {
	if s.GetClusterVersion() < base.ClusterVersion8 {
		return 0
	}
	digest := sha256.Sum256(fmt.Append(nil, s.last.History.ID, "/", snapshot, "/", s.now))
	return base.ContentID(binary.BigEndian.Uint64(digest[:]) | 1)
}

// RenewContentIDs precedes the use of a disk of Unit for which only the operator vouches.
// The unit's snapshots may then have other data, so no backup must take one for its base.
type RenewContentIDs struct {
	Unit base.UnitID
}

func (c RenewContentIDs) apply(s *State) (None, error) {
	for _, id := range s.ListUnitFiles(c.Unit) {
		if file, _ := s.files.Get(id); file.IsSnapshot() {
			file.Layering.ContentID = s.computeContentID(id)
			s.files.Set(id, file)
		}
	}
	return None{}, nil
}
