package frontend

import (
	"errors"
	"fmt"
	"unsafe"

	"golang.org/x/sys/unix"

	"github.com/fencefs/fencefs/internal/virtio"
)

const (
	pageSize      = 4096
	cacheLineSize = 64
	// queueSize is the default of QEMU's vhost-user-blk.
	queueSize = 128
	// maxSegmentCount leaves room in an indirect table for the header and the status.
	maxSegmentCount = queueSize - 2
)

// The guest's physical memory starts at address 0, and has an area for each queue. That holds the ring, in one page as under Linux, then a slot for each of its entries, then the data pages.
const (
	descriptorsAddress = 0
	availableAddress   = descriptorsAddress + queueSize*virtio.DescriptorSize
	usedAddress        = (availableAddress + virtio.RingHeaderSize + 2*queueSize + virtio.EventIndexSize + cacheLineSize - 1) &^ (cacheLineSize - 1)
	slotsAddress       = pageSize
	pagesAddress       = (slotsAddress + queueSize*slotSize + pageSize - 1) &^ (pageSize - 1)
	areaSize           = pagesAddress + queueSize*maxSegmentCount*pageSize
)

// The parts of a slot.
const (
	headerOffset = 0
	rangeOffset  = headerOffset + virtio.BlockHeaderSize
	statusOffset = rangeOffset + virtio.BlockRangeSize
	tableOffset  = cacheLineSize
	slotSize     = tableOffset + queueSize*virtio.DescriptorSize
)

// guestMemory is a sealed memfd, as QEMU's memory-backend-memfd creates it. A page is allocated when it is first used.
type guestMemory struct {
	file int
	data []byte
}

func newGuestMemory(queueCount int) (*guestMemory, error) {
	file, err := unix.MemfdCreate("guest", unix.MFD_CLOEXEC|unix.MFD_ALLOW_SEALING)
	if err != nil {
		return nil, fmt.Errorf("create guest memory: %w", err)
	}
	m, memorySize := &guestMemory{file: file}, queueCount*areaSize
	err = unix.Ftruncate(file, int64(memorySize))
	if err == nil {
		_, err = unix.FcntlInt(uintptr(file), unix.F_ADD_SEALS, unix.F_SEAL_GROW|unix.F_SEAL_SHRINK|unix.F_SEAL_SEAL)
	}
	if err == nil {
		m.data, err = unix.Mmap(file, 0, memorySize, unix.PROT_READ|unix.PROT_WRITE, unix.MAP_SHARED)
	}
	if err != nil {
		return nil, errors.Join(fmt.Errorf("map %d bytes of guest memory: %w", memorySize, err), unix.Close(file))
	}
	return m, nil
}

// getVirtualAddress returns where this process has mapped address.
func (m *guestMemory) getVirtualAddress(address virtio.GuestAddress) uint64 {
	return uint64(uintptr(unsafe.Pointer(&m.data[address])))
}

func (m *guestMemory) close() error { return errors.Join(unix.Munmap(m.data), unix.Close(m.file)) }
