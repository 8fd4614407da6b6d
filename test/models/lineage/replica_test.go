package lineage_test

import (
	"github.com/fencefs/fencefs/internal/base"
	"github.com/fencefs/fencefs/internal/unit/lineage"
	"github.com/fencefs/fencefs/internal/unit/store/ring"
)

const (
	maxBlockCount  = 2
	maxBranchCount = 6
)

type version struct{ number, value uint8 }

// contents are what a store's records determine.
type contents struct {
	head   uint8
	blocks [maxBlockCount]version
}

// packedLineage is a lineage.Lineage in the bytes that the checker needs. An offset is a block's index.
type packedLineage struct {
	branchCount, staleCount uint8
	branches                [maxBranchCount]struct{ id, start uint8 }
	staleRanges             [maxBlockCount + 1]struct{ start, since uint8 }
}

func packLineage(l lineage.Lineage) packedLineage {
	packed := packedLineage{branchCount: uint8(len(l.Branches)), staleCount: uint8(len(l.StaleRanges))}
	for index, branch := range l.Branches {
		packed.branches[index].id, packed.branches[index].start = uint8(branch.ID), uint8(branch.Start)
	}
	for index, stale := range l.StaleRanges {
		packed.staleRanges[index].start, packed.staleRanges[index].since = uint8(stale.Start), uint8(stale.Since)
	}
	return packed
}

func (p *packedLineage) unpack() (l lineage.Lineage) {
	for _, branch := range p.branches[:p.branchCount] {
		l.Branches = append(l.Branches, lineage.Branch{ID: uint64(branch.id), Start: ring.Sequence(branch.start)})
	}
	for _, stale := range p.staleRanges[:p.staleCount] {
		l.StaleRanges = append(l.StaleRanges, lineage.StaleRange{Start: base.DeviceOffset(stale.start), Since: ring.Sequence(stale.since)})
	}
	return l
}

// disk is what survives a power loss.
type disk struct {
	contents
	lineage packedLineage
}

// replica is a store and its process. A flush can happen between any two records, so a power loss keeps any prefix of them.
type replica struct {
	contents
	disk disk
	// ownsBranch is set while this process may issue the numbers of the last branch.
	ownsBranch bool
}

func (r *replica) flush() { r.disk.contents = r.contents }

func (r *replica) getLineage() lineage.Lineage { return r.disk.lineage.unpack() }

// saveLineage makes next durable. Unless isFlushed, the records before it stay volatile.
func (r *replica) saveLineage(next lineage.Lineage, isFlushed bool) {
	if isFlushed {
		r.flush()
	}
	r.disk.lineage = packLineage(next)
}

func (r *replica) losePower() { r.contents, r.ownsBranch = r.disk.contents, false }
