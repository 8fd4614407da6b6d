package nfsd

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/buildbarn/go-xdr/pkg/protocols/nfsv4"

	"github.com/fencefs/fencefs/internal/metadata"
	"github.com/fencefs/fencefs/internal/nfs"
	"github.com/fencefs/fencefs/internal/oncrpc"
	"github.com/fencefs/fencefs/internal/oncrpc/xdr"
	"github.com/fencefs/fencefs/internal/server/coordinator"
)

// callbackTimeout ends a callback on a silent connection, so that the next attempt can use another.
const callbackTimeout = time.Second

// referringCallWait is a lower bound of the 500 ms for which Linux holds a callback that refers to a pending request.
const referringCallWait = 400 * time.Millisecond

// errMayPrecedeReply accompanies the error status of a callback with referring calls that took referringCallWait.
// After its wait, Linux runs the callback although a reply is still missing.
var errMayPrecedeReply = errors.New("client may not have the reply to a referring call")

var errNoBackChannel = fmt.Errorf("%w: client has no usable back channel", coordinator.ErrNotDelivered)

// backChannel sends the callbacks of one session (RFC 8881 §2.10.3.1).
type backChannel struct {
	sessionID   metadata.SessionID
	limits      channelLimits
	isRequested bool // By CREATE_SESSION.
	freeSlots   chan *callbackSlot

	target atomic.Pointer[callbackTarget]

	mutex sync.Mutex
	// conns is in ascending order of preference. The one bound last need not be
	// live, because a request from a connection that the client has abandoned can run late.
	conns []*oncrpc.Conn
	// foreConns are the connections that the client has bound to the fore channel only.
	foreConns []*oncrpc.Conn
}

// callbackSlot belongs to the callback that took it from freeSlots.
type callbackSlot struct {
	index        uint32
	nextSequence uint32
	// isInDoubt means that a callback with nextSequence went unanswered. The
	// client may answer the next one with the cached reply to that callback.
	isInDoubt bool
}

func newBackChannel(id metadata.SessionID, parameters sessionParameters) *backChannel {
	channel := &backChannel{
		sessionID: id, limits: parameters.Back, isRequested: parameters.HasBackChannel,
		freeSlots: make(chan *callbackSlot, min(parameters.Back.SlotCount, maxSlotCount)),
	}
	channel.target.Store(&parameters.Callback)
	for index := range uint32(cap(channel.freeSlots)) {
		channel.freeSlots <- &callbackSlot{index: index, nextSequence: 1}
	}
	return channel
}

func (b *backChannel) bind(conn *oncrpc.Conn) {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	b.conns = appendConnection(b.conns, conn)
}

func (b *backChannel) excludeConnection(conn *oncrpc.Conn) {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	b.foreConns = appendConnection(b.foreConns, conn)
}

// appendConnection moves conn to the end of conns, and removes the closed ones.
func appendConnection(conns []*oncrpc.Conn, conn *oncrpc.Conn) []*oncrpc.Conn {
	return append(slices.DeleteFunc(conns, func(bound *oncrpc.Conn) bool { return bound == conn || bound.Err() != nil }), conn)
}

// isUnassigned reports whether the client has bound conn to neither channel.
func (b *backChannel) isUnassigned(conn *oncrpc.Conn) bool {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	return !slices.Contains(b.conns, conn) && !slices.Contains(b.foreConns, conn)
}

func (b *backChannel) isBound(conn *oncrpc.Conn) bool {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	return slices.Contains(b.conns, conn)
}

// demote gives the next callback to another connection than conn, if there is one.
func (b *backChannel) demote(conn *oncrpc.Conn) {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	if index := slices.Index(b.conns, conn); index > 0 {
		b.conns = slices.Insert(slices.Delete(b.conns, index, index+1), 0, conn)
	}
}

// findConnection returns the preferred open connection, or nil.
func (b *backChannel) findConnection() *oncrpc.Conn {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	for _, conn := range slices.Backward(b.conns) {
		if conn.Err() == nil {
			return conn
		}
	}
	return nil
}

func (b *backChannel) isConnected() bool { return b.findConnection() != nil }

// call sends CB_SEQUENCE and an idempotent operation, and returns the client's status as an error.
func (b *backChannel) call(ctx context.Context, referringCalls []nfsv4.ReferringCallList4, callback nfsv4.NfsCbArgop4) error {
	var taken *callbackSlot
	select {
	case taken = <-b.freeSlots:
		defer func() { b.freeSlots <- taken }()
	case <-ctx.Done():
		return context.Cause(ctx)
	}
	for {
		sequence := &nfsv4.NfsCbArgop4_OP_CB_SEQUENCE{Opcbsequence: nfsv4.CbSequence4args{
			CsaSessionid: b.sessionID, CsaSequenceid: taken.nextSequence, CsaSlotid: taken.index,
			CsaHighestSlotid: uint32(cap(b.freeSlots) - 1), CsaReferringCallLists: referringCalls,
		}}
		startTime := time.Now()
		status, resultCount, err := b.send(ctx, sequence, callback)
		if err != nil {
			taken.isInDoubt = true
			return errors.Join(coordinator.ErrNotDelivered, err)
		}
		if resultCount < 2 && status != nfsv4.NFS4ERR_RETRY_UNCACHED_REP && status != nfsv4.NFS4ERR_SEQ_FALSE_RETRY {
			return errors.Join(coordinator.ErrNotDelivered, nfs.Error(status)) // A failed CB_SEQUENCE does not advance the slot.
		}
		taken.nextSequence++
		switch {
		case taken.isInDoubt:
			taken.isInDoubt = false
		case status != nfsv4.NFS4_OK && len(referringCalls) > 0 && time.Since(startTime) >= referringCallWait:
			return errors.Join(errMayPrecedeReply, nfs.Error(status))
		default:
			return nfs.CheckStatus(status)
		}
	}
}

// send runs a CB_COMPOUND. Its status is that of its last result, so the results are not decoded.
func (b *backChannel) send(ctx context.Context, callbacks ...nfsv4.NfsCbArgop4) (status nfsv4.Nfsstat4, resultCount uint32, err error) {
	conn := b.findConnection()
	if conn == nil {
		return 0, 0, errNoBackChannel
	}
	target := b.target.Load()
	arguments, err := nfs.Marshal(&nfsv4.CbCompound4args{Minorversion: target.MinorVersion, Argarray: callbacks})
	if err != nil {
		return 0, 0, err
	}
	procedure := oncrpc.Procedure{Program: target.Program, Version: nfs.CallbackProgramVersion, Number: nfs.CompoundProcedure}
	ctx, cancel := context.WithTimeout(ctx, callbackTimeout)
	defer cancel()
	reply, err := conn.CallAs(ctx, target.Credential, procedure, arguments)
	if err != nil {
		if errors.Is(err, context.DeadlineExceeded) {
			b.demote(conn)
		}
		return 0, 0, err
	}
	decoder := xdr.NewDecoder(reply)
	status = nfsv4.Nfsstat4(decoder.Uint32())
	decoder.Opaque(nfsv4.NFS4_OPAQUE_LIMIT) // Tag.
	return status, decoder.Uint32(), decoder.Err()
}
