package units

import (
	"context"
	"net"
	"time"
)

// dialTimeout leaves time for one retransmission of the SYN.
const dialTimeout = 2 * time.Second

// dialControlPort bounds a dial of net/http, which outlives its request. The kernel
// would repeat the SYN at growing intervals, and so notice a repair up to a minute late.
func (c Config) dialControlPort(ctx context.Context, network, address string) (net.Conn, error) {
	ctx, cancel := context.WithTimeout(ctx, dialTimeout)
	defer cancel()
	return c.Dial(ctx, network, address)
}
