package nfsd

import (
	"math"
	"net"
	"testing"
	"time"

	"github.com/buildbarn/go-xdr/pkg/protocols/nfsv4"

	"github.com/fencefs/fencefs/internal/oncrpc"
	"github.com/fencefs/fencefs/internal/require"
	"github.com/fencefs/fencefs/internal/server/coordinator"
)

// requireReplyAfter requires that the reply arrives only after release.
func requireReplyAfter(t *testing.T, outcome <-chan error, release func()) {
	t.Helper()
	select {
	case err := <-outcome:
		t.Fatalf("the request ended with error %v, expected it to wait", err)
	case <-time.After(300 * time.Millisecond):
	}
	release()
	require.NoError(t, <-outcome)
}

func TestOnlyRepliesAboutExtentsWaitForWitnesses(t *testing.T) {
	s := startTestServer(t)
	client := mount(t, s.address)
	open := client.openFile(0)
	zeroing := &nfsv4.NfsArgop4_OP_WRITE_SAME{OpwriteSame: nfsv4.WriteSame4args{
		WsaAdb: nfsv4.AppDataBlock4{AdbBlockSize: 512, AdbBlockCount: 1, AdbReloffBlocknum: math.MaxUint64},
	}}
	for _, operation := range []nfsv4.NfsArgop4{newRead(open, 0, 1), newSetAttribute(nfsv4.FATTR4_SIZE, 0, 0), zeroing} {
		s.witnesses.StopRounds()
		client.run(newLookup("file"))
		requireReplyAfter(t, client.startRequest(newLookup("file"), operation), s.witnesses.ResumeRounds)
	}
}

func TestChangesOfNamesWaitForWitnesses(t *testing.T) {
	s := startTestServer(t)
	client := mount(t, s.address)
	for _, operation := range []nfsv4.NfsArgop4{
		newOpen("file", shareBoth, 0, &nfsv4.Createhow4_UNCHECKED4{}),
		newCreateDirectory("old"),
		&nfsv4.NfsArgop4_OP_RENAME{Oprename: nfsv4.Rename4args{Oldname: "old", Newname: "new"}},
		&nfsv4.NfsArgop4_OP_REMOVE{Opremove: nfsv4.Remove4args{Target: "new"}},
	} {
		s.witnesses.StopRounds()
		requireReplyAfter(t, client.startRequest(&nfsv4.NfsArgop4_OP_SAVEFH{}, operation), s.witnesses.ResumeRounds)
	}
}

func TestNewConnectionWaitsForProposalsInProgress(t *testing.T) {
	s := startTestServer(t)
	client, proposals := mount(t, s.address), make(chan struct{})
	s.witnesses.Proposals.Store(&proposals)
	client.run()
	client.attach(dialFrom(t, "127.0.0.1", s.address))
	requireReplyAfter(t, client.startRequest(), func() { close(proposals) })
}

func TestPingEndsWithAnyReplyOrWithTheConnection(t *testing.T) {
	t.Parallel()
	serverEnd, clientEnd := net.Pipe()
	server, client := oncrpc.NewConn(serverEnd), oncrpc.NewConn(clientEnd) // It has no callback program.
	defer server.Close()
	require.NoError(t, pingClient(server))
	client.Close()
	require.ErrorIs(t, pingClient(server), oncrpc.ErrClosed)
}

func TestOnlyWritesOfAFencefsClientHaveAnOrigin(t *testing.T) {
	origin := coordinator.NewOrigin(nil)
	for isStock, expected := range map[bool]*coordinator.Origin{false: origin, true: nil} {
		c := compound{peer: Peer{origin: origin}, session: &session{}, sequence: &nfsv4.Sequence4args{}}
		c.client.Stock = isStock
		if actual := c.newRequester(0).Origin; actual != expected {
			t.Errorf("with isStock %t the origin is %p, expected %p", isStock, actual, expected)
		}
	}
}
