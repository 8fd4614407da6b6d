package mirror

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"net"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/fencefs/fencefs/internal/pki"
	"github.com/fencefs/fencefs/internal/unit/control"
)

const (
	maxConnectionCount = 16
	helloTimeout       = 5 * time.Second
	attachTimeout      = 2 * time.Second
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
	stream *inboundStream // In state secondaryStreaming.
}

// inboundStream collects the connections of one stream.
type inboundStream struct {
	id    uint64
	first transport
	// attached has a channel for each connection after the first.
	attached [connectionCount - 1]chan transport
}

func newInboundStream(id uint64, first transport) *inboundStream {
	stream := &inboundStream{id: id, first: first}
	for index := range stream.attached {
		stream.attached[index] = make(chan transport)
	}
	return stream
}

// waitForConnections returns the secondary's end of the whole stream.
func (s *inboundStream) waitForConnections() (transport, error) {
	if s.first.isVersion1 {
		return s.first, nil
	}
	defer time.AfterFunc(attachTimeout, s.first.closeSocket).Stop()
	connections := [connectionCount]transport{s.first}
	for index, attached := range s.attached {
		select {
		case connections[index+1] = <-attached:
		case <-s.first.socket.closed:
			return transport{}, fmt.Errorf("connection %d of the stream did not arrive", index+1)
		}
	}
	return stripeReceiving(connections), nil
}

func (*secondary) getState() (control.MirrorState, []control.SecondaryStatus) {
	return control.MirrorSecondary, nil
}

func (s *secondary) end() {
	s.mutex.Lock()
	if s.state == secondaryStreaming {
		s.stream.first.closeSocket()
	}
	s.state = secondaryEnded
	s.mutex.Unlock()
	s.streams.Wait()
}

// claimStream makes stream the current one until releaseStream.
func (s *secondary) claimStream(stream *inboundStream) error {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	switch s.state {
	case secondaryStreaming:
		return errors.New("the previous stream is still open")
	case secondaryEnded:
		return fmt.Errorf("epoch %d has ended on this replica", s.assignment.Epoch)
	default:
		s.state, s.stream = secondaryStreaming, stream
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

// attachConnection lends connection to the stream that attach names, until that ends.
func (s *secondary) attachConnection(connection transport, attach record) error {
	s.mutex.Lock()
	stream := s.stream
	s.mutex.Unlock()
	if stream == nil || stream.id != attach.id || attach.offset == 0 || attach.offset >= connectionCount {
		return fmt.Errorf("no stream %x awaits a connection %d", attach.id, attach.offset)
	}
	select {
	case stream.attached[attach.offset-1] <- connection:
	case <-stream.first.socket.closed:
	}
	<-stream.first.socket.closed
	return nil
}

// Serve accepts streams until ctx ends. It returns once they have ended too, which Resign forces.
func (v *Volume) Serve(ctx context.Context, listener net.Listener) error {
	defer context.AfterFunc(ctx, func() { listener.Close() })()
	var group errgroup.Group
	group.SetLimit(maxConnectionCount)
	for {
		conn, err := listener.Accept()
		switch {
		case errors.Is(err, net.ErrClosed):
			return group.Wait()
		case err != nil:
			v.options.Logger.Warn("cannot accept a mirror connection", "error", err)
			time.Sleep(maxReconnectInterval)
		default:
			group.Go(func() error {
				socket := newMonitoredSocket(conn, v.options.Gate)
				if err := v.serveConnection(socket); err != nil {
					v.options.Logger.Debug("refused a mirror stream", "address", conn.RemoteAddr(), "error", err)
				}
				_ = socket.Close()
				return nil
			})
		}
	}
}

// serveConnection returns an error if it did not accept the connection.
func (v *Volume) serveConnection(socket *monitoredSocket) error {
	timer := time.AfterFunc(helloTimeout, func() { _ = socket.Close() })
	connection, err := openTransport(socket, roleSecondary, v.options.Credentials.NewServerConfig(pki.RoleUnit), v.listProtocols())
	var first record
	if err == nil {
		first, err = connection.reader.readRecord()
	}
	timer.Stop()
	if err != nil {
		return err
	}
	s, err := v.findSecondary(connection.peerName, control.Epoch(first.value))
	if err == nil && first.recordType == recordAttach {
		return s.attachConnection(connection, first)
	}
	stream := newInboundStream(first.id, connection)
	err = cmp.Or(v.checkHello(first), err)
	if err == nil {
		err = s.claimStream(stream)
	}
	if err != nil {
		refusal := record{recordType: recordReply, id: first.id, payload: []byte(err.Error())}
		return errors.Join(err, connection.send(refusal.appendTo(nil)))
	}
	defer s.releaseStream()
	v.options.Logger.Info("stream from the primary ended", "epoch", first.value, "error", v.serveStream(stream))
	return nil
}

func (v *Volume) serveStream(stream *inboundStream) error {
	acceptance := record{recordType: recordReply, id: stream.id, value: uint64(v.store.FlushCounter())}
	err := stream.first.send(acceptance.appendTo(nil))
	if err != nil {
		return err
	}
	striped, err := stream.waitForConnections()
	if err != nil {
		return err
	}
	applier := applier{volume: v, outbox: newOutbox(striped)}
	go applier.outbox.runSender(func() {})
	return applier.run()
}

// findSecondary returns the current role, if it is the secondary of peerName in epoch.
func (v *Volume) findSecondary(peerName string, epoch control.Epoch) (*secondary, error) {
	v.mutex.Lock()
	defer v.mutex.Unlock()
	s, isSecondary := v.role.(*secondary)
	if !isSecondary || s.assignment.Epoch != epoch || s.assignment.Peer.Name != peerName {
		return nil, fmt.Errorf("this replica is not the secondary of %s in epoch %d", peerName, epoch)
	}
	return s, nil
}
