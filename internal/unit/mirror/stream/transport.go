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

	"golang.org/x/sys/unix"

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
	framedSpreadProtocol    = "fencefs-mirror/4"
	cleartextSpreadProtocol = "fencefs-mirror-cleartext/4"

	heartbeatInterval = 200 * time.Millisecond
	// maxSilentIntervalCount makes a peer silent after about 1.2 s without a byte
	// from it. It counts ticks, so a pause of this process does not add to it.
	maxSilentIntervalCount = 6
)

var errPeerSilent = fmt.Errorf("the peer has sent nothing for %v", maxSilentIntervalCount*heartbeatInterval)

// Socket measures for how long its peer has been silent.
type Socket struct {
	net.Conn
	// IgnoresSilence may be set before OpenTransport. CloseIfSilent does nothing while it returns true.
	IgnoresSilence func() bool

	raw    *rawsocket.Conn
	reader *bufio.Reader // For the handshake. Large reads bypass its buffer.
	gate   *netfault.Gate
	// isEstablished is set after the handshake.
	isEstablished       bool
	silentIntervalCount atomic.Int32
	isReceiving         atomic.Bool // Read waits for the connection, and not for the gate.
	closeCause          atomic.Pointer[error]
	closeOnce           sync.Once
	closed              chan struct{}
	write               writeState // Owned by the one writer.
}

// writeState is that of runWithoutBlocking.
type writeState struct {
	mustNotBlock bool
	unsent       [][]byte
	err          error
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
		if count := socket.silentIntervalCount.Load(); count > 0 {
			socket.silentIntervalCount.CompareAndSwap(count, count+1)
		}
	})
	return socket
}

// CloseIfSilent closes the socket if the peer is silent. Under CPU starvation
// a Read can run seconds after its bytes have arrived, so the kernel's queue counts too.
func (s *Socket) CloseIfSilent() {
	if s.IgnoresSilence != nil && s.IgnoresSilence() {
		return
	}
	isOverdue := func() bool { return s.silentIntervalCount.Load() > maxSilentIntervalCount }
	if isOverdue() && (!s.isReceiving.Load() || !s.hasUnreadBytes()) && isOverdue() {
		s.CloseWithCause(errPeerSilent)
	}
}

func (s *Socket) hasUnreadBytes() bool {
	var count int
	_ = s.raw.Control(func(descriptor uintptr) { count, _ = unix.IoctlGetInt(int(descriptor), unix.SIOCINQ) })
	return count > 0
}

// CloseWithCause is Close, after which Read fails with cause.
func (s *Socket) CloseWithCause(cause error) {
	s.closeCause.CompareAndSwap(nil, &cause)
	_ = s.Close()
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
	s.isReceiving.Store(true)
	count, err := s.reader.Read(buffer)
	s.isReceiving.Store(false)
	s.gate.Wait(s.closed)
	if err != nil {
		err = s.getCloseCause(err)
	}
	return count, err
}

// getCloseCause returns the argument of CloseWithCause, or else fallback.
func (s *Socket) getCloseCause(fallback error) error {
	if cause := s.closeCause.Load(); cause != nil {
		return *cause
	}
	return fallback
}

func (s *Socket) Write(data []byte) (int, error) {
	s.gate.Wait(s.closed)
	return s.raw.Write(data)
}

func (s *Socket) writeBuffers(buffers [][]byte) error {
	var err error
	switch {
	case !s.write.mustNotBlock:
		s.gate.Wait(s.closed)
		return s.raw.WriteBuffers(buffers)
	case !s.gate.IsHeld():
		buffers, err = s.raw.TryWriteBuffers(buffers)
	}
	s.write.unsent = buffers
	return err
}

// runWithoutBlocking calls send, which makes one call of writeBuffers. If it returns false, finishWrite has to follow.
func (s *Socket) runWithoutBlocking(send func() error) (isComplete bool) {
	s.write = writeState{mustNotBlock: true}
	s.write.err = send()
	s.write.mustNotBlock = false
	return s.write.err == nil && len(s.write.unsent) == 0
}

func (s *Socket) finishWrite() error {
	if s.write.err != nil {
		return s.write.err
	}
	return s.writeBuffers(s.write.unsent)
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
	// IsSpread says that those records use several connections, and TypeDurable. Release 0.4.0 has neither.
	IsSpread bool
	Reader   *Reader
	// Send writes encoded messages. It may overwrite them and their spare capacity.
	Send func(messages []byte) error
}

// ListProtocols returns the protocols that a replica accepts, in order of preference.
func ListProtocols(allowsCleartext, allowsRecords bool) []string {
	protocols := []string{cleartextSpreadProtocol, framedSpreadProtocol, cleartextRecordProtocol, framedRecordProtocol, cleartextProtocol, framedProtocol}
	return slices.DeleteFunc(protocols, func(protocol string) bool {
		return isCleartext(protocol) && !allowsCleartext || carriesRecords(protocol) && !allowsRecords
	})
}

func isCleartext(protocol string) bool {
	return protocol == cleartextProtocol || protocol == cleartextRecordProtocol || protocol == cleartextSpreadProtocol
}

func carriesRecords(protocol string) bool {
	return protocol == framedRecordProtocol || protocol == cleartextRecordProtocol || isSpread(protocol)
}

func isSpread(protocol string) bool {
	return protocol == framedSpreadProtocol || protocol == cleartextSpreadProtocol
}

// OpenTransport runs the handshake. A primary's socket closes itself once the peer is silent, because hosts may be waiting
// for that peer. Nothing waits for a secondary's socket, so it outlasts a slow primary.
func OpenTransport(socket *Socket, role Role, config *tls.Config, protocols []string) (Transport, error) {
	config.NextProtos, config.DynamicRecordSizingDisabled, config.SessionTicketsDisabled = protocols, true, true
	newConn, peerRole := tls.Client, RoleSecondary
	if role == RoleSecondary {
		newConn, peerRole = tls.Server, RolePrimary
	} else {
		go socket.RepeatUntilClosed(socket.CloseIfSilent)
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
	opened.CarriesRecords, opened.IsSpread = carriesRecords(state.NegotiatedProtocol), isSpread(state.NegotiatedProtocol)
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
		return socket.writeBuffers([][]byte{messages})
	}}
}
