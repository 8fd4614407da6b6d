package companion

import (
	"context"

	"github.com/fencefs/fencefs/internal/base"
)

const procedureAllocateExtents = 80

func encodeRange(r base.FileRange) ByteRange { return ByteRange{uint64(r.Start), r.Length()} }

// Decode returns the range that r denotes.
func (r ByteRange) Decode() base.FileRange { return base.NewRange(base.FileOffset(r.Offset), r.Length) }

// SetExtents encodes extents, which are writable.
func (r *AllocateResult) SetExtents(extents []base.Extent) {
	r.Extents = make([]WritableExtent, len(extents))
	for index, extent := range extents {
		r.Extents[index] = WritableExtent{encodeRange(extent.Range), uint32(extent.Unit), uint64(extent.Storage), extent.State == base.ReadWriteData}
	}
}

// AllocateExtents gives storage to ranges of an image whose write layout the caller holds, and returns their extents.
func (c Client) AllocateExtents(ctx context.Context, reference AttachmentReference, ranges []base.FileRange) ([]base.Extent, error) {
	arguments := AllocateArguments{reference, make([]ByteRange, len(ranges))}
	for index, r := range ranges {
		arguments.Ranges[index] = encodeRange(r)
	}
	var result AllocateResult
	err := c.call(ctx, procedureAllocateExtents, &arguments, &result, &result.Status)
	extents := make([]base.Extent, len(result.Extents))
	for index, extent := range result.Extents {
		state := base.InvalidData
		if extent.IsCommitted {
			state = base.ReadWriteData
		}
		extents[index] = base.Extent{Range: extent.Bytes.Decode(), Unit: base.UnitID(extent.Unit), Storage: base.DeviceOffset(extent.Storage), State: state}
	}
	return extents, err
}
