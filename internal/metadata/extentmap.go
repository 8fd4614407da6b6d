package metadata

import (
	"iter"
	"math"
	"slices"

	"github.com/fencefs/fencefs/internal/base"
	"github.com/fencefs/fencefs/internal/metadata/table"
)

// extentMap maps block-aligned, disjoint file ranges to storage.
type extentMap struct {
	rows table.Grouped[base.FileID, base.FileOffset, extentRow]
}

// extentRow takes 32 pointer-free bytes together with its keys.
type extentRow struct {
	Storage    base.DeviceOffset
	BlockCount uint32
	Unit       base.UnitID
}

const maxExtentLength = math.MaxUint32 * base.BlockSize

func (row extentRow) toExtent(start base.FileOffset) base.Extent {
	return base.Extent{Range: base.NewRange(start, uint64(row.BlockCount)*base.BlockSize), Storage: row.Storage, Unit: row.Unit}
}

// find returns the extent that contains offset.
func (m *extentMap) find(id base.FileID, offset base.FileOffset) (base.Extent, bool) {
	row, found := m.rows.Floor(id, offset)
	extent := row.Value.toExtent(row.Key)
	return extent, found && offset < extent.Range.End
}

// findExtentOrGap returns the extent that contains offset, or the whole gap around it as NoneData.
func (m *extentMap) findExtentOrGap(id base.FileID, offset base.FileOffset) base.Extent {
	gap := base.Extent{Range: allBlocks, State: base.NoneData}
	if row, found := m.rows.Floor(id, offset); found {
		previous := row.Value.toExtent(row.Key)
		if offset < previous.Range.End {
			return previous
		}
		gap.Range.Start = previous.Range.End
	}
	if next, found := m.rows.Ceiling(id, offset); found {
		gap.Range.End = next.Key
	}
	return gap
}

// scan iterates over the extents that overlap r, without clipping them.
func (m *extentMap) scan(id base.FileID, r base.FileRange) iter.Seq[base.Extent] {
	return func(yield func(base.Extent) bool) {
		if r.IsEmpty() {
			return
		}
		first := r.Start
		if extent, found := m.find(id, r.Start); found {
			first = extent.Range.Start
		}
		for start, row := range m.rows.ScanFrom(id, first) {
			if start >= r.End || !yield(row.toExtent(start)) {
				return
			}
		}
	}
}

// tile iterates like scan, and reports each gap inside r as a NoneData extent.
func (m *extentMap) tile(id base.FileID, r base.FileRange) iter.Seq[base.Extent] {
	return func(yield func(base.Extent) bool) {
		yieldGap := func(gap base.FileRange) bool {
			return gap.IsEmpty() || yield(base.Extent{Range: gap, State: base.NoneData})
		}
		offset := r.Start
		for extent := range m.scan(id, r) {
			if !yieldGap(base.FileRange{Start: offset, End: extent.Range.Start}) || !yield(extent) {
				return
			}
			offset = extent.Range.End
		}
		yieldGap(base.FileRange{Start: offset, End: r.End})
	}
}

func (m *extentMap) insert(id base.FileID, extent base.Extent) {
	m.rows.Set(id, extent.Range.Start, extentRow{extent.Storage, uint32(extent.Range.Length() / base.BlockSize), extent.Unit})
}

// insertMerged inserts extent and merges it with neighbours that continue it on the unit.
func (m *extentMap) insertMerged(id base.FileID, extent base.Extent) {
	if next, found := m.find(id, extent.Range.End); found && canMerge(extent, next) {
		m.rows.Delete(id, next.Range.Start)
		extent.Range.End = next.Range.End
	}
	if previous, found := m.find(id, extent.Range.Start-1); found && canMerge(previous, extent) {
		previous.Range.End = extent.Range.End
		extent = previous
	}
	m.insert(id, extent)
}

func canMerge(left, right base.Extent) bool {
	return left.Unit == right.Unit && left.StorageRange().End == right.Storage &&
		left.Range.Length()+right.Range.Length() <= maxExtentLength
}

// remove unmaps the block-aligned r and returns what was mapped there.
func (m *extentMap) remove(id base.FileID, r base.FileRange) []base.Extent {
	removed := slices.Collect(m.scan(id, r))
	for index, extent := range removed {
		m.rows.Delete(id, extent.Range.Start)
		for _, outside := range [...]base.FileRange{{End: r.Start}, rangeFrom(r.End)} {
			if extent.Range.Overlaps(outside) {
				m.insert(id, extent.Clip(outside))
			}
		}
		removed[index] = extent.Clip(r)
	}
	return removed
}
