package nfsd

import (
	"bytes"
	"errors"
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/buildbarn/go-xdr/pkg/protocols/nfsv4"

	"github.com/fencefs/fencefs/internal/base"
	"github.com/fencefs/fencefs/internal/metadata"
	"github.com/fencefs/fencefs/internal/nfs"
	"github.com/fencefs/fencefs/internal/oncrpc"
	"github.com/fencefs/fencefs/internal/pki"
	"github.com/fencefs/fencefs/internal/require"
	"github.com/fencefs/fencefs/internal/server/coordinator"
	"github.com/fencefs/fencefs/internal/testcluster"
)

func TestRetransmissionIsAnsweredFromTheCache(t *testing.T) {
	c := mount(t, startTestServer(t).address)
	request := c.newRequest(newCreateDirectory("a"), newGetAttributes(readableAttributes))
	expectEqual(t, "second reply", c.send(nfsv4.NFS4_OK, request...), c.send(nfsv4.NFS4_OK, request...))
	c.expect(nfsv4.NFS4ERR_EXIST, newCreateDirectory("a"))
	c.send(nfsv4.NFS4ERR_SEQ_MISORDERED, request...)
	c.sequence.SaSequenceid++
	c.expect(nfsv4.NFS4ERR_SEQ_MISORDERED)
}

func TestRetryByAnotherUserOrOfAnotherRequestIsRefused(t *testing.T) {
	c := mount(t, startTestServer(t).address)
	request := c.newRequest(newCreateDirectory("a"))
	c.send(nfsv4.NFS4_OK, request...)
	c.send(nfsv4.NFS4ERR_SEQ_FALSE_RETRY, request[:2]...)
	c.credential.UID = 1000
	c.send(nfsv4.NFS4ERR_SEQ_FALSE_RETRY, request...)
	c.credential.UID = 0
	c.send(nfsv4.NFS4_OK, request...)
}

func TestTruncatedRequestKeepsTheResultsOfItsOperations(t *testing.T) {
	c := mount(t, startTestServer(t).address)
	arguments, err := nfs.Marshal(&nfsv4.Compound4args{Minorversion: 2, Argarray: c.newRequest(newCreateDirectory("a"), &nfsv4.NfsArgop4_OP_GETFH{})})
	require.NoError(t, err)
	reply, err := c.trySendEncoded(arguments[:len(arguments)-wordSize])
	require.NoError(t, err)
	expectEqual(t, "status", reply.Status, nfsv4.NFS4ERR_BADXDR)
	expectEqual(t, "result count", len(reply.Resarray), 4)
}

// hasRenewedLease reports whether action renews the lease of client. It reads the lease clock, which stops while this process is starved.
func hasRenewedLease(t *testing.T, leader *coordinator.Coordinator, client base.ClientID, action func()) bool {
	// getRenewalBounds returns two readings of the clock between which the last renewal lies. No client has id 0.
	getRenewalBounds := func() (earliest, latest time.Duration) {
		before, silenceTime, after := leader.GetSilenceTime(0), leader.GetSilenceTime(client), leader.GetSilenceTime(0)
		return before - silenceTime, after - silenceTime
	}
	_, previousRenewal := getRenewalBounds()
	testcluster.WaitUntil(t, "the lease clock advances", func() bool { return leader.GetSilenceTime(0) > previousRenewal })
	startTime := leader.GetSilenceTime(0)
	action()
	var earliest, latest time.Duration
	testcluster.WaitUntil(t, "both bounds lie on one side of the action's start", func() bool {
		earliest, latest = getRenewalBounds()
		return latest < startTime || earliest > previousRenewal
	})
	return latest >= startTime
}

func TestFailedSequenceChangesNeitherSlotNorLease(t *testing.T) {
	server := startTestServer(t)
	c := newTestClient(t, dialFrom(t, "127.0.0.1", server.address))
	c.startSession(func(a *nfsv4.CreateSession4args) { a.CsaForeChanAttrs.CaMaxresponsesizeCached = 10 })
	if hasRenewedLease(t, server.getTerm().coordinator, base.ClientID(c.id), func() {
		c.sequence.SaCachethis = true
		c.expect(nfsv4.NFS4ERR_REP_TOO_BIG_TO_CACHE)
		c.sequence.SaCachethis = false
		c.expect(nfsv4.NFS4ERR_SEQ_MISORDERED)
	}) {
		t.Error("a failed SEQUENCE renewed the lease")
	}
	c.sequence.SaSequenceid -= 2
	c.run()
}

func TestRunningRequestHoldsTheLease(t *testing.T) {
	server := startTestServer(t)
	c, current := mount(t, server.address), server.getTerm()
	loaded := current.findLoadedSession(c.sequence.SaSessionid)
	expectRenewal := func(description string, expected bool, action func()) {
		t.Helper()
		expectEqual(t, "renewal by "+description, hasRenewedLease(t, current.coordinator, base.ClientID(c.id), action), expected)
	}
	expectRenewal("idle session", false, current.maintainSessions)

	loaded.operations.Lock() // Blocks the request after its SEQUENCE.
	outcome := c.startRequest(newGetAttributes(nil))
	testcluster.WaitUntil(t, "the request runs", loaded.isHoldingLease)
	expectRenewal("running request", true, current.maintainSessions)
	expectRenewal("end of the request", true, func() {
		loaded.operations.Unlock()
		require.NoError(t, <-outcome)
	})
}

func TestRequestWithUnknownOutcomeIsAppliedOnce(t *testing.T) {
	server := startTestServer(t)
	c := mount(t, server.address)
	c.credential.UID = 1000
	earlier := c.newRequest(newCreateDirectory("old"))
	c.send(nfsv4.NFS4_OK, earlier...)
	readOnly := &nfsv4.Createhow4_GUARDED4{Createattrs: newAttribute(nfsv4.FATTR4_MODE, 0o400)}
	for _, operation := range []nfsv4.NfsArgop4{
		newCreateDirectory("new"), newRemove("old"), newOpen("file", shareWrite, 0, readOnly), newLookup("new"),
	} {
		request := c.newRequest(operation)
		server.log.isDeposed.Store(true)
		if reply, err := c.trySend(request...); !errors.Is(err, oncrpc.ErrClosed) {
			t.Fatalf("%T at a deposed leader: status %d, error %v; expected a closed connection", operation, reply.Status, err)
		}
		server.failOver()
		c.attach(dialFrom(t, "127.0.0.1", server.address))
		c.send(nfsv4.NFS4ERR_SEQ_MISORDERED, earlier...)
		expectEqual(t, "status flags", getStatusFlags(c.send(nfsv4.NFS4_OK, request...)), nfsv4.SEQ4_STATUS_BACKCHANNEL_FAULT)
	}
}

func TestConnectionDoesNotOutliveItsTerm(t *testing.T) {
	server := startTestServer(t)
	c := mount(t, server.address)
	server.failOver()
	if reply, err := c.trySend(c.newRequest(newCreateDirectory("late"))...); !errors.Is(err, oncrpc.ErrClosed) {
		t.Fatalf("request on a connection of the previous term: status %d, error %v; expected a closed connection", reply.Status, err)
	}
	mount(t, server.address).expect(nfsv4.NFS4ERR_NOENT, newLookup("late"))
}

func TestSessionLimitsAreEnforced(t *testing.T) {
	c := newTestClient(t, dialFrom(t, "127.0.0.1", startTestServer(t).address))
	c.startSession(func(arguments *nfsv4.CreateSession4args) {
		arguments.CsaForeChanAttrs = nfsv4.ChannelAttrs4{
			CaMaxrequestsize: 512, CaMaxresponsesize: 512, CaMaxresponsesizeCached: 128, CaMaxoperations: 4, CaMaxrequests: 1,
		}
	})
	getAll := newGetAttributes(readableAttributes)
	c.expect(nfsv4.NFS4ERR_REP_TOO_BIG, getAll, getAll)
	c.sequence.SaCachethis = true
	c.expect(nfsv4.NFS4ERR_REP_TOO_BIG_TO_CACHE, getAll)
	c.expect(nfsv4.NFS4ERR_TOO_MANY_OPS, getAll, getAll, getAll)
	c.expect(nfsv4.NFS4ERR_REQ_TOO_BIG, newLookup(strings.Repeat("x", 512)))
	c.sequence.SaSlotid = 1
	c.expect(nfsv4.NFS4ERR_BADSLOT)

	c.send(nfsv4.NFS4ERR_TOOSMALL, newCreateSession(c.id, func(a *nfsv4.CreateSession4args) { a.CsaForeChanAttrs.CaMaxresponsesize = 0 }))
	c.send(nfsv4.NFS4ERR_TOOSMALL, newCreateSession(c.id, func(a *nfsv4.CreateSession4args) { a.CsaBackChanAttrs.CaMaxrequestsize = 10 }))
}

func TestMalformedCompounds(t *testing.T) {
	c := mount(t, startTestServer(t).address)
	root := &nfsv4.NfsArgop4_OP_PUTROOTFH{}
	c.send(nfsv4.NFS4ERR_OP_NOT_IN_SESSION, root)
	c.send(nfsv4.NFS4ERR_NOT_ONLY_OP, newExchangeID("other", 0), root)
	c.send(nfsv4.NFS4ERR_NOFILEHANDLE, c.newRequest()[0], newLookup("a"))
	c.expect(nfsv4.NFS4ERR_SEQUENCE_POS, &nfsv4.NfsArgop4_OP_SEQUENCE{})
	c.expect(nfsv4.NFS4ERR_NOTSUPP, &nfsv4.NfsArgop4_OP_CLONE{})
	c.expect(nfsv4.NFS4ERR_BADHANDLE, &nfsv4.NfsArgop4_OP_PUTFH{})
	c.expect(nfsv4.NFS4ERR_NAMETOOLONG, newCreateDirectory(strings.Repeat("x", 256)))
	c.expect(nfsv4.NFS4ERR_BADXDR, newLookup(strings.Repeat("x", maxArgumentSize)))
	c.expect(nfsv4.NFS4ERR_BADXDR, newSetAttribute(nfsv4.FATTR4_MODE))
	c.expect(nfsv4.NFS4ERR_INVAL, newSetAttribute(nfsv4.FATTR4_TYPE, 1))
	c.expect(nfsv4.NFS4ERR_INVAL, newSetAttribute(nfsv4.FATTR4_MODE, 0o10644))
	c.expect(nfsv4.NFS4ERR_ATTRNOTSUPP, newSetAttribute(nfsv4.FATTR4_ACL, 0))

	for _, test := range []struct {
		minorVersion uint32
		requests     []nfsv4.NfsArgop4
		expected     nfsv4.Nfsstat4
	}{
		{0, nil, nfsv4.NFS4ERR_MINOR_VERS_MISMATCH},
		{1, c.newRequest(&nfsv4.NfsArgop4_OP_SEEK{}), nfsv4.NFS4ERR_OP_ILLEGAL},
		{1, []nfsv4.NfsArgop4{newExchangeID("a", nfsv4.EXCHGID4_FLAG_SUPP_FENCE_OPS)}, nfsv4.NFS4ERR_INVAL},
		{2, []nfsv4.NfsArgop4{newExchangeID("a", nfsv4.EXCHGID4_FLAG_SUPP_FENCE_OPS)}, nfsv4.NFS4_OK},
		{2, c.newRequest(newCreateDirectory("LATIN")), nfsv4.NFS4ERR_INVAL},
		{2, c.newRequest(newOpen("LATIN", shareBoth, 0, &nfsv4.Createhow4_UNCHECKED4{})), nfsv4.NFS4ERR_BADNAME},
	} {
		arguments, err := nfs.Marshal(&nfsv4.Compound4args{Minorversion: test.minorVersion, Argarray: test.requests})
		require.NoError(t, err)
		reply, err := c.trySendEncoded(bytes.Replace(arguments, []byte("LATIN"), []byte("caf\xe9s"), 1))
		require.NoError(t, err)
		expectEqual(t, fmt.Sprintf("status of %+v", test), reply.Status, test.expected)
	}
}

func TestHostCannotUseAnotherHostsState(t *testing.T) {
	server := startTestServer(t)
	owner, other := mount(t, server.address), newTestClient(t, dialFrom(t, "127.0.0.2", server.address))
	other.sequence = owner.sequence
	other.expect(nfsv4.NFS4ERR_BADSESSION)
	other.send(nfsv4.NFS4ERR_BADSESSION, newDestroySession(owner))
	other.send(nfsv4.NFS4ERR_STALE_CLIENTID, newCreateSession(owner.id, nil))
	other.send(nfsv4.NFS4ERR_STALE_CLIENTID, &nfsv4.NfsArgop4_OP_DESTROY_CLIENTID{OpdestroyClientid: nfsv4.DestroyClientid4args{DcaClientid: owner.id}})
	other.startSession(nil)
	other.expect(nfsv4.NFS4ERR_BAD_STATEID, newLookup("file"), newClose(owner.openFile(0)))
}

func TestAnotherPrincipalTakesAClientOwnerOnlyAfterItsLease(t *testing.T) {
	server := startTestServer(t)
	c := mount(t, server.address)
	c.credential.UID = 1000
	exchange := newExchangeID(c.getOwner(), 0)
	c.send(nfsv4.NFS4ERR_CLID_INUSE, exchange)
	server.leaseTime = time.Nanosecond
	server.failOver()
	c.attach(dialFrom(t, "127.0.0.1", server.address))
	c.send(nfsv4.NFS4_OK, exchange)
}

func TestConnectionsAreRefused(t *testing.T) {
	server := startTestServer(t)
	isAdmitted := func(source string) bool {
		_, err := newTestClient(t, dialFrom(t, source, server.address)).trySend()
		return err == nil
	}
	expectEqual(t, "admission of an unlisted address", isAdmitted("127.0.0.3"), false)
	for index := range maxConnectionsPerHost + 1 {
		expectEqual(t, fmt.Sprint("admission of connection ", index), isAdmitted("127.0.0.1"), index < maxConnectionsPerHost)
	}
	expectEqual(t, "admission of another host", isAdmitted("127.0.0.2"), true)
}

func TestCertificateAloneDoesNotMakeANativeClient(t *testing.T) {
	server := startTestServer(t)
	config := server.authority.IssueCredentials(pki.RoleHost, "host0").NewClientConfig(pki.RoleServer, "")
	var c *testClient
	for _, callsCompanion := range []bool{false, true} {
		transport, err := oncrpc.StartTLS(t.Context(), dialFrom(t, "127.0.0.3", server.address), nfs.ProgramNumber, nfs.ProgramVersion, config)
		require.NoError(t, err)
		if c = newTestClient(t, transport); callsCompanion {
			_, err = c.conn.Call(t.Context(), oncrpc.Procedure{Program: 1, Version: 1, Number: 1}, nil)
			require.NoError(t, err)
		}
		c.startSession(nil)
		client, err := server.config.Store.Clone().GetClient(base.ClientID(c.id))
		if err != nil || client.Host != "host0" || client.Stock == callsCompanion {
			t.Errorf("callsCompanion = %v: client %+v, error %v", callsCompanion, client, err)
		}
	}

	_, err := coordinator.Propose(server.getTerm().coordinator, metadata.RequestID{}, metadata.RemoveHost{Name: "host0"})
	require.NoError(t, err)
	c.expect(nfsv4.NFS4ERR_BADSESSION)
	c.send(nfsv4.NFS4ERR_ACCESS, newExchangeID("again", 0))
}

// The encoding is stored in the Raft log and in snapshots.
func TestSessionParametersKeepTheirFormat(t *testing.T) {
	parameters := sessionParameters{
		Fore: channelLimits{1, 2, 3, 4, 5}, Back: channelLimits{6, 7, 8, 9, 10}, HasBackChannel: true,
		Callback: callbackTarget{11, 2, oncrpc.Credential{Flavor: oncrpc.AuthSys, Stamp: 12, MachineName: "m", UID: 13, GID: 14, Groups: []uint32{15}}},
	}
	stored := []byte{1, 4, 5, 1, 2, 3, 4, 5, 5, 6, 7, 8, 9, 10, 1, 3, 11, 2, 6, 1, 12, 1, 'm', 13, 14, 1, 15}
	decoded, err := decodeParameters(stored)
	require.NoError(t, err)
	expectEqual(t, "decoding", decoded, parameters)
	expectEqual(t, "encoding", parameters.encode(), stored)
}
