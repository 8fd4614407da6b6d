package target

import (
	"encoding/binary"
	"fmt"
	"hash/crc32"
	"sync"

	"github.com/fencefs/fencefs/internal/iscsi"
)

const (
	// maxReceiveLength is the declared MaxRecvDataSegmentLength and the largest FirstBurstLength.
	maxReceiveLength  = 256 << 10
	receiveBufferSize = 2 * maxReceiveLength
)

var (
	receiveBuffers = sync.Pool{New: func() any { return new([receiveBufferSize]byte) }}
	castagnoli     = crc32.MakeTable(crc32.Castagnoli)
)

// pdu is a received PDU. It aliases the receive buffer until the next fillBuffer.
type pdu struct {
	header *iscsi.Header
	data   []byte
}

// digestSizes holds the length of each digest: 0, or 4 with CRC32C.
type digestSizes struct{ header, data int }

// receiver splits a connection's bytes into PDUs without copying them.
type receiver struct {
	read          func() (int, error)
	maxDataLength int
	digestSizes   digestSizes

	buffer     *[receiveBufferSize]byte // Nil while the connection is idle.
	start, end int                      // The unparsed part of buffer.
}

// BorrowBuffer implements rawsocket.BufferLender.
func (r *receiver) BorrowBuffer() []byte {
	if r.buffer == nil {
		r.buffer = receiveBuffers.Get().(*[receiveBufferSize]byte)
	}
	return r.buffer[r.end:]
}

// ReturnBuffer implements rawsocket.BufferLender.
func (r *receiver) ReturnBuffer() {
	if r.end == 0 {
		receiveBuffers.Put(r.buffer)
		r.buffer = nil
	}
}

func (r *receiver) fillBuffer() error {
	if r.start > 0 {
		r.start, r.end = 0, copy(r.buffer[:], r.buffer[r.start:r.end])
	}
	count, err := r.read()
	r.end += count
	return err
}

// parsePDU returns the zero pdu if the buffer does not hold a whole one.
func (r *receiver) parsePDU() (pdu, error) {
	if r.end-r.start < iscsi.HeaderSize {
		return pdu{}, nil
	}
	input := r.buffer[r.start:r.end]
	header := (*iscsi.Header)(input)
	dataLength := header.DataLength()
	if dataLength > r.maxDataLength {
		return pdu{}, fmt.Errorf("%w: data segment of %d bytes exceeds %d", errProtocol, dataLength, r.maxDataLength)
	}
	dataStart := iscsi.HeaderSize + header.AdditionalLength() + r.digestSizes.header
	length := dataStart
	if dataLength > 0 {
		length += dataLength + iscsi.PaddingLength(dataLength) + r.digestSizes.data
	}
	switch {
	case len(input) < length:
		return pdu{}, nil
	case r.digestSizes.header > 0 && !hasValidDigest(input[:dataStart]):
		return pdu{}, fmt.Errorf("%w: wrong header digest", errProtocol)
	case r.digestSizes.data > 0 && dataLength > 0 && !hasValidDigest(input[dataStart:length]):
		return pdu{}, fmt.Errorf("%w: wrong data digest", errProtocol)
	}
	r.start += length
	return pdu{header, input[dataStart:][:dataLength:dataLength]}, nil
}

func hasValidDigest(segment []byte) bool {
	digestStart := len(segment) - crc32.Size
	return crc32.Checksum(segment[:digestStart], castagnoli) == binary.LittleEndian.Uint32(segment[digestStart:])
}
