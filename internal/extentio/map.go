package extentio

import (
	"iter"
	"slices"

	"github.com/fencefs/fencefs/internal/base"
)

// Map is a file's extents, sorted and disjoint. It may have gaps.
type Map []base.Extent

// search returns the index of the first extent that ends after offset.
func (m Map) search(offset base.FileOffset) int {
	low, high := 0, len(m)
	for low < high {
		if middle := int(uint(low+high) / 2); m[middle].Range.End <= offset {
			low = middle + 1
		} else {
			high = middle
		}
	}
	return low
}

// Find returns the extent that contains offset.
func (m Map) Find(offset base.FileOffset) (base.Extent, bool) {
	if index := m.search(offset); index < len(m) && m[index].Range.Start <= offset {
		return m[index], true
	}
	return base.Extent{}, false
}

// Clip yields the parts of the extents that lie inside bounds.
func (m Map) Clip(bounds base.FileRange) iter.Seq[base.Extent] {
	return func(yield func(base.Extent) bool) {
		for _, extent := range m[m.search(bounds.Start):] {
			if !extent.Range.Overlaps(bounds) || !yield(extent.Clip(bounds)) {
				return
			}
		}
	}
}

// FindGap returns the first part of bounds that no extent maps.
func (m Map) FindGap(bounds base.FileRange) (base.FileRange, bool) {
	for extent := range m.Clip(bounds) {
		if extent.Range.Start > bounds.Start {
			bounds.End = extent.Range.Start
			break
		}
		bounds.Start = extent.Range.End
	}
	return bounds, !bounds.IsEmpty()
}

// Remove unmaps bounds.
func (m *Map) Remove(bounds base.FileRange) { m.Replace(bounds) }

// Insert maps the range of extent to it, merging it with neighbours that it continues.
func (m *Map) Insert(extent base.Extent) {
	if previous, ok := m.Find(extent.Range.Start - 1); ok && isSameMapping(previous, extent) {
		extent.Range.Start, extent.Storage = previous.Range.Start, previous.Storage
	}
	if next, ok := m.Find(extent.Range.End); ok && isSameMapping(extent, next) {
		extent.Range.End = next.Range.End
	}
	m.Replace(extent.Range, extent)
}

// Replace unmaps bounds and inserts replacement, which is sorted and lies inside bounds.
func (m *Map) Replace(bounds base.FileRange, replacement ...base.Extent) {
	if bounds.IsEmpty() {
		return
	}
	first, last := m.search(bounds.Start), m.search(bounds.End)
	if head, ok := m.Find(bounds.Start); ok && head.Range.Start < bounds.Start {
		replacement = slices.Insert(replacement, 0, head.Clip(base.FileRange{End: bounds.Start}))
	}
	if tail, ok := m.Find(bounds.End); ok {
		replacement = append(replacement, tail.Clip(base.FileRange{Start: bounds.End, End: tail.Range.End}))
		last++
	}
	*m = slices.Replace(*m, first, last, replacement...)
}

// isSameMapping reports whether a and b could be parts of one extent.
func isSameMapping(a, b base.Extent) bool {
	return a.State == b.State && a.Unit == b.Unit &&
		(a.State == base.NoneData || uint64(b.Storage-a.Storage) == uint64(b.Range.Start-a.Range.Start))
}

// HasData reports whether a read of extent goes to its storage. Any other
// extent reads as zeros, whatever its storage holds (RFC 8154 §2.4).
func HasData(extent base.Extent) bool {
	return extent.State == base.ReadWriteData || extent.State == base.ReadData
}

// IsWritable reports whether extent is storage that its holder may write.
func IsWritable(extent base.Extent) bool {
	return extent.State == base.ReadWriteData || extent.State == base.InvalidData
}

// AlignOutward returns the smallest range that covers fileRange and whose ends
// are multiples of alignment. fileRange must end below 2^63.
func AlignOutward(fileRange base.FileRange, alignment base.FileOffset) base.FileRange {
	return base.FileRange{
		Start: fileRange.Start / alignment * alignment,
		End:   (fileRange.End + alignment - 1) / alignment * alignment,
	}
}

// AlignInward returns the largest range inside fileRange whose ends are multiples of alignment. It may be empty.
func AlignInward(fileRange base.FileRange, alignment base.FileOffset) base.FileRange {
	start := (fileRange.Start + alignment - 1) / alignment * alignment
	return base.FileRange{Start: start, End: max(start, fileRange.End/alignment*alignment)}
}
