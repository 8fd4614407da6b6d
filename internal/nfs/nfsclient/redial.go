package nfsclient

import (
	"context"
	"time"

	"github.com/fencefs/fencefs/internal/oncrpc"
	"github.com/fencefs/fencefs/internal/rawsocket"
	"github.com/fencefs/fencefs/internal/wait"
)

// maxRedialDelay bounds the wait for a leader that has stopped serving only this connection.
const maxRedialDelay = 5 * time.Second

// dialedServer is the latest connection to one address.
type dialedServer struct {
	transport *oncrpc.Conn
	socket    *rawsocket.Conn
}

// waitWhileLeaderIsReachable delays a second connection to the present leader while its kernel acknowledges the first.
// That leader is then busy or paused, and a TLS handshake from every host would only delay it further.
func (c *Connection) waitWhileLeaderIsReachable(ctx context.Context, address string) {
	stored, _ := c.dialedServers.Load(address)
	dialed, isDialed := stored.(dialedServer)
	if leader, _ := c.getLeader(); !isDialed || dialed.transport != leader {
		return
	}
	previous := dialed.socket.GetProgress()
	for deadline := time.Now().Add(maxRedialDelay); previous.IsKnown() && time.Now().Before(deadline) && wait.Sleep(ctx, minProbeInterval); {
		current := dialed.socket.GetProgress()
		if !current.HasDelivered(previous) {
			return
		}
		previous = current
	}
}
