package metadata

import (
	"slices"

	"github.com/fencefs/fencefs/internal/base"
	"github.com/fencefs/fencefs/internal/metadata/codec"
)

// Linux answers NFS4ERR_BADSESSION by sending the same request on a new session, where no stored result matches
// it. A request that has changed a file would then take effect twice, also over another host's later change. From
// cluster version 7 its slot and sequence number outlast the session, and its retransmission fails (safety rule 14).

// recordExpiredStockSession keeps the requests of a session that may have changed a file. An empty record proves that it has none.
func (s *State) recordExpiredStockSession(client Client, id SessionID) {
	var expired expiredSession
	for index, stored := range s.slots.Scan(id.getNumber()) {
		if _, isPending := s.findSlotWrite(id, index); isPending || slices.ContainsFunc(stored.Results, storedResult.hasChangedFiles) {
			expired.Requests = append(expired.Requests, appliedRequest{index, stored.Sequence})
		}
	}
	if s.GetClusterVersion() >= base.ClusterVersion7 {
		s.addExpiredSession(client.Host, id, expired)
	}
}

// hasChangedFiles is false for the commands that a new session must repeat, because their effect ends with their client.
func (r storedResult) hasChangedFiles() bool {
	switch r.Opcode {
	case getOpcode(OpenFile{}):
		var result OpenResult
		_, err := codec.Decode(r.Encoded, &result)
		return err != nil || result.Created
	case getOpcode(DowngradeOpen{}), getOpcode(CloseFile{}), getOpcode(LockRange{}), getOpcode(UnlockRange{}), getOpcode(FreeStateID{}),
		getOpcode(CommitLayout{}), getOpcode(ReturnLayout{}), getOpcode(CompleteReclaim{}), getOpcode(UpdateSession{}), getOpcode(AdvanceSlot{}):
		return false
	default:
		return true
	}
}
