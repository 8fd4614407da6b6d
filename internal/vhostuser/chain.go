package vhostuser

import (
	"errors"
	"fmt"

	"github.com/fencefs/fencefs/internal/virtio"
)

// maxDescriptorCount bounds a chain, and so ends a cycle. It leaves room for a header and a status in several parts.
const maxDescriptorCount = 2 * (maxSegmentCount + 2)

// chain is a validated, private copy of a descriptor chain. The guest can change its
// descriptors at any time, so each is loaded once.
type chain struct {
	// buffers has the readable buffers and then the writable ones. Contiguous ones are merged.
	buffers                      [][]byte
	readableCount                int
	readableBytes, writableBytes int64
	writableRanges               []guestRange
	endAddress                   virtio.GuestAddress // Of the last buffer.
}

// load replaces c by the chain that starts at head (virtio 1.2, section 2.7.5).
func (c *chain) load(memory guestMemory, table virtio.DescriptorTable, head uint16) error {
	*c = chain{buffers: c.buffers[:0], writableRanges: c.writableRanges[:0]}
	index, isIndirect := head, false
	for range maxDescriptorCount {
		if int(index) >= len(table)/virtio.DescriptorSize {
			return fmt.Errorf("descriptor %d is outside a table of %d", index, len(table)/virtio.DescriptorSize)
		}
		descriptor := table.Load(index)
		if descriptor.Flags&virtio.DescriptorIndirect != 0 {
			table = memory.translate(descriptor.Address)
			switch {
			case isIndirect || descriptor.Flags&virtio.DescriptorNext != 0:
				return errors.New("an indirect descriptor is nested, or has a successor")
			case descriptor.Length%virtio.DescriptorSize != 0 || uint64(descriptor.Length) > uint64(len(table)):
				return fmt.Errorf("the indirect table of %d bytes at %#x is not whole descriptors in one memory region", descriptor.Length, descriptor.Address)
			}
			table, index, isIndirect = table[:descriptor.Length], 0, true
			continue
		}
		err := c.appendDescriptor(memory, descriptor)
		if err != nil || descriptor.Flags&virtio.DescriptorNext == 0 {
			return err
		}
		index = descriptor.Next
	}
	return fmt.Errorf("the chain has more than %d descriptors", maxDescriptorCount)
}

func (c *chain) appendDescriptor(memory guestMemory, descriptor virtio.Descriptor) error {
	isWritable := descriptor.Flags&virtio.DescriptorWrite != 0
	if !isWritable && c.writableBytes > 0 {
		return errors.New("a readable descriptor follows a writable one")
	}
	for address, remaining := descriptor.Address, int(descriptor.Length); remaining > 0; {
		buffer := memory.translate(address)
		if buffer == nil {
			return fmt.Errorf("the buffer of %d bytes at %#x is outside the guest's memory", descriptor.Length, descriptor.Address)
		}
		length := min(remaining, len(buffer))
		c.appendBuffer(buffer[:length], address, isWritable)
		address, remaining = address+virtio.GuestAddress(length), remaining-length
	}
	return nil
}

// appendBuffer adds a buffer whose capacity ends with its region.
func (c *chain) appendBuffer(buffer []byte, address virtio.GuestAddress, isWritable bool) {
	last := len(c.buffers) - 1
	hasSameDirection := last >= 0 && isWritable == (c.writableBytes > 0)
	if hasSameDirection && address == c.endAddress && len(c.buffers[last])+len(buffer) <= cap(c.buffers[last]) {
		c.buffers[last] = c.buffers[last][:len(c.buffers[last])+len(buffer)]
	} else {
		c.buffers = append(c.buffers, buffer)
	}
	c.endAddress = address + virtio.GuestAddress(len(buffer))
	if isWritable {
		c.writableBytes += int64(len(buffer))
		c.writableRanges = append(c.writableRanges, guestRange{address, uint64(len(buffer))})
	} else {
		c.readableBytes += int64(len(buffer))
		c.readableCount = len(c.buffers)
	}
}

// trimWritableRanges reduces writableRanges to their first prefixBytes and their last byte.
func (c *chain) trimWritableRanges(prefixBytes uint64) {
	last, count := c.writableRanges[len(c.writableRanges)-1], 0
	for ; count < len(c.writableRanges) && prefixBytes > 0; count++ {
		c.writableRanges[count].length = min(c.writableRanges[count].length, prefixBytes)
		prefixBytes -= c.writableRanges[count].length
	}
	c.writableRanges = append(c.writableRanges[:count], guestRange{last.address + virtio.GuestAddress(last.length-1), 1})
}

// consumePrefix fills target from the start of buffers, which are long enough, and returns their remainder.
func consumePrefix(buffers [][]byte, target []byte) [][]byte {
	for len(target) > 0 {
		length := copy(target, buffers[0])
		target, buffers[0] = target[length:], buffers[0][length:]
		if len(buffers[0]) == 0 {
			buffers = buffers[1:]
		}
	}
	return buffers
}

// cutLastByte separates the last byte of buffers from the rest.
func cutLastByte(buffers [][]byte) (remainder [][]byte, lastByte *byte) {
	last := len(buffers) - 1
	length := len(buffers[last]) - 1
	lastByte, buffers[last] = &buffers[last][length], buffers[last][:length]
	if length == 0 {
		return buffers[:last], lastByte
	}
	return buffers, lastByte
}
