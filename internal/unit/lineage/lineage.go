// Package lineage decides in which blocks two replicas may differ. It does no I/O.
//
// A store numbers its records, and each block has the number of the record that last changed it. A store
// either follows the numbers of a primary, or issues its own. Before it issues its own, it forks a branch,
// because a peer may hold other records with those numbers. The common sequence of two replicas is
// the end of the branches that they share. Every replica keeps this invariant, durably:
//
//	If a sequence is at most the store's head, and at most the Since of a block's stale range,
//	then that block has a number above the sequence, or else the version that it had at the sequence.
//
// So two replicas differ only in blocks that either has numbered above their common sequence.
// test/models/lineage checks that, and has a scenario for each rule that a caller must follow.
package lineage

import (
	"encoding/binary"
	"fmt"
	"slices"

	"github.com/fencefs/fencefs/internal/base"
	"github.com/fencefs/fencefs/internal/unit/store/ring"
)

const (
	maxBranchCount     = 64
	maxStaleRangeCount = 16
)

// Branch is the records that one process issued without a pause, or a baseline record.
type Branch struct {
	ID uint64 // Random.
	// Start is the last sequence of the preceding branch.
	Start ring.Sequence
}

// StaleRange reaches from Start to the next StaleRange, or to the end of the unit. It may lack the changes after Since.
type StaleRange struct {
	Start base.DeviceOffset
	Since ring.Sequence
}

// Lineage says what a store's change numbers mean. With the zero value, they mean nothing to any other replica.
// A new value must become durable after the store's head, and before its next record.
type Lineage struct {
	Branches []Branch // The oldest first.
	// StaleRanges is what a catch-up has yet to copy. Their Start ascends, and their Since descends.
	StaleRanges []StaleRange
}

// NewBaseline returns the lineage of replicas that are known to be equal at their record sequence, which is above both their heads.
func NewBaseline(id uint64, sequence ring.Sequence) Lineage {
	return Lineage{Branches: []Branch{{id, sequence - 1}}}
}

// Fork returns the lineage of a store that is about to issue its own numbers.
func (l Lineage) Fork(id uint64, head ring.Sequence) Lineage {
	start := head
	if len(l.Branches) == 0 {
		start = 0
	}
	for _, stale := range l.StaleRanges {
		start = min(start, stale.Since)
	}
	branches := slices.DeleteFunc(slices.Clone(l.Branches), func(branch Branch) bool { return branch.Start >= start })
	branches = append(branches, Branch{id, start})
	return Lineage{Branches: branches[max(0, len(branches)-maxBranchCount):]}
}

// Follow returns the lineage of a store that is about to receive the new records of a primary.
func (l Lineage) Follow(head ring.Sequence, primaryBranches []Branch, primaryHead ring.Sequence) Lineage {
	staleRanges := []StaleRange{{Since: l.findCommonSequence(head, primaryBranches, primaryHead)}}
	for _, stale := range l.StaleRanges {
		switch last := &staleRanges[len(staleRanges)-1]; {
		case stale.Since >= last.Since:
		case stale.Start == last.Start:
			last.Since = stale.Since
		default:
			staleRanges = append(staleRanges, stale)
		}
	}
	if len(staleRanges) > maxStaleRangeCount { // The lower Since covers both.
		staleRanges = staleRanges[1:]
		staleRanges[0].Start = 0
	}
	return Lineage{Branches: primaryBranches, StaleRanges: staleRanges}
}

func (l Lineage) findCommonSequence(head ring.Sequence, primaryBranches []Branch, primaryHead ring.Sequence) ring.Sequence {
	end := head
	for _, branch := range slices.Backward(l.Branches) {
		switch index := slices.Index(primaryBranches, branch); {
		case index < 0:
			end = min(end, branch.Start)
		case index+1 < len(primaryBranches):
			return min(end, primaryBranches[index+1].Start)
		case end > primaryHead: // The primary's machine was reverted with its memory.
			return branch.Start
		default:
			return end
		}
	}
	return 0
}

// Advance returns the lineage of a store whose copies below offset are durable.
func (l Lineage) Advance(offset base.DeviceOffset) Lineage {
	remaining := slices.Clone(l.StaleRanges)
	for len(remaining) > 1 && remaining[1].Start <= offset {
		remaining = remaining[1:]
	}
	if len(remaining) > 0 {
		remaining[0].Start = max(remaining[0].Start, offset)
	}
	return Lineage{Branches: l.Branches, StaleRanges: remaining}
}

// Finish is Advance for the whole unit.
func (l Lineage) Finish() Lineage { return Lineage{Branches: l.Branches} }

// An encoded Lineage is the two counts, a byte each, and then the big-endian fields of each element.
const (
	countsSize  = 2
	elementSize = 16
	// MaxEncodedSize bounds the result of Encode.
	MaxEncodedSize = countsSize + (maxBranchCount+maxStaleRangeCount)*elementSize
)

// Encode returns the form in which l is stored and sent.
func (l Lineage) Encode() []byte {
	encoded := []byte{byte(len(l.Branches)), byte(len(l.StaleRanges))}
	encoded, _ = binary.Append(encoded, binary.BigEndian, l.Branches) // The elements have a fixed size.
	encoded, _ = binary.Append(encoded, binary.BigEndian, l.StaleRanges)
	return encoded
}

// Decode parses the result of Encode. Empty input is the zero Lineage.
func Decode(encoded []byte) (l Lineage, err error) {
	if len(encoded) == 0 {
		return l, nil
	}
	if len(encoded) < countsSize || encoded[0] > maxBranchCount || encoded[1] > maxStaleRangeCount ||
		len(encoded) != countsSize+int(encoded[0]+encoded[1])*elementSize {
		return l, fmt.Errorf("the lineage of %d bytes does not match its counts of branches and stale ranges", len(encoded))
	}
	l.Branches, l.StaleRanges = make([]Branch, encoded[0]), make([]StaleRange, encoded[1])
	branchesSize, err := binary.Decode(encoded[countsSize:], binary.BigEndian, l.Branches)
	if err == nil {
		_, err = binary.Decode(encoded[countsSize+branchesSize:], binary.BigEndian, l.StaleRanges)
	}
	return l, err
}
