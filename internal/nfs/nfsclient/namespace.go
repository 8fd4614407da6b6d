package nfsclient

import (
	"context"
	"fmt"

	"github.com/buildbarn/go-xdr/pkg/protocols/nfsv4"

	"github.com/fencefs/fencefs/internal/base"
	"github.com/fencefs/fencefs/internal/nfs"
)

const directoryPageSize = 256 << 10

// Attributes are the attributes that this client asks for.
type Attributes struct {
	Type nfsv4.NfsFtype4
	Size base.FileOffset
	File base.FileID
}

// Entry is one name in a directory.
type Entry struct {
	Name string
	Attributes
}

var attributeMask = nfs.NewBitmap(nfsv4.FATTR4_TYPE, nfsv4.FATTR4_SIZE, nfsv4.FATTR4_FILEID)

func (c *compound) addGetAttributes() {
	c.addOperation(nfsv4.OP_GETATTR)
	c.PutUint32s(attributeMask)
}

// decodeAttributes consumes a fattr4 of attributeMask.
func (r results) decodeAttributes() Attributes {
	const valuesSize = 4 + 8 + 8
	if mask, size := r.Uint32s(), r.Uint32(); size != valuesSize {
		r.Failf("attributes %v have %d bytes, expected %d", mask, size, valuesSize)
	}
	return Attributes{nfsv4.NfsFtype4(r.Uint32()), base.FileOffset(r.Uint64()), base.FileID(r.Uint64())}
}

// executeForAttributes appends GETATTR to request, whose operations after the second are listed.
func (s *Session) executeForAttributes(ctx context.Context, request *compound, opcodes ...nfsv4.NfsOpnum4) (Attributes, error) {
	request.addGetAttributes()
	reply, err := s.execute(ctx, request)
	if err != nil {
		return Attributes{}, err
	}
	for _, opcode := range append(opcodes, nfsv4.OP_GETATTR) {
		reply.startResult(opcode)
	}
	return reply.decodeAttributes(), reply.Err()
}

// GetRoot returns the attributes of the root directory.
func (s *Session) GetRoot(ctx context.Context) (Attributes, error) {
	return s.executeForAttributes(ctx, newSessionCompound(nfsv4.OP_PUTROOTFH))
}

// GetAttributes returns the attributes of file.
func (s *Session) GetAttributes(ctx context.Context, file base.FileID) (Attributes, error) {
	return s.executeForAttributes(ctx, newFileCompound(file))
}

// Lookup returns the attributes of name in directory.
func (s *Session) Lookup(ctx context.Context, directory base.FileID, name string) (Attributes, error) {
	request := newFileCompound(directory)
	request.addOperation(nfsv4.OP_LOOKUP)
	request.PutString(name)
	return s.executeForAttributes(ctx, request, nfsv4.OP_LOOKUP)
}

// ReadDirectory returns all entries of directory.
func (s *Session) ReadDirectory(ctx context.Context, directory base.FileID) (entries []Entry, err error) {
	var cookie, verifier uint64
	for {
		request := newFileCompound(directory)
		request.addOperation(nfsv4.OP_READDIR)
		request.PutUint64(cookie)
		request.PutUint64(verifier)
		request.PutUint32(directoryPageSize) // dircount
		request.PutUint32(directoryPageSize) // maxcount
		request.PutUint32s(attributeMask)
		reply, err := s.execute(ctx, request)
		if err != nil {
			return nil, fmt.Errorf("READDIR: %w", err)
		}
		reply.startResult(nfsv4.OP_READDIR)
		for verifier = reply.Uint64(); reply.Bool(); {
			cookie = reply.Uint64()
			entries = append(entries, Entry{reply.String(nfsv4.NFS4_OPAQUE_LIMIT), reply.decodeAttributes()})
		}
		if isAtEnd := reply.Bool(); isAtEnd || reply.Err() != nil {
			return entries, reply.Err()
		}
	}
}

// CreateDirectory creates name in directory.
func (s *Session) CreateDirectory(ctx context.Context, directory base.FileID, name string) error {
	request := newFileCompound(directory)
	request.isCached = true
	request.addOperation(nfsv4.OP_CREATE)
	request.PutUint32(uint32(nfsv4.NF4DIR))
	request.PutString(name)
	request.PutUint32s(nil) // An empty fattr4.
	request.PutOpaque(nil)
	request.addGetFilehandle()
	return s.executeOnce(ctx, "CREATE", request)
}

// Remove deletes name from directory.
func (s *Session) Remove(ctx context.Context, directory base.FileID, name string) error {
	request := newFileCompound(directory)
	request.isCached = true
	request.addOperation(nfsv4.OP_REMOVE)
	request.PutString(name)
	return s.executeOnce(ctx, "REMOVE", request)
}

// addOpen appends the arguments of OPEN that precede openhow.
func (c *compound) addOpen(client base.ClientID, owner string, access uint32) {
	c.addOperation(nfsv4.OP_OPEN)
	c.PutUint32(0) // The sequence id is unused since NFSv4.1.
	c.PutUint32(access | nfsv4.OPEN4_SHARE_ACCESS_WANT_NO_DELEG)
	c.PutUint32(nfsv4.OPEN4_SHARE_DENY_NONE)
	c.PutUint64(uint64(client))
	c.PutString(owner)
}

// addGetFilehandle appends the GETFH that must follow OPEN and CREATE (RFC 8881 §2.10.6.4).
func (c *compound) addGetFilehandle() { c.addOperation(nfsv4.OP_GETFH) }

func (c *compound) addClose(stateID StateID) {
	c.isCached = true
	c.addOperation(nfsv4.OP_CLOSE)
	c.PutUint32(0)
	c.putStateID(stateID)
}

// CreateFile creates an ordinary file, and fails if name exists.
func (s *Session) CreateFile(ctx context.Context, directory base.FileID, name string, size base.FileOffset) error {
	request := newFileCompound(directory)
	request.addOpen(s.ClientID, "create", nfsv4.OPEN4_SHARE_ACCESS_BOTH)
	request.PutUint32(uint32(nfsv4.OPEN4_CREATE))
	request.PutUint32(uint32(nfsv4.GUARDED4))
	request.putSizeAttribute(size)
	request.PutUint32(uint32(nfsv4.CLAIM_NULL))
	request.PutString(name)
	request.addGetFilehandle()
	request.addClose(StateID{Sequence: 1}) // The current stateid (RFC 8881 §16.2.3.1.2).
	return s.executeOnce(ctx, "OPEN", request)
}

// Open opens file for owner. Repeating it is harmless.
func (s *Session) Open(ctx context.Context, file base.FileID, owner string, isReadOnly bool) (StateID, error) {
	access := uint32(nfsv4.OPEN4_SHARE_ACCESS_BOTH)
	if isReadOnly {
		access = nfsv4.OPEN4_SHARE_ACCESS_READ
	}
	request := newFileCompound(file)
	request.addOpen(s.ClientID, owner, access)
	request.PutUint32(uint32(nfsv4.OPEN4_NOCREATE))
	request.PutUint32(uint32(nfsv4.CLAIM_FH))
	request.addGetFilehandle()
	reply, err := s.execute(ctx, request)
	if err != nil {
		return StateID{}, fmt.Errorf("OPEN: %w", err)
	}
	reply.startResult(nfsv4.OP_OPEN)
	return reply.decodeStateID(), reply.Err()
}

// Close ends the open that stateID names.
func (s *Session) Close(ctx context.Context, file base.FileID, stateID StateID) error {
	request := newFileCompound(file)
	request.addClose(stateID)
	return s.executeForStatus(ctx, "CLOSE", request)
}
