package vhostuser

import (
	"cmp"
	"errors"
	"fmt"
	"math/bits"
	"net"
	"time"

	"github.com/fencefs/fencefs/internal/base"
	"github.com/fencefs/fencefs/internal/vhostuser/protocol"
	"github.com/fencefs/fencefs/internal/virtio"
)

const (
	offeredFeatures = virtio.FeatureVersion1 | virtio.FeatureIndirectDescriptors | virtio.FeatureEventIndex |
		virtio.BlockFeatureSizeMax | virtio.BlockFeatureSegmentMax | virtio.BlockFeatureBlockSize | virtio.BlockFeatureTopology |
		virtio.BlockFeatureFlush | virtio.BlockFeatureMultiQueue | virtio.BlockFeatureDiscard | virtio.BlockFeatureWriteZeroes |
		protocol.FeatureLogAll | protocol.FeatureProtocolFeatures
	offeredProtocolFeatures = protocol.ProtocolMultiQueue | protocol.ProtocolLogFile | protocol.ProtocolReplyAck |
		protocol.ProtocolBackendChannel | protocol.ProtocolConfig | protocol.ProtocolInflightFile

	maxConfigSize   = 256
	sectorsPerBlock = base.BlockSize / virtio.SectorSize

	// unreportedSize differs from every size.
	unreportedSize = -1

	// sendTimeout bounds a write to a front end that has stopped reading.
	sendTimeout = time.Second
)

func (s *Session) getOfferedFeatures() uint64 {
	if s.properties.IsReadOnly {
		return offeredFeatures | virtio.BlockFeatureReadOnly
	}
	return offeredFeatures
}

func (s *Session) getSectorSize() uint32 { return cmp.Or(s.options.SectorSize, virtio.SectorSize) }

// readConfig returns a part of the configuration space. Fields that this device lacks read as zeros.
func (s *Session) readConfig(header protocol.ConfigHeader) ([]byte, error) {
	if s.options.IsSizeUnknown {
		return nil, errors.New("a new device cannot use this connection")
	}
	if header.Offset > maxConfigSize || header.Size > maxConfigSize-header.Offset {
		return nil, fmt.Errorf("%d bytes at offset %d exceed the configuration space of %d bytes", header.Size, header.Offset, maxConfigSize)
	}
	size, sectorSize := s.reportSize(), s.getSectorSize()
	minIOBlocks := uint16(base.BlockSize / sectorSize)
	space := protocol.NewMessage(protocol.GetConfig, 0, virtio.BlockConfig{
		CapacitySectors: uint64(size) / virtio.SectorSize,
		MaxSegmentBytes: maxSegmentBytes, MaxSegmentCount: maxSegmentCount,
		BlockBytes: sectorSize, PhysicalBlockExponent: uint8(bits.TrailingZeros16(minIOBlocks)), MinIOBlocks: minIOBlocks,
		Writeback: 1, QueueCount: maxQueueCount,
		MaxDiscardSectors: maxRangeSectors, MaxDiscardRangeCount: 1, DiscardSectorAlignment: sectorsPerBlock,
		MaxZeroSectors: maxRangeSectors, MaxZeroRangeCount: 1,
	}, [maxConfigSize]byte{}).Payload
	return space[header.Offset:][:header.Size], nil
}

// reportSize returns the size that the front end reads now.
//
// QEMU 7.2 interrupts its guest only if that differs from the size that it has read before, so a restored guest would keep an
// outdated one. Hence the first answer to an announcement has one more sector. Its correction is announced before that answer, so
// QEMU has normally read it before the guest asks, and a driver that is still probing reads the true size before it starts its rings.
func (s *Session) reportSize() int64 {
	s.reportedSize = s.properties.Size
	if !s.mustForceResize || !s.isStarted || s.channel == nil {
		return s.properties.Size
	}
	s.mustForceResize, s.reportedSize = false, unreportedSize
	if s.announceSize(); s.channel == nil {
		return s.properties.Size
	}
	return s.properties.Size + int64(s.getSectorSize())
}

func (s *Session) replaceChannel(channel *net.UnixConn) {
	if s.channel != nil {
		_ = s.channel.Close()
	}
	s.channel = channel
}

// announceSize makes the front end read the size at each start of the rings, and after each change.
// QEMU does not read it when it reconnects, and ignores an announcement while the rings are stopped.
func (s *Session) announceSize() {
	if s.channel == nil || !s.isStarted || s.options.IsSizeUnknown || s.reportedSize == s.properties.Size {
		return
	}
	err := sendMessage(s.channel, protocol.NewMessage(protocol.BackendConfigChange, 0))
	if err != nil {
		s.replaceChannel(nil)
	}
	s.reportedSize = s.properties.Size
}

func sendMessage(connection *net.UnixConn, message protocol.Message) error {
	err := connection.SetWriteDeadline(time.Now().Add(sendTimeout))
	if err != nil {
		return err
	}
	return protocol.WriteMessage(connection, message)
}
