// Package block is the interface between the agent's front ends, NBD and vhost-user-blk, and an open image.
package block

import "syscall"

// Operation is the kind of a Request.
type Operation uint8

// A flush covers every request that completed before it was submitted. A discarded range reads as zeros.
const (
	Read Operation = iota
	Write
	Flush
	Discard
	WriteZeroes
)

// IsModifying reports whether o changes the device's contents.
func (o Operation) IsModifying() bool { return o != Read && o != Flush }

// Flags modify a Request.
type Flags uint8

const (
	// FUA makes a modification durable before it completes.
	FUA Flags = 1 << iota
	// Allocate makes WriteZeroes leave its range with storage.
	Allocate
	// FastOnly makes WriteZeroes fail with ENOTSUP unless it is faster than a write.
	FastOnly
	// Resubmitted marks a request with an Identity that an earlier connection has left unanswered.
	Resubmitted
	// MayDeallocate lets WriteZeroes free the storage of its range.
	MayDeallocate
)

// Request is one operation. It and its buffers belong to the Device from Submit until its completion.
type Request struct {
	Operation      Operation
	Flags          Flags
	Offset, Length int64
	// Buffers are the source of a Write or the destination of a Read, and have Length bytes together.
	// A guest may change their contents at any time.
	Buffers   [][]byte
	Completer Completer
	// Tag is reused on a connection only once the client has received the reply.
	Tag uint64
	// Identity, unless it is 0, is equal in a request and in its resubmission.
	Identity uint64
	// DeviceState is the Device's own. A front end recycles its requests and keeps
	// this field, so that a Device need not allocate.
	DeviceState any
}

// Completer receives the result of a Request.
type Completer interface {
	// Complete is called once, from any goroutine, possibly before Submit returns. It must not block.
	// errno is 0, EPERM, EIO, EINVAL, ENOTSUP, or ENOSPC, after which the request can be repeated.
	Complete(errno syscall.Errno)
}

// Properties are what a client is told about a device.
type Properties struct {
	Size int64
	// IsReadOnly makes the front end refuse every modifying request.
	IsReadOnly bool
}

// Device is an open image. It is safe for concurrent use.
type Device interface {
	GetProperties() Properties
	// Submit starts requests in order, without blocking, and must not keep the slice.
	// Each is a Flush, or is non-empty and inside a size that GetProperties has returned.
	Submit(requests []*Request)
}
