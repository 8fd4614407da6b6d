package oncrpc

import (
	"errors"
	"fmt"

	"github.com/fencefs/fencefs/internal/oncrpc/xdr"
)

// Constants of RFC 5531 §9.
const (
	protocolVersion = 2

	messageCall  = 0
	messageReply = 1

	replyAccepted = 0
	replyDenied   = 1

	deniedVersionMismatch = 0
	deniedAuthentication  = 1
	authBadCredential     = 1

	maxAuthBodySize = 400
	maxMachineName  = 255
	maxGroupCount   = 16
)

// AcceptStatus is the reason why a peer did not run a call that it accepted.
type AcceptStatus uint32

// The values of accept_stat (RFC 5531 §9).
const (
	acceptSuccess AcceptStatus = iota
	ErrProgramUnavailable
	ErrProgramMismatch
	ErrProcedureUnavailable
	ErrGarbageArguments
	ErrSystem
)

func (s AcceptStatus) Error() string {
	names := [...]string{"SUCCESS", "PROG_UNAVAIL", "PROG_MISMATCH", "PROC_UNAVAIL", "GARBAGE_ARGS", "SYSTEM_ERR"}
	if int(s) < len(names) {
		return "RPC status " + names[s]
	}
	return fmt.Sprintf("RPC status %d", uint32(s))
}

// ErrDenied reports that the peer rejected a call's credential or RPC version.
var ErrDenied = errors.New("RPC call denied")

// Flavor is an authentication flavor.
type Flavor uint32

// The supported flavors (RFC 5531 §10.1 and appendix A, RFC 9289 §4.1).
const (
	AuthNone Flavor = 0
	AuthSys  Flavor = 1
	authTLS  Flavor = 7
)

// Credential identifies the user on whose behalf a call is made. The zero value
// is AUTH_NONE; the fields after Flavor are meaningful only for AUTH_SYS.
type Credential struct {
	Flavor      Flavor
	Stamp       uint32
	MachineName string
	UID, GID    uint32
	Groups      []uint32
}

// Procedure names a remote procedure.
type Procedure struct{ Program, Version, Number uint32 }

func encodeCallHeader(xid uint32, procedure Procedure, credential Credential) []byte {
	var body xdr.Encoder
	if credential.Flavor == AuthSys {
		body.PutUint32(credential.Stamp)
		body.PutString(credential.MachineName)
		body.PutUint32(credential.UID)
		body.PutUint32(credential.GID)
		body.PutUint32s(credential.Groups)
	}
	header := encodeWords(xid, messageCall, protocolVersion,
		procedure.Program, procedure.Version, procedure.Number, uint32(credential.Flavor))
	header.PutOpaque(body)
	header.PutUint32(uint32(AuthNone))
	header.PutOpaque(nil)
	return header
}

// callHeader is the part of a call between its message type and its arguments.
type callHeader struct {
	rpcVersion     uint32
	procedure      Procedure
	flavor         Flavor
	credentialBody []byte
}

func decodeCallHeader(decoder *xdr.Decoder) callHeader {
	header := callHeader{
		rpcVersion:     decoder.Uint32(),
		procedure:      Procedure{decoder.Uint32(), decoder.Uint32(), decoder.Uint32()},
		flavor:         Flavor(decoder.Uint32()),
		credentialBody: decoder.Opaque(maxAuthBodySize),
	}
	skipVerifier(decoder)
	return header
}

func skipVerifier(decoder *xdr.Decoder) {
	decoder.Uint32() // Flavor: none of the supported ones has a verifier to check.
	decoder.Opaque(maxAuthBodySize)
}

// decodeCredential returns false for a malformed or unsupported credential.
func (h callHeader) decodeCredential() (Credential, bool) {
	if h.flavor != AuthSys {
		return Credential{}, h.flavor == AuthNone
	}
	decoder := xdr.NewDecoder(h.credentialBody)
	credential := Credential{
		Flavor:      AuthSys,
		Stamp:       decoder.Uint32(),
		MachineName: decoder.String(maxMachineName),
		UID:         decoder.Uint32(),
		GID:         decoder.Uint32(),
		Groups:      decoder.Uint32s(),
	}
	return credential, decoder.Err() == nil && len(credential.Groups) <= maxGroupCount
}

func encodeAcceptedHeader(xid uint32, verifier string, status AcceptStatus) []byte {
	header := encodeWords(xid, messageReply, replyAccepted, uint32(AuthNone))
	header.PutString(verifier)
	header.PutUint32(uint32(status))
	return header
}

// decodeReply decodes the part of a reply that follows its message type.
func decodeReply(decoder *xdr.Decoder) (results []byte, err error) {
	if decoder.Uint32() != replyAccepted {
		return nil, fmt.Errorf("%w: reject_stat %d, detail %d", ErrDenied, decoder.Uint32(), decoder.Uint32())
	}
	skipVerifier(decoder)
	if status := AcceptStatus(decoder.Uint32()); status != acceptSuccess {
		return nil, status
	}
	return decoder.Remaining(), decoder.Err()
}

func encodeWords(words ...uint32) xdr.Encoder {
	const typicalHeaderSize = 64
	encoder := make(xdr.Encoder, 0, typicalHeaderSize)
	for _, word := range words {
		encoder.PutUint32(word)
	}
	return encoder
}
