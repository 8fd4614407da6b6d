package base

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"strconv"
)

// HistoryID identifies one Raft log, from its founding or its restore. Terms,
// indexes and keys are comparable only within one history.
type HistoryID uint64

// NoHistoryID is the id of a cluster of version 1, and of every node of release 0.2.0.
const NoHistoryID HistoryID = 0

// NewHistoryID returns a random id other than NoHistoryID.
func NewHistoryID() HistoryID { return HistoryID(rand.Uint64() | 1) }

func (id HistoryID) String() string { return fmt.Sprintf("%016x", uint64(id)) }

// MarshalText returns id in hexadecimal, since many JSON decoders round a 64-bit number.
func (id HistoryID) MarshalText() ([]byte, error) { return []byte(id.String()), nil }

// UnmarshalText parses the result of MarshalText.
func (id *HistoryID) UnmarshalText(text []byte) error {
	value, err := strconv.ParseUint(string(text), 16, 64)
	if err != nil {
		return fmt.Errorf("history id %q is not a 64-bit hexadecimal number", text)
	}
	*id = HistoryID(value)
	return nil
}

// MaxPredecessorCount bounds History.Predecessors.
const MaxPredecessorCount = 256

// History is a history's id and ancestry. It is immutable. The zero value is a cluster of version 1.
type History struct {
	ID HistoryID `json:"id"`
	// Predecessors are the histories that a restore replaced with this one, oldest first.
	Predecessors []HistoryID `json:"predecessors,omitempty"`
	// IsUpgraded is set if the log began under NoHistoryID and received ID from one of its entries.
	IsUpgraded bool `json:"is_upgraded,omitempty"`
}

// NewSuccessorHistory returns the history of a restore that replaces all of predecessors and their own predecessors.
func NewSuccessorHistory(predecessors ...History) History {
	successor := History{ID: NewHistoryID()}
	for _, predecessor := range predecessors {
		ids := slices.Clone(predecessor.Predecessors)
		if predecessor.IsUpgraded {
			ids = append(ids, NoHistoryID)
		}
		for _, id := range append(ids, predecessor.ID) {
			if !slices.Contains(successor.Predecessors, id) {
				successor.Predecessors = append(successor.Predecessors, id)
			}
		}
	}
	successor.Predecessors = successor.Predecessors[max(0, len(successor.Predecessors)-MaxPredecessorCount):]
	return successor
}

// Includes reports whether a node that has stored id belongs to h. After an upgrade, it may not have learned h.ID yet.
func (h History) Includes(id HistoryID) bool { return id == h.ID || id == NoHistoryID && h.IsUpgraded }

// GetSigningID returns the id from which the keys of h are derived. An upgrade does not change it.
func (h History) GetSigningID() HistoryID {
	if h.IsUpgraded {
		return NoHistoryID
	}
	return h.ID
}

// IsSameAs reports whether h and other describe one log.
func (h History) IsSameAs(other History) bool { return h.Includes(other.ID) || other.Includes(h.ID) }

// Succeeds reports whether a restore has replaced the history id with h.
func (h History) Succeeds(id HistoryID) bool { return slices.Contains(h.Predecessors, id) }

// DiskID identifies the contents of one node's data directory. A node draws it at
// random when that directory is empty. It is 0 for a node of release 0.2.0.
type DiskID uint64

// NewDiskID returns a random id other than 0.
func NewDiskID() DiskID { return DiskID(rand.Uint64() | 1) }
