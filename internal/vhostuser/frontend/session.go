package frontend

import (
	"context"
	"encoding/binary"
	"errors"
	"fmt"
	"net"

	"github.com/fencefs/fencefs/internal/eventloop"
	"github.com/fencefs/fencefs/internal/vhostuser/protocol"
	"github.com/fencefs/fencefs/internal/virtio"
)

const (
	requiredFeatures = virtio.FeatureVersion1 | virtio.FeatureIndirectDescriptors | virtio.FeatureEventIndex | virtio.BlockFeatureFlush | protocol.FeatureProtocolFeatures
	knownFeatures    = requiredFeatures | virtio.BlockFeatureSegmentMax | virtio.BlockFeatureReadOnly | virtio.BlockFeatureBlockSize |
		virtio.BlockFeatureDiscard | virtio.BlockFeatureWriteZeroes

	requiredProtocolFeatures = protocol.ProtocolConfig
	knownProtocolFeatures    = requiredProtocolFeatures | protocol.ProtocolInflightFile
)

// errDisconnected means that the back end closed the connection, either by exiting or as a refusal.
var errDisconnected = errors.New("the back end closed the connection")

// session is one connection to the back end. After the first failure its methods do nothing, so that an exchange reads as a script.
type session struct {
	connection *net.UnixConn
	// replies is closed when the connection ends.
	replies chan protocol.Message
	err     error

	features, protocolFeatures uint64
	config                     virtio.BlockConfig
	runningRingCount           uint32
}

// inflightBuffer outlives sessions. Its reply has no file until the back end has been asked.
type inflightBuffer struct{ reply protocol.Message }

// openSession negotiates the features and reads the configuration, but leaves the ring stopped.
func openSession(ctx context.Context, config Config) (*session, error) {
	connection, err := new(net.Dialer).DialContext(ctx, "unix", config.SocketPath)
	if err != nil {
		return nil, err
	}
	s := &session{connection: connection.(*net.UnixConn), replies: make(chan protocol.Message)}
	go s.receiveReplies()
	var queueFeature, queueProtocolFeature uint64
	if config.QueueCount > 1 {
		queueFeature, queueProtocolFeature = virtio.BlockFeatureMultiQueue, protocol.ProtocolMultiQueue
	}
	s.features = s.negotiateFeatures(ctx, protocol.GetFeatures, requiredFeatures|queueFeature, knownFeatures|queueFeature)
	s.protocolFeatures = s.negotiateFeatures(ctx, protocol.GetProtocolFeatures, requiredProtocolFeatures|queueProtocolFeature, knownProtocolFeatures|queueProtocolFeature)
	s.send(protocol.SetProtocolFeatures, nil, s.protocolFeatures)
	s.send(protocol.SetOwner, nil)
	header := protocol.ConfigHeader{Size: uint32(binary.Size(s.config))}
	s.send(protocol.GetConfig, nil, header, s.config)
	s.receiveValues(ctx, protocol.GetConfig, &header, &s.config)
	if s.err != nil {
		s.close()
		return nil, s.err
	}
	return s, nil
}

func (s *session) negotiateFeatures(ctx context.Context, request protocol.Request, required, known uint64) (offered uint64) {
	s.send(request, nil)
	s.receiveValues(ctx, request, &offered)
	if s.err == nil && offered&required != required {
		s.err = fmt.Errorf("request %d returned the features %#x, which lack %#x", request, offered, required&^offered)
	}
	return offered & known
}

// startRing sends what QEMU 7.2 sends. It resumes at the used index, and the inflight buffer tells the back end the rest.
func (s *session) startRing(ctx context.Context, d *Device) error {
	s.send(protocol.SetFeatures, nil, s.features)
	if s.protocolFeatures&protocol.ProtocolInflightFile != 0 {
		s.sendInflightBuffer(ctx, &d.inflight, len(d.queues))
	}
	s.send(protocol.SetMemoryTable, []int{d.memory.file}, protocol.MemoryTableHeader{RegionCount: 1},
		protocol.MemoryRegion{Size: uint64(len(d.memory.data)), FrontendAddress: d.memory.getVirtualAddress(0)})
	for index, q := range d.queues {
		s.sendRingSettings(uint32(index), q)
	}
	for index := range d.queues {
		s.send(protocol.SetRingEnable, nil, protocol.RingState{Index: uint32(index), Value: 1})
	}
	s.negotiateFeatures(ctx, protocol.GetFeatures, 0, 0) // Its reply shows that the back end has accepted the above.
	if s.err != nil {
		return s.err
	}
	s.runningRingCount = uint32(len(d.queues))
	for _, q := range d.queues {
		eventloop.Signal(q.kick)
		eventloop.Signal(q.call) // A previous back end may have died between a used entry and its interrupt.
	}
	return nil
}

func (s *session) sendRingSettings(index uint32, q *queue) {
	memory, area := q.driver.memory, q.driver.area
	s.send(protocol.SetRingSize, nil, protocol.RingState{Index: index, Value: queueSize})
	s.send(protocol.SetRingBase, nil, protocol.RingState{Index: index, Value: uint32(q.driver.ring.UsedIndex.Load())})
	s.send(protocol.SetRingAddresses, nil, protocol.RingAddresses{
		Index: index, Descriptors: memory.getVirtualAddress(area + descriptorsAddress), Available: memory.getVirtualAddress(area + availableAddress),
		Used: memory.getVirtualAddress(area + usedAddress), UsedGuestAddress: area + usedAddress,
	})
	// A kick may be pending, and qemu-storage-daemon 7.2 disconnects if it completes a request without a call
	// descriptor. QEMU sends that descriptor after the kick descriptor, so it is sent there too.
	s.send(protocol.SetRingCall, []int{q.call}, uint64(index))
	s.send(protocol.SetRingKick, []int{q.kick}, uint64(index))
	s.send(protocol.SetRingCall, []int{q.call}, uint64(index))
}

func (s *session) sendInflightBuffer(ctx context.Context, buffer *inflightBuffer, queueCount int) {
	if len(buffer.reply.Files) == 0 {
		s.send(protocol.GetInflightFile, nil, protocol.InflightArea{QueueCount: uint16(queueCount), QueueSize: queueSize})
		buffer.reply = s.receiveReply(ctx, protocol.GetInflightFile)
	}
	s.send(protocol.SetInflightFile, buffer.reply.Files, buffer.reply.Payload)
}

// stopRing returns once the back end has completed the requests that it had taken.
func (s *session) stopRing(ctx context.Context) error {
	for index := range s.runningRingCount {
		s.send(protocol.SetRingEnable, nil, protocol.RingState{Index: index})
	}
	for index := range s.runningRingCount {
		s.send(protocol.GetRingBase, nil, protocol.RingState{Index: index})
		s.receiveValues(ctx, protocol.GetRingBase, new(protocol.RingState))
	}
	s.runningRingCount = 0
	return s.err
}

func (s *session) send(request protocol.Request, files []int, parts ...any) {
	if s.err != nil {
		return
	}
	message := protocol.NewMessage(request, 0, parts...)
	message.Files = files
	err := protocol.WriteMessage(s.connection, message)
	if err != nil {
		s.err = fmt.Errorf("request %d: %w: %w", request, errDisconnected, err)
	}
}

func (s *session) receiveValues(ctx context.Context, request protocol.Request, values ...any) {
	reply := s.receiveReply(ctx, request)
	reply.CloseFiles()
	if s.err == nil {
		s.err = reply.Decode(values...)
	}
}

func (s *session) receiveReply(ctx context.Context, request protocol.Request) (reply protocol.Message) {
	if s.err != nil {
		return reply
	}
	select {
	case <-ctx.Done():
		s.err = context.Cause(ctx)
	case received, isOpen := <-s.replies:
		reply = received
		if !isOpen {
			s.err = fmt.Errorf("request %d: %w", request, errDisconnected)
		} else if reply.Request != request {
			s.err = fmt.Errorf("request %d was answered as request %d", request, reply.Request)
		}
	}
	return reply
}

func (s *session) receiveReplies() {
	defer close(s.replies)
	for {
		reply, err := protocol.ReadMessage(s.connection)
		if err != nil {
			return
		}
		s.replies <- reply
	}
}

func (s *session) close() {
	_ = s.connection.Close() // It fails only if it is closed already.
	for reply := range s.replies {
		reply.CloseFiles()
	}
}
