package metadata

import (
	"cmp"
	"fmt"

	"github.com/fencefs/fencefs/internal/base"
)

// Each unit has a reuse log, which says what happened to its blocks after any
// earlier state of the metadata (see package units). The state holds its position
// in that log: the records from GetReuseLogStart onwards name every block that
// the state maps and that has been zeroed since.

// ReuseRecord is the content of one record of a reuse log.
type ReuseRecord struct {
	// Ranges may have been zeroed, and given to other files, since the record was written.
	Ranges []base.DeviceRange
	// Moves are copies from or to the unit. They were durable, but not yet committed, when the record was written.
	Moves []RecordedMove
	// Commits are relocations to the unit that were committed. A leader that fails can omit one.
	Commits []RelocationID
}

// RelocationID identifies a Relocation in every history, and orders those of one file.
type RelocationID struct {
	Term   base.Term
	Number uint64
}

func (id RelocationID) compare(other RelocationID) int {
	return cmp.Or(cmp.Compare(id.Term, other.Term), cmp.Compare(id.Number, other.Number))
}

// firstRelocationNumber exceeds the numbers that a leader has chosen itself at cluster version 1.
const firstRelocationNumber = 1 << 32

func (s *State) issueRelocationNumber() uint64 {
	if s.GetClusterVersion() >= base.ClusterVersion2 {
		s.last.Relocation = max(s.last.Relocation+1, firstRelocationNumber)
	}
	return s.last.Relocation
}

// PrecedesEndOf reports whether s is from before the end of the relocation of move.
// The record of an abandoned relocation can be counted long after that end.
func (s *State) PrecedesEndOf(move RecordedMove) bool {
	if move.Number < firstRelocationNumber {
		return s.last.Relocation == 0 && move.Term >= s.last.Term
	}
	// The term would not do: a server that has come back old can have won a later one.
	running, _ := s.relocations.Get(move.File)
	return move.Number > s.last.Relocation || move.Number == running.Number
}

// RecordedMove is a Move in a reuse log. A unit id of 0 is a unit that the reader does not know.
type RecordedMove struct {
	Move
	RelocationID
	File base.FileID
	// Checksum is that of the copied data.
	Checksum uint32
}

// GetReuseLogStart returns the sequence number of the first record that a restore of this state must read.
func (u Unit) GetReuseLogStart() uint64 { return u.ZeroingCount - u.OpenRecordCount }

// RecordKind says which record of the reuse log names the ranges of a MarkZeroed.
type RecordKind uint8

const (
	// RecordClosed is a new record that stands for one zeroing. It closes the open records.
	RecordClosed RecordKind = iota
	// RecordOpen is a new record that also stands for later zeroings of its ranges, until it is closed.
	RecordOpen
	// RecordExisting is one of the open records.
	RecordExisting
)

// MarkZeroed makes dirty ranges allocatable, once they durably read as zeros, and
// counts the record that names them. A leader runs one zeroing at a time per unit,
// and learns the outcome of this command before it lists the unit's dirty ranges again.
type MarkZeroed struct {
	Unit   base.UnitID
	Ranges []base.DeviceRange
	Record RecordKind `since:"2"`
}

func (c MarkZeroed) apply(s *State) (None, error) {
	for _, r := range c.Ranges {
		if r.IsEmpty() || (r.Start|r.End)%base.BlockSize != 0 || !s.dirty.remove(c.Unit, r) {
			return None{}, fmt.Errorf("%w: bytes %d to %d of unit %d are not dirty blocks", ErrInvalid, r.Start, r.End, c.Unit)
		}
		s.zeroed.add(c.Unit, r)
	}
	_, err := s.updateUnit(c.Unit, func(unit *Unit) error {
		switch c.Record {
		case RecordClosed:
			unit.ZeroingCount, unit.OpenRecordCount = unit.ZeroingCount+1, 0
		case RecordOpen:
			unit.ZeroingCount, unit.OpenRecordCount = unit.ZeroingCount+1, unit.OpenRecordCount+1
		}
		return nil
	})
	return None{}, err
}

// ListDirtyRangesWithin is ListDirtyRanges for the dirty blocks inside bounds, which may overlap each other.
func (s *State) ListDirtyRangesWithin(unit base.UnitID, bounds []base.DeviceRange, maxRanges int, maxBytes uint64) (ranges []base.DeviceRange) {
	for _, bound := range mergeRanges(bounds) {
		for run := range s.dirty.scan(unit, bound) {
			if len(ranges) == maxRanges || maxBytes == 0 {
				return ranges
			}
			r := base.NewRange(run.Start, min(run.Length(), maxBytes))
			ranges, maxBytes = append(ranges, r), maxBytes-r.Length()
		}
	}
	return ranges
}
