package writeback

import (
	"slices"

	"github.com/fencefs/fencefs/internal/base"
	"github.com/fencefs/fencefs/internal/extentio"
	"github.com/fencefs/fencefs/internal/retention"
)

// AppendMediated buffers a write of whole, committed sectors for the server. The pipeline must be clean or in StateMediated.
func (p *Pipeline[Waiter]) AppendMediated(sectors base.FileRange, data []byte) error {
	err := p.log.Append(retention.Record{Range: sectors, Data: data})
	if err == nil {
		p.Mediate()
	}
	return err
}

// ReleaseMediated releases all records, which the server has saved outside a recovery.
func (p *Pipeline[Waiter]) ReleaseMediated() {
	p.log.Release(p.log.End())
	p.rewind()
	p.endMediation()
}

// Rejection returns why the server's last attempt to save the records failed permanently, or nil.
func (p *Pipeline[Waiter]) Rejection() error { return p.rejection }

// SetRejection records that the server has rejected the records of StateMediated.
func (p *Pipeline[Waiter]) SetRejection(cause error) { p.rejection = cause }

// SizeMode tells whether the records of a file can extend it.
type SizeMode uint8

const (
	// SizeVariable is the mode of an ordinary file.
	SizeVariable SizeMode = iota
	// SizeFixed is the mode of an image.
	SizeFixed
)

// CanSupersede reports whether a mutation makes earlier records of its range
// unnecessary. A zeroing does not if they may extend the file.
func (m SizeMode) CanSupersede(isZeroing bool) bool { return !isZeroing || m == SizeFixed }

// RemoveSuperseded removes sectors, which a later mutation has durably replaced, from the rejected records.
func (p *Pipeline[Waiter]) RemoveSuperseded(sectors base.FileRange, mode SizeMode) error {
	var records []retention.Record
	for _, record := range p.ListLiveRecords(mode) {
		records = appendRemainder(records, record, extentio.Map{{Range: sectors, State: base.NoneData}})
	}
	err := p.log.Rewrite(records)
	if err != nil {
		return err
	}
	p.rewind()
	if p.log.IsEmpty() {
		p.endMediation()
	}
	return nil
}

// ListLiveRecords returns the records in order, without the whole blocks that later ones replace.
func (p *Pipeline[Waiter]) ListLiveRecords(mode SizeMode) (records []retention.Record) {
	var superseded extentio.Map
	for _, record := range slices.Backward(slices.Collect(p.log.All())) {
		records = appendRemainder(records, record, superseded)
		blocks := extentio.AlignInward(record.Range, base.BlockSize)
		if !blocks.IsEmpty() && mode.CanSupersede(record.Data == nil) {
			superseded.Insert(base.Extent{Range: blocks, State: base.NoneData})
		}
	}
	slices.Reverse(records)
	return records
}

// appendRemainder appends the parts of record that lie outside superseded.
func appendRemainder(records []retention.Record, record retention.Record, superseded extentio.Map) []retention.Record {
	for remaining := record.Range; ; {
		gap, hasGap := superseded.FindGap(remaining)
		if !hasGap {
			return records
		}
		records, remaining.Start = append(records, record.Clip(gap)), gap.End
	}
}
