package metadata

import (
	"cmp"
	"fmt"
	"slices"

	"github.com/fencefs/fencefs/internal/base"
)

// Each unit has a reuse log, which says what happened to its blocks after any
// earlier state of the metadata (see package reuselog), until the archive is active. The state holds its position
// in that log: the records from GetReuseLogStart onwards name every block that
// the state maps and that has been zeroed since.

// ReuseRecord is the content of one record of a reuse log.
type ReuseRecord struct {
	// Ranges may have been zeroed, and given to other files, since the record was written.
	Ranges []base.DeviceRange
	// Moves are copies from or to the unit. They were durable, but not yet committed, when the record was written.
	Moves []RecordedMove
	// Commits are relocations to the unit that were committed. After a failure, one can come late, or before cluster version 3 never.
	// From version 6 on, another unit records a late one before it zeroes any block.
	Commits []RelocationID
	// IsUndated marks an open record of cluster version 2, which does not say whether Ranges were zeroed before the state or after it.
	IsUndated bool
}

// HostRemoval is the name of a removed host, and its SecretGeneration after the removal.
type HostRemoval struct {
	Name             string
	SecretGeneration uint64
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

// listRecordedMoves returns the moves of a relocation of the present term, without checksums.
func (s *State) listRecordedMoves(relocation Relocation) (moves []RecordedMove) {
	for _, move := range relocation.Moves {
		moves = append(moves, RecordedMove{Move: move, RelocationID: RelocationID{s.last.Term, relocation.Number}, File: relocation.File})
	}
	return moves
}

func (s *State) recordInterruptedMoves(relocation Relocation) {
	if s.IsArchiveActive() {
		return
	}
	moves := s.listRecordedMoves(relocation)
	for _, unit := range s.units.Values() {
		incoming := slices.DeleteFunc(slices.Clone(moves), func(move RecordedMove) bool { return move.Target.Unit != unit.ID })
		unit.InterruptedMoves = slices.Concat(unit.InterruptedMoves, incoming)
		s.units.Set(unit.ID, unit)
	}
}

func (s *State) addUnrecordedCommit(target base.UnitID, id RelocationID) {
	if unit, _ := s.units.Get(target); s.GetClusterVersion() >= base.ClusterVersion3 && !s.IsArchiveActive() && !slices.Contains(unit.UnrecordedCommits, id) {
		unit.UnrecordedCommits = append(slices.Clip(unit.UnrecordedCommits), id)
		s.units.Set(target, unit)
	}
}

// GetReuseLogStart returns the sequence number of the first record that a restore of this state must read.
func (u Unit) GetReuseLogStart() uint64 { return u.ZeroingCount - u.OpenRecordCount }

// HasUndatedRecords reports whether u has open records without batch numbers; see ReuseRecord.IsUndated.
func (u Unit) HasUndatedRecords() bool { return u.OpenRecordCount > 0 && u.OpenBatchCount == 0 }

// RecordKind says which record of the reuse log names the ranges of a MarkZeroed.
type RecordKind uint8

const (
	// RecordClosed is a new record that stands for one zeroing. It closes the open records.
	RecordClosed RecordKind = iota
	// RecordOpen is a new record that also takes later batches, until it is closed.
	RecordOpen
	// RecordExisting is one of the open records.
	RecordExisting
	// RecordNone leaves the position in the log unchanged. It needs cluster version 5.
	RecordNone
)

// MarkZeroed makes dirty ranges allocatable, once they durably read as zeros, and
// counts the record that names them. A leader runs one zeroing at a time per unit,
// and learns the outcome of this command before it lists the unit's dirty ranges again.
type MarkZeroed struct {
	Unit   base.UnitID
	Ranges []base.DeviceRange
	Record RecordKind `since:"2"`
	// Commits are those of the record.
	Commits []RelocationID `since:"3"`
	// BatchIndex is the archive's position when the batch began, if the archive was active.
	BatchIndex uint64 `since:"7"`
}

func (c MarkZeroed) apply(s *State) (None, error) {
	for _, r := range c.Ranges {
		if r.IsEmpty() || (r.Start|r.End)%base.BlockSize != 0 || !s.free.Dirty.Remove(c.Unit, r) {
			return None{}, fmt.Errorf("%w: bytes %d to %d of unit %d are not dirty blocks", ErrInvalid, r.Start, r.End, c.Unit)
		}
		s.free.Zeroed.Add(c.Unit, r)
	}
	_, err := s.updateUnit(c.Unit, func(unit *Unit) error {
		if s.IsArchiveActive() { // The reuse log is closed, so a record that was being written stays uncounted.
			s.recordZeroing(unit, c.BatchIndex, c.Ranges)
			return nil
		}
		switch c.Record {
		case RecordClosed:
			unit.ZeroingCount, unit.OpenRecordCount = unit.ZeroingCount+1, 0
		case RecordOpen:
			unit.ZeroingCount, unit.OpenRecordCount = unit.ZeroingCount+1, unit.OpenRecordCount+1
		}
		if c.Record == RecordClosed || c.Record == RecordOpen {
			unit.OpenBatchCount = 0
		}
		if (c.Record == RecordOpen || c.Record == RecordExisting) && s.GetClusterVersion() >= base.ClusterVersion3 {
			unit.OpenBatchCount++
		}
		var unrecorded []RelocationID
		for _, id := range unit.UnrecordedCommits {
			if !slices.Contains(c.Commits, id) {
				unrecorded = append(unrecorded, id)
			}
		}
		unit.UnrecordedCommits = unrecorded
		if len(c.Ranges) > 0 {
			unit.InterruptedMoves = nil
		}
		return nil
	})
	return None{}, err
}
