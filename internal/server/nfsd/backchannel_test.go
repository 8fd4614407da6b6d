package nfsd

import (
	"net"
	"testing"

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
		return channel.call(t.Context(), nil, newLayoutRecall(coordinator.Recall{Mode: base.IOModeAny, Range: base.WholeFile()})) == nil
	})
}
