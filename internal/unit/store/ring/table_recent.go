package ring

import "github.com/fencefs/fencefs/internal/base"

// If both copies of a table's sector are lost together with several of its blocks, the region's digest proves nothing. A mirror that was
// away still has every block that has not changed since. So the record also says which blocks have, and has a digest of those alone.

// recentBlocks is that part of a regionRecord.
type recentBlocks struct {
	// floor is at least the change number of each block that is not in blocks.
	floor  Sequence
	blocks blockSet
	// summary covers the checksums of blocks, with 0 for all others.
	summary checksumSummary
}

// getNumberBound returns the highest change number that the block at index can have.
func (r *regionRecord) getNumberBound(index int) Sequence {
	if r.recent.blocks.hasBlock(index) {
		return r.maxNumber
	}
	return r.recent.floor
}

// selectBlocks returns c with 0 for each block that is not in selected.
func (c regionChecksums) selectBlocks(selected *blockSet) *regionChecksums {
	for index := range c {
		if !selected.hasBlock(index) {
			c[index] = 0
		}
	}
	return &c
}

// proveRecent reports whether c has the checksums of the recent blocks, after the correction of at most one of suspects.
func (c *regionChecksums) proveRecent(recent *recentBlocks, suspects blockSet) bool {
	for index := range suspects {
		suspects[index] &= recent.blocks[index]
	}
	selected := c.selectBlocks(&recent.blocks)
	if suspects == (blockSet{}) || selected.computeDigest() != recent.summary.digest && !selected.correctOne(recent.summary, &suspects) {
		return false
	}
	*c = *selected
	return true
}

func (e *engine) RaiseMirroredSequence(sequence Sequence) {
	base.RaiseCounter(&e.mirroredSequence, uint64(sequence))
}
