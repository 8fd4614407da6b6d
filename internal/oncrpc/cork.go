package oncrpc

import (
	"bufio"
	"crypto/tls"
	"net"
	"sync"
)

// maxCorkedSize bounds one socket write, so that the peer decrypts a large message while the rest is encrypted.
const maxCorkedSize = 128 << 10

var corkBuffers = sync.Pool{New: func() any { return bufio.NewWriterSize(nil, maxCorkedSize) }}

// corkableConn lies below TLS, which writes each record of at most 16 KiB by
// itself. It joins the records between cork and uncork into larger socket writes.
type corkableConn struct {
	net.Conn
	mutex  sync.Mutex    // A Read of TLS can write too.
	buffer *bufio.Writer // Nil unless corked.
}

// findCorkableConn returns the connection below transport. Without TLS, it returns one that receives no write.
func findCorkableConn(transport net.Conn) *corkableConn {
	if secured, isTLS := transport.(*tls.Conn); isTLS {
		if socket, isCorkable := secured.NetConn().(*corkableConn); isCorkable {
			return socket
		}
	}
	return &corkableConn{}
}

func (c *corkableConn) Write(data []byte) (int, error) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if c.buffer != nil {
		return c.buffer.Write(data)
	}
	return c.Conn.Write(data)
}

func (c *corkableConn) cork() {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if c.buffer == nil {
		c.buffer = corkBuffers.Get().(*bufio.Writer)
		c.buffer.Reset(c.Conn)
	}
}

// uncork sends what has been written since cork.
func (c *corkableConn) uncork() error {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	err := c.buffer.Flush()
	c.buffer.Reset(nil)
	corkBuffers.Put(c.buffer)
	c.buffer = nil
	return err
}
