package nfsd

import (
	"net"
	"testing"

	"github.com/fencefs/fencefs/internal/oncrpc"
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
