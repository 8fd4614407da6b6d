package metadata

import (
	"slices"

	"github.com/fencefs/fencefs/internal/base"
)

// WriteID identifies one BeginWrite.
type WriteID struct {
	File   base.FileID
	Number uint64
}

// PendingWrite is a request that may have changed the data of a file, but has no stored result.
// It lasts until its slot stores a result or serves another request. From cluster
// version 6, it outlasts the session of a native client as long as the expiredSession does.
type PendingWrite struct {
	ID      WriteID
	Request RequestID
	// Remaining has the bytes at which the request is not known to have taken effect.
	Remaining RangeSet
	// Transfers are in progress, or were interrupted and await ResolveWrite.
	Transfers []Transfer
	// HasEffect is set once an interrupted transfer is known to have changed the file.
	HasEffect bool `since:"6"`
}

// Transfer is the part of a write that one SCSI command carries.
type Transfer struct {
	Range base.FileRange
	// Checksums has that of the part of Range in each sector. It is empty for a transfer of zeros.
	Checksums []uint64
	// Unchanged has those parts of Range that had the same data before.
	Unchanged RangeSet
}

// BeginWrite precedes the Transfers of a request, and replaces its PendingWrite.
type BeginWrite struct {
	File      base.FileID
	Remaining RangeSet
	Transfers []Transfer
}

func (c BeginWrite) apply(s *State) (None, error) {
	if _, err := s.getRegularFile(c.File); err != nil {
		return None{}, err
	}
	if _, err := s.GetSession(s.request.Session); err != nil {
		return None{}, err
	}
	previous, isRepeated := s.FindPendingWrite(s.request)
	s.deletePendingWrite(s.request.Session, s.request.Slot)
	s.last.Write++
	id := WriteID{c.File, s.last.Write}
	s.pendingWrites.Set(id.File, id.Number, PendingWrite{id, s.request, c.Remaining, c.Transfers, isRepeated && previous.HasEffect})
	s.pendingWritesBySlot.Set(s.request.Session.getNumber(), s.request.Slot, id)
	return None{}, nil
}

// ResolveWrite records which bytes of interrupted transfers are saved. Only the
// first one counts, because the file may have changed before a later one read it.
type ResolveWrite struct {
	ID    WriteID
	Saved RangeSet
}

func (c ResolveWrite) apply(s *State) (None, error) {
	if write, _ := s.pendingWrites.Get(c.ID.File, c.ID.Number); len(write.Transfers) > 0 {
		write.Remaining, write.Transfers = write.Remaining.Difference(c.Saved), nil
		if len(c.Saved) > 0 && s.GetClusterVersion() >= base.ClusterVersion6 {
			write.HasEffect = true
			file, _ := s.files.Get(c.ID.File)
			s.storeModified(&file) // No FinishWrite may follow.
		}
		s.pendingWrites.Set(c.ID.File, c.ID.Number, write)
	}
	return None{}, nil
}

// recordProgress removes r from the PendingWrite of the current request, if that has one.
func (s *State) recordProgress(r base.FileRange) {
	if write, found := s.FindPendingWrite(s.request); found {
		write.Remaining = write.Remaining.Subtract(r)
		s.pendingWrites.Set(write.ID.File, write.ID.Number, write)
	}
}

// truncatePendingWrites orders the writes that have had an effect before a truncation to size. Their
// retransmissions would otherwise restore the part that had not landed, without the part that had.
func (s *State) truncatePendingWrites(id base.FileID, size uint64) {
	for _, write := range s.pendingWrites.Values(id) {
		if write.HasEffect {
			write.Remaining = write.Remaining.Subtract(rangeFrom(base.FileOffset(size)))
			s.pendingWrites.Set(id, write.ID.Number, write)
		}
	}
}

// FindPendingWrite returns that of request.
func (s *State) FindPendingWrite(request RequestID) (write PendingWrite, found bool) {
	write, found = s.findSlotWrite(request.Session, request.Slot)
	return write, found && write.Request == request
}

func (s *State) findSlotWrite(session SessionID, slotIndex uint32) (write PendingWrite, found bool) {
	id, _ := s.pendingWritesBySlot.Get(session.getNumber(), slotIndex)
	return s.pendingWrites.Get(id.File, id.Number)
}

// ListUnresolvedWrites returns the writes that have a transfer in r.
func (s *State) ListUnresolvedWrites(id base.FileID, r base.FileRange) (writes []PendingWrite) {
	for _, write := range s.pendingWrites.Scan(id) {
		if slices.ContainsFunc(write.Transfers, func(transfer Transfer) bool { return transfer.Range.Overlaps(r) }) {
			writes = append(writes, write)
		}
	}
	return writes
}

// ListFilesWithUnresolvedWrites returns the files that have a transfer.
func (s *State) ListFilesWithUnresolvedWrites() (ids []base.FileID) {
	for row := range s.pendingWrites.All() {
		if len(row.Value.Transfers) > 0 {
			ids = append(ids, row.Group)
		}
	}
	return slices.Compact(ids)
}

func (s *State) deletePendingWrite(session SessionID, slotIndex uint32) {
	if id, found := s.pendingWritesBySlot.Get(session.getNumber(), slotIndex); found {
		s.pendingWrites.Delete(id.File, id.Number)
		s.pendingWritesBySlot.Delete(session.getNumber(), slotIndex)
	}
}
