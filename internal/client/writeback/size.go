package writeback

import (
	"github.com/fencefs/fencefs/internal/base"
	"github.com/fencefs/fencefs/internal/retention"
)

// Size returns the size of the file, with its dirty records.
func (p *Pipeline[Waiter]) Size() base.FileOffset { return p.size }

// GetUncommittedSize returns the size to which dirty records extend the file,
// or 0. It is read before the server is asked, since a commit may overtake the answer.
func (p *Pipeline[Waiter]) GetUncommittedSize() base.FileOffset {
	if p.size > p.committedSize && !p.log.IsEmpty() {
		return p.size
	}
	return 0
}

// UpdateSize takes the size that the server has reported, and the earlier result of GetUncommittedSize.
func (p *Pipeline[Waiter]) UpdateSize(committedSize, uncommittedSize base.FileOffset) {
	p.committedSize, p.size = committedSize, max(committedSize, uncommittedSize)
}

func getDataEnd(record retention.Record) base.FileOffset {
	return record.Range.End - base.FileOffset(record.PaddingSize)
}
