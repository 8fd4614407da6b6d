package nfsd

import (
	"fmt"

	"github.com/buildbarn/go-xdr/pkg/protocols/nfsv4"

	"github.com/fencefs/fencefs/internal/metadata"
	"github.com/fencefs/fencefs/internal/metadata/codec"
	"github.com/fencefs/fencefs/internal/nfs"
	"github.com/fencefs/fencefs/internal/oncrpc"
	"github.com/fencefs/fencefs/internal/oncrpc/xdr"
)

// Limits of a channel.
const (
	maxSlotCount       = oncrpc.MaxConcurrentCalls / 2
	maxOperationCount  = 128
	maxCachedReplySize = 8 << 10
	// minMessageSize holds an RPC header and a lone SEQUENCE.
	minMessageSize = 88
)

// sessionParameters is the outcome of CREATE_SESSION. Its encoding is
// replicated in metadata.Session, after the byte parametersVersion.
type sessionParameters struct {
	Fore, Back     channelLimits
	HasBackChannel bool
	Callback       callbackTarget
}

const parametersVersion = 1

// channelLimits is channel_attrs4 without header padding and RDMA.
type channelLimits struct {
	MaxRequestSize, MaxResponseSize, MaxCachedSize uint32
	MaxOperations, SlotCount                       uint32
}

// callbackTarget says how to address a CB_COMPOUND.
type callbackTarget struct {
	Program, MinorVersion uint32
	Credential            oncrpc.Credential
}

func (p sessionParameters) encode() []byte { return codec.Append([]byte{parametersVersion}, &p) }

func decodeParameters(encoded []byte) (parameters sessionParameters, err error) {
	if len(encoded) == 0 || encoded[0] != parametersVersion {
		// The client answers by creating another session.
		return parameters, fmt.Errorf("%w: its parameters are not in format %d", metadata.ErrBadSession, parametersVersion)
	}
	_, err = codec.Decode(encoded[1:], &parameters)
	return parameters, err
}

func negotiateParameters(arguments *nfsv4.CreateSession4args, minorVersion uint32) (parameters sessionParameters, err error) {
	parameters = sessionParameters{
		Fore:           negotiateLimits(arguments.CsaForeChanAttrs),
		Back:           negotiateLimits(arguments.CsaBackChanAttrs),
		HasBackChannel: arguments.CsaFlags&nfsv4.CREATE_SESSION4_FLAG_CONN_BACK_CHAN != 0,
	}
	// The server need not use these two offers, but must not change them (RFC 8881 §18.36.3).
	parameters.Back.MaxOperations, parameters.Back.SlotCount = arguments.CsaBackChanAttrs.CaMaxoperations, arguments.CsaBackChanAttrs.CaMaxrequests
	if parameters.Fore.isTooSmall() || parameters.Back.isTooSmall() {
		return parameters, nfs.Error(nfsv4.NFS4ERR_TOOSMALL)
	}
	parameters.Callback, err = selectCallbackTarget(arguments.CsaCbProgram, arguments.CsaSecParms, minorVersion)
	return parameters, err
}

func negotiateLimits(offer nfsv4.ChannelAttrs4) channelLimits {
	return channelLimits{
		MaxRequestSize:  min(offer.CaMaxrequestsize, oncrpc.MaxRecordSize),
		MaxResponseSize: min(offer.CaMaxresponsesize, oncrpc.MaxRecordSize),
		MaxCachedSize:   min(offer.CaMaxresponsesizeCached, maxCachedReplySize),
		MaxOperations:   min(offer.CaMaxoperations, maxOperationCount),
		SlotCount:       min(offer.CaMaxrequests, maxSlotCount),
	}
}

func (l channelLimits) isTooSmall() bool {
	return min(l.MaxRequestSize, l.MaxResponseSize) < minMessageSize
}

func (l channelLimits) encode(encoder *xdr.Encoder) {
	const headerPadSize, rdmaAttributeCount = 0, 0
	for _, word := range []uint32{headerPadSize, l.MaxRequestSize, l.MaxResponseSize, l.MaxCachedSize, l.MaxOperations, l.SlotCount, rdmaAttributeCount} {
		encoder.PutUint32(word)
	}
}

// selectCallbackTarget picks the first supported credential that the client offers.
func selectCallbackTarget(program uint32, offers []nfsv4.CallbackSecParms4, minorVersion uint32) (callbackTarget, error) {
	target := callbackTarget{Program: program, MinorVersion: minorVersion}
	for _, offer := range offers {
		switch offer := offer.(type) {
		case *nfsv4.CallbackSecParms4_AUTH_NONE:
			return target, nil
		case *nfsv4.CallbackSecParms4_AUTH_SYS:
			system := offer.CbspSysCred
			target.Credential = oncrpc.Credential{
				Flavor: oncrpc.AuthSys, Stamp: system.Stamp, MachineName: system.Machinename, UID: system.Uid, GID: system.Gid, Groups: system.Gids,
			}
			return target, nil
		}
	}
	if len(offers) > 0 {
		return target, fmt.Errorf("RPCSEC_GSS handle: %w", metadata.ErrNotFound) // RFC 8881 §18.33.3.
	}
	return target, nil
}
