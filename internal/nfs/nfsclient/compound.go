package nfsclient

import (
	"context"
	"encoding/binary"

	"github.com/buildbarn/go-xdr/pkg/protocols/nfsv4"

	"github.com/fencefs/fencefs/internal/base"
	"github.com/fencefs/fencefs/internal/nfs"
	"github.com/fencefs/fencefs/internal/oncrpc"
	"github.com/fencefs/fencefs/internal/oncrpc/xdr"
)

const (
	minorVersion = 2

	// Offsets in COMPOUND4args with an empty tag and SEQUENCE first.
	operationCountOffset = 8
	sequenceOffset       = 16

	sequenceArgumentsSize = nfsv4.NFS4_SESSIONID_SIZE + 16
	sequenceResultSize    = nfsv4.NFS4_SESSIONID_SIZE + 20
	// resultHeaderSize is the opcode and status that start each result.
	resultHeaderSize = 8
)

var compoundProcedure = oncrpc.Procedure{Program: nfs.ProgramNumber, Version: nfs.ProgramVersion, Number: nfs.CompoundProcedure}

// compound builds COMPOUND4args. It has its own encoder because the generated
// types copy file data several times.
type compound struct {
	xdr.Encoder
	// isCached asks the server to keep the reply, for a request that must not run twice.
	isCached bool
	// mayWait means that the server can queue the request behind a recall, a fence or a unit.
	mayWait bool
	file    base.FileID // Of the first PUTFH, or 0.
	options MutationOptions
}

// newCompound returns a compound whose first operation is opcode.
func newCompound(opcode nfsv4.NfsOpnum4) *compound {
	c := &compound{Encoder: make(xdr.Encoder, 0, 256)}
	c.PutString("")
	c.PutUint32(minorVersion)
	c.PutUint32(0)
	c.addOperation(opcode)
	return c
}

// newSessionCompound returns a compound of a blank SEQUENCE followed by opcode.
func newSessionCompound(opcode nfsv4.NfsOpnum4) *compound {
	c := newCompound(nfsv4.OP_SEQUENCE)
	c.PutFixed(make([]byte, sequenceArgumentsSize))
	c.addOperation(opcode)
	return c
}

// newFileCompound returns a session compound whose current filehandle is file.
func newFileCompound(file base.FileID) *compound {
	c := newSessionCompound(nfsv4.OP_PUTFH)
	c.PutOpaque(nfs.EncodeFilehandle(file))
	c.file = file
	return c
}

// addOperation starts an operation, whose arguments the caller appends.
func (c *compound) addOperation(opcode nfsv4.NfsOpnum4) {
	count := c.Encoder[operationCountOffset:]
	binary.BigEndian.PutUint32(count, binary.BigEndian.Uint32(count)+1)
	c.PutUint32(uint32(opcode))
	switch opcode {
	case nfsv4.OP_LAYOUTGET, nfsv4.OP_GETDEVICEINFO, nfsv4.OP_READ, nfsv4.OP_WRITE, nfsv4.OP_SETATTR,
		nfsv4.OP_ALLOCATE, nfsv4.OP_DEALLOCATE, nfsv4.OP_WRITE_SAME:
		c.mayWait = true
	}
}

func (c *compound) putRange(fileRange base.FileRange) {
	c.PutUint64(uint64(fileRange.Start))
	c.PutUint64(nfs.EncodeLength(fileRange))
}

func (c *compound) putStateID(stateID StateID) {
	c.PutUint32(stateID.Sequence)
	c.PutFixed(stateID.Other[:])
}

// send performs the compound once. An NFS status is returned as an nfs.Error.
func (c *compound) send(ctx context.Context, call callFunc) (results, error) {
	message, err := call(ctx, compoundProcedure, c.Encoder)
	if err != nil {
		return results{}, err
	}
	reply := results{Decoder: xdr.NewDecoder(message)}
	status := nfsv4.Nfsstat4(reply.Uint32())
	reply.Opaque(nfsv4.NFS4_OPAQUE_LIMIT)
	reply.count = reply.Uint32()
	if err := reply.Err(); err != nil {
		return reply, err
	}
	return reply, nfs.CheckStatus(status)
}

// results decodes the operations' results in COMPOUND4res, or the arguments of a callback.
type results struct {
	*xdr.Decoder
	count uint32
}

// startResult consumes the opcode and the status of an operation that succeeded.
func (r results) startResult(opcode nfsv4.NfsOpnum4) {
	if actual, status := r.Uint32(), r.Uint32(); actual != uint32(opcode) || status != uint32(nfsv4.NFS4_OK) {
		r.Failf("result of operation %d with status %d, expected operation %d", actual, status, opcode)
	}
}

func (r results) decodeRange() base.FileRange {
	return base.NewRange(base.FileOffset(r.Uint64()), r.Uint64())
}

func (r results) decodeStateID() (stateID StateID) {
	stateID.Sequence = r.Uint32()
	copy(stateID.Other[:], r.Fixed(len(stateID.Other)))
	return stateID
}

// StateID is stateid4. The zero value is the anonymous stateid.
type StateID struct {
	Sequence uint32
	Other    [nfsv4.NFS4_OTHER_SIZE]byte
}

// IsZero reports whether s names no state.
func (s StateID) IsZero() bool { return s == StateID{} }

// Update replaces s with other, unless other is an older version of the same state.
func (s *StateID) Update(other StateID) {
	if s.Other != other.Other || int32(other.Sequence-s.Sequence) > 0 {
		*s = other
	}
}
