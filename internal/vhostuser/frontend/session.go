package frontend

import (
	"context"
	"encoding/binary"
	"errors"
	"fmt"
	"net"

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
	isRingRunning              bool
}

// inflightBuffer outlives sessions. Its reply has no file until the back end has been asked.
type inflightBuffer struct{ reply protocol.Message }

// openSession negotiates the features and reads the configuration, but leaves the ring stopped.
func openSession(ctx context.Context, socketPath string) (*session, error) {
	connection, err := new(net.Dialer).DialContext(ctx, "unix", socketPath)
	if err != nil {
		return nil, err
	}
	s := &session{connection: connection.(*net.UnixConn), replies: make(chan protocol.Message)}
	go s.receiveReplies()
	s.features = s.negotiateFeatures(ctx, protocol.GetFeatures, requiredFeatures, knownFeatures)
	s.protocolFeatures = s.negotiateFeatures(ctx, protocol.GetProtocolFeatures, requiredProtocolFeatures, knownProtocolFeatures)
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
		s.sendInflightBuffer(ctx, &d.inflight)
	}
	memory := d.driver.memory
	s.send(protocol.SetMemoryTable, []int{memory.file}, protocol.MemoryTableHeader{RegionCount: 1},
		protocol.MemoryRegion{Size: memorySize, FrontendAddress: memory.getVirtualAddress(0)})
	s.send(protocol.SetRingSize, nil, protocol.RingState{Value: queueSize})
	s.send(protocol.SetRingBase, nil, protocol.RingState{Value: uint32(d.driver.ring.UsedIndex.Load())})
	s.send(protocol.SetRingAddresses, nil, protocol.RingAddresses{
		Descriptors: memory.getVirtualAddress(descriptorsAddress), Available: memory.getVirtualAddress(availableAddress),
		Used: memory.getVirtualAddress(usedAddress), UsedGuestAddress: usedAddress,
	})
	// A kick may be pending, and qemu-storage-daemon 7.2 disconnects if it completes a request without a call
	// descriptor. QEMU sends that descriptor after the kick descriptor, so it is sent there too.
	s.send(protocol.SetRingCall, []int{d.call.descriptor}, uint64(0))
	s.send(protocol.SetRingKick, []int{d.kick.descriptor}, uint64(0))
	s.send(protocol.SetRingCall, []int{d.call.descriptor}, uint64(0))
	s.send(protocol.SetRingEnable, nil, protocol.RingState{Value: 1})
	s.negotiateFeatures(ctx, protocol.GetFeatures, 0, 0) // Its reply shows that the back end has accepted the above.
	s.isRingRunning = s.err == nil
	if s.isRingRunning {
		d.kick.signal()
		d.call.signal() // A previous back end may have died between a used entry and its interrupt.
	}
	return s.err
}

func (s *session) sendInflightBuffer(ctx context.Context, buffer *inflightBuffer) {
	if len(buffer.reply.Files) == 0 {
		s.send(protocol.GetInflightFile, nil, protocol.InflightArea{QueueCount: 1, QueueSize: queueSize})
		buffer.reply = s.receiveReply(ctx, protocol.GetInflightFile)
	}
	s.send(protocol.SetInflightFile, buffer.reply.Files, buffer.reply.Payload)
}

// stopRing returns once the back end has completed the requests that it had taken.
func (s *session) stopRing(ctx context.Context) error {
	if s.isRingRunning {
		s.send(protocol.SetRingEnable, nil, protocol.RingState{})
		s.send(protocol.GetRingBase, nil, protocol.RingState{})
		s.receiveValues(ctx, protocol.GetRingBase, new(protocol.RingState))
		s.isRingRunning = false
	}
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
