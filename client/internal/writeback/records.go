package writeback

import (
	"slices"

	"github.com/fencefs/fencefs/internal/base"
	"github.com/fencefs/fencefs/internal/extentio"
	"github.com/fencefs/fencefs/internal/retention"
)

// GetDataEnd returns the size to which record extends its file, which is 0 for a zeroing.
func GetDataEnd(record retention.Record) base.FileOffset {
	if record.Data == nil {
		return 0
	}
	return record.Range.End - base.FileOffset(record.PaddingSize)
}

// AppendRemainder appends the parts of record that lie outside superseded.
func AppendRemainder(records []retention.Record, record retention.Record, superseded extentio.Map) []retention.Record {
	for remaining := record.Range; ; {
		gap, hasGap := superseded.FindGap(remaining)
		if !hasGap {
			return records
		}
		records, remaining.Start = append(records, record.Clip(gap)), gap.End
	}
}

// Overlaps reports whether a record has a byte of fileRange.
func (l *Log[W]) Overlaps(fileRange base.FileRange) bool {
	_, hasOverlap := l.FindOverlap(fileRange, l.Start(), l.End())
	return hasOverlap
}

// GetDataEnd returns the size to which the records extend their file.
func (l *Log[W]) GetDataEnd() (end base.FileOffset) {
	for record := range l.All() {
		end = max(end, GetDataEnd(record))
	}
	return end
}

// ListLiveRecords returns the records in order, without the whole blocks that later ones replace.
// A zeroing replaces nothing in an ordinary file, whose size an earlier record may extend.
func (l *Log[W]) ListLiveRecords(isImage bool) (records []retention.Record) {
	var superseded extentio.Map
	for _, record := range slices.Backward(slices.Collect(l.All())) {
		records = AppendRemainder(records, record, superseded)
		if blocks := extentio.AlignInward(record.Range, base.BlockSize); !blocks.IsEmpty() && (record.Data != nil || isImage) {
			superseded.Insert(base.Extent{Range: blocks, State: base.NoneData})
		}
	}
	slices.Reverse(records)
	return records
}

// ListRuns returns the runs of adjacent blocks that have records.
func (l *Log[W]) ListRuns() (runs extentio.Map) {
	for record := range l.All() {
		runs.Insert(base.Extent{Range: extentio.AlignOutward(record.Range, base.BlockSize), State: base.NoneData})
	}
	return runs
}

// ExcludeBlocks returns the parts of the records outside blocks, and the records that have lost a part.
// A full log cannot split a record, and loses all of it.
func (l *Log[W]) ExcludeBlocks(blocks extentio.Map) (dropped, kept []retention.Record) {
	spareCount := retention.MaxRecordCount - int(l.End()-l.Start())
	for record := range l.All() {
		parts := AppendRemainder(nil, record, blocks)
		if len(parts) != 1 || parts[0].Range != record.Range {
			dropped = append(dropped, record)
		}
		if spareCount++; len(parts) <= spareCount {
			kept, spareCount = append(kept, parts...), spareCount-len(parts)
		}
	}
	return dropped, kept
}

// Overlay copies into data, which has the bytes of fileRange, what the records have written there. It returns the remaining parts of data.
func (l *Log[W]) Overlay(fileRange base.FileRange, data []byte) (gaps []retention.Record) {
	whole := retention.Record{Range: fileRange, Data: data}
	var retained extentio.Map
	for record := range l.All() {
		if record.Range.Overlaps(fileRange) {
			part := record.Clip(fileRange)
			target := whole.Clip(part.Range).Data
			clear(target[copy(target, part.Data):])
			retained.Insert(base.Extent{Range: part.Range, State: base.NoneData})
		}
	}
	return AppendRemainder(nil, whole, retained)
}
