package mirror

import (
	"bufio"
	"crypto/tls"
	"net"
	"sync"
	"sync/atomic"
	"time"

	"github.com/fencefs/fencefs/internal/netfault"
	"github.com/fencefs/fencefs/internal/pki"
	"github.com/fencefs/fencefs/internal/rawsocket"
)

const (
	// The ALPN names carry the version of the stream.
	encryptedProtocol = "fencefs-mirror/1"
	cleartextProtocol = "fencefs-mirror-cleartext/1"

	heartbeatInterval = 200 * time.Millisecond
	// maxSilentIntervalCount closes a connection after about 1.2 s without a byte
	// from the peer. It counts ticks, so a pause of this process does not add to it.
	maxSilentIntervalCount = 6

	socketBufferSize = 256 << 10
)

// bufferedSocket lies under TLS, and turns its 16 KiB records into large system calls.
type bufferedSocket struct {
	net.Conn
	reader *bufio.Reader
	writer *bufio.Writer
	gate   *netfault.Gate
	// isEstablished is set after the handshake, when Write starts to need a Flush.
	isEstablished       bool
	silentIntervalCount atomic.Int32
	closeOnce           sync.Once
	closed              chan struct{}
}

func newBufferedSocket(conn net.Conn, gate *netfault.Gate) *bufferedSocket {
	raw := rawsocket.New(conn)
	socket := &bufferedSocket{
		Conn:   conn,
		reader: bufio.NewReaderSize(raw, socketBufferSize),
		writer: bufio.NewWriterSize(raw, socketBufferSize),
		gate:   gate,
		closed: make(chan struct{}),
	}
	go socket.repeatUntilClosed(func() {
		if socket.silentIntervalCount.Load() > 0 && socket.silentIntervalCount.Add(1) > maxSilentIntervalCount {
			_ = socket.Close()
		}
	})
	return socket
}

func (s *bufferedSocket) repeatUntilClosed(action func()) {
	for ticks := time.Tick(heartbeatInterval); ; action() {
		select {
		case <-ticks:
		case <-s.closed:
			return
		}
	}
}

// Read counts silence only while it waits, so a slow local disk is not taken for a dead peer.
func (s *bufferedSocket) Read(buffer []byte) (int, error) {
	s.silentIntervalCount.Store(1)
	defer s.silentIntervalCount.Store(-1)
	if !s.isEstablished {
		buffer = buffer[:1] // TLS must not read ahead into a cleartext stream.
	}
	count, err := s.reader.Read(buffer)
	s.gate.Wait(s.closed)
	return count, err
}

func (s *bufferedSocket) Write(data []byte) (int, error) {
	s.gate.Wait(s.closed)
	if !s.isEstablished {
		return s.Conn.Write(data)
	}
	return s.writer.Write(data)
}

func (s *bufferedSocket) Close() error {
	err := s.Conn.Close()
	s.closeOnce.Do(func() { close(s.closed) })
	return err
}

// transport is one end of a stream, after the TLS handshake.
type transport struct {
	socket   *bufferedSocket
	conn     net.Conn // TLS over socket, or socket itself.
	peerName string
}

// openTransport runs the handshake; wrap is tls.Client or tls.Server.
func (v *Volume) openTransport(socket *bufferedSocket, wrap func(net.Conn, *tls.Config) *tls.Conn, config *tls.Config) (transport, error) {
	config.NextProtos = []string{encryptedProtocol}
	if v.options.AllowsCleartext {
		config.NextProtos = []string{cleartextProtocol, encryptedProtocol}
	}
	config.DynamicRecordSizingDisabled, config.SessionTicketsDisabled = true, true
	conn := wrap(socket, config)
	if err := conn.Handshake(); err != nil {
		return transport{}, err
	}
	socket.isEstablished = true
	state := conn.ConnectionState()
	opened := transport{socket, conn, pki.GetPeerIdentity(&state).Name}
	if state.NegotiatedProtocol == cleartextProtocol {
		opened.conn = socket
	}
	return opened, nil
}

func (t transport) send(records []byte) error {
	if _, err := t.conn.Write(records); err != nil {
		return err
	}
	return t.socket.writer.Flush()
}

// outbox batches the records of many goroutines into few socket writes.
type outbox struct {
	transport
	wakeup chan struct{}

	mutex    sync.Mutex
	hasSpace sync.Cond
	unsent   []byte
	isClosed bool
}

// maxUnsentSize is the backlog, in bytes, above which enqueue blocks.
const maxUnsentSize = 8 << 20

func newOutbox(transport transport) *outbox {
	o := &outbox{transport: transport, wakeup: make(chan struct{}, 1)}
	o.hasSpace.L = &o.mutex
	return o
}

// enqueue appends message, or drops it if the stream has ended. A small backlog
// waits for wakeSender or the next heartbeat, so that writes travel with their flush.
func (o *outbox) enqueue(message record) {
	o.mutex.Lock()
	defer o.mutex.Unlock()
	for len(o.unsent) >= maxUnsentSize {
		o.hasSpace.Wait()
	}
	if !o.isClosed {
		o.unsent = message.appendTo(o.unsent)
	}
	if len(o.unsent) >= socketBufferSize {
		o.wakeSender()
	}
}

func (o *outbox) wakeSender() {
	select {
	case o.wakeup <- struct{}{}:
	default:
	}
}

// runSender sends until the connection fails, then closes it. sealLocked may
// append to o.unsent just before each batch is taken.
func (o *outbox) runSender(sealLocked func()) {
	var batch []byte
	for ticks := time.Tick(heartbeatInterval); ; {
		select {
		case <-o.wakeup:
		case <-ticks:
		case <-o.socket.closed:
		}
		o.mutex.Lock()
		sealLocked()
		batch, o.unsent = o.unsent, batch[:0]
		o.hasSpace.Broadcast()
		o.mutex.Unlock()
		if len(batch) == 0 {
			batch = (&record{recordType: recordHeartbeat}).appendTo(batch)
		}
		if o.send(batch) != nil {
			break
		}
	}
	_ = o.socket.Close()
	o.mutex.Lock()
	defer o.mutex.Unlock()
	o.unsent, o.isClosed = nil, true
	o.hasSpace.Broadcast()
}
