package metadata

import "github.com/fencefs/fencefs/internal/base"

// An ordinary file has no attachments that the operator could revoke. From cluster version 4 it starts a
// new File.Generation instead. A native client then has no open for writing and no claim, and after its
// next OPEN it ends the handles of earlier generations.

func (s *State) hasGenerations(file File) bool {
	return file.Type == TypeRegular && !file.IsImage && s.GetClusterVersion() >= base.ClusterVersion4
}

// startGeneration ends the writers of an ordinary file. The caller ensures that it has no live layout.
func (s *State) startGeneration(file File) {
	file.Generation++
	s.files.Set(file.ID, file)
	for _, owner := range s.claims.Keys(file.ID) {
		if ended, _ := s.claims.Get(file.ID, owner); ended.Stock {
			s.claims.Set(file.ID, owner, claim{Stock: true})
		} else {
			s.abandonTail(file, ended.Ranges)
			s.deleteClaim(file.ID, owner)
		}
	}
	s.freeOrphans(file.ID, allBlocks)
	for _, open := range s.opens.Values(file.ID) {
		switch client, _ := s.clients.Get(open.Client); {
		case open.Access&ShareWrite == 0:
		case client.Stock: // Its descriptors share one open, so all are refused until it has closed them.
			s.claims.Set(file.ID, client.getOwnerID(), claim{Stock: true})
			s.claimsByOwner.Set(client.getOwnerID(), file.ID, None{})
		default:
			s.makeOpenReadOnly(open)
		}
	}
}

// makeOpenReadOnly revokes an open. A client would take its deletion for a fence.
func (s *State) makeOpenReadOnly(open Open) {
	open.Access = ShareRead
	s.opens.Set(open.File, open.StateID.Number, open)
}
