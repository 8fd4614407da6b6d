package nfsd

import (
	"encoding/binary"
	"errors"
	"slices"
	"unicode/utf8"

	"github.com/buildbarn/go-xdr/pkg/protocols/nfsv4"

	"github.com/fencefs/fencefs/internal/base"
	"github.com/fencefs/fencefs/internal/metadata"
	"github.com/fencefs/fencefs/internal/nfs"
	"github.com/fencefs/fencefs/internal/oncrpc"
	"github.com/fencefs/fencefs/internal/oncrpc/xdr"
	"github.com/fencefs/fencefs/internal/pki"
	"github.com/fencefs/fencefs/internal/server/coordinator"
)

const (
	wordSize           = 4
	rpcReplyHeaderSize = 6 * wordSize
	resultHeaderSize   = 2 * wordSize // The opcode and the status.
	sequenceResultSize = nfsv4.NFS4_SESSIONID_SIZE + 5*wordSize
)

// compound is the execution of one COMPOUND procedure (RFC 8881 §16.2).
// Operations are decoded one at a time, as they run, and append their results
// to the reply, so a request costs little more memory than its two messages.
//
// Operations read the leader's local state, which holds every change that any
// client has seen, provided that this server is still the leader. A committed
// proposal proves that; a compound without one ends with a single read barrier
// (safety rule 5). If the proof fails, or the outcome of a proposal is unknown,
// no status would be truthful, and any reply would let the client reuse the
// slot. The compound is then abandoned and its connection closed. The client
// retransmits it, and the stored results of its commands keep the next leader
// from applying them twice.
type compound struct {
	*term
	peer      Peer
	user      user
	request   *oncrpc.Request
	arguments *xdr.Decoder
	results   xdr.Encoder

	minorVersion   uint32
	operationCount uint32
	resultCount    uint32 // Includes the operation that is running.
	countOffset    int    // Of resultCount in results.
	// encodedOperations is the part of the request that follows operationCount.
	encodedOperations []byte

	// Set by SEQUENCE.
	session     *session
	slot        *slot
	sequence    *nfsv4.Sequence4args
	client      metadata.Client
	cachedReply []byte // Not nil for a retransmission.

	current, saved fileContext
	// describedFiles lists the files whose extents or layouts the reply describes (safety rule 15).
	describedFiles []base.FileID
	// refusableResult is the first that a rejection by the archive replaces. With needsArchive, the reply waits instead.
	refusableResult *resultPosition
	needsArchive    bool
	// needsWriteLayout is set by a native client's empty TEST_STATEID: see package companion.
	needsWriteLayout bool
	// replayKey is set by a native client's TEST_STATEID of a key: see package companion.
	replayKey base.Key
	// receipts is set by a native client's LAYOUTSTATS, for the LAYOUTRETURN that follows.
	receipts metadata.RecordReceipts
}

// fileContext is a filehandle, 0 if unset, and the stateid that goes with it (RFC 8881 §16.2.3.1).
type fileContext struct {
	file    base.FileID
	stateID metadata.StateID
}

// runCompound returns the encoded COMPOUND4res for request, or an error that
// wraps xdr.ErrMalformed or, if it is abandoned, coordinator.ErrTermEnded.
func (t *term) runCompound(peer Peer, request *oncrpc.Request) ([]byte, error) {
	t.coordinator.Pacer.AddTask()
	defer t.coordinator.Pacer.RemoveTask()
	t.coordinator.Pacer.WaitForTurn()
	c := &compound{
		term: t, peer: peer, user: identifyUser(peer, request.Credential),
		request: request, arguments: xdr.NewDecoder(request.Arguments), results: make(xdr.Encoder, 0, 256),
	}
	mark := t.coordinator.BeginRead()
	reply, err := c.run()
	if err == nil {
		reply, err = c.confirmReply(mark, reply)
		if err != nil {
			reply, err = nil, errors.Join(coordinator.ErrTermEnded, err)
		}
	}
	if c.slot != nil {
		if c.slot.holdsLease {
			c.coordinator.RenewLease(c.client.ID)
		}
		c.session.releaseSlot(c.slot, c.buildCacheEntry(reply))
	}
	return reply, err
}

// buildCacheEntry returns the answer to a retransmission: a copy of reply or, if
// that is too large, NFS4ERR_RETRY_UNCACHED_REP from the operation after
// SEQUENCE. Running the request again could repeat a write (RFC 8881 §2.10.6.1.3).
func (c *compound) buildCacheEntry(reply []byte) []byte {
	if len(reply) <= maxCachedReplySize || c.sequence.SaCachethis {
		return slices.Clone(reply) // Its capacity may be that of a large READ.
	}
	secondResultOffset := c.countOffset + wordSize + resultHeaderSize + sequenceResultSize
	entry := xdr.Encoder(slices.Clone(reply[:secondResultOffset+wordSize]))
	entry.PutUint32(uint32(nfsv4.NFS4ERR_RETRY_UNCACHED_REP))
	binary.BigEndian.PutUint32(entry, uint32(nfsv4.NFS4ERR_RETRY_UNCACHED_REP))
	binary.BigEndian.PutUint32(entry[c.countOffset:], 2)
	return entry
}

func (c *compound) run() ([]byte, error) {
	tag := c.arguments.Opaque(nfsv4.NFS4_OPAQUE_LIMIT)
	c.minorVersion, c.operationCount = c.arguments.Uint32(), c.arguments.Uint32()
	if err := c.arguments.Err(); err != nil {
		return nil, err
	}
	c.encodedOperations = c.arguments.Remaining()
	statusOffset := c.reserveWord()
	c.results.PutOpaque(tag)
	c.countOffset = c.reserveWord()

	status := nfsv4.NFS4_OK
	if c.minorVersion != 1 && c.minorVersion != 2 {
		status = nfsv4.NFS4ERR_MINOR_VERS_MISMATCH
	} else if !utf8.Valid(tag) {
		status = nfsv4.NFS4ERR_INVAL
	}
	for status == nfsv4.NFS4_OK && c.resultCount < c.operationCount {
		var err error
		if status, err = c.runNextOperation(); err != nil || c.cachedReply != nil {
			return c.cachedReply, err
		}
	}
	c.fillWord(statusOffset, uint32(status))
	c.fillWord(c.countOffset, c.resultCount)
	return c.results, nil
}

func (c *compound) runNextOperation() (nfsv4.Nfsstat4, error) {
	opcode := nfsv4.NfsOpnum4(c.arguments.Uint32())
	if !isDefined(opcode, c.minorVersion) {
		opcode = nfsv4.OP_ILLEGAL
	}
	statusOffset := c.beginResult(opcode)
	err := c.request.ReserveReply(len(c.results)) // Many small results make a large reply too.
	if err == nil {
		err = c.dispatch(opcode)
	}
	if err == nil && c.slot != nil {
		c.recordDescribedFile(resultPosition{opcode, statusOffset, c.resultCount})
		err = c.checkReplySize(0)
	}
	if err != nil && (errors.Is(err, coordinator.ErrTermEnded) || c.coordinator.Context().Err() != nil) {
		return 0, coordinator.ErrTermEnded
	}
	status := getStatus(err)
	if errors.Is(err, metadata.ErrQuarantined) && c.client.Host == pki.AdminIdentity.Name {
		status = nfsv4.NFS4ERR_IO // The operator's tools must not wait for the operator.
	}
	if err != nil && c.mayHaveChangedFiles(err) {
		status = nfsv4.NFS4ERR_IO // Linux would repeat the request after NFS4ERR_BADSESSION or NFS4ERR_DELAY.
	}
	if err != nil {
		c.results = c.results[:statusOffset]
		c.results.PutUint32(uint32(status))
		c.encodeFailure(opcode, status, err)
	}
	c.recordOutcome(opcode, status, err)
	return status, nil
}

// beginResult appends the head of a successful result and returns the offset of its status.
func (c *compound) beginResult(opcode nfsv4.NfsOpnum4) int {
	c.resultCount++
	c.results.PutUint32(uint32(opcode))
	return c.reserveWord()
}

// encodeFailure appends the body of the few results that have one on failure.
func (c *compound) encodeFailure(opcode nfsv4.NfsOpnum4, status nfsv4.Nfsstat4, err error) {
	var denied *metadata.LockDeniedError
	var tooSmall deviceBufferError
	switch {
	case opcode == nfsv4.OP_SETATTR:
		c.results.PutUint32s(nil) // attrsset
	case opcode == nfsv4.OP_LAYOUTGET && status == nfsv4.NFS4ERR_LAYOUTTRYLATER:
		c.results.PutBool(false) // logr_will_signal_layout_avail
	case errors.As(err, &denied):
		c.encodeDeniedLock(denied.Lock)
	case errors.As(err, &tooSmall):
		c.results.PutUint32(tooSmall.requiredSize)
	}
}

// checkReplySize fails if the results and extraSize more bytes exceed the session's limits (RFC 8881 §2.10.6.4).
func (c *compound) checkReplySize(extraSize int) error {
	switch size := uint32(rpcReplyHeaderSize + len(c.results) + extraSize); {
	case size > c.session.fore.MaxResponseSize:
		return nfs.Error(nfsv4.NFS4ERR_REP_TOO_BIG)
	case c.sequence.SaCachethis && size > c.session.fore.MaxCachedSize:
		return nfs.Error(nfsv4.NFS4ERR_REP_TOO_BIG_TO_CACHE)
	default:
		return nil
	}
}

func (c *compound) reserveWord() (offset int) {
	c.results.PutUint32(0)
	return len(c.results) - wordSize
}

func (c *compound) fillWord(offset int, value uint32) {
	binary.BigEndian.PutUint32(c.results[offset:], value)
}

// getRequestID identifies the running operation. It is zero outside a session.
func (c *compound) getRequestID() metadata.RequestID {
	if c.slot == nil {
		return metadata.RequestID{}
	}
	return metadata.RequestID{
		Session: c.session.id, Slot: c.sequence.SaSlotid, Sequence: c.sequence.SaSequenceid, OperationIndex: c.resultCount - 1,
	}
}

// viewCurrentFile calls inspect with the file of the current filehandle.
func (c *compound) viewCurrentFile(inspect func(*metadata.State, metadata.File) error) error {
	return c.view(func(state *metadata.State) error {
		file, err := state.GetFile(c.current.file)
		if err != nil {
			return err
		}
		return inspect(state, file)
	})
}

// propose replicates command on behalf of the running operation.
func propose[R any](c *compound, command metadata.Command[R]) (R, error) {
	result, err := coordinator.Propose(c.coordinator, c.getRequestID(), command)
	return result, err
}

// proposeChecked is propose after prepare, which checks permissions and may
// complete *command. An operation that an earlier leader has applied skips
// prepare, which could fail on the operation's own effects.
func proposeChecked[C metadata.Command[R], R any](c *compound, command *C, prepare func(*metadata.State) error) (result R, err error) {
	var isApplied bool
	err = c.view(func(state *metadata.State) error {
		if result, isApplied = metadata.FindResult(state, c.getRequestID(), *command); isApplied {
			return nil
		}
		return prepare(state)
	})
	if err != nil || isApplied {
		return result, err
	}
	return propose(c, *command)
}
