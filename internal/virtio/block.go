package virtio

import "encoding/binary"

// Feature bits of the block device (section 5.2.3).
const (
	BlockFeatureSizeMax     uint64 = 1 << 1
	BlockFeatureSegmentMax  uint64 = 1 << 2
	BlockFeatureReadOnly    uint64 = 1 << 5
	BlockFeatureBlockSize   uint64 = 1 << 6
	BlockFeatureFlush       uint64 = 1 << 9
	BlockFeatureTopology    uint64 = 1 << 10
	BlockFeatureMultiQueue  uint64 = 1 << 12
	BlockFeatureDiscard     uint64 = 1 << 13
	BlockFeatureWriteZeroes uint64 = 1 << 14
)

// Sizes in bytes (section 5.2.6).
const (
	SectorSize      = 512
	BlockHeaderSize = 16
	BlockRangeSize  = 16
	BlockSerialSize = 20
)

// BlockRequestType is the operation of a request.
type BlockRequestType uint32

// Request types (section 5.2.6).
const (
	BlockRead        BlockRequestType = 0
	BlockWrite       BlockRequestType = 1
	BlockFlush       BlockRequestType = 4
	BlockGetSerial   BlockRequestType = 8
	BlockDiscard     BlockRequestType = 11
	BlockWriteZeroes BlockRequestType = 13
)

// BlockStatus is the last byte of a request, which the device writes.
type BlockStatus uint8

// Statuses (section 5.2.6).
const (
	BlockStatusOK BlockStatus = iota
	BlockStatusIOError
	BlockStatusUnsupported
)

// BlockHeader starts every request.
type BlockHeader struct {
	Type   BlockRequestType
	Sector uint64
}

// DecodeBlockHeader reads a header from the first BlockHeaderSize bytes of encoded.
func DecodeBlockHeader(encoded []byte) BlockHeader {
	return BlockHeader{BlockRequestType(binary.LittleEndian.Uint32(encoded)), binary.LittleEndian.Uint64(encoded[8:])}
}

// Encode writes the header to the first BlockHeaderSize bytes of encoded.
func (header BlockHeader) Encode(encoded []byte) {
	binary.LittleEndian.PutUint64(encoded, uint64(header.Type))
	binary.LittleEndian.PutUint64(encoded[8:], header.Sector)
}

// BlockRangeUnmap allows a BlockWriteZeroes request to deallocate its range.
const BlockRangeUnmap uint32 = 1

// BlockRange is the payload of a BlockDiscard or BlockWriteZeroes request.
type BlockRange struct {
	Sector      uint64
	SectorCount uint32
	Flags       uint32
}

// DecodeBlockRange reads a range from the first BlockRangeSize bytes of encoded.
func DecodeBlockRange(encoded []byte) BlockRange {
	return BlockRange{binary.LittleEndian.Uint64(encoded), binary.LittleEndian.Uint32(encoded[8:]), binary.LittleEndian.Uint32(encoded[12:])}
}

// Encode writes the range to the first BlockRangeSize bytes of encoded.
func (blockRange BlockRange) Encode(encoded []byte) {
	binary.LittleEndian.PutUint64(encoded, blockRange.Sector)
	binary.LittleEndian.PutUint32(encoded[8:], blockRange.SectorCount)
	binary.LittleEndian.PutUint32(encoded[12:], blockRange.Flags)
}

// BlockConfig is the device's configuration space (section 5.2.4), in the layout of encoding/binary.
type BlockConfig struct {
	CapacitySectors        uint64
	MaxSegmentBytes        uint32
	MaxSegmentCount        uint32
	Geometry               [4]byte
	BlockBytes             uint32
	PhysicalBlockExponent  uint8
	AlignmentOffset        uint8
	MinIOBlocks            uint16
	OptimalIOBlocks        uint32
	Writeback              uint8
	_                      uint8
	QueueCount             uint16
	MaxDiscardSectors      uint32
	MaxDiscardRangeCount   uint32
	DiscardSectorAlignment uint32
	MaxZeroSectors         uint32
	MaxZeroRangeCount      uint32
	ZeroMayUnmap           uint8
	_                      [3]byte
}
