package nfsd

import (
	"cmp"
	"fmt"
	"slices"

	"github.com/buildbarn/go-xdr/pkg/protocols/nfsv4"

	"github.com/fencefs/fencefs/internal/base"
	"github.com/fencefs/fencefs/internal/metadata"
	"github.com/fencefs/fencefs/internal/nfs"
)

const validSessionFlags = nfsv4.CREATE_SESSION4_FLAG_PERSIST | nfsv4.CREATE_SESSION4_FLAG_CONN_BACK_CHAN |
	nfsv4.CREATE_SESSION4_FLAG_CONN_RDMA

// createSession is CREATE_SESSION (RFC 8881 §18.36).
func (c *compound) createSession(arguments *nfsv4.CreateSession4args) error {
	if arguments.CsaFlags&^validSessionFlags != 0 {
		return fmt.Errorf("%w: session flags %#x", metadata.ErrInvalid, arguments.CsaFlags)
	}
	parameters, err := negotiateParameters(arguments, c.minorVersion)
	if err != nil {
		return err
	}
	parameters.Fore.SlotCount = min(parameters.Fore.SlotCount, c.getSlotAllowance())
	command := metadata.CreateSession{
		Client: base.ClientID(arguments.CsaClientid), Host: c.peer.Host, Principal: c.user.getPrincipal(),
		Sequence: arguments.CsaSequence, SlotCount: parameters.Fore.SlotCount, Parameters: parameters.encode(),
	}
	record, err := proposeChecked(c, &command, func(state *metadata.State) error {
		_, err := c.getOwnClient(state, command.Client)
		return err
	})
	if err != nil {
		return err
	}
	c.coordinator.RenewLease(command.Client)
	// The reply to a retransmission repeats the parameters of the original.
	created, err := c.loadSession(record, false)
	if err != nil {
		return err
	}
	var flags uint32
	if created.backChannel.isRequested {
		flags = nfsv4.CREATE_SESSION4_FLAG_CONN_BACK_CHAN
		created.backChannel.bind(c.request.Conn)
	}
	c.results.PutFixed(record.ID[:])
	c.results.PutUint32(arguments.CsaSequence)
	c.results.PutUint32(flags)
	created.fore.encode(&c.results)
	created.backChannel.limits.encode(&c.results)
	return nil
}

// getSlotAllowance returns the most slots that a new session of the sender gets. It
// shrinks at half of the host's limit, so that many clients can share the other half.
func (c *compound) getSlotAllowance() uint32 {
	const reducedSlotCount = 16
	var usage, limit int64
	c.coordinator.View(func(state *metadata.State) {
		usage, limit = state.GetHostUsage(c.peer.Host, metadata.ResourceSlots), metadata.ResourceSlots.Limit()
		if state.IsAtClusterLimit(metadata.ResourceSlots) {
			limit = metadata.ResourceSlots.GetReducedLimit()
		}
	})
	if usage >= limit/2 {
		return reducedSlotCount
	}
	return maxSlotCount
}

// findOwnSession returns a session of the sender's host, and its client.
func (c *compound) findOwnSession(id metadata.SessionID) (*session, metadata.Client, error) {
	var record metadata.Session
	var client metadata.Client
	err := c.view(func(state *metadata.State) (err error) {
		if client, err = c.getOwnClient(state, id.Client()); err != nil {
			return metadata.ErrBadSession
		}
		record, err = state.GetSession(id)
		return err
	})
	if err != nil {
		return nil, client, err
	}
	found, err := c.loadSession(record, true)
	return found, client, err
}

// beginSequence is SEQUENCE (RFC 8881 §18.46).
func (c *compound) beginSequence(arguments *nfsv4.Sequence4args) (err error) {
	if c.resultCount > 1 {
		return nfs.Error(nfsv4.NFS4ERR_SEQUENCE_POS)
	}
	c.sequence = arguments
	if c.session, c.client, err = c.findOwnSession(arguments.SaSessionid); err != nil {
		return err
	}
	// A SEQUENCE that fails changes neither the slot nor the lease (RFC 8881 §18.46.3).
	if err := cmp.Or(c.checkRequest(), c.checkReplySize(sequenceResultSize)); err != nil {
		return err
	}
	// A native client renews its lease by heartbeat. If it dies, its queued requests must not delay its fence.
	request := slot{sequence: arguments.SaSequenceid, highestIndex: arguments.SaHighestSlotid, uid: c.user.uid, operationCount: c.operationCount, holdsLease: c.client.Stock}
	if c.slot, c.cachedReply, err = c.session.acquireSlot(arguments.SaSlotid, request); err != nil {
		return err
	}
	c.coordinator.RenewLease(c.client.ID)
	if c.slot != nil && arguments.SaSequenceid%metadata.SlotLogInterval == 0 {
		_, _ = propose(c, metadata.AdvanceSlot{}) // A later one suffices. The end of the term abandons the compound.
	}
	highestSlot := c.session.fore.SlotCount - 1
	result := nfsv4.Sequence4resok{
		SrSessionid: arguments.SaSessionid, SrSequenceid: arguments.SaSequenceid, SrSlotid: arguments.SaSlotid,
		SrHighestSlotid: highestSlot, SrTargetHighestSlotid: highestSlot, SrStatusFlags: c.getStatusFlags(),
	}
	_, err = result.WriteTo(&c.results)
	return err
}

// checkRequest enforces the session's limits, and rejects a request older than
// one that an earlier leader applied.
func (c *compound) checkRequest() error {
	switch limits := c.session.fore; {
	case c.sequence.SaSlotid >= limits.SlotCount:
		return nfs.Error(nfsv4.NFS4ERR_BADSLOT)
	case c.operationCount > limits.MaxOperations:
		return nfs.Error(nfsv4.NFS4ERR_TOO_MANY_OPS)
	case c.request.RecordSize > int(limits.MaxRequestSize):
		return nfs.Error(nfsv4.NFS4ERR_REQ_TOO_BIG)
	case !c.session.isInherited:
		return nil
	}
	return c.view(func(state *metadata.State) error {
		applied, found := state.GetSlotSequence(c.session.id, c.sequence.SaSlotid)
		if found && state.IsSequenceOutdated(c.sequence.SaSequenceid, applied) {
			return metadata.ErrMisordered
		}
		return nil
	})
}

// getStatusFlags returns sr_status_flags. A new leader does not know the
// sequence numbers of an inherited back channel. A native client ignores them;
// a stock client replaces the session, and keeps its opens, locks and layouts.
//
// Linux binds a new connection only when it is told to. Its old one may look open
// indefinitely, if the machine at the mount address has failed.
func (c *compound) getStatusFlags() uint32 {
	switch channel := c.session.backChannel; {
	case !channel.isRequested:
		return 0
	case c.session.isInherited && c.client.Stock:
		return nfsv4.SEQ4_STATUS_BACKCHANNEL_FAULT
	case channel.isConnected() && (!c.client.Stock || !channel.isUnassigned(c.request.Conn)):
		return 0
	case findCallbackSession(slices.DeleteFunc(c.listLoadedSessions(c.client.ID), func(other *session) bool { return other == c.session })) != nil:
		return nfsv4.SEQ4_STATUS_CB_PATH_DOWN_SESSION
	default:
		return nfsv4.SEQ4_STATUS_CB_PATH_DOWN_SESSION | nfsv4.SEQ4_STATUS_CB_PATH_DOWN
	}
}

// bindConnection is BIND_CONN_TO_SESSION (RFC 8881 §18.34). Without state
// protection, any connection of the host may use the fore channel.
func (c *compound) bindConnection(arguments *nfsv4.BindConnToSession4args) error {
	if c.operationCount > 1 {
		return nfs.Error(nfsv4.NFS4ERR_NOT_ONLY_OP)
	}
	bound, _, err := c.findOwnSession(arguments.BctsaSessid)
	if err != nil {
		return err
	}
	var direction nfsv4.ChannelDirFromServer4
	switch arguments.BctsaDir {
	case nfsv4.CDFC4_FORE:
		if bound.backChannel.isBound(c.request.Conn) {
			return fmt.Errorf("%w: the connection cannot leave the back channel", metadata.ErrInvalid)
		}
		bound.backChannel.excludeConnection(c.request.Conn)
		direction = nfsv4.CDFS4_FORE
	case nfsv4.CDFC4_BACK:
		direction = nfsv4.CDFS4_BACK
	case nfsv4.CDFC4_FORE_OR_BOTH, nfsv4.CDFC4_BACK_OR_BOTH:
		direction = nfsv4.CDFS4_BOTH
	default:
		return fmt.Errorf("%w: channel direction %d", metadata.ErrInvalid, arguments.BctsaDir)
	}
	if direction != nfsv4.CDFS4_FORE {
		bound.backChannel.bind(c.request.Conn)
	}
	c.results.PutFixed(bound.id[:])
	c.results.PutUint32(uint32(direction))
	c.results.PutBool(false) // No RDMA.
	return nil
}

// configureBackChannel is BACKCHANNEL_CTL (RFC 8881 §18.33).
func (c *compound) configureBackChannel(arguments *nfsv4.BackchannelCtl4args) error {
	target, err := selectCallbackTarget(arguments.BcaCbProgram, arguments.BcaSecParms, c.minorVersion)
	if err != nil {
		return err
	}
	channel := c.session.backChannel
	parameters := sessionParameters{Fore: c.session.fore, Back: channel.limits, HasBackChannel: channel.isRequested, Callback: target}
	if _, err := propose(c, metadata.UpdateSession{Session: c.session.id, Parameters: parameters.encode()}); err != nil {
		return err
	}
	channel.target.Store(&target)
	return nil
}

// destroySession is DESTROY_SESSION (RFC 8881 §18.37).
func (c *compound) destroySession(arguments *nfsv4.DestroySession4args) error {
	id := metadata.SessionID(arguments.DsaSessionid)
	if c.slot != nil && c.session.id == id && c.resultCount < c.operationCount {
		return nfs.Error(nfsv4.NFS4ERR_NOT_ONLY_OP)
	}
	_, _, err := c.findOwnSession(id)
	if err == nil {
		_, err = propose(c, metadata.DestroySession{Session: id})
	}
	// NFS4ERR_BADSESSION answers a retransmission, so it too must mean that the session's I/O has ended.
	c.unloadIfDeleted(id)
	return err
}
