package metadata

import (
	"iter"
	"slices"

	"github.com/fencefs/fencefs/internal/base"
	"github.com/fencefs/fencefs/internal/metadata/table"
)

// birthMap has the births other than 0 of committed extents, as maximal disjoint ranges. It is apart from
// the extents, so that those of a file without snapshots take no more memory, and a relocation keeps the births.
type birthMap struct {
	rows table.Grouped[base.FileID, base.FileOffset, birthRow]
}

type birthRow struct {
	End   base.FileOffset
	Birth LayerID
}

// find returns the birth at offset, and the maximal range around offset that has it.
func (m *birthMap) find(id base.FileID, offset base.FileOffset) (LayerID, base.FileRange) {
	gap := allBlocks
	if previous, found := m.rows.Floor(id, offset); found && offset < previous.Value.End {
		return previous.Value.Birth, base.FileRange{Start: previous.Key, End: previous.Value.End}
	} else if found {
		gap.Start = previous.Value.End
	}
	if next, found := m.rows.Ceiling(id, offset); found {
		gap.End = next.Key
	}
	return 0, gap
}

// tile iterates over the ranges of one birth that tile bounds.
func (m *birthMap) tile(id base.FileID, bounds base.FileRange) iter.Seq2[base.FileRange, LayerID] {
	return func(yield func(base.FileRange, LayerID) bool) {
		for remaining := bounds.Intersect(allBlocks); !remaining.IsEmpty(); {
			birth, r := m.find(id, remaining.Start)
			if !yield(r.Intersect(remaining), birth) {
				return
			}
			remaining.Start = min(r.End, remaining.End)
		}
	}
}

// set gives r the birth. 0 removes its rows.
func (m *birthMap) set(id base.FileID, r base.FileRange, birth LayerID) {
	if r.IsEmpty() || birth == 0 && !m.rows.HasGroup(id) {
		return
	}
	// The rows that overlap or touch r are replaced.
	var replaced []table.Row[base.FileID, base.FileOffset, birthRow]
	for row, found := m.rows.Floor(id, r.End); found && row.Value.End >= r.Start; row, found = m.rows.Floor(id, r.End) {
		m.rows.Delete(id, row.Key)
		replaced = append(replaced, row)
	}
	merged := r
	for _, row := range slices.Backward(replaced) {
		if row.Value.Birth == birth {
			merged = merged.Join(base.FileRange{Start: row.Key, End: row.Value.End})
			continue
		}
		if row.Key < r.Start {
			m.rows.Set(id, row.Key, birthRow{r.Start, row.Value.Birth})
		}
		if row.Value.End > r.End {
			m.rows.Set(id, r.End, row.Value)
		}
	}
	if birth != 0 {
		m.rows.Set(id, merged.Start, birthRow{merged.End, birth})
	}
}
