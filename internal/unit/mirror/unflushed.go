package mirror

import (
	"github.com/RoaringBitmap/roaring/v2/roaring64"

	"github.com/fencefs/fencefs/internal/base"
	"github.com/fencefs/fencefs/internal/unit/store"
)

// When an in-sync pair breaks, either replica can have unflushed writes that the other lacks. If their host is
// fenced, a repair must neither add nor remove one, since the next owner may have read the block. So each
// replica stores where it may have such writes, as a store.ChangeSet without a peer's name.

// trackUnflushedChanges makes the store keep the regions that the checkpoint of changes does not cover.
// A peer has the other regions only if it has the set's PeerFlushCounter.
func (v *Volume) trackUnflushedChanges(changes *changeMap) error {
	set := new(store.ChangeSet)
	set.ListBlocks = func() *roaring64.Bitmap {
		var unflushed blockSet
		flushed := changes.getCheckpoint()
		unflushed.addRanges(changes.listChangedRanges(v.getBounds(), flushed.flushCounter)...)
		if set.PeerFlushCounter = base.FlushCounter(flushed.flushCounter); flushed.peerName == "" { // A secondary only counts its flushes.
			set.PeerFlushCounter = v.store.FlushCounter()
		}
		return &unflushed.blocks
	}
	return v.store.TrackChanges(set)
}

// loadFormerChanges returns where a replica that has not served in this process may have changes that its peer lacks.
func (v *Volume) loadFormerChanges(stored *Divergence) *changeMap {
	changes, changed := newChangeMap(v.store.Size()), new(blockSet)
	switch tracked := v.store.GetChanges(); {
	case tracked != nil:
		changed.blocks = *tracked.Blocks
	case stored != nil:
		changed.addRanges(decodeRanges(stored.ChangedRanges, v.getBounds())...)
	default:
		return changes // It shares no block.
	}
	changes.changedBlocks.Store(changed)
	return changes
}

// describeCopy returns the value of the reply to a recordFetch.
func (a *applier) describeCopy(offset base.DeviceOffset) uint64 {
	former := a.role.formerChanges
	switch {
	case a.volume.options.Owner.IsDataOld() || uint64(offset) >= a.volume.store.Size():
		return unreplicatedCopy
	case former.isBlockShared(offset) && !former.unflushedBlocks.containsOffset(offset):
		return 0
	case a.role.wasSecondary:
		return unflushedCopy
	default:
		return unreplicatedCopy
	}
}

// mayDifferInUnflushedWrites takes the peer's result of describeCopy.
func (m *changeMap) mayDifferInUnflushedWrites(offset base.DeviceOffset, description uint64) bool {
	return description == unreplicatedCopy || description == unflushedCopy && m.crashCounter.Load() != 0 ||
		m.unflushedBlocks.containsOffset(offset)
}
