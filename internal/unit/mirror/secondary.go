package mirror

import (
	"context"
	"errors"
	"fmt"
	"net"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/fencefs/fencefs/internal/base"
	"github.com/fencefs/fencefs/internal/daemon"
	"github.com/fencefs/fencefs/internal/datahash"
	"github.com/fencefs/fencefs/internal/pki"
	"github.com/fencefs/fencefs/internal/unit/control"
	"github.com/fencefs/fencefs/internal/unit/mirror/records"
	"github.com/fencefs/fencefs/internal/unit/mirror/stream"
	"github.com/fencefs/fencefs/internal/unit/store"
)

const (
	maxHandshakeCount = 1024
	helloTimeout      = 5 * time.Second
)

type secondaryState int

const (
	secondaryWaiting secondaryState = iota // For a stream.
	secondaryStreaming
	secondaryEnded // Final.
)

// secondary is the role of the secondary in one epoch. It has one stream at a time.
type secondary struct {
	assignment control.MirrorAssignment
	streams    sync.WaitGroup

	mutex  sync.Mutex
	state  secondaryState
	socket *stream.Socket // In state secondaryStreaming.
	merger *stream.Merger // Nil unless the latest stream is spread.
}

func (*secondary) getState() control.MirrorState { return control.MirrorSecondary }

func (s *secondary) end(error) {
	s.mutex.Lock()
	if s.state == secondaryStreaming {
		_ = s.socket.Close()
	}
	s.state = secondaryEnded
	s.mutex.Unlock()
	s.streams.Wait()
}

// claimStream makes socket the current stream until releaseStream.
func (s *secondary) claimStream(socket *stream.Socket) error {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	switch s.state {
	case secondaryStreaming:
		if s.merger != nil { // The primary has given the stream up, and will dial again.
			s.merger.CloseIfSilent()
		} else {
			s.socket.CloseIfSilent()
		}
		return errors.New("the previous stream is still open")
	case secondaryEnded:
		return fmt.Errorf("epoch %d has ended on this replica", s.assignment.Epoch)
	default:
		s.state, s.socket, s.merger = secondaryStreaming, socket, nil
		s.streams.Add(1)
		return nil
	}
}

func (s *secondary) releaseStream() {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if s.state == secondaryStreaming {
		s.state = secondaryWaiting
	}
	s.streams.Done()
}

// BecomeSecondary accepts a stream from the primary of assignment, and from no
// other. The caller has drained all calls of Write and Deallocate.
func (v *Volume) BecomeSecondary(assignment control.MirrorAssignment) {
	v.Resign()
	v.changes.Store(nil)
	v.requiredLink.Store(nil)
	v.locks.excludeChanges(v.getBounds())() // Waits for any repair in progress.
	v.mutex.Lock()
	defer v.mutex.Unlock()
	v.role, v.assignment = &secondary{assignment: assignment}, assignment
}

// Serve accepts streams until ctx ends. It returns once they have ended too, which Resign forces.
func (v *Volume) Serve(ctx context.Context, listener net.Listener) error {
	defer context.AfterFunc(ctx, func() { listener.Close() })()
	var group errgroup.Group
	var handshakes daemon.HandshakeSlots
	for {
		conn, err := listener.Accept()
		switch {
		case errors.Is(err, net.ErrClosed):
			return group.Wait()
		case err != nil:
			v.options.Logger.Warn("cannot accept a mirror connection", "error", err)
			time.Sleep(reconnectInterval)
		default:
			slot, release := handshakes.Reserve(ctx, maxHandshakeCount)
			group.Go(func() error {
				socket := stream.NewSocket(conn, v.options.Gate)
				if err := v.serveStream(slot, release, socket); err != nil {
					v.options.Logger.Debug("refused a mirror stream", "address", conn.RemoteAddr(), "error", err)
				}
				_ = socket.Close()
				return nil
			})
		}
	}
}

// serveStream returns an error if it did not accept the stream. It calls releaseSlot after the handshake.
func (v *Volume) serveStream(slot context.Context, releaseSlot func(), socket *stream.Socket) error {
	handshake, cancel := context.WithTimeout(slot, helloTimeout)
	defer cancel()
	keepOpen := context.AfterFunc(handshake, func() { _ = socket.Close() })
	protocols := stream.ListProtocols(v.options.AllowsCleartext, v.acceptsRecords())
	transport, err := stream.OpenTransport(socket, stream.RoleSecondary, v.options.Credentials.NewServerConfig(pki.RoleUnit), protocols)
	var hello stream.Message
	if err == nil {
		hello, err = transport.Reader.ReadMessage()
	}
	keepOpen()
	releaseSlot()
	if err != nil {
		return err
	}
	if hello.Type == stream.TypeJoin {
		return v.serveJoinedConnection(transport, uint64(hello.Offset))
	}
	var s *secondary
	primary, err := v.checkHello(hello)
	if err == nil {
		s, err = v.findSecondary(transport.PeerName, hello)
	}
	if err == nil {
		err = s.claimStream(socket)
	}
	if err != nil {
		refusal := stream.Message{Type: stream.TypeReply, ID: hello.ID, Payload: []byte(err.Error())}
		return errors.Join(err, transport.Send(refusal.AppendTo(nil)))
	}
	defer s.releaseStream()

	applier := applier{volume: v, outbox: stream.NewOutbox(transport)}
	applier.damagedBlocks.addRanges(v.store.ListDamagedRanges()...)
	acceptance := stream.Message{ID: hello.ID, Value: uint64(v.store.FlushCounter())}
	if transport.IsSpread {
		merger := s.startMerger(transport)
		applier.outbox.Reader, acceptance.Offset = merger.Reader, base.DeviceOffset(merger.ID)
	}
	go applier.outbox.RunSender(nil) // Its heartbeats keep the stream open while a key is saved.
	recordKey := datahash.NoKey
	if primary.ChecksumKey == nil {
		v.initializeKey(datahash.NoKey)
	} else {
		recordKey = v.initializeKey(*primary.ChecksumKey)
		announcement := stream.Message{Type: stream.TypeChecksumKey, Value: uint64(recordKey)}
		if v.options.WasCompleteAtOpen && acceptance.Value == uint64(v.options.OpenCounter) {
			announcement.Offset = stream.IsComplete
		}
		applier.outbox.Enqueue(announcement)
	}
	if transport.CarriesRecords {
		applier.receiver = &records.Receiver{Store: v.store, Log: v.store.GetRecordLog(), Key: recordKey, ShouldInvalidate: v.shouldInvalidate}
	} else if v.acceptsRecords() {
		acceptance.Offset = stream.NeedsBaseline
	}
	applier.sendReply(acceptance)
	err = applier.run()
	v.options.Logger.Info("stream from the primary ended", "epoch", hello.Value, "error", err)
	if errors.Is(err, store.ErrFailed) {
		v.options.Owner.FailStorage(err)
	}
	return nil
}

// findSecondary returns the current role, if it is the one that hello addresses.
func (v *Volume) findSecondary(peerName string, hello stream.Message) (*secondary, error) {
	v.mutex.Lock()
	defer v.mutex.Unlock()
	switch s, isSecondary := v.role.(*secondary); {
	case v.options.Watchdog.IsHung(): // The stream would fill up, and stall the primary's writes.
		return nil, errors.New("the disk of this replica hangs")
	case uint64(hello.Offset) > v.GetSize():
		return nil, fmt.Errorf("size %d is below the primary's size %d", v.GetSize(), hello.Offset)
	case !isSecondary || s.assignment.Epoch != control.Epoch(hello.Value) || s.assignment.Peer.Name != peerName:
		return nil, fmt.Errorf("this replica is not the secondary of %s in epoch %d", peerName, hello.Value)
	default:
		return s, nil
	}
}
