// Package virtio defines the split virtqueue and the block device of the virtio 1.2 specification, for both the
// driver and the device. It supports little-endian hosts only.
package virtio

import (
	"encoding/binary"
	"fmt"
	"github.com/fencefs/fencefs/internal/cpucache"
	"math/bits"
	"sync/atomic"
	"unsafe"
)

// Feature bits that are independent of the device type (section 6).
const (
	FeatureIndirectDescriptors uint64 = 1 << 28
	FeatureEventIndex          uint64 = 1 << 29
	FeatureVersion1            uint64 = 1 << 32
)

// Descriptor flags (section 2.7.5).
const (
	DescriptorNext uint16 = 1 << iota
	// DescriptorWrite marks a buffer that the device writes.
	DescriptorWrite
	DescriptorIndirect
)

// Ring flags, which apply only without FeatureEventIndex (sections 2.7.7 and 2.7.10).
const (
	AvailableNoInterrupt uint16 = 1
	UsedNoNotify         uint16 = 1
)

// Sizes in bytes of the parts of a split virtqueue (section 2.7).
const (
	DescriptorSize  = 16
	UsedElementSize = 8
	// RingHeaderSize covers the flags and the index that start the available ring and the used ring.
	RingHeaderSize = 4
	// EventIndexSize covers the event index that ends each of them.
	EventIndexSize = 2
)

// GuestAddress is an address in the guest's physical memory.
type GuestAddress uint64

// Descriptor describes one buffer, or one table of further descriptors.
type Descriptor struct {
	Address GuestAddress
	Length  uint32
	Flags   uint16
	Next    uint16
}

// DescriptorTable is a queue's descriptor table or an indirect table.
type DescriptorTable []byte

// Load returns a private copy of a descriptor.
func (table DescriptorTable) Load(index uint16) Descriptor {
	entry := table[int(index)*DescriptorSize:][:DescriptorSize]
	return Descriptor{
		Address: GuestAddress(binary.LittleEndian.Uint64(entry)),
		Length:  binary.LittleEndian.Uint32(entry[8:]),
		Flags:   binary.LittleEndian.Uint16(entry[12:]),
		Next:    binary.LittleEndian.Uint16(entry[14:]),
	}
}

// Store writes a descriptor.
func (table DescriptorTable) Store(index uint16, descriptor Descriptor) {
	entry := table[int(index)*DescriptorSize:][:DescriptorSize]
	binary.LittleEndian.PutUint64(entry, uint64(descriptor.Address))
	binary.LittleEndian.PutUint32(entry[8:], descriptor.Length)
	binary.LittleEndian.PutUint16(entry[12:], descriptor.Flags)
	binary.LittleEndian.PutUint16(entry[14:], descriptor.Next)
}

// SharedUint16 is a 16-bit field in shared memory that has one writer. Go has no 16-bit atomics, so it operates on
// the aligned 32-bit word that contains the field. Loads and stores are sequentially consistent, which the event
// indices require.
type SharedUint16 struct {
	word  *atomic.Uint32
	shift uint32
}

func newSharedUint16(field *byte) SharedUint16 {
	misalignment := uintptr(unsafe.Pointer(field)) & 3
	return SharedUint16{(*atomic.Uint32)(unsafe.Add(unsafe.Pointer(field), -int(misalignment))), uint32(misalignment) * 8}
}

// Load returns the field's value.
func (field SharedUint16) Load() uint16 { return uint16(field.word.Load() >> field.shift) }

// Store sets the field's value. It adds the difference, because the peer could keep a compare-and-swap loop from ending.
func (field SharedUint16) Store(value uint16) {
	field.word.Add((uint32(value) - uint32(field.Load())) << field.shift)
}

// Ring is a view of a split virtqueue in shared memory.
type Ring struct {
	Size        uint16
	Descriptors DescriptorTable
	// The driver writes these.
	AvailableFlags, AvailableIndex, UsedEvent SharedUint16
	// The device writes these.
	UsedFlags, UsedIndex, AvailableEvent SharedUint16

	available, used []byte
}

// GetRingSizes returns the sizes in bytes of the three parts of a queue with queueSize entries.
func GetRingSizes(queueSize uint16) (descriptorBytes, availableBytes, usedBytes int) {
	count := int(queueSize)
	return count * DescriptorSize, RingHeaderSize + 2*count + EventIndexSize, RingHeaderSize + UsedElementSize*count + EventIndexSize
}

// NewRing returns a view of a queue whose parts start at the given slices.
func NewRing(queueSize uint16, descriptors, available, used []byte) (Ring, error) {
	if bits.OnesCount16(queueSize) != 1 {
		return Ring{}, fmt.Errorf("queue size %d is not a power of two", queueSize)
	}
	descriptorBytes, availableBytes, usedBytes := GetRingSizes(queueSize)
	for _, part := range []struct {
		name            string
		memory          []byte
		size, alignment int
	}{{"descriptor table", descriptors, descriptorBytes, 16}, {"available ring", available, availableBytes, 2}, {"used ring", used, usedBytes, 4}} {
		if len(part.memory) < part.size {
			return Ring{}, fmt.Errorf("the %s needs %d bytes, but only %d are mapped", part.name, part.size, len(part.memory))
		}
		if uintptr(unsafe.Pointer(&part.memory[0]))%uintptr(part.alignment) != 0 {
			return Ring{}, fmt.Errorf("the %s is not aligned to %d bytes", part.name, part.alignment)
		}
	}
	return Ring{
		Size:           queueSize,
		Descriptors:    descriptors[:descriptorBytes],
		AvailableFlags: newSharedUint16(&available[0]),
		AvailableIndex: newSharedUint16(&available[2]),
		UsedEvent:      newSharedUint16(&available[availableBytes-EventIndexSize]),
		UsedFlags:      newSharedUint16(&used[0]),
		UsedIndex:      newSharedUint16(&used[2]),
		AvailableEvent: newSharedUint16(&used[usedBytes-EventIndexSize]),
		available:      available[:availableBytes],
		used:           used[:usedBytes],
	}, nil
}

// ListWorkingSet returns the cache lines of the indices and of the first descriptors.
func (ring *Ring) ListWorkingSet() cpucache.Set {
	set := cpucache.ListLines(&ring.Descriptors[0])
	for _, field := range []SharedUint16{ring.AvailableIndex, ring.UsedEvent, ring.UsedIndex, ring.AvailableEvent} {
		set = append(set, cpucache.ListLines(field.word)...)
	}
	return set
}

func (ring *Ring) getAvailableElement(index uint16) []byte {
	return ring.available[RingHeaderSize+2*int(index&(ring.Size-1)):]
}

// LoadAvailable returns the head descriptor at a free-running index of the available ring.
func (ring *Ring) LoadAvailable(index uint16) uint16 {
	return binary.LittleEndian.Uint16(ring.getAvailableElement(index))
}

// StoreAvailable writes a head descriptor at a free-running index of the available ring.
func (ring *Ring) StoreAvailable(index, head uint16) {
	binary.LittleEndian.PutUint16(ring.getAvailableElement(index), head)
}

// GetUsedOffset returns the byte offset in the used ring of the element at a free-running index.
func (ring *Ring) GetUsedOffset(index uint16) int {
	return RingHeaderSize + UsedElementSize*int(index&(ring.Size-1))
}

// LoadUsed returns the element at a free-running index of the used ring.
func (ring *Ring) LoadUsed(index uint16) (head uint16, writtenBytes uint32) {
	element := ring.used[ring.GetUsedOffset(index):]
	return uint16(binary.LittleEndian.Uint32(element)), binary.LittleEndian.Uint32(element[4:])
}

// StoreUsed writes the element at a free-running index of the used ring.
func (ring *Ring) StoreUsed(index, head uint16, writtenBytes uint32) {
	binary.LittleEndian.PutUint64(ring.used[ring.GetUsedOffset(index):], uint64(head)|uint64(writtenBytes)<<32)
}

// NeedsNotification reports whether an index that advanced from oldIndex to newIndex passed the peer's eventIndex
// (sections 2.7.7 and 2.7.10).
func NeedsNotification(eventIndex, oldIndex, newIndex uint16) bool {
	return eventIndex-oldIndex < newIndex-oldIndex
}
