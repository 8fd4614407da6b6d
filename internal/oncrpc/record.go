package oncrpc

import (
	"encoding/binary"
	"errors"
	"fmt"
	"io"
	"slices"
)

// MaxRecordSize bounds every message: 1 MiB of file data and its headers.
const MaxRecordSize = 1<<20 + 16<<10

// ErrRecordTooLarge reports a message that exceeds the size limit.
var ErrRecordTooLarge = errors.New("RPC record is too large")

// Record marking (RFC 5531 §11).
const (
	recordMarkSize   = 4
	lastFragmentFlag = 1 << 31
)

// record is an outgoing message. The body is separate so that it is not copied.
type record struct {
	header, body []byte
	sent         chan struct{} // If not nil, it is closed once the connection has no use for body.
}

func (r record) size() int { return len(r.header) + len(r.body) }

func (r record) writeTo(writer io.Writer) error {
	mark := binary.BigEndian.AppendUint32(nil, lastFragmentFlag|uint32(r.size()))
	if _, err := writer.Write(append(mark, r.header...)); err != nil || len(r.body) == 0 {
		return err
	}
	_, err := writer.Write(r.body)
	return err
}

// readRecord reassembles one message of at most maxSize bytes.
func readRecord(reader io.Reader, maxSize int) ([]byte, error) {
	var message []byte
	var encodedMark [recordMarkSize]byte
	for {
		if _, err := io.ReadFull(reader, encodedMark[:]); err != nil {
			return nil, err
		}
		mark := binary.BigEndian.Uint32(encodedMark[:])
		start, length := len(message), int(mark&^lastFragmentFlag)
		if length > maxSize-start {
			return nil, fmt.Errorf("%w: %d bytes, limit %d", ErrRecordTooLarge, start+length, maxSize)
		}
		message = slices.Grow(message, length)[:start+length]
		if _, err := io.ReadFull(reader, message[start:]); err != nil {
			return nil, err
		}
		if mark&lastFragmentFlag != 0 {
			return message, nil
		}
	}
}
