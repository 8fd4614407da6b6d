package nfsd

import (
	"bytes"
	"errors"

	"github.com/buildbarn/go-xdr/pkg/protocols/nfsv4"

	"github.com/fencefs/fencefs/internal/base"
	"github.com/fencefs/fencefs/internal/metadata"
	"github.com/fencefs/fencefs/internal/oncrpc/xdr"
)

// mayHaveChangedFiles reports whether this request of a stock client, which fails with failure, may have changed a file
// on a session that it has lost. The record of an expired session decides that. Without one, as after its eviction
// or under a new host name, every request that is able to change a file counts (safety rule 14).
func (c *compound) mayHaveChangedFiles(failure error) bool {
	if c.sequence == nil || c.peer.isNative {
		return false
	}
	request := metadata.RequestID{Session: c.sequence.SaSessionid, Slot: c.sequence.SaSlotid, Sequence: c.sequence.SaSequenceid}
	var isApplied, isUnknown bool
	c.coordinator.View(func(state *metadata.State) {
		var recordError error
		isApplied, recordError = state.GetOutcome(c.peer.Host, request)
		_, sessionError := state.GetSession(request.Session)
		isLost := sessionError != nil || errors.Is(failure, metadata.ErrBadSession)
		isUnknown = isLost && recordError != nil && state.GetClusterVersion() >= base.ClusterVersion7
	})
	return isApplied || isUnknown && canChangeFiles(c.encodedOperations, c.operationCount)
}

// canChangeFiles reports whether one of the first operationCount operations in encoded changes a file, or cannot be decoded.
func canChangeFiles(encoded []byte, operationCount uint32) bool {
	for range operationCount {
		switch nfsv4.NfsOpnum4(xdr.NewDecoder(encoded).Uint32()) {
		case nfsv4.OP_WRITE, nfsv4.OP_WRITE_SAME, nfsv4.OP_ALLOCATE, nfsv4.OP_DEALLOCATE, nfsv4.OP_SETATTR,
			nfsv4.OP_CREATE, nfsv4.OP_REMOVE, nfsv4.OP_LINK, nfsv4.OP_RENAME:
			return true
		}
		operation, size, err := nfsv4.ReadNfsArgop4(bytes.NewReader(encoded[:min(len(encoded), maxArgumentSize)]))
		if open, isOpen := operation.(*nfsv4.NfsArgop4_OP_OPEN); err != nil || isOpen && open.Opopen.Openhow.GetOpentype() == nfsv4.OPEN4_CREATE {
			return true
		}
		encoded = encoded[size:]
	}
	return false
}
