package base

import "math"

const (
	// SectorSize is the logical block size of every unit, in bytes.
	SectorSize = 512
	// BlockSize is the layout_blksize attribute: the alignment of every extent, in bytes.
	BlockSize = 4096
)

type (
	// FileOffset is a byte offset in a file.
	FileOffset uint64
	// DeviceOffset is a byte offset in a logical unit.
	DeviceOffset uint64
	// LBA is a logical block address: a sector index in a logical unit.
	LBA uint64
)

// LBA returns the address of the sector that contains o.
func (o DeviceOffset) LBA() LBA { return LBA(o / SectorSize) }

// Offset returns the offset of the first byte of sector a.
func (a LBA) Offset() DeviceOffset { return DeviceOffset(a) * SectorSize }

// Range is the half-open byte interval [Start, End).
type Range[Offset FileOffset | DeviceOffset] struct {
	Start Offset `json:"start"`
	End   Offset `json:"end"`
}

type (
	// FileRange is a byte interval of a file.
	FileRange = Range[FileOffset]
	// DeviceRange is a byte interval of a logical unit.
	DeviceRange = Range[DeviceOffset]
)

// NewRange returns the length bytes from start. The end saturates, so the
// all-ones length of NFS means "to the end of the file".
func NewRange[Offset FileOffset | DeviceOffset](start Offset, length uint64) Range[Offset] {
	return Range[Offset]{start, start + min(Offset(length), math.MaxUint64-start)}
}

// WholeFile returns the range that covers every offset of a file.
func WholeFile() FileRange { return FileRange{0, math.MaxUint64} }

// Length returns the size of r in bytes.
func (r Range[Offset]) Length() uint64 { return uint64(r.End - r.Start) }

// IsEmpty reports whether r contains no byte.
func (r Range[Offset]) IsEmpty() bool { return r.End <= r.Start }

// Overlaps reports whether r and other have a byte in common.
func (r Range[Offset]) Overlaps(other Range[Offset]) bool { return !r.Intersect(other).IsEmpty() }

// Join returns the smallest range that covers r and other.
func (r Range[Offset]) Join(other Range[Offset]) Range[Offset] {
	return Range[Offset]{min(r.Start, other.Start), max(r.End, other.End)}
}

// Covers reports whether other lies inside r.
func (r Range[Offset]) Covers(other Range[Offset]) bool {
	return r.Start <= other.Start && other.End <= r.End
}

// Intersect returns the bytes common to r and other; its length is 0 if there are none.
func (r Range[Offset]) Intersect(other Range[Offset]) Range[Offset] {
	start := max(r.Start, other.Start)
	return Range[Offset]{start, max(start, min(r.End, other.End))}
}
