package nbd

import (
	"syscall"

	"github.com/fencefs/fencefs/internal/block"
)

var operationsByCommand = [...]block.Operation{
	CommandRead: block.Read, CommandWrite: block.Write, CommandFlush: block.Flush, CommandTrim: block.Discard, CommandWriteZeroes: block.WriteZeroes,
}

// request is one command of a client. Requests are recycled within a connection.
type request struct {
	block.Request
	command Command
	// data is the payload of a write or the destination of a read.
	data [1][]byte

	replies *replyQueue
	charge  charge
	cookie  uint64
	flags   uint16
	buffer  *[]byte // Pooled storage of data.
	header  []byte  // The encoded reply, except the data of a read.
	errno   Errno

	// older and newer link the requests whose reply is not yet written. received is the client's header, for a handover.
	older, newer *request
	received     [requestHeaderSize]byte
}

// translate returns the block request of a valid command.
func (r *request) translate() *block.Request {
	r.Operation, r.Flags, r.Buffers, r.Completer = operationsByCommand[r.command], 0, nil, r
	r.Tag = r.cookie
	if r.buffer != nil {
		r.Buffers = r.data[:]
	}
	if r.flags&flagFUA != 0 && r.Operation.IsModifying() {
		r.Flags |= block.FUA
	}
	if r.flags&flagNoHole != 0 {
		r.Flags |= block.Allocate
	} else if r.Operation == block.WriteZeroes {
		r.Flags |= block.MayDeallocate
	}
	if r.flags&flagFastZero != 0 {
		r.Flags |= block.FastOnly
	}
	return &r.Request
}

// ConvertErrno returns the protocol's value for a result of a block.Device.
func ConvertErrno(errno syscall.Errno) Errno {
	switch errno {
	case 0:
		return Success
	case syscall.EPERM:
		return EPERM
	case syscall.EINVAL:
		return EINVAL
	case syscall.ENOSPC:
		return ENOSPC
	case syscall.ENOTSUP:
		return ENOTSUP
	default:
		return EIO
	}
}

// Complete implements block.Completer.
func (r *request) Complete(errno syscall.Errno) { r.reply(ConvertErrno(errno)) }

// reply does not block, and any goroutine may call it.
func (r *request) reply(errno Errno) {
	if errno != Success && r.replies.ctx.Err() != nil {
		return // The server's shutdown may be the cause, so the next server gets the request.
	}
	r.errno = errno
	r.encodeReply()
	r.replies.add(r)
}

// encodeReply uses a structured reply only where the protocol requires one.
func (r *request) encodeReply() {
	switch {
	case !r.replies.isStructured || r.command != CommandRead && r.command != commandBlockStatus:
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
		r.encodeChunkHeader(chunkOffsetData, 8+len(r.data[0]))
		r.header = bigEndian.AppendUint64(r.header, uint64(r.Offset))
	}
}

func (r *request) encodeChunkHeader(chunkType uint16, length int) {
	r.header = r.header[:0]
	r.appendChunkHeader(flagDone, chunkType, length)
}

func (r *request) appendChunkHeader(flags, chunkType uint16, length int) {
	r.header = bigEndian.AppendUint32(r.header, magicStructuredReply)
	r.header = bigEndian.AppendUint16(r.header, flags)
	r.header = bigEndian.AppendUint16(r.header, chunkType)
	r.header = bigEndian.AppendUint64(r.header, r.cookie)
	r.header = bigEndian.AppendUint32(r.header, uint32(length))
}

func (r *request) allocateData() {
	r.buffer = block.AcquireBuffer(int(r.Length))
	r.data[0] = *r.buffer
}

func (r *request) releaseData() {
	if r.buffer != nil {
		block.ReleaseBuffer(r.buffer)
		r.buffer, r.data[0] = nil, nil
	}
}
