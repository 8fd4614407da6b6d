package nfs

import (
	"math"

	"github.com/buildbarn/go-xdr/pkg/protocols/nfsv4"

	"github.com/fencefs/fencefs/internal/base"
	"github.com/fencefs/fencefs/internal/oncrpc/xdr"
)

// LayoutTypeSCSI is LAYOUT4_SCSI (RFC 8154 §2.2).
const LayoutTypeSCSI nfsv4.Layouttype4 = 5

const (
	encodedRangeSize = 16
	// EncodedExtentSize is the size of one pnfs_scsi_extent4 in bytes.
	EncodedExtentSize = len(base.DeviceID{}) + encodedRangeSize + 8 + 4
	// LayoutOverhead is what a LAYOUTGET result with one layout takes of
	// loga_maxcount besides its extents: the layout count, offset, length,
	// iomode, type, body length and extent count.
	LayoutOverhead = 4 + encodedRangeSize + 4*4

	volumeTypeBase    = 4
	codeSetBinary     = 1
	maxDesignatorSize = 255
)

// DesignatorType is pnfs_scsi_designator_type, whose values are those of VPD page 83h.
type DesignatorType uint32

// The binary designator types, which are the ones that the Linux client accepts.
const (
	DesignatorEUI64 DesignatorType = 2
	DesignatorNAA   DesignatorType = 3
)

// BaseVolume is pnfs_scsi_base_volume_info4 with a binary designator (RFC 8154 §2.3.2).
type BaseVolume struct {
	DesignatorType DesignatorType
	Designator     []byte
	Key            base.Key // The key that the client registers before its first I/O.
}

// EncodeDeviceAddress returns the pnfs_scsi_deviceaddr4 that consists of volume alone.
func EncodeDeviceAddress(volume BaseVolume) []byte {
	var encoder xdr.Encoder
	encoder.PutUint32(1)
	encoder.PutUint32(volumeTypeBase)
	encoder.PutUint32(codeSetBinary)
	encoder.PutUint32(uint32(volume.DesignatorType))
	encoder.PutOpaque(volume.Designator)
	encoder.PutUint64(uint64(volume.Key))
	return encoder
}

// DecodeDeviceAddress is the inverse of EncodeDeviceAddress. It rejects other volume topologies.
func DecodeDeviceAddress(body []byte) (BaseVolume, error) {
	decoder := xdr.NewDecoder(body)
	volumeCount, volumeType, codeSet := decoder.Uint32(), decoder.Uint32(), decoder.Uint32()
	if volumeCount != 1 || volumeType != volumeTypeBase || codeSet != codeSetBinary {
		decoder.Failf("device address has %d volumes, type %d, code set %d; expected one binary base volume",
			volumeCount, volumeType, codeSet)
	}
	volume := BaseVolume{DesignatorType(decoder.Uint32()), decoder.Opaque(maxDesignatorSize), base.Key(decoder.Uint64())}
	return volume, decoder.Finish()
}

// EncodeLayout returns the pnfs_scsi_layout4 of extents, with the device ids of key (RFC 8154 §2.4).
func EncodeLayout(key base.Key, extents []base.Extent) []byte {
	encoder := make(xdr.Encoder, 0, 4+len(extents)*EncodedExtentSize)
	encoder.PutUint32(uint32(len(extents)))
	for _, extent := range extents {
		device := base.NewDeviceID(extent.Unit, key)
		encoder.PutFixed(device[:])
		encodeRange(&encoder, extent.Range)
		encoder.PutUint64(uint64(extent.Storage))
		encoder.PutUint32(uint32(extent.State))
	}
	return encoder
}

// DecodeLayout is the inverse of EncodeLayout. It checks that the extents are
// contiguous (RFC 8154 §2.4.1) and that their device ids share one key.
func DecodeLayout(body []byte) (base.Key, []base.Extent, error) {
	decoder := xdr.NewDecoder(body)
	extents := make([]base.Extent, decoder.Count(EncodedExtentSize))
	var key base.Key
	for index := range extents {
		var device base.DeviceID
		copy(device[:], decoder.Fixed(len(device)))
		extent := base.Extent{
			Range:   decodeRange(decoder),
			Storage: base.DeviceOffset(decoder.Uint64()),
			Unit:    device.Unit(),
			State:   base.ExtentState(decoder.Uint32()),
		}
		switch {
		case extent.State > base.NoneData:
			decoder.Failf("extent %d has state %d", index, extent.State)
		case index > 0 && device.Key() != key:
			decoder.Failf("extent %d has key %v, expected %v", index, device.Key(), key)
		case index > 0 && extent.Range.Start != extents[index-1].Range.End:
			decoder.Failf("extent %d starts at %d, expected %d", index, extent.Range.Start, extents[index-1].Range.End)
		}
		key, extents[index] = device.Key(), extent
	}
	return key, extents, decoder.Finish()
}

// EncodeLayoutUpdate returns the pnfs_scsi_layoutupdate4 that commits ranges (RFC 8154 §2.4.2).
func EncodeLayoutUpdate(ranges []base.FileRange) []byte {
	var encoder xdr.Encoder
	encoder.PutUint32(uint32(len(ranges)))
	for _, fileRange := range ranges {
		encodeRange(&encoder, fileRange)
	}
	return encoder
}

// DecodeLayoutUpdate is the inverse of EncodeLayoutUpdate. It checks that the
// ranges are sorted, disjoint and block-aligned. An empty body commits nothing.
func DecodeLayoutUpdate(body []byte) ([]base.FileRange, error) {
	if len(body) == 0 {
		return nil, nil
	}
	decoder := xdr.NewDecoder(body)
	ranges := make([]base.FileRange, decoder.Count(encodedRangeSize))
	for index := range ranges {
		fileRange := decodeRange(decoder)
		switch {
		case (fileRange.Start|fileRange.End)%base.BlockSize != 0:
			decoder.Failf("commit range %v is not aligned to %d bytes", fileRange, base.BlockSize)
		case index > 0 && fileRange.Start < ranges[index-1].End:
			decoder.Failf("commit range %v does not follow %v", fileRange, ranges[index-1])
		}
		ranges[index] = fileRange
	}
	return ranges, decoder.Finish()
}

func encodeRange(encoder *xdr.Encoder, fileRange base.FileRange) {
	encoder.PutUint64(uint64(fileRange.Start))
	encoder.PutUint64(fileRange.Length())
}

func decodeRange(decoder *xdr.Decoder) base.FileRange {
	offset, length := decoder.Uint64(), decoder.Uint64()
	if length == 0 || length > math.MaxUint64-offset {
		decoder.Failf("range at offset %d has length %d", offset, length)
	}
	return base.NewRange(base.FileOffset(offset), length)
}

// EncodeLength returns the length4 of fileRange in an operation's arguments or
// results: all ones if it extends to the end of the file.
func EncodeLength(fileRange base.FileRange) uint64 {
	if fileRange.End == base.WholeFile().End {
		return math.MaxUint64
	}
	return fileRange.Length()
}

// LayoutStatsHeaderSize is the size of the range, stateid, read counts, write counts and device id of LAYOUTSTATS4args (RFC 7862 §15.7).
const LayoutStatsHeaderSize = 5 * 16
