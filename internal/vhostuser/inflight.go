package vhostuser

import (
	"cmp"
	"fmt"
	"os"
	"slices"
	"sync/atomic"
	"unsafe"

	"golang.org/x/sys/unix"

	"github.com/fencefs/fencefs/internal/vhostuser/protocol"
	"github.com/fencefs/fencefs/internal/virtio"
)

const (
	// inflightFormat is stored above the used index. A later release must read this format, because guests outlive upgrades.
	inflightFormat = 0x66656e636501 << 16
	// inflightHeaderWords fills a cache line, so that queues share none.
	inflightHeaderWords = 8
)

// sequence numbers the requests of a queue in the order of the available ring, from 1.
type sequence uint64

// inflightBuffer records the requests that the back end has taken and the guest has not seen
// complete. The front end keeps it for the next connection, and discards it when the guest resets the device.
type inflightBuffer struct {
	mapping
	queueCount, queueSize int
}

func computeInflightSize(area protocol.InflightArea) (uint64, error) {
	if area.QueueCount == 0 || area.QueueCount > maxQueueCount || area.QueueSize == 0 || area.QueueSize > maxQueueSize {
		return 0, fmt.Errorf("%d queues of %d entries exceed the limit of %d queues of %d entries", area.QueueCount, area.QueueSize, maxQueueCount, maxQueueSize)
	}
	return 8 * uint64(area.QueueCount) * uint64(inflightHeaderWords+area.QueueSize), nil
}

// createInflightFile returns a sealed file of size zero bytes.
func createInflightFile(size uint64) (int, error) {
	file, err := unix.MemfdCreate("fencefs-inflight", unix.MFD_CLOEXEC|unix.MFD_ALLOW_SEALING)
	if err != nil {
		return -1, os.NewSyscallError("memfd_create", err)
	}
	err = unix.Ftruncate(file, int64(size))
	if err == nil {
		_, err = unix.FcntlInt(uintptr(file), unix.F_ADD_SEALS, unix.F_SEAL_SHRINK|unix.F_SEAL_GROW|unix.F_SEAL_SEAL)
	}
	if err != nil {
		_ = unix.Close(file)
		return -1, fmt.Errorf("size and seal the inflight buffer: %w", err)
	}
	return file, nil
}

func mapInflightBuffer(area protocol.InflightArea, file int) (inflightBuffer, error) {
	size, err := computeInflightSize(area)
	if err != nil {
		return inflightBuffer{}, err
	}
	mapped, err := mapWords(file, area.FileOffset, size)
	if err != nil {
		return inflightBuffer{}, fmt.Errorf("inflight buffer: %w", err)
	}
	return inflightBuffer{mapped, int(area.QueueCount), int(area.QueueSize)}, nil
}

// getTable returns the part for a queue, whose index is below queueCount.
func (buffer inflightBuffer) getTable(queueIndex int) inflightTable {
	stride := inflightHeaderWords + buffer.queueSize
	words := getWords[sequence](buffer.mapping)[queueIndex*stride:][:stride]
	return inflightTable{(*atomic.Uint64)(unsafe.Pointer(&words[0])), words[inflightHeaderWords:]}
}

// inflightTable is one queue's part of the buffer. It is correct after a kill at any instruction:
//
//  1. An entry is set before its request is submitted.
//  2. The ring's used index is published.
//  3. The entries of the published requests are cleared, and then the header gets that index.
//
// Recovery repeats step 3, for the used elements between the two indices.
type inflightTable struct {
	header  *atomic.Uint64 // 0 in a new buffer, else inflightFormat and a used index.
	entries []sequence     // By head descriptor; 0 if it is not in flight.
}

func newPrivateInflightTable(queueSize uint16) inflightTable {
	return inflightTable{new(atomic.Uint64), make([]sequence, queueSize)}
}

func (table inflightTable) isEmpty() bool { return slices.Max(table.entries) == 0 }

// clearPublished is step 3, for the used elements from start to before end.
func (table inflightTable) clearPublished(ring *virtio.Ring, start, end uint16) {
	for index := start; index != end; index++ {
		head, _ := ring.LoadUsed(index)
		table.entries[head&(ring.Size-1)] = 0
	}
	table.header.Store(inflightFormat | uint64(end))
}

// inflightRequest is an entry of a table.
type inflightRequest struct {
	head     uint16
	sequence sequence
}

// recoverRequests returns the unfinished requests of ring, whose used index is usedIndex, oldest first.
func (table inflightTable) recoverRequests(ring *virtio.Ring, usedIndex uint16) (requests []inflightRequest, err error) {
	header := cmp.Or(table.header.Load(), inflightFormat|uint64(usedIndex))
	switch clearedIndex := uint16(header); {
	case header-uint64(clearedIndex) != inflightFormat:
		return nil, fmt.Errorf("the inflight buffer has the unknown format %#x", header>>16)
	case len(table.entries) < int(ring.Size):
		return nil, fmt.Errorf("the inflight buffer has %d entries, but the queue has %d", len(table.entries), ring.Size)
	case usedIndex-clearedIndex > ring.Size:
		return nil, fmt.Errorf("the inflight buffer is at used index %d, but the ring is at %d", clearedIndex, usedIndex)
	default:
		table.clearPublished(ring, clearedIndex, usedIndex)
	}
	for head, entry := range table.entries[:ring.Size] {
		if entry != 0 {
			requests = append(requests, inflightRequest{uint16(head), entry})
		}
	}
	slices.SortFunc(requests, func(a, b inflightRequest) int { return cmp.Compare(a.sequence, b.sequence) })
	return requests, nil
}
