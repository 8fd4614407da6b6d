// Package nfs holds what the NFSv4.1 server and client share beyond the types
// generated from RFC 7863: the SCSI layout bodies (RFC 8154), the encodings of
// filehandles and stateids, attribute bitmaps, and status codes as errors.
package nfs

import (
	"bytes"
	"fmt"
	"io"

	"github.com/buildbarn/go-xdr/pkg/protocols/nfsv4"

	"github.com/fencefs/fencefs/internal/oncrpc/xdr"
)

// RPC numbers (RFC 8881 §16 and §19).
const (
	ProgramNumber  = nfsv4.NFS4_PROGRAM_PROGRAM_NUMBER
	ProgramVersion = 4
	// CallbackProgramNumber is customary; a client names its own in CREATE_SESSION.
	CallbackProgramNumber  = nfsv4.NFS4_CALLBACK_PROGRAM_NUMBER
	CallbackProgramVersion = 1
	// CompoundProcedure is COMPOUND, and CB_COMPOUND in the callback program.
	CompoundProcedure = 1
)

// MaxIOSize is the maxread and maxwrite attribute, in bytes.
const MaxIOSize = 1 << 20

// StatusSpaceReturning rejects a fencefs client's change of an image for lack of space that is being freed. The client repeats it,
// and meanwhile answers recalls as after NFS4ERR_NOSPC. The server has no quota, so this status has no other use.
const StatusSpaceReturning = nfsv4.NFS4ERR_DQUOT

// Error is an NFS status other than NFS4_OK.
type Error nfsv4.Nfsstat4

func (e Error) Error() string {
	if name, isKnown := nfsv4.Nfsstat4_name[nfsv4.Nfsstat4(e)]; isKnown {
		return name
	}
	return fmt.Sprintf("NFS status %d", int32(e))
}

// CheckStatus returns nil for NFS4_OK, and otherwise status as an Error.
func CheckStatus(status nfsv4.Nfsstat4) error {
	if status == nfsv4.NFS4_OK {
		return nil
	}
	return Error(status)
}

// Message is a value of a generated XDR type.
type Message interface {
	io.WriterTo
	GetEncodedSizeBytes() int
}

// Marshal encodes message.
func Marshal(message Message) ([]byte, error) {
	encoder := make(xdr.Encoder, 0, message.GetEncodedSizeBytes())
	_, err := message.WriteTo(&encoder)
	return encoder, err
}

// Unmarshal decodes data into a value of a generated XDR type. It allocates in
// proportion to len(data), whatever lengths data claims.
func Unmarshal(data []byte, message io.ReaderFrom) error {
	if _, err := message.ReadFrom(bytes.NewReader(data)); err != nil {
		return fmt.Errorf("%w: %T: %w", xdr.ErrMalformed, message, err)
	}
	return nil
}
