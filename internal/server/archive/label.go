package archive

import (
	"bytes"
	"errors"
	"fmt"

	"github.com/fencefs/fencefs/internal/base"
	"github.com/fencefs/fencefs/internal/metadata/codec"
)

// A unit's label lies in the 16 blocks that follow its allocatable space, which a closed reuse log no longer needs,
// apart from the slots around its end. Those overlap at most one of two groups of four blocks, and the label uses
// the other. Each version goes to one half of the group, twice, so it survives a torn write or a damaged block.
const (
	labelCopyCount  = 2
	labelGroupCount = 2
	labelGroupSize  = 2 * labelCopyCount * base.BlockSize
)

// ErrUndecryptable means that a unit has a label, but none that the key authenticates. It says nothing about the disk's age.
var ErrUndecryptable = errors.New("its label cannot be decrypted, so cluster.secret is not the one that the servers used, or the label is damaged")

// IsLabelBlock reports whether block starts like a version of a label, under any key.
func IsLabelBlock(block []byte) bool { return hasFrameHeader(block, 0) }

// GetLabelGroups returns the blocks in which a unit with size bytes of allocatable space can have its label.
func GetLabelGroups(size uint64) [labelGroupCount]base.DeviceRange {
	return [...]base.DeviceRange{
		base.NewRange(base.DeviceOffset(size+labelGroupSize), labelGroupSize),
		base.NewRange(base.DeviceOffset(size+3*labelGroupSize), labelGroupSize),
	}
}

// GetLabelGroupBefore returns the group that ends at end.
func GetLabelGroupBefore(end base.DeviceOffset) base.DeviceRange {
	return base.DeviceRange{Start: end - min(end, labelGroupSize), End: end}
}

// Label is the part of a unit that a restore can find without any metadata. It is zero on a unit that has none.
type Label struct {
	// Sequence counts the versions.
	Sequence uint64
	Zeroing  base.ZeroingStamp
	// Log has ID 0 if the unit has no archive. Its End may be followed by more frames.
	Log Log
	// ZeroingHash is that of the position at Zeroing.StartedIndex.
	ZeroingHash base.ChainHash
}

// ReadLabel returns the newest label in groups. It fails if neither copy of a version can be read, or with ErrUndecryptable.
// With that error, the result has only Zeroing, if the label has a public copy of it.
func (v Volume) ReadLabel(groups ...base.DeviceRange) (newest Label, err error) {
	var labelBlocks [][]byte
	for _, group := range groups {
		blocks, groupErr := v.device.ReadBlocks(group)
		failureCount := 0
		for offset := uint64(0); offset < labelGroupSize; offset += base.BlockSize {
			if offset%(labelCopyCount*base.BlockSize) == 0 {
				failureCount = 0
			}
			reader := frameReader{Volume: v, area: Area{base.NewRange(group.Start+base.DeviceOffset(offset), base.BlockSize)}}
			if groupErr == nil {
				reader.buffer = blocks[offset:][:base.BlockSize]
			}
			label, err := reader.readLabel()
			if len(reader.buffer) > 0 && IsLabelBlock(reader.buffer) {
				labelBlocks = append(labelBlocks, reader.buffer)
			}
			if err != nil {
				if failureCount++; failureCount == labelCopyCount {
					return Label{}, fmt.Errorf("read the label: %w", err)
				}
			} else if label.Sequence > newest.Sequence {
				newest = label
			}
		}
	}
	if len(labelBlocks) > 0 && newest.Sequence == 0 {
		return Label{Zeroing: findPublicStamp(labelBlocks)}, ErrUndecryptable
	}
	return newest, nil
}

func (r *frameReader) readLabel() (label Label, err error) {
	payload, err := r.readFrame(0)
	if errors.Is(err, errNoFrame) {
		return label, nil
	}
	if err == nil {
		_, err = codec.Decode(payload, &label)
	}
	return label, err
}

// WriteLabel stores label, which is a changed result of ReadLabel, as the next version.
func (v Volume) WriteLabel(group base.DeviceRange, label Label) error {
	label.Sequence++
	label.Log.Area = label.Log.Area.GetLabeledRanges()
	payload := codec.Append(nil, &label)
	frame := v.encodeFrame(0, 0, payload)
	if len(frame) > base.BlockSize {
		return fmt.Errorf("a label with %d ranges takes %d bytes, expected at most %d", len(label.Log.Area), len(frame), base.BlockSize)
	}
	if frameOverhead+len(payload) <= publicStampOffset {
		putPublicStamp(frame, label.Zeroing)
	}
	if label.Sequence == 1 { // This preallocates the group.
		return v.writeBlocks(Area{group}, 0, bytes.Repeat(frame, 2*labelCopyCount))
	}
	return v.writeBlocks(Area{group}, label.Sequence%2*labelCopyCount*base.BlockSize, bytes.Repeat(frame, labelCopyCount))
}
