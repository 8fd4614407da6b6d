package metadata

import (
	"fmt"
	"slices"

	"github.com/fencefs/fencefs/internal/base"
)

// These return None only because Command requires a result.
var _ = []Command[None]{AssignHistory{}, RecordDisks{}, AcknowledgeDisk{}}

// GetHistory returns the history of the log that this state belongs to. It is zero at cluster version 1.
func (s *State) GetHistory() base.History { return s.last.History }

// SetHistory makes an unreplicated state of cluster version 2 the start of history.
func (s *State) SetHistory(history base.History) {
	defer s.undo.Commit()
	s.last.History, s.last.LastUnboundFile = history, 0
	s.clearMarkWindows()
	s.last.Witnesses = WitnessSets{}
	for _, name := range s.disks.Keys() {
		s.disks.Delete(name)
	}
}

// AssignHistory gives ID to a cluster that was founded at version 1. It has no effect on one that has an id.
type AssignHistory struct {
	ID base.HistoryID
}

func (c AssignHistory) apply(s *State) (None, error) {
	if c.ID == base.NoHistoryID {
		return None{}, fmt.Errorf("%w: history id %v", ErrInvalid, c.ID)
	}
	if s.last.History.ID == base.NoHistoryID {
		s.last.History = base.History{ID: c.ID, IsUpgraded: true}
		s.keepIssuedHandles()
	}
	return None{}, nil
}

// NodeDisk is the data directory with which a server or a unit replica has joined.
type NodeDisk struct {
	Node string
	ID   base.DiskID // 0 if it is unknown.
}

// DiskRecord is the latest disk of a node.
type DiskRecord struct {
	NodeDisk
	// ReplacementTime is when ID replaced another disk, or 0 once an operator has acknowledged that.
	ReplacementTime Timestamp
}

// ListDisks returns the disks of the servers and unit replicas, ordered by node name.
func (s *State) ListDisks() []DiskRecord { return s.disks.Values() }

// RecordDisks lists every server and unit replica. A node that has changed its disk raises an event.
type RecordDisks struct {
	Disks []NodeDisk
}

// ChangesState reports whether applying c would change s.
func (c RecordDisks) ChangesState(s *State) bool {
	return len(c.listRemovedNodes(s)) > 0 || slices.ContainsFunc(c.Disks, s.isNewDisk)
}

func (s *State) isNewDisk(disk NodeDisk) bool {
	record, _ := s.disks.Get(disk.Node)
	return disk.ID != 0 && disk.ID != record.ID
}

func (c RecordDisks) listRemovedNodes(s *State) []string {
	isListed := make(map[string]bool, len(c.Disks))
	for _, disk := range c.Disks {
		isListed[disk.Node] = true
	}
	return slices.DeleteFunc(s.disks.Keys(), func(name string) bool { return isListed[name] })
}

func (c RecordDisks) apply(s *State) (None, error) {
	for _, name := range c.listRemovedNodes(s) {
		s.disks.Delete(name)
	}
	for _, disk := range c.Disks {
		if !s.isNewDisk(disk) {
			continue
		}
		record := DiskRecord{NodeDisk: disk}
		if _, hadDisk := s.disks.Get(disk.Node); hadDisk {
			record.ReplacementTime = s.now
			s.logEvent(Event{Kind: EventDisk, Subject: disk.Node, Cause: "joined with an empty or replaced data directory"})
		}
		s.disks.Set(disk.Node, record)
	}
	return None{}, nil
}

// AcknowledgeDisk ends the warning about the replaced disk of Node, if there is one.
// Otherwise, if Node names a unit that is missing a replica, it declares that unit unmirrored.
type AcknowledgeDisk struct {
	Node string
}

func (c AcknowledgeDisk) apply(s *State) (None, error) {
	record, found := s.disks.Get(c.Node)
	if unit, err := s.LookupUnit(c.Node); err == nil && unit.IsMissingReplica && record.ReplacementTime == 0 {
		unit.IsMissingReplica = false
		s.units.Set(unit.ID, unit)
		s.logEvent(Event{Kind: EventMirror, Subject: unit.Name, Cause: "declared unmirrored"})
		return None{}, nil
	}
	if !found {
		return None{}, fmt.Errorf("server or unit replica %q: %w", c.Node, ErrNotFound)
	}
	if record.ReplacementTime != 0 {
		s.disks.Set(c.Node, DiskRecord{NodeDisk: record.NodeDisk})
		s.logEvent(Event{Kind: EventDisk, Subject: c.Node, Cause: "acknowledged"})
	}
	return None{}, nil
}
