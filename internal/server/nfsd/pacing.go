package nfsd

import (
	"context"
	"net"
	"runtime"

	"golang.org/x/sync/semaphore"
)

// After a failover every host makes a TLS handshake, each a millisecond of CPU time. Go's scheduler would queue
// Raft's goroutines behind thousands of them, the followers would elect another leader, and all hosts would start again.

func newHandshakeProcessors() *semaphore.Weighted {
	return semaphore.NewWeighted(int64(max(1, runtime.GOMAXPROCS(0)/2)))
}

// pacedConn holds one of processors from the end of each Read until the next Read or Write, so never while it waits for its peer.
// It is not safe for concurrent use before stopPacing.
type pacedConn struct {
	net.Conn
	ctx        context.Context
	processors *semaphore.Weighted // Nil after stopPacing.
	isHolding  bool
}

func (c *pacedConn) Read(buffer []byte) (int, error) {
	c.releaseProcessor()
	count, err := c.Conn.Read(buffer)
	if c.processors != nil && err == nil {
		err = c.processors.Acquire(c.ctx, 1)
		c.isHolding = err == nil
	}
	return count, err
}

func (c *pacedConn) Write(data []byte) (int, error) {
	c.releaseProcessor()
	return c.Conn.Write(data)
}

func (c *pacedConn) releaseProcessor() {
	if c.isHolding {
		c.isHolding = false
		c.processors.Release(1)
	}
}

func (c *pacedConn) stopPacing() {
	c.releaseProcessor()
	c.ctx, c.processors = nil, nil
}
