package metadata

import (
	"fmt"
	"slices"

	"github.com/fencefs/fencefs/internal/base"
)

// These return None only because Command requires a result.
var _ = []Command[None]{AnnounceWitnessSet{}, CommitWitnessSet{}}

// Witness is a replica that counts in the quorums of a change of an in-sync set (safety rule 15).
type Witness struct {
	Unit base.UnitID
	Name string
	// Disk holds its marks. It is 0 for a replica that has not answered yet.
	Disk base.DiskID
}

// WitnessSets follow the replicas by joint consensus, so that the quorums of a log intersect those of any entries that it has lost.
type WitnessSets struct {
	Current []Witness // Empty until the first CommitWitnessSet of the history.
	Next    []Witness // Empty unless it has been announced.
}

// GetWitnessSets returns the recorded sets.
func (s *State) GetWitnessSets() WitnessSets { return s.last.Witnesses }

// ListPresentWitnesses returns the replicas of the cluster's own units, on their latest disks.
func (s *State) ListPresentWitnesses() (witnesses []Witness) {
	for _, unit := range s.units.All() {
		for _, replica := range unit.Replicas {
			if disk, _ := s.disks.Get(replica.Name); !unit.ThirdParty {
				witnesses = append(witnesses, Witness{unit.ID, replica.Name, disk.ID})
			}
		}
	}
	return witnesses
}

// ListQuorumSets returns the sets in each of which a quorum is required.
func (s *State) ListQuorumSets() [][]Witness {
	sets := [][]Witness{s.last.Witnesses.Current}
	if len(sets[0]) == 0 {
		sets[0] = s.ListPresentWitnesses()
	}
	if next := s.last.Witnesses.Next; len(next) > 0 {
		sets = append(sets, next)
	}
	return sets
}

// AnnounceWitnessSet makes ListPresentWitnesses the next set, unless one is announced already.
type AnnounceWitnessSet struct{}

func (AnnounceWitnessSet) apply(s *State) (None, error) {
	if len(s.last.Witnesses.Next) == 0 {
		s.last.Witnesses.Next = s.ListPresentWitnesses()
	}
	return None{}, nil
}

// CommitWitnessSet replaces the current set by the announced one. Its proposer has confirmed the announcement as it does an epoch.
type CommitWitnessSet struct {
	Announced []Witness
}

func (c CommitWitnessSet) apply(s *State) (None, error) {
	if len(c.Announced) == 0 || !slices.Equal(c.Announced, s.last.Witnesses.Next) {
		return None{}, fmt.Errorf("%w: the witness set of %d replicas is not the announced one", ErrInvalid, len(c.Announced))
	}
	s.last.Witnesses = WitnessSets{Current: s.last.Witnesses.Next}
	return None{}, nil
}
