package nfsd

import (
	"bytes"
	"encoding/binary"
	"math"

	"github.com/buildbarn/go-xdr/pkg/protocols/nfsv4"

	"github.com/fencefs/fencefs/internal/metadata"
	"github.com/fencefs/fencefs/internal/nfs"
	"github.com/fencefs/fencefs/internal/oncrpc/xdr"
)

// The "other" field of a stateid is stateIDVersion and a metadata.StateNumber.
const stateIDVersion = 1

// The special stateids (RFC 8881 §8.2.3).
var (
	anonymousStateID = nfsv4.Stateid4{}
	currentStateID   = nfsv4.Stateid4{Seqid: 1}
	invalidStateID   = nfsv4.Stateid4{Seqid: math.MaxUint32}
	bypassStateID    = nfsv4.Stateid4{
		Seqid: math.MaxUint32,
		Other: [nfsv4.NFS4_OTHER_SIZE]byte(bytes.Repeat([]byte{0xff}, nfsv4.NFS4_OTHER_SIZE)),
	}
)

func formatStateID(id metadata.StateID) nfsv4.Stateid4 {
	wire := nfsv4.Stateid4{Seqid: id.Sequence}
	binary.BigEndian.PutUint32(wire.Other[:], stateIDVersion)
	binary.BigEndian.PutUint64(wire.Other[wordSize:], uint64(id.Number))
	return wire
}

// parseStateID maps a special or foreign stateid to the zero StateID, which names no state.
func parseStateID(wire nfsv4.Stateid4) metadata.StateID {
	if binary.BigEndian.Uint32(wire.Other[:]) != stateIDVersion {
		return metadata.StateID{}
	}
	return metadata.StateID{Number: metadata.StateNumber(binary.BigEndian.Uint64(wire.Other[wordSize:])), Sequence: wire.Seqid}
}

func decodeStateID(decoder *xdr.Decoder) nfsv4.Stateid4 {
	wire := nfsv4.Stateid4{Seqid: decoder.Uint32()}
	copy(wire.Other[:], decoder.Fixed(len(wire.Other)))
	return wire
}

func (c *compound) encodeStateID(wire nfsv4.Stateid4) {
	c.results.PutUint32(wire.Seqid)
	c.results.PutFixed(wire.Other[:])
}

// getStateID is parseStateID for an argument that may refer to the current
// stateid, which stands for the latest version of its state (RFC 8881 §8.2.3).
func (c *compound) getStateID(wire nfsv4.Stateid4) metadata.StateID {
	if wire == currentStateID {
		return metadata.StateID{Number: c.current.stateID.Number}
	}
	return parseStateID(wire)
}

// getExactStateID is getStateID for CLOSE, OPEN_DOWNGRADE and the layout
// operations, which use the sequence number of the current stateid.
func (c *compound) getExactStateID(wire nfsv4.Stateid4) metadata.StateID {
	if wire == currentStateID {
		return c.current.stateID
	}
	return parseStateID(wire)
}

// returnStateID appends id to the result and makes it the current stateid.
func (c *compound) returnStateID(id metadata.StateID) {
	c.current.stateID = id
	c.encodeStateID(formatStateID(id))
}

// resolveStateID validates a stateid of the current file.
func (c *compound) resolveStateID(state *metadata.State, wire nfsv4.Stateid4) (metadata.StateInfo, error) {
	info, err := state.ResolveStateID(c.client.ID, c.getStateID(wire))
	if info.File != c.current.file {
		return info, metadata.ErrBadStateID
	}
	if err == nil {
		err = state.CheckNotRevoked(c.client, info)
	}
	return info, err
}

// testStateIDs is TEST_STATEID (RFC 8881 §18.48).
func (c *compound) testStateIDs(arguments *nfsv4.TestStateid4args) error {
	c.needsWriteLayout = len(arguments.TsStateids) == 0 && !c.client.Stock
	c.results.PutUint32(uint32(len(arguments.TsStateids)))
	return c.view(func(state *metadata.State) error {
		for _, wire := range arguments.TsStateids {
			if key := nfs.DecodeKeyStateID(wire.Other); key != 0 && !c.client.Stock {
				c.replayKey = key
			}
			_, err := state.ResolveStateID(c.client.ID, parseStateID(wire))
			c.results.PutUint32(uint32(getStatus(err)))
		}
		return nil
	})
}

// freeStateID is FREE_STATEID (RFC 8881 §18.38).
func (c *compound) freeStateID(arguments *nfsv4.FreeStateid4args) error {
	_, err := propose(c, metadata.FreeStateID{Client: c.client.ID, StateID: c.getStateID(arguments.FsaStateid)})
	return err
}
