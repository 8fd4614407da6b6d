package nfsclient

import (
	"context"
	"unicode/utf8"

	"github.com/buildbarn/go-xdr/pkg/protocols/nfsv4"

	"github.com/fencefs/fencefs/internal/base"
	"github.com/fencefs/fencefs/internal/nfs"
	"github.com/fencefs/fencefs/internal/oncrpc"
	"github.com/fencefs/fencefs/internal/oncrpc/xdr"
)

// Recall is a CB_LAYOUTRECALL of part of one file.
type Recall struct {
	File    base.FileID
	Range   base.FileRange
	StateID StateID
}

// handleCallback serves CB_COMPOUND. It keeps no reply cache, because repeating a recall is harmless.
func (c *Connection) handleCallback(_ context.Context, request *oncrpc.Request) ([]byte, error) {
	if request.Procedure != nfs.CompoundProcedure {
		return nil, oncrpc.ErrProcedureUnavailable
	}
	arguments := results{Decoder: xdr.NewDecoder(request.Arguments)}
	tag := arguments.Opaque(nfsv4.NFS4_OPAQUE_LIMIT)
	if !utf8.Valid(tag) {
		arguments.Failf("tag is not UTF-8")
	}
	arguments.Fixed(8) // Minor version and callback_ident.
	operationCount := arguments.Count(4)

	var body xdr.Encoder
	status, resultCount := nfsv4.NFS4_OK, 0
	for ; resultCount < operationCount && status == nfsv4.NFS4_OK; resultCount++ {
		var result xdr.Encoder
		opcode := nfsv4.NfsCbOpnum4(arguments.Uint32())
		switch isFirst := resultCount == 0; { // RFC 8881 §19.2.3 and §20.9.3.
		case opcode < nfsv4.OP_CB_GETATTR || opcode > nfsv4.OP_CB_OFFLOAD:
			opcode, status = nfsv4.OP_CB_ILLEGAL, nfsv4.NFS4ERR_OP_ILLEGAL
		case opcode == nfsv4.OP_CB_SEQUENCE && isFirst:
			result = answerSequence(arguments)
		case opcode == nfsv4.OP_CB_SEQUENCE:
			status = nfsv4.NFS4ERR_SEQUENCE_POS
		case isFirst:
			status = nfsv4.NFS4ERR_OP_NOT_IN_SESSION
		case opcode == nfsv4.OP_CB_LAYOUTRECALL:
			status = c.handleRecall(arguments)
		default:
			status = nfsv4.NFS4ERR_NOTSUPP
		}
		body.PutUint32(uint32(opcode))
		body.PutUint32(uint32(status))
		body.PutFixed(result)
	}

	var reply xdr.Encoder
	reply.PutUint32(uint32(status))
	reply.PutOpaque(tag)
	reply.PutUint32(uint32(resultCount))
	reply.PutFixed(body)
	return reply, arguments.Err()
}

// answerSequence returns CB_SEQUENCE4resok. It ignores the referring calls:
// the Handler finishes its own calls on a file before it acts on a recall.
func answerSequence(arguments results) (result xdr.Encoder) {
	const referringCallSize = 8
	result.PutFixed(arguments.Fixed(nfsv4.NFS4_SESSIONID_SIZE + 8)) // Session, sequence and slot ids.
	result.PutUint32(backSlotCount - 1)
	result.PutUint32(backSlotCount - 1)
	arguments.Fixed(8) // Highest slot id and csa_cachethis.
	for range arguments.Count(nfsv4.NFS4_SESSIONID_SIZE) {
		arguments.Fixed(nfsv4.NFS4_SESSIONID_SIZE)
		arguments.Fixed(arguments.Count(referringCallSize) * referringCallSize)
	}
	return result
}

func (c *Connection) handleRecall(arguments results) nfsv4.Nfsstat4 {
	arguments.Fixed(12) // Layout type, I/O mode and clora_changed.
	if nfsv4.LayoutrecallType4(arguments.Uint32()) != nfsv4.LAYOUTRECALL4_FILE {
		return nfsv4.NFS4ERR_NOTSUPP
	}
	file, err := nfs.DecodeFilehandle(arguments.Opaque(nfsv4.NFS4_FHSIZE))
	recall := Recall{file, arguments.decodeRange(), arguments.decodeStateID()}
	if err != nil || arguments.Err() != nil {
		return nfsv4.NFS4ERR_BADHANDLE
	}
	c.config.Handler.RecallLayout(recall)
	return nfsv4.NFS4_OK
}
