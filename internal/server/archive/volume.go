// Package archive is the format of the metadata archive (safety rule 16): a copy of the metadata on the
// units, from which a restore replays what the lost servers had.
//
// Every unit has a Label at a fixed offset. On up to three units it points to a Log, which is a snapshot and
// the commands that followed it. Both consist of frames. A frame starts at a block boundary, so that no write
// can tear an earlier one, and is durable before the next is written. Its fields are, in order and big-endian:
//
//	16 bytes  frameMagic, which ends with the format version
//	 8 bytes  Log.ID, or 0 in a label
//	 4 bytes  the length of the payload
//	12 bytes  a random nonce
//	          the payload, encrypted with AES-128-GCM, and its tag
//
// The tag also covers the first four fields and the frame's offset in its Area. The package has no goroutine or clock.
package archive

import (
	"crypto/cipher"
	"crypto/rand"
	"encoding/binary"
	"errors"
	"fmt"
	"iter"
	"slices"

	"github.com/fencefs/fencefs/internal/aesgcm"
	"github.com/fencefs/fencefs/internal/base"
)

const (
	frameMagic      = "fencefs-archive1"
	frameHeaderSize = len(frameMagic) + 8 + 4 + aesgcm.NonceSize
	frameOverhead   = frameHeaderSize + aesgcm.TagSize
	// MaxReadSize bounds the range of one Device.ReadBlocks.
	MaxReadSize = 256 << 10
)

// ErrDamaged means that a frame which was durable is no longer intact.
var ErrDamaged = errors.New("the archive is damaged")

// errNoFrame means that the blocks were readable, but are torn, stale or not a frame at all.
var errNoFrame = errors.New("no intact frame")

// Device is the blocks of one unit.
type Device struct {
	ReadBlocks func(blocks base.DeviceRange) ([]byte, error)
	// WriteBlocks returns once data, which fills the ranges in their order, is durable. It is nil for a restore.
	WriteBlocks func(ranges []base.DeviceRange, data []byte) error
}

// Volume reads and writes the label and the logs of one unit.
type Volume struct {
	device Device
	cipher cipher.AEAD
}

// NewVolume returns the volume on device. key is that of the unit, in every history.
func NewVolume(device Device, key [aesgcm.KeySize]byte) (Volume, error) {
	aead, err := aesgcm.New(key)
	return Volume{device, aead}, err
}

// Area is the blocks of one Log, in their order.
type Area []base.DeviceRange

// GetSize returns the bytes of a.
func (a Area) GetSize() (size uint64) {
	for _, r := range a {
		size += r.Length()
	}
	return size
}

// mapRange iterates over the blocks that hold up to length bytes from offset.
func (a Area) mapRange(offset, length uint64) iter.Seq[base.DeviceRange] {
	return func(yield func(base.DeviceRange) bool) {
		for _, r := range a {
			skipped := min(offset, r.Length())
			part := base.NewRange(r.Start+base.DeviceOffset(skipped), min(length, r.Length()-skipped))
			if offset, length = offset-skipped, length-part.Length(); !part.IsEmpty() && !yield(part) {
				return
			}
		}
	}
}

func getFrameSize(payloadLength int) uint64 {
	return (uint64(frameOverhead+payloadLength) + base.BlockSize - 1) / base.BlockSize * base.BlockSize
}

func (v Volume) encodeFrame(id LogID, offset uint64, payload []byte) []byte {
	frame := append(make([]byte, 0, getFrameSize(len(payload))), frameMagic...)
	frame = binary.BigEndian.AppendUint32(binary.BigEndian.AppendUint64(frame, uint64(id)), uint32(len(payload)))[:frameHeaderSize]
	nonce := frame[frameHeaderSize-aesgcm.NonceSize:]
	_, _ = rand.Read(nonce) // It never fails.
	frame = v.cipher.Seal(frame, nonce, payload, getAuthenticatedData(frame, offset))
	return frame[:cap(frame)]
}

func getAuthenticatedData(frame []byte, offset uint64) []byte {
	return binary.BigEndian.AppendUint64(slices.Clone(frame[:frameHeaderSize]), offset)
}

func hasFrameHeader(block []byte, id LogID) bool {
	return string(block[:len(frameMagic)]) == frameMagic && LogID(binary.BigEndian.Uint64(block[len(frameMagic):])) == id
}

// frameReader reads the frames of one area, MaxReadSize bytes at a time.
type frameReader struct {
	Volume
	id   LogID
	area Area
	// buffer has the bytes from bufferOffset.
	buffer       []byte
	bufferOffset uint64
}

// readFrame returns the payload of the frame at offset, or errNoFrame.
func (r *frameReader) readFrame(offset uint64) ([]byte, error) {
	header, err := r.readRange(offset, base.BlockSize)
	if err != nil {
		return nil, err
	}
	if !hasFrameHeader(header, r.id) {
		return nil, errNoFrame
	}
	length := int(binary.BigEndian.Uint32(header[len(frameMagic)+8:]))
	frame, err := r.readRange(offset, getFrameSize(length))
	if err != nil {
		return nil, err
	}
	nonce := frame[frameHeaderSize-aesgcm.NonceSize : frameHeaderSize]
	payload, err := r.cipher.Open(nil, nonce, frame[frameHeaderSize:frameOverhead+length], getAuthenticatedData(frame, offset))
	if err != nil {
		return nil, errNoFrame
	}
	return payload, nil
}

// readRange fails only if a block of the range itself is unreadable.
func (r *frameReader) readRange(offset, length uint64) (data []byte, err error) {
	if offset+length > r.area.GetSize() {
		return nil, errNoFrame
	}
	if offset < r.bufferOffset || offset+length > r.bufferOffset+uint64(len(r.buffer)) {
		data, err = r.readBlocks(offset, max(length, MaxReadSize))
		if err != nil {
			data, err = r.readBlocks(offset, length)
		}
		if err != nil {
			return nil, err
		}
		r.buffer, r.bufferOffset = data, offset
	}
	return r.buffer[offset-r.bufferOffset:][:length], nil
}

func (r *frameReader) readBlocks(offset, length uint64) (data []byte, err error) {
	for blocks := range r.area.mapRange(offset, length) {
		for ; !blocks.IsEmpty(); blocks.Start += MaxReadSize {
			part, err := r.device.ReadBlocks(blocks.Intersect(base.NewRange(blocks.Start, MaxReadSize)))
			if err != nil {
				return nil, fmt.Errorf("read the archive at offset %d: %w", blocks.Start, err)
			}
			data = append(data, part...)
		}
	}
	return data, nil
}

func (v Volume) writeBlocks(area Area, offset uint64, data []byte) error {
	return v.device.WriteBlocks(slices.Collect(area.mapRange(offset, uint64(len(data)))), data)
}

// Preallocate writes every block of area, so that a thin or compressing device has space for the later writes.
func (v Volume) Preallocate(area Area) error {
	data := make([]byte, snapshotFrameSize)
	for offset, size := uint64(0), area.GetSize(); offset < size; offset += snapshotFrameSize {
		_, _ = rand.Read(data) // It never fails.
		if err := v.writeBlocks(area, offset, data[:min(snapshotFrameSize, size-offset)]); err != nil {
			return err
		}
	}
	return nil
}
