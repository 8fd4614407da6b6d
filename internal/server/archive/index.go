package archive

import (
	"errors"
	"fmt"
	"slices"

	"github.com/fencefs/fencefs/internal/base"
	"github.com/fencefs/fencefs/internal/metadata/codec"
)

// A label lists only the first ranges of an area. An area with more starts with an index: frames of one
// block, each with the next ranges. A range has at least one block, so each frame lies in a range that is already known.

// rangesPerBlock is the number of ranges in a label, and in a frame of an index.
const rangesPerBlock = 128

// GetLabeledRanges returns the part of a that a label lists.
func (a Area) GetLabeledRanges() Area { return a[:min(len(a), rangesPerBlock)] }

// writeIndex precedes the snapshot of a new log.
func (v Volume) writeIndex(log *Log) error {
	var frames []byte
	for ranges := range slices.Chunk(log.Area[len(log.Area.GetLabeledRanges()):], rangesPerBlock) {
		frames = append(frames, v.encodeFrame(log.ID, uint64(len(frames)), codec.Append(nil, &ranges))...)
	}
	if log.IndexSize, log.Start.Offset = uint64(len(frames)), uint64(len(frames)); len(frames) == 0 {
		return nil
	}
	return v.writeBlocks(log.Area, 0, frames)
}

// readIndex completes the area of a log from a label. After an error, log is unchanged.
func (v Volume) readIndex(log *Log) error {
	reader := v.newFrameReader(*log)
	reader.area = slices.Clip(log.Area.GetLabeledRanges())
	for offset := uint64(0); offset < log.IndexSize; offset += base.BlockSize {
		var ranges Area
		payload, err := reader.readFrame(offset)
		if errors.Is(err, errNoFrame) {
			err = fmt.Errorf("%w at offset %d of its index", ErrDamaged, offset)
		}
		if err == nil {
			_, err = codec.Decode(payload, &ranges)
		}
		if err != nil {
			return err
		}
		reader.area = append(reader.area, ranges...)
	}
	log.Area = reader.area
	return nil
}
