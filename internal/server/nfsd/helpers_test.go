package nfsd

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"net"
	"sync/atomic"
	"testing"
	"time"

	"github.com/buildbarn/go-xdr/pkg/protocols/nfsv4"
	"github.com/google/go-cmp/cmp"

	"github.com/fencefs/fencefs/internal/base"
	"github.com/fencefs/fencefs/internal/metadata"
	"github.com/fencefs/fencefs/internal/nfs"
	"github.com/fencefs/fencefs/internal/oncrpc"
	"github.com/fencefs/fencefs/internal/pki"
	"github.com/fencefs/fencefs/internal/pki/pkitest"
	"github.com/fencefs/fencefs/internal/require"
	"github.com/fencefs/fencefs/internal/server/coordinator"
	"github.com/fencefs/fencefs/internal/server/metastore"
	"github.com/fencefs/fencefs/internal/server/metastore/metastoretest"
)

// localLog is the log of a cluster with one server and no disk.
type localLog struct {
	store   *metastore.Store
	term    base.Term
	ctx     context.Context
	endTerm context.CancelFunc
	// isDeposed ends the term at the next read barrier, or after the next command is applied.
	isDeposed atomic.Bool
}

func (l *localLog) Term() base.Term          { return l.term }
func (l *localLog) Context() context.Context { return l.ctx }

func (l *localLog) ReadIndex(context.Context) error {
	if l.isDeposed.Load() {
		l.endTerm()
	}
	return l.ctx.Err()
}

func (l *localLog) StartProposal(ctx context.Context, command []byte) func() (any, error) {
	var result any
	if l.ctx.Err() == nil {
		result = l.store.Apply(command)[0]
	}
	return func() (any, error) { return result, l.ReadIndex(ctx) }
}

// testServer is a Server in this process, with no units. 127.0.0.1 and 127.0.0.2 are its stock hosts.
type testServer struct {
	*Server
	t         testing.TB
	authority *pkitest.Authority
	address   string
	log       *localLog
	witnesses metastoretest.Witnesses
	leaseTime time.Duration // Of the next term.
}

func newTestServer(t testing.TB) *testServer {
	state := metadata.NewState()
	for _, address := range []string{"127.0.0.1", "127.0.0.2"} {
		_, err := metadata.Execute(state, metadata.Header{}, metadata.PutHost{Name: address, Stock: true, Addresses: []string{address + "/32"}})
		require.NoError(t, err)
	}
	s := &testServer{t: t, leaseTime: time.Hour, Server: New(Config{
		ClusterID: "test", Store: metastore.NewStore(state), Logger: slog.New(slog.DiscardHandler),
		GetLeaderAddress: func() string { return "" },
		NewCompanion: func(Peer) oncrpc.Program {
			return oncrpc.Program{Number: 1, Version: 1, Handle: func(context.Context, *oncrpc.Request) ([]byte, error) { return nil, nil }}
		},
	})}
	s.failOver()
	return s
}

func startTestServer(t *testing.T) *testServer {
	t.Parallel()
	s := newTestServer(t)
	s.authority = pkitest.NewAuthority(t)
	s.config.Credentials = s.authority.IssueCredentials(pki.RoleServer, "server0")
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	require.NoError(t, err)
	s.address = listener.Addr().String()
	result := make(chan error)
	go func() { result <- s.Serve(t.Context(), listener) }()
	t.Cleanup(func() { require.NoError(t, <-result) })
	return s
}

// failOver ends the current term and begins the next.
func (s *testServer) failOver() {
	if s.log != nil {
		s.log.endTerm()
		s.endTerm()
	}
	s.log = &localLog{store: s.config.Store, term: s.config.Store.Clone().Term() + 1}
	s.log.ctx, s.log.endTerm = context.WithCancel(s.t.Context())
	settings := coordinator.Config{LeaseTime: s.leaseTime, MaxWait: time.Millisecond, Recaller: s, Logger: s.config.Logger, Metrics: coordinator.NewMetrics(nil)}
	leader, err := coordinator.Begin(settings, metastore.NewLeader(s.config.Store, s.witnesses.Attach(s.log)), 0)
	require.NoError(s.t, err)
	go leader.RunClock(s.log.ctx)
	s.beginTerm(leader)
}

// testClient is an NFS client that sends exactly the operations that a test gives it.
type testClient struct {
	t          testing.TB
	conn       *oncrpc.Conn
	credential oncrpc.Credential
	id         uint64
	// sequence is the SEQUENCE of the last request.
	sequence nfsv4.Sequence4args
	// Each CB_COMPOUND is copied to callbacks and answered with callbackStatus.
	callbacks      chan nfsv4.CbCompound4args
	callbackStatus atomic.Int32
	// answerCallback, if set, replaces callbackStatus.
	answerCallback atomic.Pointer[func(nfsv4.CbCompound4args) nfsv4.Nfsstat4]
	// isDraining fails each CB_SEQUENCE with NFS4ERR_DELAY.
	isDraining      atomic.Bool
	slotRecallCount atomic.Int32
}

func newTestClient(t testing.TB, transport net.Conn) *testClient {
	c := &testClient{
		t: t, credential: oncrpc.Credential{Flavor: oncrpc.AuthSys},
		callbacks: make(chan nfsv4.CbCompound4args, 1024),
	}
	c.attach(transport)
	return c
}

// mount returns a client on 127.0.0.1 that has a session.
func mount(t testing.TB, address string) *testClient {
	c := newTestClient(t, dialFrom(t, "127.0.0.1", address))
	c.startSession(nil)
	return c
}

func dialFrom(t testing.TB, source, address string) net.Conn {
	dialer := net.Dialer{LocalAddr: &net.TCPAddr{IP: net.ParseIP(source)}}
	transport, err := dialer.DialContext(t.Context(), "tcp", address)
	require.NoError(t, err)
	return transport
}

func (c *testClient) attach(transport net.Conn) {
	c.conn = oncrpc.NewConn(transport, oncrpc.Program{Number: nfs.CallbackProgramNumber, Version: nfs.CallbackProgramVersion, Handle: c.handleCallback})
	c.t.Cleanup(c.conn.Close)
}

func (c *testClient) handleCallback(_ context.Context, request *oncrpc.Request) ([]byte, error) {
	var callback nfsv4.CbCompound4args
	if err := nfs.Unmarshal(request.Arguments, &callback); err != nil {
		return nil, err
	}
	if c.isDraining.Load() {
		return nfs.Marshal(&nfsv4.CbCompound4res{Status: nfsv4.NFS4ERR_DELAY, Resarray: []nfsv4.NfsCbResop4{
			&nfsv4.NfsCbResop4_OP_CB_SEQUENCE{Opcbsequence: &nfsv4.CbSequence4res_default{CsrStatus: nfsv4.NFS4ERR_DELAY}},
		}})
	}
	if _, isSlotRecall := callback.Argarray[1].(*nfsv4.NfsCbArgop4_OP_CB_RECALL_SLOT); isSlotRecall {
		c.slotRecallCount.Add(1)
		return nfs.Marshal(&nfsv4.CbCompound4res{Resarray: []nfsv4.NfsCbResop4{
			&nfsv4.NfsCbResop4_OP_CB_SEQUENCE{Opcbsequence: &nfsv4.CbSequence4res_NFS4_OK{}}, &nfsv4.NfsCbResop4_OP_CB_RECALL_SLOT{},
		}})
	}
	status := nfsv4.Nfsstat4(c.callbackStatus.Load())
	if answer := c.answerCallback.Load(); answer != nil {
		status = (*answer)(callback)
	}
	c.callbacks <- callback
	return nfs.Marshal(&nfsv4.CbCompound4res{Status: status, Resarray: []nfsv4.NfsCbResop4{
		&nfsv4.NfsCbResop4_OP_CB_SEQUENCE{Opcbsequence: &nfsv4.CbSequence4res_NFS4_OK{}},
		&nfsv4.NfsCbResop4_OP_CB_LAYOUTRECALL{Opcblayoutrecall: nfsv4.CbLayoutrecall4res{ClorrStatus: status}},
	}})
}

func (c *testClient) getOwner() string { return fmt.Sprintf("%p", c) }

// startSession creates a client id and a session. configure may change the arguments of CREATE_SESSION.
func (c *testClient) startSession(configure func(*nfsv4.CreateSession4args)) {
	exchanged := getLastResult[*nfsv4.NfsResop4_OP_EXCHANGE_ID](c.send(nfsv4.NFS4_OK, newExchangeID(c.getOwner(), 0)))
	c.id = exchanged.OpexchangeId.(*nfsv4.ExchangeId4res_NFS4_OK).EirResok4.EirClientid
	created := getLastResult[*nfsv4.NfsResop4_OP_CREATE_SESSION](c.send(nfsv4.NFS4_OK, newCreateSession(c.id, configure)))
	c.sequence = nfsv4.Sequence4args{SaSessionid: created.OpcreateSession.(*nfsv4.CreateSession4res_NFS4_OK).CsrResok4.CsrSessionid}
	c.run(&nfsv4.NfsArgop4_OP_RECLAIM_COMPLETE{})
}

// trySend sends a COMPOUND and decodes its reply with the generated decoder.
func (c *testClient) trySend(requests ...nfsv4.NfsArgop4) (reply nfsv4.Compound4res, err error) {
	arguments, err := nfs.Marshal(&nfsv4.Compound4args{Minorversion: 2, Argarray: requests})
	if err != nil {
		return reply, err
	}
	return c.trySendEncoded(arguments)
}

func (c *testClient) trySendEncoded(arguments []byte) (reply nfsv4.Compound4res, err error) {
	procedure := oncrpc.Procedure{Program: nfs.ProgramNumber, Version: nfs.ProgramVersion, Number: nfs.CompoundProcedure}
	encoded, err := c.conn.CallAs(c.t.Context(), c.credential, procedure, arguments)
	if err != nil {
		return reply, err
	}
	return decodeReply(encoded)
}

func decodeReply(encoded []byte) (reply nfsv4.Compound4res, err error) {
	if err = nfs.Unmarshal(encoded, &reply); err == nil && reply.GetEncodedSizeBytes() != len(encoded) {
		err = fmt.Errorf("reply has %d bytes, of which %d are results", len(encoded), reply.GetEncodedSizeBytes())
	}
	return reply, err
}

// send sends requests as they are, and requires the expected status.
func (c *testClient) send(expected nfsv4.Nfsstat4, requests ...nfsv4.NfsArgop4) nfsv4.Compound4res {
	c.t.Helper()
	reply, err := c.trySend(requests...)
	require.NoError(c.t, err)
	if reply.Status != expected {
		c.t.Fatalf("operation %d of %d: %v, expected %v", len(reply.Resarray), len(requests), nfs.Error(reply.Status), nfs.Error(expected))
	}
	return reply
}

// newRequest prefixes requests with the next SEQUENCE and PUTROOTFH.
func (c *testClient) newRequest(requests ...nfsv4.NfsArgop4) []nfsv4.NfsArgop4 {
	c.sequence.SaSequenceid++
	return append([]nfsv4.NfsArgop4{&nfsv4.NfsArgop4_OP_SEQUENCE{Opsequence: c.sequence}, &nfsv4.NfsArgop4_OP_PUTROOTFH{}}, requests...)
}

// expect runs requests in the root directory, and requires the expected status.
func (c *testClient) expect(expected nfsv4.Nfsstat4, requests ...nfsv4.NfsArgop4) nfsv4.Compound4res {
	c.t.Helper()
	return c.send(expected, c.newRequest(requests...)...)
}

func (c *testClient) run(requests ...nfsv4.NfsArgop4) nfsv4.Compound4res {
	c.t.Helper()
	return c.expect(nfsv4.NFS4_OK, requests...)
}

// startRequest runs operations in the root directory, and returns a channel for the outcome.
func (c *testClient) startRequest(operations ...nfsv4.NfsArgop4) <-chan error {
	request, outcome := c.newRequest(operations...), make(chan error, 1)
	go func() {
		reply, err := c.trySend(request...)
		outcome <- errors.Join(err, nfs.CheckStatus(reply.Status))
	}()
	return outcome
}

// openFile opens or creates "file" in the root directory, for direct I/O.
func (c *testClient) openFile(deny uint32) nfsv4.Stateid4 {
	c.t.Helper()
	return c.openFileWith(shareDirect, deny).Stateid
}

func (c *testClient) openFileWith(access, deny uint32) nfsv4.Open4resok {
	c.t.Helper()
	return getLastResult[*nfsv4.NfsResop4_OP_OPEN](c.run(newOpen("file", access, deny, &nfsv4.Createhow4_UNCHECKED4{}))).
		Opopen.(*nfsv4.Open4res_NFS4_OK).Resok4
}

func getStatusFlags(reply nfsv4.Compound4res) uint32 {
	return reply.Resarray[0].(*nfsv4.NfsResop4_OP_SEQUENCE).Opsequence.(*nfsv4.Sequence4res_NFS4_OK).SrResok4.SrStatusFlags
}

func getLastResult[R nfsv4.NfsResop4](reply nfsv4.Compound4res) R {
	return reply.Resarray[len(reply.Resarray)-1].(R)
}

func expectEqual[T any](t testing.TB, name string, actual, expected T) {
	t.Helper()
	if diff := cmp.Diff(expected, actual); diff != "" {
		t.Errorf("%s differs (-expected +actual):\n%s", name, diff)
	}
}
