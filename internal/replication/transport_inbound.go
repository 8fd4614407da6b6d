package replication

import (
	"bufio"
	"bytes"
	"context"
	"crypto/tls"
	"errors"
	"fmt"
	"io"
	"net"
	"slices"
	"time"

	"github.com/fencefs/fencefs/internal/pki"
	"github.com/fencefs/fencefs/internal/wait"
)

// maxInboundConnections bounds the memory that unauthenticated dialers can occupy.
const maxInboundConnections = 256

func (t *transport) acceptConnections(ctx context.Context) error {
	listener := t.config.Listener
	t.goroutines.Go(func() {
		<-ctx.Done()
		listener.Close()
	})
	slots := make(chan struct{}, maxInboundConnections)
	for number := uint64(1); !isCanceled(ctx); number++ {
		socket, err := listener.Accept()
		if errors.Is(err, net.ErrClosed) && !isCanceled(ctx) {
			return err
		} else if err != nil {
			wait.Sleep(ctx, redialInterval) // Usually the process has no free descriptor.
			continue
		}
		select {
		case slots <- struct{}{}:
			t.goroutines.Go(func() {
				err := t.serveConnection(ctx, socket, number)
				t.config.Logger.Debug("replication connection ended", "address", socket.RemoteAddr(), "error", err)
				<-slots
			})
		default:
			socket.Close()
		}
	}
	return nil
}

func (t *transport) serveConnection(ctx context.Context, socket net.Conn, number uint64) error {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	context.AfterFunc(ctx, func() { socket.Close() })
	connection := tls.Server(socket, t.config.ServerTLS)
	handshakeTimer := time.AfterFunc(connectionTimeout, cancel)
	greeting, err := readHello(connection)
	if handshakeTimer.Stop(); err != nil {
		return err
	}
	t.goroutines.Go(func() { writeKeepalives(ctx, connection) })

	sender := Member{Name: pki.GetPeerIdentity(new(connection.ConnectionState())).Name, RaftAddress: greeting.RaftAddress}
	if err := t.checkSender(sender); err != nil {
		t.refusalLogLimiter.Do(func() { t.config.Logger.Warn("refusing a server", "server", sender.Name, "error", err) })
		return err
	}
	reader := bufio.NewReaderSize(connection, connectionBufferSize)
	if greeting.SnapshotSize == 0 {
		return t.receiveMessages(reader, sender, greeting, number)
	}
	err = t.receiveSnapshot(ctx, reader, sender, greeting)
	if err != nil {
		t.config.Logger.Warn("cannot receive a snapshot", "server", sender.Name, "error", err)
		return err
	}
	_, err = connection.Write([]byte{snapshotStoredByte})
	return err
}

// checkSender refuses a removed machine, whose certificate has the name of its successor.
func (t *transport) checkSender(sender Member) error {
	if members := t.members.Load(); members != nil && members.isRemovedMachine(sender) {
		return fmt.Errorf("the machine at %s was removed; stop it, or run 'fencefs server add %s' if that server has moved there", sender.RaftAddress, sender.Name)
	}
	return nil
}

func writeKeepalives(ctx context.Context, connection net.Conn) {
	for err := error(nil); err == nil && !isCanceled(ctx); wait.Sleep(ctx, keepaliveInterval) {
		_, err = connection.Write(bytes.Repeat([]byte{keepaliveByte}, keepaliveSize))
	}
}

func (t *transport) receiveMessages(reader io.Reader, sender Member, greeting hello, number uint64) error {
	t.mutex.Lock()
	source := t.addPeer(sender)
	source.greeting = greeting
	t.mutex.Unlock()
	senderID, recipientID := sender.id(), t.self.id()
	for {
		previousWarnings := greeting.Warnings
		message, err := readMessage(reader, &greeting, senderID, recipientID)
		if refusal := t.checkSender(sender); refusal != nil { // It has stayed connected since its removal.
			return refusal
		}
		if !slices.Equal(greeting.Warnings, previousWarnings) {
			t.mutex.Lock()
			source.greeting.Warnings = greeting.Warnings
			t.mutex.Unlock()
		}
		source.inboundMutex.Lock()
		if number > source.inboundNumber {
			source.inboundNumber = number
			t.receiver.reportConnected(senderID)
		}
		switch {
		case number < source.inboundNumber:
			err = errors.New("a newer connection has replaced this one")
		case err != nil:
			t.receiver.reportDisconnected(senderID)
		default:
			t.receiver.receiveMessage(message)
		}
		source.inboundMutex.Unlock()
		if err != nil {
			return err
		}
	}
}

func (t *transport) receiveSnapshot(ctx context.Context, reader io.Reader, sender Member, greeting hello) error {
	message, err := readMessage(reader, &greeting, sender.id(), t.self.id())
	if err != nil {
		return err
	}
	if !t.receiver.acceptsSender(ctx, message) { // Its file would replace this history's snapshot of the same index.
		return fmt.Errorf("the sender belongs to history %v", message.History.ID)
	}
	mark, err := IdentifySnapshot(message.Raft.GetSnapshot())
	if err == nil {
		err = t.snapshots.receiveFile(mark, reader, greeting.SnapshotSize)
	}
	if err != nil {
		return err
	}
	t.receiver.receiveMessage(message)
	return nil
}
