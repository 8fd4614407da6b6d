package codec

import (
	"encoding/binary"
	"errors"
	"fmt"
	"hash/crc32"
	"io"
	"slices"
)

// A stream is a sequence of frames. A frame is a big-endian 32-bit payload
// size, the payload's CRC-32C, and a payload of whole values.
const (
	frameHeaderSize = 8
	targetFrameSize = 256 << 10
	maxFrameSize    = 64 << 20
)

var castagnoli = crc32.MakeTable(crc32.Castagnoli)

// Writer encodes values into a checksummed stream.
type Writer struct {
	output io.Writer
	frame  []byte
}

// NewWriter returns a Writer to output. The caller must Flush it.
func NewWriter(output io.Writer) *Writer {
	return &Writer{output: output, frame: make([]byte, frameHeaderSize)}
}

// Write encodes *pointer.
func (w *Writer) Write(pointer any) error {
	if len(w.frame) >= targetFrameSize {
		if err := w.Flush(); err != nil {
			return err
		}
	}
	w.frame = Append(w.frame, pointer)
	return nil
}

// Flush writes the buffered values as one frame.
func (w *Writer) Flush() error {
	payload := w.frame[frameHeaderSize:]
	binary.BigEndian.PutUint32(w.frame, uint32(len(payload)))
	binary.BigEndian.PutUint32(w.frame[4:], crc32.Checksum(payload, castagnoli))
	_, err := w.output.Write(w.frame)
	w.frame = w.frame[:frameHeaderSize]
	return err
}

// Reader decodes the values of a Writer. It never reads past the frame of the last value requested.
type Reader struct {
	input  io.Reader
	frame  []byte
	unread []byte // A suffix of frame.
}

// NewReader returns a Reader from input.
func NewReader(input io.Reader) *Reader { return &Reader{input: input} }

// Read decodes the next value into *pointer.
func (r *Reader) Read(pointer any) (err error) {
	if len(r.unread) == 0 {
		if err := r.readFrame(); err != nil {
			return err
		}
	}
	r.unread, err = Decode(r.unread, pointer)
	return err
}

// ExpectEnd returns an error unless the stream has no further data.
func (r *Reader) ExpectEnd() error {
	extraCount, err := io.CopyN(io.Discard, r.input, 1)
	if extraCount > 0 || len(r.unread) > 0 {
		return fmt.Errorf("%w: unexpected data", ErrMalformed)
	}
	if errors.Is(err, io.EOF) {
		return nil
	}
	return err
}

func (r *Reader) readFrame() error {
	var header [frameHeaderSize]byte
	if _, err := io.ReadFull(r.input, header[:]); err != nil {
		return fmt.Errorf("read frame header: %w", err)
	}
	size := int(binary.BigEndian.Uint32(header[:]))
	if size > maxFrameSize {
		return fmt.Errorf("%w: frame size %d exceeds %d", ErrMalformed, size, maxFrameSize)
	}
	r.frame = slices.Grow(r.frame[:0], size)[:size]
	if _, err := io.ReadFull(r.input, r.frame); err != nil {
		return fmt.Errorf("read frame of %d bytes: %w", size, err)
	}
	if crc32.Checksum(r.frame, castagnoli) != binary.BigEndian.Uint32(header[4:]) {
		return fmt.Errorf("%w: frame checksum mismatch", ErrMalformed)
	}
	r.unread = r.frame
	return nil
}
