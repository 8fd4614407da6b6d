package nfsclient

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"sync/atomic"
	"time"

	"github.com/buildbarn/go-xdr/pkg/protocols/nfsv4"

	"github.com/fencefs/fencefs/internal/base"
	"github.com/fencefs/fencefs/internal/nfs"
	"github.com/fencefs/fencefs/internal/nfs/companion"
	"github.com/fencefs/fencefs/internal/oncrpc"
	"github.com/fencefs/fencefs/internal/wait"
)

const (
	backSlotCount     = 64
	maxOperationCount = 64
	maxCachedSize     = 2 << 10
	maxCallbackSize   = 4 << 10
	// retransmitDelay is the pause while the server still runs an earlier copy of a request.
	retransmitDelay = 10 * time.Millisecond
)

// ErrSessionExpired means that the server has discarded the session and its client id.
var ErrSessionExpired = errors.New("NFS session expired")

// ErrOwnerInUse means that a client with the same host name and Config.Owner answers on another machine.
var ErrOwnerInUse = errors.New("another machine answers under this host's name; stop it, or give this one a name and credentials of its own")

// Session is one client id with its session. Servers replicate both, so a
// request keeps its slot and sequence id across a failover and runs once.
type Session struct {
	ClientID base.ClientID
	// Companion calls the companion program on the leader.
	Companion companion.Client

	connection        *Connection
	id                []byte
	maxOperationCount int
	slots             *slotTable
	delayed           delayedRequests
	boundTransport    atomic.Pointer[oncrpc.Conn]
	isExpired         atomic.Bool
}

// GetSession returns the current session. If there is none or it has expired,
// GetSession starts a new incarnation of the client owner, whereupon the server
// fences the previous one. Calls must not overlap.
func (c *Connection) GetSession(ctx context.Context) (*Session, error) {
	if current := c.session.Load(); current != nil && !current.IsExpired() {
		return current, nil
	}
	s := &Session{connection: c, Companion: newCompanionClient(c.call), delayed: delayedRequests{counts: map[base.FileID]int{}}}
	sequence, err := s.exchangeID(ctx)
	if err != nil {
		return nil, fmt.Errorf("EXCHANGE_ID: %w", err)
	}
	if err := s.create(ctx, sequence); err != nil {
		return nil, fmt.Errorf("CREATE_SESSION: %w", err)
	}
	request := newSessionCompound(nfsv4.OP_RECLAIM_COMPLETE)
	request.PutBool(false) // rca_one_fs
	if _, err := s.execute(ctx, request); err != nil && !HasStatus(err, nfsv4.NFS4ERR_COMPLETE_ALREADY) {
		return nil, fmt.Errorf("RECLAIM_COMPLETE: %w", err)
	}
	c.session.Store(s)
	return s, nil
}

func (s *Session) exchangeID(ctx context.Context) (sequence uint32, err error) {
	verifier, err := nfs.NewClientVerifier()
	if err != nil {
		return 0, err
	}
	request := newCompound(nfsv4.OP_EXCHANGE_ID)
	request.PutFixed(verifier[:])
	request.PutString(s.connection.config.Owner)
	request.PutUint32(nfsv4.EXCHGID4_FLAG_USE_PNFS_MDS)
	request.PutUint32(uint32(nfsv4.SP4_NONE))
	request.PutUint32(0) // No implementation id.
	reply, err := request.send(ctx, s.connection.call)
	if HasStatus(err, nfsv4.NFS4ERR_CLID_INUSE) {
		return 0, ErrOwnerInUse
	} else if err != nil {
		return 0, err
	}
	reply.startResult(nfsv4.OP_EXCHANGE_ID)
	s.ClientID = base.ClientID(reply.Uint64())
	return reply.Uint32(), reply.Err()
}

func (s *Session) create(ctx context.Context, sequence uint32) error {
	request := newCompound(nfsv4.OP_CREATE_SESSION)
	request.PutUint64(uint64(s.ClientID))
	request.PutUint32(sequence)
	request.PutUint32(nfsv4.CREATE_SESSION4_FLAG_CONN_BACK_CHAN)
	request.putChannelAttributes(oncrpc.MaxRecordSize, foreSlotCount)
	request.putChannelAttributes(maxCallbackSize, backSlotCount)
	request.PutUint32(nfs.CallbackProgramNumber)
	request.PutUint32s([]uint32{uint32(oncrpc.AuthNone)})
	reply, err := request.send(ctx, s.connection.call)
	if HasStatus(err, nfsv4.NFS4ERR_STALE_CLIENTID) { // The unconfirmed id expired or was replaced (RFC 8881 §18.35.4).
		return fmt.Errorf("%w: %w", ErrSessionExpired, err)
	} else if err != nil {
		return err
	}
	reply.startResult(nfsv4.OP_CREATE_SESSION)
	s.id = reply.Fixed(nfsv4.NFS4_SESSIONID_SIZE)
	reply.Fixed(6 * 4) // Sequence, flags, and the fore channel's four sizes.
	s.maxOperationCount = int(reply.Uint32())
	s.slots = newSlotTable(min(reply.Uint32(), foreSlotCount))
	return reply.Err()
}

// putChannelAttributes appends channel_attrs4 without header padding or RDMA.
func (c *compound) putChannelAttributes(messageSize, slotCount uint32) {
	for _, value := range []uint32{0, messageSize, messageSize, maxCachedSize, maxOperationCount, slotCount, 0} {
		c.PutUint32(value)
	}
}

// bindTransport makes transport carry both channels of the session, unless it already does.
func (s *Session) bindTransport(ctx context.Context, transport *oncrpc.Conn) error {
	if s.boundTransport.Load() == transport {
		return nil
	}
	request := newCompound(nfsv4.OP_BIND_CONN_TO_SESSION)
	request.PutFixed(s.id)
	request.PutUint32(uint32(nfsv4.CDFC4_BACK_OR_BOTH))
	request.PutBool(false) // No RDMA.
	if _, err := request.send(ctx, transport.Call); HasStatus(err, nfsv4.NFS4ERR_BADSESSION) {
		s.expire()
	} else if err != nil {
		return fmt.Errorf("BIND_CONN_TO_SESSION: %w", err)
	}
	s.boundTransport.Store(transport)
	return nil
}

// expire records that the server has discarded the client id, and with it the key.
func (s *Session) expire() {
	if handler := s.connection.config.Handler; !s.isExpired.Swap(true) {
		key, _ := handler.DescribeKey()
		handler.RevokeKey(key, ErrSessionExpired)
	}
}

// IsExpired reports whether the session has to be replaced.
func (s *Session) IsExpired() bool { return s.isExpired.Load() }

// Destroy ends the session and its client id, which must hold no open or layout.
func (s *Session) Destroy(ctx context.Context) error {
	s.isExpired.Store(true)
	request := newCompound(nfsv4.OP_DESTROY_SESSION)
	request.PutFixed(s.id)
	if _, err := request.send(ctx, s.connection.call); err != nil && !HasStatus(err, nfsv4.NFS4ERR_BADSESSION) {
		return fmt.Errorf("DESTROY_SESSION: %w", err)
	}
	request = newCompound(nfsv4.OP_DESTROY_CLIENTID)
	request.PutUint64(uint64(s.ClientID))
	if _, err := request.send(ctx, s.connection.call); err != nil && !HasStatus(err, nfsv4.NFS4ERR_STALE_CLIENTID) {
		return fmt.Errorf("DESTROY_CLIENTID: %w", err)
	}
	return nil
}

// execute runs a session compound. The results start after those of SEQUENCE
// and of the second operation, which must have no body.
func (s *Session) execute(ctx context.Context, request *compound) (results, error) {
	slot, err := s.slots.acquire(ctx, request)
	if err != nil {
		return results{}, err
	}
	return s.executeOnSlot(ctx, slot, request)
}

func (s *Session) executeOnSlot(ctx context.Context, slot slot, request *compound) (results, error) {
	for {
		s.fillSequence(slot, request)
		sent := slot
		reply, err := request.send(ctx, s.connection.call)
		if reply.count > 1 { // SEQUENCE succeeded.
			slot.sequence++
		}
		switch {
		case err == nil:
			reply.Fixed(resultHeaderSize + sequenceResultSize + resultHeaderSize)
		case reply.Decoder == nil && ctx.Err() != nil && s.connection.lifetime.Err() == nil:
			// The slot cannot be reused until this request has been answered.
			go s.executeOnSlot(s.connection.lifetime, slot, request.clone()) //nolint:errcheck // The caller has left.
			return reply, err
		case HasStatus(err, nfsv4.NFS4ERR_RETRY_UNCACHED_REP), reply.count <= 1 && HasStatus(err, nfsv4.NFS4ERR_DELAY):
			wait.Sleep(ctx, retransmitDelay)
			request = request.clone()
			continue
		case HasStatus(err, nfsv4.NFS4ERR_BADSESSION, nfsv4.NFS4ERR_DEADSESSION, nfsv4.NFS4ERR_STALE_CLIENTID, nfsv4.NFS4ERR_SEQ_MISORDERED):
			s.expire()
			slot.sequence++ // The next request must not be taken for this one by fetchOutcome.
			err = fmt.Errorf("%w: %w", ErrSessionExpired, err)
		case reply.count > 1 && !HasStatus(err, nfsv4.NFS4ERR_DELAY): // The slot's next request deletes the server's record.
			err = s.addRemainder(ctx, sent, request, err)
		}
		s.slots.release(slot)
		if HasStatus(err, nfsv4.NFS4ERR_DELAY, nfsv4.NFS4ERR_LAYOUTTRYLATER) {
			s.delayed.waitBeforeRetry(ctx, request.file)
		}
		return reply, err
	}
}

// fillSequence overwrites the arguments of the SEQUENCE that starts request.
func (s *Session) fillSequence(slot slot, request *compound) {
	arguments := request.Encoder[sequenceOffset:sequenceOffset]
	arguments.PutFixed(s.id)
	arguments.PutUint32(slot.sequence)
	arguments.PutUint32(slot.id)
	arguments.PutUint32(s.slots.count - 1)
	arguments.PutBool(request.isCached)
}

// clone copies a request that a failed transport may still be reading.
func (c *compound) clone() *compound {
	copied := *c
	copied.Encoder = slices.Clone(c.Encoder)
	return &copied
}

// HasStatus reports whether err is one of the given NFS statuses.
func HasStatus(err error, statuses ...nfsv4.Nfsstat4) bool {
	status, ok := errors.AsType[nfs.Error](err)
	return ok && slices.Contains(statuses, nfsv4.Nfsstat4(status))
}
