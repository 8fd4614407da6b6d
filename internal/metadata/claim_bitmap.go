package metadata

import (
	"fmt"
	"iter"
	"strings"

	"github.com/fencefs/fencefs/internal/base"
)

// Once a claim may not be split any further, bitmaps mark the blocks that other writers touch in its
// Ranges. What it still claims is then Ranges without the marked blocks. Bits outside Ranges have no meaning.
//
// Only cluster versions 4 to 6 mark blocks. This file serves their logs, their rows, and clients of release 0.3.0 during an upgrade.

const (
	claimBitmapSize = 4096
	// claimBitmapSpan is the length of the aligned file range that one bitmap describes.
	claimBitmapSpan = claimBitmapSize * 8 * base.BlockSize
	// maxClaimBitmaps bounds their memory in the cluster, and the work of deleting a claim, before cluster version 6.
	maxClaimBitmaps = 16384
	// maxClaimBitmapsPerBreak bounds the work of one access.
	maxClaimBitmapsPerBreak = 256
	// maxExtraClaimRanges is how far the accesses that are too large for bitmaps may exceed the range limits of a claim and of its host.
	maxExtraClaimRanges = 256
)

// claimKey identifies a claim in State.claimBitmaps.
type claimKey string

func newClaimKey(id base.FileID, owner ownerID) claimKey {
	return claimKey(fmt.Sprintf("%d %s", id, owner))
}

func (k claimKey) getHost() string {
	_, owner, _ := strings.Cut(string(k), " ")
	return ownerID(owner).getHost()
}

// claimBitmap has claimBitmapSize bytes. The lowest bit of a byte stands for its first block.
type claimBitmap string

func getBitmapStart(offset base.FileOffset) base.FileOffset { return offset - offset%claimBitmapSpan }

// exceedsBitmapsPerBreak reports whether r is too large to be marked.
func exceedsBitmapsPerBreak(r base.FileRange) bool {
	blocks := AlignToBlocks(r)
	return blocks.End-getBitmapStart(blocks.Start) > maxClaimBitmapsPerBreak*claimBitmapSpan
}

// canSplitFullClaim reports whether r may split claimed although canSplitClaim is false.
func (s *State) canSplitFullClaim(owner ownerID, claimed claim, r base.FileRange) bool {
	return s.GetClusterVersion() == base.ClusterVersion6 && exceedsBitmapsPerBreak(r) &&
		len(claimed.Ranges) < MaxRangesPerStateID+maxExtraClaimRanges &&
		s.GetHostUsage(owner.getHost(), ResourceRanges) < ResourceRanges.Limit()+maxExtraClaimRanges
}

// hasRoomForBitmaps reports whether count bitmaps may be added to a claim.
func (s *State) hasRoomForBitmaps(key claimKey, count int) bool {
	if s.GetClusterVersion() < base.ClusterVersion6 {
		return s.claimBitmaps.Len()+count <= maxClaimBitmaps
	}
	return s.checkHostLimit(key.getHost(), ResourceClaimBitmaps, int64(count)) == nil
}

// getBitRange returns the bits for blocks in the bitmap at start, which overlaps them.
func getBitRange(start base.FileOffset, blocks base.FileRange) (first, end int) {
	part := blocks.Intersect(base.FileRange{Start: start, End: start + claimBitmapSpan})
	return int((part.Start - start) / base.BlockSize), int((part.End - start) / base.BlockSize)
}

// assignBits returns a copy of b, which may be empty, with value in the bits from first to end.
func (b claimBitmap) assignBits(first, end int, value byte) claimBitmap {
	updated := make([]byte, claimBitmapSize)
	copy(updated, b)
	for index := first; index < end; {
		count := min(8-index%8, end-index)
		mask := byte(0xff) >> (8 - count) << (index % 8)
		updated[index/8] = updated[index/8]&^mask | mask*value
		index += count
	}
	return claimBitmap(updated)
}

// findBit returns the index of the first bit from first that has value, or end.
func (b claimBitmap) findBit(first, end int, value byte) int {
	for index := first; index < end; index++ {
		if b[index/8]>>(index%8)&1 == value {
			return index
		}
		if b[index/8] == 0xff*(1-value) {
			index |= 7
		}
	}
	return end
}

// markBrokenBlocks reports false, and changes nothing, if that would exceed a limit.
func (s *State) markBrokenBlocks(key claimKey, r base.FileRange) bool {
	blocks := AlignToBlocks(r)
	first, newCount := getBitmapStart(blocks.Start), 0
	if s.GetClusterVersion() < base.ClusterVersion4 || s.writesThrough() || exceedsBitmapsPerBreak(blocks) {
		return false
	}
	for start := first; start < blocks.End; start += claimBitmapSpan {
		if _, found := s.claimBitmaps.Get(key, start); !found {
			newCount++
		}
	}
	if !s.hasRoomForBitmaps(key, newCount) {
		return false
	}
	for start := first; start < blocks.End; start += claimBitmapSpan {
		bitmap, _ := s.claimBitmaps.Get(key, start)
		firstBit, endBit := getBitRange(start, blocks)
		s.claimBitmaps.Set(key, start, bitmap.assignBits(firstBit, endBit, 1))
	}
	return true
}

// clearBrokenBlocks follows the addition of blocks to the claim.
func (s *State) clearBrokenBlocks(key claimKey, blocks base.FileRange) {
	for blocks.Start = s.findBrokenBlock(key, blocks); !blocks.IsEmpty(); blocks.Start = s.findBrokenBlock(key, blocks) {
		start := getBitmapStart(blocks.Start)
		bitmap, _ := s.claimBitmaps.Get(key, start)
		firstBit, endBit := getBitRange(start, blocks)
		s.claimBitmaps.Set(key, start, bitmap.assignBits(firstBit, endBit, 0))
	}
}

// findBrokenBlock returns the offset of the first marked one of blocks, or blocks.End.
func (s *State) findBrokenBlock(key claimKey, blocks base.FileRange) base.FileOffset {
	for start, bitmap := range s.claimBitmaps.ScanFrom(key, getBitmapStart(blocks.Start)) {
		if start >= blocks.End {
			break
		}
		first, end := getBitRange(start, blocks)
		if index := bitmap.findBit(first, end, 1); index < end {
			return start + base.FileOffset(index)*base.BlockSize
		}
	}
	return blocks.End
}

// findIntactBlock returns the offset of the first unmarked one of blocks, or blocks.End.
func (s *State) findIntactBlock(key claimKey, blocks base.FileRange) base.FileOffset {
	for start := getBitmapStart(blocks.Start); start < blocks.End && !blocks.IsEmpty(); start += claimBitmapSpan {
		index, end := getBitRange(start, blocks)
		if bitmap, found := s.claimBitmaps.Get(key, start); found {
			index = bitmap.findBit(index, end, 0)
		}
		if index < end {
			return start + base.FileOffset(index)*base.BlockSize
		}
	}
	return blocks.End
}

// scanIntactRanges iterates over the maximal parts of r that owner still claims.
func (s *State) scanIntactRanges(id base.FileID, owner ownerID, r base.FileRange) iter.Seq[base.FileRange] {
	return func(yield func(base.FileRange) bool) {
		claimed, _ := s.claims.Get(id, owner)
		if !claimed.Ranges.Overlaps(r) {
			return
		}
		key := newClaimKey(id, owner)
		first, end := claimed.Ranges.findOverlap(r)
		for _, whole := range claimed.Ranges[first:end] {
			part := whole.Intersect(r)
			blocks := AlignToBlocks(part)
			for blocks.Start = s.findIntactBlock(key, blocks); !blocks.IsEmpty(); blocks.Start = s.findIntactBlock(key, blocks) {
				intact := base.FileRange{Start: blocks.Start, End: s.findBrokenBlock(key, blocks)}
				if !yield(intact.Intersect(part)) {
					return
				}
				blocks.Start = intact.End
			}
		}
	}
}

// findIntactRange returns the first result of scanIntactRanges, or an empty range.
func (s *State) findIntactRange(id base.FileID, owner ownerID, r base.FileRange) base.FileRange {
	for intact := range s.scanIntactRanges(id, owner, r) {
		return intact
	}
	return base.FileRange{}
}
