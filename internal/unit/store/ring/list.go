package ring

import (
	"errors"
	"fmt"

	"github.com/RoaringBitmap/roaring/v2"

	"github.com/fencefs/fencefs/internal/base"
)

// blockSpan is the blocks [first, end).
type blockSpan struct{ first, end BlockNumber }

func getCoveringSpan(extent base.DeviceRange) blockSpan {
	return blockSpan{BlockAt(extent.Start), BlockAt(extent.End + blockSize - 1)}
}

func (n regionNumber) getSpan() blockSpan { return blockSpan{n.firstBlock(), (n + 1).firstBlock()} }

func (s blockSpan) intersect(other blockSpan) blockSpan {
	first := max(s.first, other.first)
	return blockSpan{first, max(first, min(s.end, other.end))}
}

func (e *engine) ListChanges(since Sequence, extent base.DeviceRange, visit func(Change) error) error {
	return e.findCandidates(since, getCoveringSpan(extent)).listChanges(e, since, extent, visit)
}

// changeCandidates include every block that has changed since some record.
type changeCandidates struct {
	wholeRegions roaring.Bitmap
	loggedSpans  map[regionNumber]blockSpan
}

// findCandidates reads the log before the shards, so it cannot miss a change that moves from one to the other.
func (e *engine) findCandidates(since Sequence, bounds blockSpan) *changeCandidates {
	candidates := &changeCandidates{loggedSpans: map[regionNumber]blockSpan{}}
	cursors, _ := e.getLogSnapshot()
	e.forEachSegmentLocked(cursors.tail, cursors.head, func(start, end position) {
		if end <= e.log.tail || e.log.segments.getSegment(start).maxNumber <= since {
			return
		}
		for _, change := range e.log.segments.listChanges(max(start, e.log.tail), end) {
			if change.number <= since || change.endBlock() <= bounds.first || change.block() >= bounds.end {
				continue
			}
			span, isListed := candidates.loggedSpans[change.block().region()]
			if !isListed {
				span.first = change.block()
			}
			candidates.loggedSpans[change.block().region()] = blockSpan{min(span.first, change.block()), max(span.end, change.endBlock())}
		}
	})
	for listed := range e.home.listShards() {
		if listed.number < bounds.first.shard() || listed.number > (bounds.end-1).shard() {
			continue
		}
		for index := range listed.groups {
			e.mutex.Lock()
			for offset := range listed.groups[index] {
				region := listed.number.firstRegion() + regionNumber(index*listed.layout.getGroupSize()+offset)
				if listed.getRecord(region).maxNumber > since {
					candidates.wholeRegions.Add(uint32(region))
				}
			}
			e.mutex.Unlock()
		}
	}
	return candidates
}

// listChanges implements Store.ListChanges with the versions of source.
func (c *changeCandidates) listChanges(source *engine, since Sequence, extent base.DeviceRange, visit func(Change) error) error {
	err := validateRange(extent, source.Size())
	bounds, regions, buffer := getCoveringSpan(extent), c.wholeRegions.Clone(), make([]Change, BlocksPerRegion)
	for region := range c.loggedSpans {
		regions.Add(uint32(region))
	}
	iterator := regions.Iterator()
	iterator.AdvanceIfNeeded(uint32(bounds.first.region()))
	for err == nil && iterator.HasNext() && regionNumber(iterator.PeekNext()).firstBlock() < bounds.end {
		region := regionNumber(iterator.Next())
		span := c.loggedSpans[region]
		if c.wholeRegions.Contains(uint32(region)) {
			span = region.getSpan()
		}
		span = span.intersect(bounds)
		versions := buffer[:span.end-span.first]
		if len(versions) > 0 {
			err = source.ReadVersions(nil, span.first, versions)
		}
		if _, isUnreadable := errors.AsType[*ChecksumError](err); isUnreadable { // Those entries count as lost.
			err = nil
		}
		source.mutex.Lock()
		record := *source.home.getOwner(region).getRecord(region)
		source.mutex.Unlock()
		for err == nil && len(versions) > 0 {
			change := mergeLeadingHoles(versions)
			versions = versions[change.BlockCount:]
			if change.Number > since && (change.Number != MaxSequence || record.getNumberBound(change.Block.indexInRegion()) > since) {
				err = visit(change)
			}
		}
	}
	return err
}

// mergeLeadingHoles returns the first of versions, extended over the following holes of the same change.
func mergeLeadingHoles(versions []Change) Change {
	merged := versions[0]
	for _, next := range versions[1:] {
		if merged.Kind != ChangeDeallocate || next.Kind != ChangeDeallocate || next.Number != merged.Number {
			break
		}
		merged.BlockCount++
	}
	return merged
}

// skipUnchangedRegions returns the first block from first whose region has ever changed, or one beyond the store.
func (e *engine) skipUnchangedRegions(first BlockNumber) BlockNumber {
	e.mutex.Lock()
	defer e.mutex.Unlock()
	for ; int(first.shard()) < len(e.home.shards); first += blocksPerShard - first%blocksPerShard {
		if owner := e.home.getShard(first); owner != nil {
			region, isFound := owner.changedRegions.NextSet(first.region().indexInShard())
			if isFound {
				return max(first, first-first%blocksPerShard+regionNumber(region).firstBlock())
			}
		}
	}
	return first
}

// AllocationStatus needs no I/O.
func (e *engine) AllocationStatus(extent base.DeviceRange) (Allocation, error) {
	err := validateRange(extent, e.options.Size)
	if err == nil && extent.IsEmpty() {
		err = fmt.Errorf("%w: the extent at offset %d is empty", ErrInvalidRange, extent.Start)
	}
	if err != nil {
		return Allocation{}, err
	}
	span := getCoveringSpan(extent)
	end, isAllocated := e.skipUnchangedRegions(span.first), false
	e.mutex.Lock()
	defer e.mutex.Unlock()
	if end == span.first {
		isAllocated, span = e.isAllocated(end), span.intersect(end.region().getSpan())
		for end < span.end && e.isAllocated(end) == isAllocated {
			end++
		}
	}
	return Allocation{Length: uint64(min(end.Offset(), extent.End) - extent.Start), IsAllocated: isAllocated}, e.failure
}
