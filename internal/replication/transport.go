package replication

import (
	"bufio"
	"context"
	"crypto/tls"
	"errors"
	"fmt"
	"io"
	"net"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/time/rate"

	"github.com/fencefs/fencefs/internal/base"
	"github.com/fencefs/fencefs/internal/wait"
)

const (
	sendQueueLength      = 4096
	connectionBufferSize = 64 << 10
	redialInterval       = 50 * time.Millisecond
	// A dialer drops a connection that brings no keepalive for connectionTimeout.
	// Otherwise TCP's retransmission backoff would outlast a partition.
	keepaliveInterval = 500 * time.Millisecond
	connectionTimeout = 5 * time.Second
	// keepaliveSize ends a connection whose path carries only heartbeats, on which no dial would succeed.
	keepaliveSize = 1024

	keepaliveByte      = 0
	snapshotStoredByte = 1
)

// messageReceiver is told what arrives from other servers.
type messageReceiver interface {
	receiveMessage(message Message)
	acceptsSender(ctx context.Context, message Message) bool
	reportConnected(peer MemberID)
	reportDisconnected(peer MemberID)
}

// transport exchanges messages with other servers over mutual TLS. Each
// direction has its own connection, and so has each snapshot.
type transport struct {
	config            Config
	self              Member
	diskID            base.DiskID
	snapshots         snapshotStore
	receiver          messageReceiver
	goroutines        sync.WaitGroup
	warnings          atomic.Pointer[[]string]
	heartbeats        atomic.Pointer[heartbeatBatch] // Nil unless this server leads.
	members           atomic.Pointer[membership]     // The applied one, or nil at first.
	refusalLogLimiter rate.Sometimes

	mutex sync.Mutex
	peers map[MemberID]*peer
}

type peer struct {
	// Guarded by transport.mutex.
	member   Member
	queue    chan Message // Nil until the first message.
	greeting hello        // The latest.

	// inboundMutex is held while a message of the peer is delivered.
	inboundMutex sync.Mutex
	// inboundNumber is that of the newest accepted connection. Older ones deliver nothing more.
	inboundNumber uint64
}

func newTransport(config Config, self Member, diskID base.DiskID, snapshots snapshotStore, receiver messageReceiver) *transport {
	if config.Dial == nil {
		config.Dial = new(net.Dialer).DialContext
	}
	if config.DialForSnapshot == nil {
		config.DialForSnapshot = config.Dial
	}
	return &transport{
		config: config, self: self, diskID: diskID, snapshots: snapshots, receiver: receiver, peers: map[MemberID]*peer{},
		refusalLogLimiter: rate.Sometimes{Interval: time.Minute},
	}
}

func (t *transport) updatePeers(members ...Member) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	for _, member := range members {
		t.addPeer(member).member = member
	}
}

// addPeer returns the peer with member's name, which it creates if it is unknown. The caller holds t.mutex.
func (t *transport) addPeer(member Member) *peer {
	if t.peers[member.id()] == nil {
		t.peers[member.id()] = &peer{member: member}
	}
	return t.peers[member.id()]
}

// sendMessage never blocks. It drops message if the recipient is unknown or its queue is full.
func (t *transport) sendMessage(ctx context.Context, message Message) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	recipient := t.peers[message.To]
	if recipient == nil {
		return
	}
	if recipient.queue == nil {
		recipient.queue = make(chan Message, sendQueueLength)
		t.goroutines.Go(func() { t.runSender(ctx, message.To, recipient.queue) })
	}
	select {
	case recipient.queue <- message:
	default:
	}
}

func (t *transport) runSender(ctx context.Context, recipient MemberID, queue chan Message) {
	var loggedError string
	for {
		select {
		case <-ctx.Done():
			return
		case message := <-queue:
			err := t.streamMessages(ctx, message, queue)
			if !isCanceled(ctx) && findRootCause(err).Error() != loggedError {
				loggedError = findRootCause(err).Error()
				t.config.Logger.Info("cannot reach a server", "server", t.findMember(recipient).Name, "error", err)
			}
		}
		for range len(queue) {
			<-queue // Raft sends again what is still needed.
		}
		wait.Sleep(ctx, redialInterval)
	}
}

// findRootCause strips the wrappers of err, which name ephemeral ports.
func findRootCause(err error) error {
	for errors.Unwrap(err) != nil {
		err = errors.Unwrap(err)
	}
	return err
}

// streamMessages sends message, and then those in queue, on a new connection until it fails.
func (t *transport) streamMessages(ctx context.Context, message Message, queue chan Message) error {
	greeting := t.newGreeting(message, 0)
	return t.withConnection(ctx, message.To, greeting, func(ctx context.Context, writer *bufio.Writer) (err error) {
		t.receiver.reportConnected(message.To) // Unlike an accepted connection, a dialed one ends in a partition.
		stream, recipient := &outboundStream{transport: t, writer: writer, greeting: greeting}, message.To
		t.goroutines.Go(func() { stream.repeatHeartbeats(ctx, recipient) })
		for {
			stream.mutex.Lock()
			err = stream.writeLocked(message, len(queue) == 0)
			if stream.mutex.Unlock(); err != nil {
				return err
			}
			if isHeartbeat(message) {
				stream.hasHeartbeat.Store(true)
			}
			select {
			case message = <-queue:
			case <-ctx.Done():
				return context.Cause(ctx)
			}
		}
	})
}

// outboundStream is the sender's end of a connection for messages.
type outboundStream struct {
	transport *transport
	// hasHeartbeat is set by each heartbeat from the queue, until repeatHeartbeats has seen it.
	hasHeartbeat atomic.Bool

	mutex    sync.Mutex
	writer   *bufio.Writer
	greeting hello // The latest.
}

func (s *outboundStream) writeLocked(message Message, mustFlush bool) (err error) {
	if message.History.ID != s.greeting.History.ID || !slices.Equal(s.greeting.Warnings, s.transport.getWarnings()) {
		s.greeting = s.transport.newGreeting(message, 0)
		err = writeFrame(s.writer, frameHello, s.greeting)
	}
	if err == nil {
		err = writeMessage(s.writer, message)
	}
	if err == nil && mustFlush {
		err = s.writer.Flush()
	}
	return err
}

var (
	errSnapshotStored  = errors.New("the recipient has stored the snapshot")
	errSnapshotDamaged = errors.New("the snapshot file is unreadable")
)

// sendSnapshot sends a raft snapshot message with the file of mark, and returns nil once the recipient has stored it.
func (t *transport) sendSnapshot(ctx context.Context, message Message, mark base.Mark) error {
	file, size, err := t.snapshots.openVerifiedFile(mark)
	if err != nil {
		err = fmt.Errorf("%w: %w", errSnapshotDamaged, err)
	} else {
		defer func() { _ = file.Close() }()
		err = t.withConnection(ctx, message.To, t.newGreeting(message, size), func(ctx context.Context, writer *bufio.Writer) error {
			if err := writeMessage(writer, message); err != nil {
				return err
			}
			_, err := io.Copy(writer, io.NewSectionReader(file, 0, size))
			if err := errors.Join(err, writer.Flush()); err != nil {
				return err
			}
			<-ctx.Done()
			return context.Cause(ctx)
		})
	}
	logger := t.config.Logger.With("server", t.findMember(message.To).Name, "index", mark.Index, "bytes", size)
	if !errors.Is(err, errSnapshotStored) {
		logger.Warn("cannot send a snapshot", "error", err)
		return err
	}
	logger.Info("sent a snapshot")
	return nil
}

func (t *transport) findMember(id MemberID) Member {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	if known := t.peers[id]; known != nil {
		return known.member
	}
	return Member{}
}

func (t *transport) newGreeting(first Message, snapshotSize int64) hello {
	return hello{
		Version: wireVersion, RaftAddress: t.self.RaftAddress, SupportedVersion: base.NewestClusterVersion,
		History: first.History, DiskID: t.diskID, Warnings: t.getWarnings(), SnapshotSize: snapshotSize,
	}
}

// withConnection connects to recipient and calls send with a context that ends when the connection does.
func (t *transport) withConnection(ctx context.Context, recipient MemberID, greeting hello,
	send func(context.Context, *bufio.Writer) error,
) error {
	ctx, cancel := context.WithCancelCause(ctx)
	defer cancel(nil)
	connection, err := t.dial(ctx, t.findMember(recipient), greeting.SnapshotSize != 0)
	if err != nil {
		return err
	}
	t.goroutines.Go(func() { cancel(readKeepalives(connection)) })
	writer := bufio.NewWriterSize(connection, connectionBufferSize)
	if err := writeFrame(writer, frameHello, greeting); err != nil {
		return err
	}
	return send(ctx, writer)
}

// dial returns a connection that is closed when ctx ends.
func (t *transport) dial(ctx context.Context, member Member, isForSnapshot bool) (net.Conn, error) {
	dialContext, cancel := context.WithTimeout(ctx, connectionTimeout)
	defer cancel()
	dialSocket := t.config.Dial
	if isForSnapshot {
		dialSocket = t.config.DialForSnapshot
	}
	socket, err := dialSocket(dialContext, "tcp", member.RaftAddress)
	if err != nil {
		return nil, err
	}
	context.AfterFunc(ctx, func() { socket.Close() })
	connection := tls.Client(socket, t.config.ClientTLS(member.Name))
	return connection, connection.HandshakeContext(dialContext)
}

func readKeepalives(connection net.Conn) error {
	for received := []byte{keepaliveByte}; received[0] != snapshotStoredByte; {
		if err := connection.SetReadDeadline(time.Now().Add(connectionTimeout)); err != nil {
			return err
		}
		if _, err := io.ReadFull(connection, received); err != nil {
			return err
		}
	}
	return errSnapshotStored
}
