// Package lineage decides in which blocks two replicas may differ. It does no I/O.
//
// Each primary numbers its records, and each block stores the number of the record that last
// changed it. A replica that becomes the primary forks a new branch, because its peers may hold other
// records with the numbers that it is about to use. The common sequence of two replicas is the end of
// the branches that they share. Every replica keeps this invariant, durably:
//
//	If sequence is at most the store's head, and at most the Since of a block's stale range,
//	then that block has a number above sequence, or else the version that it had at sequence.
//
// So two replicas differ only in blocks that either has numbered above their common sequence.
package lineage

import (
	"slices"

	"github.com/fencefs/fencefs/internal/base"
	"github.com/fencefs/fencefs/internal/unit/store"
)

const (
	maxBranchCount     = 64
	maxStaleRangeCount = 16
)

// Branch is the records of one primary process, from its promotion until it resigns or stops.
type Branch struct {
	ID uint64 `json:"id"` // Random.
	// Start is the last sequence of the preceding branch.
	Start store.Sequence `json:"start"`
}

// StaleRange reaches from Start to the next StaleRange, or to the end of the unit. It may lack the changes after Since.
type StaleRange struct {
	Start base.DeviceOffset `json:"start"`
	Since store.Sequence    `json:"since"`
}

// Lineage says what a store's change numbers mean. With the zero value, they mean nothing to any other replica.
// Its methods take the store's head, and return a value that must be durable before the store's next record.
type Lineage struct {
	Branches []Branch `json:"branches,omitempty"` // The oldest first.
	// StaleRanges is what a resynchronization has yet to copy, in address order.
	StaleRanges []StaleRange `json:"stale_ranges,omitempty"`
	// MinimumHead exposes a store that was replaced by an older one, which may have followed other branches.
	MinimumHead store.Sequence `json:"minimum_head,omitempty"`
}

// Fork returns the lineage of a replica that becomes the primary. head must be durable.
func (l Lineage) Fork(id uint64, head store.Sequence) Lineage {
	start := head
	if head < l.MinimumHead || len(l.Branches) == 0 {
		start = 0
	}
	for _, stale := range l.StaleRanges {
		start = min(start, stale.Since)
	}
	branches := slices.DeleteFunc(slices.Clone(l.Branches), func(branch Branch) bool { return branch.Start >= start })
	branches = append(branches, Branch{id, start})
	return Lineage{Branches: branches[max(0, len(branches)-maxBranchCount):], MinimumHead: head}
}

// Follow returns the lineage of a secondary that starts to receive the new records of a primary.
func (l Lineage) Follow(head store.Sequence, primaryBranches []Branch, primaryHead store.Sequence) Lineage {
	common := l.findCommonSequence(head, primaryBranches, primaryHead)
	staleRanges := []StaleRange{{Since: common}}
	for _, stale := range l.StaleRanges {
		switch last := &staleRanges[len(staleRanges)-1]; {
		case stale.Since >= last.Since:
		case stale.Start == last.Start || len(staleRanges) == 1 && len(l.StaleRanges) >= maxStaleRangeCount:
			last.Since = stale.Since
		default:
			staleRanges = append(staleRanges, stale)
		}
	}
	return Lineage{Branches: primaryBranches, StaleRanges: staleRanges, MinimumHead: min(l.MinimumHead, head)}
}

func (l Lineage) findCommonSequence(head store.Sequence, primaryBranches []Branch, primaryHead store.Sequence) store.Sequence {
	if head < l.MinimumHead {
		return 0
	}
	end := head
	for _, branch := range slices.Backward(l.Branches) {
		switch index := slices.Index(primaryBranches, branch); {
		case index < 0:
			end = min(end, branch.Start)
		case index+1 < len(primaryBranches):
			return min(end, primaryBranches[index+1].Start)
		case end > primaryHead: // The primary's machine was reverted while it ran.
			return branch.Start
		default:
			return end
		}
	}
	return 0
}

// Advance returns the lineage of a secondary whose copies below offset are durable, as is head.
func (l Lineage) Advance(offset base.DeviceOffset, head store.Sequence) Lineage {
	remaining := slices.Clone(l.StaleRanges)
	for len(remaining) > 1 && remaining[1].Start <= offset {
		remaining = remaining[1:]
	}
	if len(remaining) > 0 {
		remaining[0].Start = max(remaining[0].Start, offset)
	}
	return Lineage{Branches: l.Branches, StaleRanges: remaining, MinimumHead: head}
}

// Finish is Advance for the whole unit.
func (l Lineage) Finish(head store.Sequence) Lineage {
	return Lineage{Branches: l.Branches, MinimumHead: head}
}
