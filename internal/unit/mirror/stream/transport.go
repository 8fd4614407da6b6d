package stream

import (
	"bufio"
	"crypto/tls"
	"errors"
	"fmt"
	"io"
	"net"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/fencefs/fencefs/internal/netfault"
	"github.com/fencefs/fencefs/internal/pki"
	"github.com/fencefs/fencefs/internal/rawsocket"
)

const (
	// The ALPN names carry the version of the stream.
	framedProtocol          = "fencefs-mirror/2"
	cleartextProtocol       = "fencefs-mirror-cleartext/1"
	framedRecordProtocol    = "fencefs-mirror/3"
	cleartextRecordProtocol = "fencefs-mirror-cleartext/3"

	heartbeatInterval = 200 * time.Millisecond
	// maxSilentIntervalCount closes a connection after about 1.2 s without a byte
	// from the peer. It counts ticks, so a pause of this process does not add to it.
	maxSilentIntervalCount = 6
)

// Socket closes itself when the peer is silent.
type Socket struct {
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

// NewSocket takes over conn. gate is optional.
func NewSocket(conn net.Conn, gate *netfault.Gate) *Socket {
	raw := rawsocket.New(conn)
	socket := &Socket{
		Conn:   conn,
		reader: bufio.NewReader(raw),
		raw:    raw,
		gate:   gate,
		closed: make(chan struct{}),
	}
	go socket.RepeatUntilClosed(func() {
		if socket.silentIntervalCount.Load() > 0 && socket.silentIntervalCount.Add(1) > maxSilentIntervalCount {
			_ = socket.Close()
		}
	})
	return socket
}

// RepeatUntilClosed calls action at the interval of heartbeats.
func (s *Socket) RepeatUntilClosed(action func()) {
	for ticks := time.Tick(heartbeatInterval); ; action() {
		select {
		case <-ticks:
		case <-s.closed:
			return
		}
	}
}

// Read counts silence only while it waits, so a slow local disk is not taken for a dead peer.
func (s *Socket) Read(buffer []byte) (int, error) {
	s.silentIntervalCount.Store(1)
	defer s.silentIntervalCount.Store(-1)
	if !s.isEstablished {
		buffer = buffer[:1] // TLS must not read ahead into frames or cleartext.
	}
	count, err := s.reader.Read(buffer)
	s.gate.Wait(s.closed)
	return count, err
}

func (s *Socket) Write(data []byte) (int, error) {
	s.gate.Wait(s.closed)
	return s.raw.Write(data)
}

func (s *Socket) writeBuffers(buffers [][]byte) error {
	s.gate.Wait(s.closed)
	return s.raw.WriteBuffers(buffers)
}

// Close may be called repeatedly.
func (s *Socket) Close() error {
	err := s.Conn.Close()
	s.closeOnce.Do(func() { close(s.closed) })
	return err
}

// Role is the end of a stream. It is part of the derivation of keys.
type Role string

// The two ends.
const (
	RolePrimary   Role = "primary" // The TLS client.
	RoleSecondary Role = "secondary"
)

// Transport is one end of a stream, after the TLS handshake.
type Transport struct {
	Socket   *Socket
	PeerName string
	// CarriesRecords says that both ends have selected record replication.
	CarriesRecords bool
	Reader         *Reader
	// Send writes encoded messages. It may overwrite them and their spare capacity.
	Send func(messages []byte) error
}

// ListProtocols returns the protocols that a replica accepts, in order of preference.
func ListProtocols(allowsCleartext, allowsRecords bool) []string {
	protocols := []string{cleartextRecordProtocol, framedRecordProtocol, cleartextProtocol, framedProtocol}
	return slices.DeleteFunc(protocols, func(protocol string) bool {
		return isCleartext(protocol) && !allowsCleartext || carriesRecords(protocol) && !allowsRecords
	})
}

func isCleartext(protocol string) bool {
	return protocol == cleartextProtocol || protocol == cleartextRecordProtocol
}

func carriesRecords(protocol string) bool {
	return protocol == framedRecordProtocol || protocol == cleartextRecordProtocol
}

// OpenTransport runs the handshake.
func OpenTransport(socket *Socket, role Role, config *tls.Config, protocols []string) (Transport, error) {
	config.NextProtos, config.DynamicRecordSizingDisabled, config.SessionTicketsDisabled = protocols, true, true
	newConn, peerRole := tls.Client, RoleSecondary
	if role == RoleSecondary {
		newConn, peerRole = tls.Server, RolePrimary
	}
	conn := newConn(socket, config)
	if err := conn.Handshake(); err != nil {
		return Transport{}, err
	}
	socket.isEstablished = true
	state := conn.ConnectionState()
	opened := Transport{Socket: socket, PeerName: pki.GetPeerIdentity(&state).Name}
	var sendingErr, receivingErr error
	switch {
	case state.NegotiatedProtocol == "":
		return Transport{}, fmt.Errorf("replica %s offers none of the protocols %q", opened.PeerName, protocols)
	case isCleartext(state.NegotiatedProtocol):
		opened = NewCleartextTransport(socket, opened.PeerName)
	default:
		writer, reader := &frameWriter{writeBuffers: socket.writeBuffers}, &frameReader{source: socket}
		writer.frameCipher, sendingErr = exportFrameCipher(&state, role)
		reader.frameCipher, receivingErr = exportFrameCipher(&state, peerRole)
		opened.Send, opened.Reader = writer.writeFrames, NewReader(reader.readFrame)
	}
	opened.CarriesRecords = carriesRecords(state.NegotiatedProtocol)
	return opened, errors.Join(sendingErr, receivingErr)
}

// NewCleartextTransport returns a transport that leaves the messages on socket as they are.
func NewCleartextTransport(socket *Socket, peerName string) Transport {
	buffer := make([]byte, maxFramePlaintextSize)
	readChunk := func() ([]byte, error) {
		count, err := io.ReadAtLeast(socket, buffer, 1)
		return buffer[:count], err
	}
	return Transport{Socket: socket, PeerName: peerName, Reader: NewReader(readChunk), Send: func(messages []byte) error {
		_, err := socket.Write(messages)
		return err
	}}
}
