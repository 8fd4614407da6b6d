// Package xdr encodes and decodes the XDR primitives (RFC 4506) in byte slices.
// The decoder allocates nothing on the strength of a length read from the wire.
package xdr

import (
	"encoding/binary"
	"errors"
	"fmt"
)

// ErrMalformed is wrapped by every decoding error.
var ErrMalformed = errors.New("malformed XDR")

const wordSize = 4

func getPaddingSize(length int) int { return -length & (wordSize - 1) }

// Encoder appends XDR values to itself. The zero value is an empty message.
type Encoder []byte

// PutUint32 appends an unsigned integer or an enumeration.
func (e *Encoder) PutUint32(value uint32) { *e = binary.BigEndian.AppendUint32(*e, value) }

// PutUint64 appends an unsigned hyper integer.
func (e *Encoder) PutUint64(value uint64) { *e = binary.BigEndian.AppendUint64(*e, value) }

// PutBool appends a boolean.
func (e *Encoder) PutBool(value bool) {
	if value {
		e.PutUint32(1)
	} else {
		e.PutUint32(0)
	}
}

// PutFixed appends fixed-length opaque data.
func (e *Encoder) PutFixed(data []byte) {
	*e = append(append(*e, data...), make([]byte, getPaddingSize(len(data)))...)
}

// PutOpaque appends variable-length opaque data.
func (e *Encoder) PutOpaque(data []byte) {
	e.PutUint32(uint32(len(data)))
	e.PutFixed(data)
}

// PutString appends a string.
func (e *Encoder) PutString(text string) { e.PutOpaque([]byte(text)) }

// PutUint32s appends a counted array of unsigned integers.
func (e *Encoder) PutUint32s(values []uint32) {
	e.PutUint32(uint32(len(values)))
	for _, value := range values {
		e.PutUint32(value)
	}
}

// Write appends data unchanged, so that generated types can encode into e.
func (e *Encoder) Write(data []byte) (int, error) {
	*e = append(*e, data...)
	return len(data), nil
}

// Decoder consumes XDR values from a message. After its first error every
// method returns a zero value, so a caller checks Err once, at the end.
type Decoder struct {
	remaining []byte
	err       error
}

// NewDecoder returns a decoder of message. The slices that it returns alias message.
func NewDecoder(message []byte) *Decoder { return &Decoder{remaining: message} }

// Err returns the first error.
func (d *Decoder) Err() error { return d.err }

// Finish returns the first error, or an error if undecoded bytes remain.
func (d *Decoder) Finish() error {
	if len(d.remaining) > 0 {
		d.Failf("%d trailing bytes", len(d.remaining))
	}
	return d.err
}

// Failf records an error, unless one is already recorded, and ends decoding.
func (d *Decoder) Failf(format string, arguments ...any) {
	if d.err == nil {
		d.err = fmt.Errorf("%w: %s", ErrMalformed, fmt.Sprintf(format, arguments...))
	}
	d.remaining = nil
}

// Remaining returns the undecoded bytes.
func (d *Decoder) Remaining() []byte { return d.remaining }

// Fixed consumes length bytes of opaque data. It returns nil after an error.
func (d *Decoder) Fixed(length int) []byte {
	paddedLength := length + getPaddingSize(length)
	if paddedLength > len(d.remaining) {
		d.Failf("field of %d bytes exceeds the %d remaining", paddedLength, len(d.remaining))
		return nil
	}
	data := d.remaining[:length:length]
	d.remaining = d.remaining[paddedLength:]
	return data
}

// Uint32 consumes an unsigned integer or an enumeration.
func (d *Decoder) Uint32() uint32 {
	if word := d.Fixed(wordSize); word != nil {
		return binary.BigEndian.Uint32(word)
	}
	return 0
}

// Uint64 consumes an unsigned hyper integer.
func (d *Decoder) Uint64() uint64 { return uint64(d.Uint32())<<32 | uint64(d.Uint32()) }

// Bool consumes a boolean.
func (d *Decoder) Bool() bool {
	value := d.Uint32()
	if value > 1 {
		d.Failf("boolean has value %d", value)
	}
	return value == 1
}

// Opaque consumes variable-length opaque data of at most maxLength bytes.
func (d *Decoder) Opaque(maxLength int) []byte {
	length := d.Count(1)
	if length > maxLength {
		d.Failf("length %d exceeds the limit of %d", length, maxLength)
		return nil
	}
	return d.Fixed(length)
}

// String consumes a string of at most maxLength bytes.
func (d *Decoder) String(maxLength int) string { return string(d.Opaque(maxLength)) }

// Count consumes the length of an array whose elements take at least
// minElementSize bytes each. The message is long enough for the returned
// count, so the caller can allocate that many elements.
func (d *Decoder) Count(minElementSize int) int {
	count := d.Uint32()
	if uint64(count)*uint64(minElementSize) > uint64(len(d.remaining)) {
		d.Failf("%d elements of %d bytes exceed the %d remaining", count, minElementSize, len(d.remaining))
		return 0
	}
	return int(count)
}

// Uint32s consumes a counted array of unsigned integers.
func (d *Decoder) Uint32s() []uint32 {
	values := make([]uint32, d.Count(wordSize))
	for index := range values {
		values[index] = d.Uint32()
	}
	return values
}
