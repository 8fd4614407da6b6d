// Package protocol defines the messages of the vhost-user protocol (QEMU's docs/interop/vhost-user.rst), for both the
// front end, which is the hypervisor, and the back end, which serves the device. Payload types are in the layout of
// encoding/binary.
package protocol

import "github.com/fencefs/fencefs/internal/virtio"

// Request is the type of a message.
type Request uint32

// Requests of the front end, with their payloads.
const (
	GetFeatures         Request = 1  // Reply: uint64.
	SetFeatures         Request = 2  // uint64.
	SetOwner            Request = 3  // None.
	ResetOwner          Request = 4  // None.
	SetMemoryTable      Request = 5  // MemoryTableHeader, then a MemoryRegion and a file per region.
	SetLogBase          Request = 6  // LogArea and a file. Reply: uint64.
	SetLogFile          Request = 7  // A file.
	SetRingSize         Request = 8  // RingState.
	SetRingAddresses    Request = 9  // RingAddresses.
	SetRingBase         Request = 10 // RingState.
	GetRingBase         Request = 11 // RingState. Reply: RingState. It stops the ring.
	SetRingKick         Request = 12 // uint64 and a file. It starts the ring.
	SetRingCall         Request = 13 // uint64 and a file.
	SetRingError        Request = 14 // uint64 and a file.
	GetProtocolFeatures Request = 15 // Reply: uint64.
	SetProtocolFeatures Request = 16 // uint64.
	GetQueueCount       Request = 17 // Reply: uint64.
	SetRingEnable       Request = 18 // RingState.
	SetBackendChannel   Request = 21 // A socket.
	GetConfig           Request = 24 // ConfigHeader and Size bytes. Reply: the same.
	SetConfig           Request = 25 // ConfigHeader and Size bytes.
	GetInflightFile     Request = 31 // InflightArea. Reply: InflightArea and a file.
	SetInflightFile     Request = 32 // InflightArea and a file.
	GetMaxMemorySlots   Request = 36 // Reply: uint64.
	AddMemoryRegion     Request = 37 // SingleMemoryRegion and a file.
	RemoveMemoryRegion  Request = 38 // SingleMemoryRegion.
)

// BackendConfigChange is a request on the back-end channel, which makes the front end read the configuration again.
const BackendConfigChange Request = 2

// Header flags.
const (
	FlagVersion1  uint32 = 1
	FlagReply     uint32 = 1 << 2
	FlagNeedReply uint32 = 1 << 3

	versionMask uint32 = 3
)

// Bits that vhost-user adds to the virtio features.
const (
	// FeatureLogAll makes the back end mark the pages that it writes in the dirty log.
	FeatureLogAll uint64 = 1 << 26
	// FeatureProtocolFeatures enables GetProtocolFeatures, and makes rings start disabled.
	FeatureProtocolFeatures uint64 = 1 << 30
)

// Protocol feature bits.
const (
	ProtocolMultiQueue     uint64 = 1 << 0
	ProtocolLogFile        uint64 = 1 << 1
	ProtocolReplyAck       uint64 = 1 << 3
	ProtocolBackendChannel uint64 = 1 << 5
	ProtocolConfig         uint64 = 1 << 9
	ProtocolInflightFile   uint64 = 1 << 12
	ProtocolMemorySlots    uint64 = 1 << 15
)

// Fields of the payload of SetRingKick, SetRingCall and SetRingError.
const (
	RingIndexMask uint64 = 0xff
	RingNoFile    uint64 = 1 << 8
)

// LogPageSize is the number of bytes of guest memory that one bit of the dirty log covers.
const LogPageSize = 4096

// RingState names a ring and one of its values.
type RingState struct {
	Index, Value uint32
}

// RingAddresses locates a ring. Descriptors, Used and Available are virtual addresses of the front end.
type RingAddresses struct {
	Index, Flags                 uint32
	Descriptors, Used, Available uint64
	// UsedGuestAddress is the address under which writes to the used ring are logged.
	UsedGuestAddress virtio.GuestAddress
}

// RingFlagLog in RingAddresses.Flags enables logging of writes to the used ring.
const RingFlagLog uint32 = 1

// MemoryTableHeader precedes the regions of SetMemoryTable.
type MemoryTableHeader struct {
	RegionCount uint32
	_           uint32
}

// MemoryRegion is a part of the guest's memory, stored in a file from FileOffset.
type MemoryRegion struct {
	GuestAddress    virtio.GuestAddress
	Size            uint64
	FrontendAddress uint64
	FileOffset      uint64
}

// SingleMemoryRegion is the payload of AddMemoryRegion and RemoveMemoryRegion.
type SingleMemoryRegion struct {
	_      uint64
	Region MemoryRegion
}

// LogArea locates the dirty log in its file.
type LogArea struct {
	Size, FileOffset uint64
}

// InflightArea locates the buffer in which the back end records unfinished requests. The front end keeps it across
// reconnections, and does not interpret it.
type InflightArea struct {
	Size, FileOffset      uint64
	QueueCount, QueueSize uint16
	_                     uint32
}

// ConfigHeader precedes Size bytes of the device's configuration space, from Offset.
type ConfigHeader struct {
	Offset, Size, Flags uint32
}
