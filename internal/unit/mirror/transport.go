package mirror

import (
	"bufio"
	"crypto/tls"
	"errors"
	"fmt"
	"io"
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
	framedProtocol    = "fencefs-mirror/2"
	cleartextProtocol = "fencefs-mirror-cleartext/1"

	heartbeatInterval = 200 * time.Millisecond
	// maxSilentIntervalCount closes a connection after about 1.2 s without a byte
	// from the peer. It counts ticks, so a pause of this process does not add to it.
	maxSilentIntervalCount = 6
)

// monitoredSocket closes itself when the peer is silent.
type monitoredSocket struct {
	net.Conn
	raw    *rawsocket.Conn
	reader *bufio.Reader // For the handshake. Large reads bypass its buffer.
	gate   *netfault.Gate
	// isEstablished is set after the handshake.
	isEstablished       bool
	silentIntervalCount atomic.Int32
	closeOnce           sync.Once
	closed              chan struct{}
}

func newMonitoredSocket(conn net.Conn, gate *netfault.Gate) *monitoredSocket {
	raw := rawsocket.New(conn)
	socket := &monitoredSocket{
		Conn:   conn,
		reader: bufio.NewReader(raw),
		raw:    raw,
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

func (s *monitoredSocket) repeatUntilClosed(action func()) {
	for ticks := time.Tick(heartbeatInterval); ; action() {
		select {
		case <-ticks:
		case <-s.closed:
			return
		}
	}
}

// Read counts silence only while it waits, so a slow local disk is not taken for a dead peer.
func (s *monitoredSocket) Read(buffer []byte) (int, error) {
	s.silentIntervalCount.Store(1)
	defer s.silentIntervalCount.Store(-1)
	if !s.isEstablished {
		buffer = buffer[:1] // TLS must not read ahead into frames or cleartext.
	}
	count, err := s.reader.Read(buffer)
	s.gate.Wait(s.closed)
	return count, err
}

func (s *monitoredSocket) Write(data []byte) (int, error) {
	s.gate.Wait(s.closed)
	return s.raw.Write(data)
}

func (s *monitoredSocket) writeBuffers(buffers [][]byte) error {
	s.gate.Wait(s.closed)
	return s.raw.WriteBuffers(buffers)
}

func (s *monitoredSocket) Close() error {
	err := s.Conn.Close()
	s.closeOnce.Do(func() { close(s.closed) })
	return err
}

// replicaRole is the end of a stream. It is part of the derivation of keys.
type replicaRole string

const (
	rolePrimary   replicaRole = "primary" // The TLS client.
	roleSecondary replicaRole = "secondary"
)

// transport is one end of a stream, after the TLS handshake.
type transport struct {
	socket   *monitoredSocket
	peerName string
	reader   *recordReader
	// send writes encoded records. It may overwrite them and their spare capacity.
	send func(records []byte) error
}

// listProtocols returns the protocols that this replica accepts, in order of preference.
func (v *Volume) listProtocols() []string {
	if v.options.AllowsCleartext {
		return []string{cleartextProtocol, framedProtocol}
	}
	return []string{framedProtocol}
}

// openTransport runs the handshake.
func openTransport(socket *monitoredSocket, role replicaRole, config *tls.Config, protocols []string) (transport, error) {
	config.NextProtos, config.DynamicRecordSizingDisabled, config.SessionTicketsDisabled = protocols, true, true
	newConn, peerRole := tls.Client, roleSecondary
	if role == roleSecondary {
		newConn, peerRole = tls.Server, rolePrimary
	}
	conn := newConn(socket, config)
	if err := conn.Handshake(); err != nil {
		return transport{}, err
	}
	socket.isEstablished = true
	state := conn.ConnectionState()
	opened := transport{socket: socket, peerName: pki.GetPeerIdentity(&state).Name}
	switch state.NegotiatedProtocol {
	case framedProtocol:
		sending, sendingErr := exportFrameCipher(&state, role)
		receiving, receivingErr := exportFrameCipher(&state, peerRole)
		opened.send = (&frameWriter{frameCipher: sending, writeBuffers: socket.writeBuffers}).writeFrames
		opened.reader = &recordReader{readChunk: (&frameReader{frameCipher: receiving, source: socket}).readFrame}
		return opened, errors.Join(sendingErr, receivingErr)
	case cleartextProtocol:
		opened.useByteStream(socket)
	default:
		return transport{}, fmt.Errorf("replica %s offers none of the protocols %q", opened.peerName, protocols)
	}
	return opened, nil
}

func (t *transport) useByteStream(stream io.ReadWriter) {
	buffer := make([]byte, maxFramePlaintextSize)
	t.reader = &recordReader{readChunk: func() ([]byte, error) {
		count, err := io.ReadAtLeast(stream, buffer, 1)
		return buffer[:count], err
	}}
	t.send = func(records []byte) error {
		_, err := stream.Write(records)
		return err
	}
}
