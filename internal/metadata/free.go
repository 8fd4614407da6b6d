package metadata

import (
	"slices"

	"github.com/fencefs/fencefs/internal/base"
)

// A backup maps the blocks that a later discard or truncation has freed, and a restore learns
// of that only from their unit. From cluster version 5 on, such a command therefore queues the
// blocks, and its reply waits until the leader has named them in the reuse log, or zeroed them.

// PendingFree is dirty storage that a restore would still map, with the data of Range in File.
type PendingFree struct {
	File base.FileID
	// Client is the sender of the command, or 0.
	Client  base.ClientID
	Storage base.DeviceRange
	Range   base.FileRange
}

// FreeNumber orders the pending frees. The first is 1.
type FreeNumber uint64

// discardExtents is freeExtents for data that no restore may bring back. A restore maps no provisional extent.
func (s *State) discardExtents(id base.FileID, blocks base.FileRange) {
	if s.GetClusterVersion() >= base.ClusterVersion5 && !s.IsArchiveActive() && !blocks.IsEmpty() {
		for extent := range s.committed.scan(id, blocks) {
			freed := extent.Clip(blocks)
			s.last.Free++
			s.pendingFrees.Set(extent.Unit, s.last.Free, PendingFree{id, s.requestingClient, freed.StorageRange(), freed.Range})
		}
	}
	s.freeExtents(id, blocks)
	s.dropBirths(id, blocks)
}

// ListFreedUnits returns the units on which a discard of fileRange would queue frees.
func (s *State) ListFreedUnits(id base.FileID, fileRange base.FileRange) (units []Unit) {
	if s.GetClusterVersion() < base.ClusterVersion5 {
		return nil
	}
	remaining := s.usage.Keys(id)
	for extent := range s.committed.scan(id, GetWholeBlocks(fileRange)) {
		if index := slices.Index(remaining, extent.Unit); index >= 0 {
			unit, _ := s.units.Get(extent.Unit)
			units, remaining = append(units, unit), slices.Delete(remaining, index, index+1)
		}
		if len(remaining) == 0 {
			break
		}
	}
	return units
}

// GetLastFreeNumber returns the number of the newest free, pending or not.
func (s *State) GetLastFreeNumber() FreeNumber { return s.last.Free }

// HasPendingFree reports whether unit has a pending free with a number of at most last.
func (s *State) HasPendingFree(unit base.UnitID, last FreeNumber) bool {
	_, found := s.pendingFrees.Floor(unit, last)
	return found
}

// FindLastFrees returns the newest selected free of each unit. It scans all pending frees.
func (s *State) FindLastFrees(isSelected func(PendingFree) bool) map[base.UnitID]FreeNumber {
	numbers := map[base.UnitID]FreeNumber{}
	for row := range s.pendingFrees.All() {
		if isSelected(row.Value) {
			numbers[row.Group] = row.Key
		}
	}
	return numbers
}

// ListPendingFrees returns the storage of the oldest pending frees of unit, and the number of the last, or 0.
// The list ends after maxCount frees, or with the one that reaches maxBytes. It has only dirty blocks.
func (s *State) ListPendingFrees(unit base.UnitID, maxCount int, maxBytes uint64) (ranges []base.DeviceRange, last FreeNumber) {
	for number, free := range s.pendingFrees.Scan(unit) {
		if maxCount == 0 || maxBytes == 0 {
			break
		}
		if run, found := s.free.Dirty.FindRun(unit, free.Storage.Start); found && run.Covers(free.Storage) {
			ranges = append(ranges, free.Storage)
		}
		last, maxCount, maxBytes = number, maxCount-1, maxBytes-min(maxBytes, free.Storage.Length())
	}
	return ranges, last
}

// ConfirmFrees ends the pending frees of Unit up to Last, and counts the record that names them.
// With RecordNone, they durably read as zeros instead.
type ConfirmFrees struct {
	Unit   base.UnitID
	Last   FreeNumber
	Record RecordKind
}

func (c ConfirmFrees) apply(s *State) (None, error) {
	for {
		row, found := s.pendingFrees.Floor(c.Unit, c.Last)
		if !found {
			return MarkZeroed{Unit: c.Unit, Record: c.Record}.apply(s)
		}
		s.pendingFrees.Delete(c.Unit, row.Key)
	}
}
