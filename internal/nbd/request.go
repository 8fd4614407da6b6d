package nbd

import (
	"cmp"
	"math/bits"
	"sync"
)

// Request is one command of a client. It belongs to the Device from Submit until Complete.
type Request struct {
	Command Command
	Offset  int64
	Length  int64
	// Data is the payload of a write or the destination of a read.
	Data []byte
	// DeviceState is the Device's own. Requests are recycled within a
	// connection and keep this field, so that a Device need not allocate.
	DeviceState any

	replies *replyQueue
	charge  charge
	cookie  uint64
	flags   uint16
	buffer  *[]byte // Pooled storage of Data.
	header  []byte  // The encoded reply, except the data of a read.
	errno   Errno
}

// IsFUA reports whether the request must be durable before it completes.
func (r *Request) IsFUA() bool {
	return r.flags&flagFUA != 0 && r.Command != CommandRead && r.Command != CommandFlush
}

// MustAllocate reports whether a zeroing must leave its range with storage (NBD_CMD_FLAG_NO_HOLE).
func (r *Request) MustAllocate() bool { return r.flags&flagNoHole != 0 }

// MustBeFast reports whether a zeroing must fail with ENOTSUP unless it is faster than a write (NBD_CMD_FLAG_FAST_ZERO).
func (r *Request) MustBeFast() bool { return r.flags&flagFastZero != 0 }

// Complete answers the request. It does not block, and any goroutine may call it.
func (r *Request) Complete(errno Errno) {
	r.errno = errno
	r.encodeReply()
	r.replies.add(r)
}

// encodeReply uses a structured reply only where the protocol requires one.
func (r *Request) encodeReply() {
	switch {
	case !r.replies.isStructured || r.Command != CommandRead && r.Command != commandBlockStatus:
		r.header = bigEndian.AppendUint32(r.header[:0], magicSimpleReply)
		r.header = bigEndian.AppendUint32(r.header, uint32(r.errno))
		r.header = bigEndian.AppendUint64(r.header, r.cookie)
	case r.errno != Success:
		r.encodeChunkHeader(chunkError, 6)
		r.header = bigEndian.AppendUint32(r.header, uint32(r.errno))
		r.header = bigEndian.AppendUint16(r.header, 0) // No message.
	case r.Length == 0:
		r.encodeChunkHeader(chunkNone, 0)
	default:
		r.encodeChunkHeader(chunkOffsetData, 8+len(r.Data))
		r.header = bigEndian.AppendUint64(r.header, uint64(r.Offset))
	}
}

func (r *Request) encodeChunkHeader(chunkType uint16, length int) {
	r.header = bigEndian.AppendUint32(r.header[:0], magicStructuredReply)
	r.header = bigEndian.AppendUint16(r.header, flagDone)
	r.header = bigEndian.AppendUint16(r.header, chunkType)
	r.header = bigEndian.AppendUint64(r.header, r.cookie)
	r.header = bigEndian.AppendUint32(r.header, uint32(length))
}

func (r *Request) completeBlockStatus(regions []Region, errno Errno) {
	if errno != Success || len(regions) == 0 {
		r.Complete(cmp.Or(errno, EINVAL))
		return
	}
	if r.flags&flagRequestOne != 0 {
		regions = regions[:1]
	}
	r.encodeChunkHeader(chunkBlockStatus, 4+8*len(regions))
	r.header = bigEndian.AppendUint32(r.header, allocationContextID)
	for _, region := range regions {
		var state uint32
		if region.IsHole {
			state = stateHole | stateZero
		}
		r.header = bigEndian.AppendUint32(r.header, uint32(region.Length))
		r.header = bigEndian.AppendUint32(r.header, state)
	}
	r.replies.add(r)
}

// bufferPools holds payload buffers, indexed by the base-2 logarithm of their size.
var bufferPools [32]sync.Pool

func getSizeClass(length int) int { return bits.Len(uint(length - 1)) }

func (r *Request) allocateData() {
	sizeClass := getSizeClass(int(r.Length))
	if r.buffer, _ = bufferPools[sizeClass].Get().(*[]byte); r.buffer == nil {
		r.buffer = new(make([]byte, 1<<sizeClass))
	}
	r.Data = (*r.buffer)[:r.Length]
}

func (r *Request) releaseData() {
	if r.buffer != nil {
		bufferPools[getSizeClass(len(r.Data))].Put(r.buffer)
		r.buffer, r.Data = nil, nil
	}
}
