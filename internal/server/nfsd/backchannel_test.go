package nfsd

import (
	"net"
	"testing"

	"github.com/buildbarn/go-xdr/pkg/protocols/nfsv4"

	"github.com/fencefs/fencefs/internal/base"
	"github.com/fencefs/fencefs/internal/metadata"
	"github.com/fencefs/fencefs/internal/nfs"
	"github.com/fencefs/fencefs/internal/oncrpc"
	"github.com/fencefs/fencefs/internal/server/coordinator"
	"github.com/fencefs/fencefs/internal/testcluster"
)

func TestLateBindOfAbandonedConnectionKeepsBackChannel(t *testing.T) {
	openConnection := func() *oncrpc.Conn {
		serverEnd, clientEnd := net.Pipe()
		t.Cleanup(func() { clientEnd.Close() })
		return oncrpc.NewConn(serverEnd)
	}
	live, abandoned := openConnection(), openConnection()
	var channel backChannel
	channel.bind(live)
	channel.bind(abandoned)
	abandoned.Close()
	if channel.findConnection() != live {
		t.Error("findConnection did not return the only open connection")
	}
	live.Close()
	if channel.isConnected() {
		t.Error("isConnected is true with every connection closed")
	}
}

func TestCallbackLeavesASilentConnection(t *testing.T) {
	t.Parallel()
	channel := newBackChannel(metadata.SessionID{}, sessionParameters{
		Back: channelLimits{SlotCount: 1}, Callback: callbackTarget{Program: nfs.CallbackProgramNumber},
	})
	for _, isSilent := range []bool{false, true} {
		serverEnd, clientEnd := net.Pipe()
		t.Cleanup(func() { clientEnd.Close() })
		if !isSilent {
			newTestClient(t, clientEnd)
		}
		channel.bind(oncrpc.NewConn(serverEnd))
	}
	testcluster.WaitUntil(t, "a recall is answered", func() bool {
		return channel.call(t.Context(), nil, newLayoutRecall(coordinator.Recall{Mode: base.IOModeAny, Range: base.WholeFile()}, nil)) == nil
	})
}

func TestBackChannelNegotiation(t *testing.T) {
	c := mount(t, startTestServer(t).address)
	reply := c.send(nfsv4.NFS4_OK, newCreateSession(c.id, func(a *nfsv4.CreateSession4args) {
		a.CsaSequence, a.CsaBackChanAttrs.CaMaxoperations, a.CsaBackChanAttrs.CaMaxrequests = 2, 1<<30, 1<<31
	}))
	back := getLastResult[*nfsv4.NfsResop4_OP_CREATE_SESSION](reply).OpcreateSession.(*nfsv4.CreateSession4res_NFS4_OK).CsrResok4.CsrBackChanAttrs
	expectEqual(t, "operation and slot counts", []uint32{back.CaMaxoperations, back.CaMaxrequests}, []uint32{1 << 30, 1 << 31})
	c.send(nfsv4.NFS4ERR_INVAL, newBindConnection(c, nfsv4.CDFC4_FORE))
	c.expect(nfsv4.NFS4ERR_NOENT, &nfsv4.NfsArgop4_OP_BACKCHANNEL_CTL{OpbackchannelCtl: nfsv4.BackchannelCtl4args{
		BcaSecParms: []nfsv4.CallbackSecParms4{&nfsv4.CallbackSecParms4_RPCSEC_GSS{}},
	}})
}

func TestSequenceReportsALostBackChannel(t *testing.T) {
	server := startTestServer(t)
	c := mount(t, server.address)
	c.conn.Close()
	c.attach(dialFrom(t, "127.0.0.1", server.address))
	testcluster.WaitUntil(t, "the server notices the closed connection", func() bool { return getStatusFlags(c.run()) != 0 })
	expectEqual(t, "flags without any back channel", getStatusFlags(c.run()), nfsv4.SEQ4_STATUS_CB_PATH_DOWN|nfsv4.SEQ4_STATUS_CB_PATH_DOWN_SESSION)
	c.send(nfsv4.NFS4_OK, newCreateSession(c.id, func(a *nfsv4.CreateSession4args) { a.CsaSequence = 2 }))
	expectEqual(t, "flags with that of another session", getStatusFlags(c.run()), nfsv4.SEQ4_STATUS_CB_PATH_DOWN_SESSION)
	c.send(nfsv4.NFS4_OK, newBindConnection(c, nfsv4.CDFC4_FORE_OR_BOTH))
	expectEqual(t, "flags with its own", getStatusFlags(c.run()), 0)
}

func TestSequenceOnANewConnectionAsksForABinding(t *testing.T) {
	server := startTestServer(t)
	c := mount(t, server.address)
	for _, direction := range []nfsv4.ChannelDirFromClient4{nfsv4.CDFC4_FORE_OR_BOTH, nfsv4.CDFC4_FORE} {
		c.attach(dialFrom(t, "127.0.0.1", server.address)) // The previous connection stays open.
		expectEqual(t, "flags before the binding", getStatusFlags(c.run()), nfsv4.SEQ4_STATUS_CB_PATH_DOWN|nfsv4.SEQ4_STATUS_CB_PATH_DOWN_SESSION)
		c.send(nfsv4.NFS4_OK, newBindConnection(c, direction))
		expectEqual(t, "flags after it", getStatusFlags(c.run()), 0)
	}
}
