package target

import (
	"encoding/binary"
	"hash/crc32"
	"slices"
	"sync"

	"github.com/fencefs/fencefs/internal/iscsi"
)

const (
	// minReferencedLength is the length from which the data in a Result.Buffer is written from there.
	minReferencedLength = 16 << 10
	// maxInlineLength bounds the data that the caller of SendWithoutBlocking copies to the socket.
	maxInlineLength = 64 << 10
)

var (
	outputs     = sync.Pool{New: func() any { return new(output) }}
	dataBuffers = sync.Pool{New: func() any { return new([]byte) }}
)

// NewDataBuffer returns length undefined bytes for Result.Buffer.
func NewDataBuffer(length int) *[]byte {
	buffer := dataBuffers.Get().(*[]byte)
	*buffer = slices.Grow((*buffer)[:0], length)[:length]
	return buffer
}

// output is the PDUs of one write to the socket.
type output struct {
	copied []byte
	// references are the data that belongs between the bytes of copied. buffers hold it.
	references []reference
	buffers    []*[]byte
	dataLength int      // Of all Data-In.
	vectors    [][]byte // The result of listVectors.
}

type reference struct {
	offset int // In output.copied.
	data   []byte
}

func (s *sender) openOutputLocked() *output {
	if s.unsent == nil {
		s.unsent = outputs.Get().(*output)
	}
	return s.unsent
}

// appendSegment copies segment, and appends its padding and its digest.
func (o *output) appendSegment(segment []byte, digestSize int) {
	start := len(o.copied)
	o.copied = append(o.copied, segment...)
	o.finishSegment(o.copied[start:], digestSize)
}

// referenceSegment is appendSegment for a part of one of buffers.
func (o *output) referenceSegment(segment []byte, digestSize int) {
	o.references = append(o.references, reference{len(o.copied), segment})
	o.finishSegment(segment, digestSize)
}

func (o *output) finishSegment(segment []byte, digestSize int) {
	start := len(o.copied)
	o.copied = append(o.copied, "\x00\x00\x00"[:iscsi.PaddingLength(len(segment))]...)
	if digestSize > 0 {
		o.copied = binary.LittleEndian.AppendUint32(o.copied, crc32.Update(crc32.Checksum(segment, castagnoli), castagnoli, o.copied[start:]))
	}
}

func (o *output) listVectors() [][]byte {
	start := 0
	for _, next := range o.references {
		o.vectors, start = append(o.vectors, o.copied[start:next.offset], next.data), next.offset
	}
	if start < len(o.copied) {
		o.vectors = append(o.vectors, o.copied[start:])
	}
	return o.vectors
}

func (o *output) release() {
	for _, buffer := range o.buffers {
		dataBuffers.Put(buffer)
	}
	clear(o.references)
	clear(o.buffers)
	clear(o.vectors)
	*o = output{copied: o.copied[:0], references: o.references[:0], buffers: o.buffers[:0], vectors: o.vectors[:0]}
	outputs.Put(o)
}

// ScheduleSend has the queued responses written by another goroutine.
func (s *Session) ScheduleSend() {
	if !s.sender.isScheduled.Swap(true) {
		go s.sendResponses()
	}
}

// SendWithoutBlocking is ScheduleSend, except that the caller writes what the socket takes at once. That saves waking a thread.
func (s *Session) SendWithoutBlocking() {
	if s.server.Gate.IsHeld() || s.Err() != nil || !s.sender.socketMutex.TryLock() {
		s.ScheduleSend()
		return
	}
	taken, unsent := s.takeOutput()
	if len(unsent) > 0 && taken.dataLength <= maxInlineLength {
		unsent, _ = s.conn.TryWriteBuffers(unsent) // writeOutput gets the error again.
	}
	if len(unsent) > 0 {
		go s.writeOutput(taken, unsent)
	} else {
		s.writeOutput(taken, nil)
	}
}

// sendResponses writes the queued responses. It blocks while the initiator does not read.
func (s *Session) sendResponses() {
	s.sender.socketMutex.Lock()
	s.sender.isScheduled.Store(false)
	s.writeOutput(s.takeOutput())
}

// takeOutput returns nil if nothing is queued. The caller holds socketMutex.
func (s *Session) takeOutput() (taken *output, unsent [][]byte) {
	s.sender.mutex.Lock()
	defer s.sender.mutex.Unlock()
	if taken, s.sender.unsent, s.sender.isUrgent = s.sender.unsent, nil, false; taken == nil {
		return nil, nil
	}
	return taken, taken.listVectors()
}

// writeOutput writes unsent, the rest of taken, and releases socketMutex.
func (s *Session) writeOutput(taken *output, unsent [][]byte) {
	defer s.sender.socketMutex.Unlock()
	if len(unsent) > 0 && s.waitForNetwork() == nil && s.conn.WriteBuffers(unsent) != nil {
		s.Close()
	}
	if taken != nil {
		s.AddBufferedLength(-taken.dataLength)
		taken.release()
	}
}
