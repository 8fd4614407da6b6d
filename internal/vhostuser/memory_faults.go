package vhostuser

import (
	"fmt"
	"runtime/debug"
	"slices"
	"unsafe"

	"github.com/fencefs/fencefs/internal/block"
)

// An access to a huge page raises SIGBUS if the host's pool is empty, and a guest with a balloon can give a
// page back at any time. So does one to a file that has shrunk, or whose file system is full. Hence every access
// to such memory is made under catchFault, and the device gets copies.

func (memory guestMemory) mayFault() bool {
	return slices.ContainsFunc(memory, func(r region) bool { return r.mayFault })
}

// catchFault calls access, and returns an error if that ends with a fault in memory.
func (memory guestMemory) catchFault(access func()) (err error) {
	defer debug.SetPanicOnFault(debug.SetPanicOnFault(true))
	defer func() {
		cause := recover()
		if fault, isFault := cause.(interface{ Addr() uintptr }); isFault {
			err = memory.newFaultError(fault.Addr())
		}
		if cause != nil && err == nil {
			panic(cause)
		}
	}()
	access()
	return nil
}

// newFaultError returns nil if address, which is of this process, is outside memory.
func (memory guestMemory) newFaultError(address uintptr) error {
	for _, r := range memory {
		if address-uintptr(unsafe.Pointer(unsafe.SliceData(r.pages))) < uintptr(len(r.pages)) {
			return fmt.Errorf("the host cannot supply a page of the guest's memory region at %#x; check its pool of huge pages, or the size and the file system of its file", r.GuestAddress)
		}
	}
	return nil
}

// accessMemory calls access, and breaks the queue at a fault. The caller holds q.mutex.
func (q *queue) accessMemory(access func()) {
	err := q.memory.catchFault(access)
	if err != nil && q.state == queueRunning {
		q.state = queueBroken
		q.reportFault(err)
	}
}

// bounceBuffer replaces the guest's buffers of a read or a write while the device has it.
type bounceBuffer struct {
	storage      *[]byte // Nil unless it is in use.
	buffers      [1][]byte
	guestBuffers [][]byte
}

func (r *request) acquireBounceBuffer() {
	b := &r.bounce
	b.storage, b.guestBuffers = block.AcquireBuffer(int(r.operation.Length)), r.operation.Buffers
	b.buffers[0], r.operation.Buffers = *b.storage, b.buffers[:]
	if r.operation.Operation == block.Write {
		block.GatherBuffers(*b.storage, b.guestBuffers)
	}
}

// releaseBounceBuffer delivers only a successful read, because the storage has held other images' data.
func (r *request) releaseBounceBuffer(isSuccessful bool) {
	b := &r.bounce
	if isSuccessful && r.operation.Operation == block.Read {
		block.ScatterBuffer(b.guestBuffers, *b.storage)
	}
	block.ReleaseBuffer(b.storage)
	r.operation.Buffers, *b = b.guestBuffers, bounceBuffer{}
}
