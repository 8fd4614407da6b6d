// Package companion is the ONC RPC program that fencefs's own clients call next
// to NFS, on the same connection, for what NFS cannot express: leader discovery,
// the short recall timeout, reservation keys and image ownership. companion.x
// defines it. Every procedure is idempotent and uses no session slot, so a call
// with an unknown outcome is sent again, to any leader.
//
// GET_UNITS, RETIRE_KEY, OPEN_ATTACHMENT, the takes and REGRANT wait in the server,
// as LAYOUTGET and mediated I/O do, for at most MaxWait. They then answer ERR_DELAY
// (NFS4ERR_DELAY, NFS4ERR_LAYOUTTRYLATER). Only HEARTBEAT tells whether the
// server is alive.
//
// # Start-up
//
//  1. DECLARE_VERSION on each new connection. Without it, the leader of a cluster of the newest version answers
//     every call with PROG_MISMATCH. Then GET_LEADER on the configured servers until one is the leader, GET_CLUSTER_VERSION,
//     which must be at least base.MinClusterVersion, and EXCHANGE_HISTORY with it.
//     Once a client has joined a history, it ignores the
//     leader of any other, except of a restore that names that one as a predecessor.
//  2. EXCHANGE_ID, CREATE_SESSION with a back channel, RECLAIM_COMPLETE. The
//     verifier is new in every process. The client owner is constant for a client
//     that resumes after a restart, and random for any other.
//  3. SET_RETENTION, and ISSUE_KEY, which returns the live key if there is one.
//     Layouts and mediated writes both need a live key. RECORD_RECEIPTS precedes them if the client
//     or its predecessor has had a key. Each LAYOUTRETURN needs the receipts too (safety rule 13). They are the lou_body
//     of a LAYOUTSTATS before it in its compound, as receipts_arguments without a client or key, and share its log entry.
//     Before cluster version 8 that fails with NFS4ERR_NOTSUPP, and RECORD_RECEIPTS precedes the LAYOUTRETURN instead.
//     GET_STAMP_SLOT follows each login to a third-party unit, whose receipts the client writes itself.
//  4. HEARTBEAT every HeartbeatInterval from then on. It renews the NFS lease.
//  5. Per unit that LIST_FILE_UNITS or a layout names: GET_UNITS, which admits the key there, log in with the key's ISID,
//     REGISTER once, CONFIRM_KEY, and only then send I/O (safety rule 3). One
//     CONFIRM_KEY covers every registration that completed before it was sent. A
//     later session to that unit reuses the ISID and never registers again, except
//     at a third-party target, or after it has unregistered an idle one, where it repeats REGISTER and CONFIRM_KEY.
//
// # Opening a file
//
// OPEN, and for an image that may be written, OPEN_ATTACHMENT with the open owner.
// The leader calls GET_USAGE on the clients of the image's members, and may recall
// the caller's own layout, so the client must answer both while it waits. An
// attachment is identified by host, file and owner, and lasts until DETACH_IMAGE,
// across fences and client ids. DETACH_IMAGE forgets that an attachment is revoked,
// so it is sent only when the owner cannot return. It is refused before CLOSE, as is
// RELEASE_ATTACHMENT, which ends only the membership.
//
// A role stays true while the client holds a layout of the image, because whatever
// changes it recalls that layout first. So a client that has lost its layouts, or
// has taken the image for another attachment, sends CHECK_ATTACHMENT before a direct
// read or a sync that has nothing to flush.
//
// GET_GENERATION follows each OPEN of an ordinary file for writing. The operator has revoked
// the handles that were first opened in an earlier generation.
//
// # Handoff
//
// A destination whose guest migrates without a flush sends CHECK_HANDOFF after its open, and
// again before it runs the guest. The leader calls QUERY_HANDOFF on the clients of the older
// members, and revokes the destination if they refuse. The second call takes the image, without
// a layout. A holder that ends ready for a handoff sends RECORD_FINGERPRINT before CLOSE, so that
// a destination may open after it.
//
// A fingerprint identifies the state in which the guest has stopped.
// GET_FINGERPRINT returns the recorded one, or else asks the holder with QUERY_FINGERPRINT.
// It revokes a destination whose holder has not seen the guest stop, or is silent for a lease.
//
// The client decides whether saved memory is current, from GET_EVIDENCE before and after its open. RECORD_GUEST_DISKS stores the
// files that a guest uses, and USE_RESTORE_PERMISSION ends the operator's override. Those two need cluster version 7.
// OPEN_FOR_RESTORE, OPEN_FOR_RUN, RECORD_RUN and CHECK_NAMING serve the agents of release 0.3.0, which compare times instead.
//
// # Tools and block jobs
//
// From cluster version 7, OPEN_CONSISTENT is OPEN_ATTACHMENT that fails with ERR_IN_USE beside a live member that has
// written. If it makes the attachment read-only, the image's next write revokes that. QUERY_SOURCES calls QUERY_ACTIVITY
// on the sources of a migration, so that its destination can tell a block job from its guest. With loads_tables
// it recalls their write layouts, and the servers record their next write.
//
// # First write
//
// On an image, TAKE_ATTACHMENT recalls or fences every other client's layout, revokes
// the other attachments, and grants a read-write layout of the whole file, whose
// stateid arrives with the next LAYOUTGET reply or recall. A layout belongs to one
// attachment: a client that holds one for another attachment of the same image
// returns it first. After a recall or a fence the next write starts with a take
// again, whose reply tells whether the holder is write-through. ERR_BARRED tells that
// the image has moved. NFS operations report that as NFS4ERR_ACCESS.
//
// A LAYOUTGET(RW) or WRITE under the attachment's open stateid takes the image in
// the same way, so a read-write LAYOUTGET must use the holder's stateid.
//
// On any file, LAYOUTGET(RW, offset, length, minlength) grants [offset,
// offset+length) and allocates at least [offset, offset+minlength). New extents
// are INVALID_DATA and zeroed on the unit. LAYOUTCOMMIT of any byte commits the
// whole extent.
//
// # Fetching extents without allocation
//
// LAYOUTGET(RW) with minlength 0 allocates nothing. Departing from RFC 8154
// §2.4.1, a read-write layout sent to a client of this program lists holes as
// NONE_DATA. The extents tile the reply's range, which starts at or before
// offset and may end early to fit maxcount; the client asks again for the rest.
//
// LAYOUTGET(READ) of a range that has another writer fails with
// NFS4ERR_BADLAYOUT and recalls nothing. The client reads through the server.
//
// # Freeing what was discarded earlier
//
// Such a range of an image reads as zeros only while the client holds its write layout. So a TEST_STATEID
// without stateids precedes that DEALLOCATE, which then fails with NFS4ERR_DELAY once the layout is returned
// or revoked. The client awaits the reply before its next take.
//
// # Recall
//
// The client answers every CB_LAYOUTRECALL with NFS4_OK, never with
// NFS4ERR_NOMATCHING_LAYOUT, because it may hold a grant that it has not seen yet.
// It waits for the replies to its LAYOUTGET, take and REGRANT calls on that
// file, settles and flushes its I/O in the range, sends LAYOUTCOMMIT, forgets the
// extents, and sends LAYOUTRETURN of at least the recalled range. That wait cannot
// deadlock: while a recall is outstanding, the client's requests on that file do
// not queue, but fail with NFS4ERR_RECALLCONFLICT, NFS4ERR_DELAY or ERR_DELAY.
// The exception is a replay, which precedes the answer: a REGRANT, or a mutation that names
// its key, then passes the queue. A recall may arrive more than once.
//
// # Fence recovery
//
// A fence revokes the key and all layouts. The client id, session, opens and
// attachments remain. The client learns of it from RESERVATION CONFLICT or TASK
// ABORTED at a unit, ERR_KEY_REVOKED, or an NFS error on a layout stateid, and then:
//
//  1. Stops using the key: closes its iSCSI sessions and forgets all layouts.
//     Uncommitted extents keep only their space, so the writes in them count as unsent.
//  2. RETIRE_KEY, which starts a fence if none has started. A client also uses it
//     to settle I/O on a unit that it cannot reach (safety rule 6).
//  3. ISSUE_KEY, then step 5 of start-up.
//  4. For each file with retained writes, a take (an image) or REGRANT of each
//     revoked range that has such writes (an ordinary file). Both wait until the
//     old key is preempted on the file's units. ERR_BARRED and ERR_RANGE_LOST fail
//     the handle permanently. No LAYOUTGET or WRITE of the range may come first.
//  5. LAYOUTGET to allocate, and replay of the retained writes.
//
// A replay to an ordinary file must not run under a later key than its REGRANT. So a TEST_STATEID
// of nfs.EncodeKeyStateID precedes its WRITE or WRITE_SAME, which then fails with NFS4ERR_EXPIRED once that key is revoked.
//
// FIND_CLAIM tells which blocks of a refused range are lost. It changes nothing.
//
// ERR_STALE_CLIENT means that the client has expired as well. Once CHECK_REJOIN shows
// that no live client has replaced it, it starts from step 2 of start-up with the same
// owner, sends OPEN and REBIND_ATTACHMENT, and continues with step 4 above. It repeats an
// unanswered request that is not idempotent only if GET_OUTCOME says that it had no effect.
//
// GET_REMAINDER returns the bytes that a WRITE, WRITE_SAME or DEALLOCATE of an ordinary file has
// yet to change, after an error or an expiry. The client asks before it reuses the slot, and repeats only those.
//
// # Agent restart
//
// The new process does the same as an expired client. Its CREATE_SESSION replaces
// the previous incarnation, whose key the server fences.
//
// # Failover
//
// After ERR_NOT_LEADER, a closed connection, or FailoverTimeout without a
// HEARTBEAT reply, the client calls GET_LEADER on the other servers, keeping the
// old connection until it finds a different leader. It then sends
// BIND_CONN_TO_SESSION for both channels and retransmits its unanswered requests
// with their slots and sequence ids. Keys, layouts and iSCSI sessions stay valid,
// and direct I/O continues throughout. A server closes every connection when its
// term ends, so this also follows its own re-election.
package companion

import "time"

//go:generate sh -c "rm -f companion_xdr.go && go tool xdr_compiler -I . companion.x companion_xdr.go && gofmt -w companion_xdr.go"

const (
	// HeartbeatInterval is the time between a client's HEARTBEAT calls.
	HeartbeatInterval = 400 * time.Millisecond
	// ServerListLifetime is the age at which a client asks the leader for the servers' addresses again, after its next heartbeat.
	ServerListLifetime = 2 * time.Second
	// FailoverTimeout is how long a HEARTBEAT may stay unanswered before the
	// client looks for another leader.
	FailoverTimeout = 500 * time.Millisecond
	// MaxWait is the longest time for which the server queues a request.
	MaxWait = 15 * time.Second
	// MaxWaitingCalls bounds the calls of this program that wait on one connection,
	// so that they never take all of its capacity from HEARTBEAT. A further call
	// that would have to wait gets ERR_DELAY.
	MaxWaitingCalls = 256
)
