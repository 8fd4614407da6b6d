package mirror

import (
	"cmp"

	"github.com/RoaringBitmap/roaring/v2/roaring64"

	"github.com/fencefs/fencefs/internal/base"
	"github.com/fencefs/fencefs/internal/unit/store"
)

const maxDivergenceRangeCount = 4096

// Divergence lists what a primary has changed since its peer was last in sync.
type Divergence struct {
	PeerName string `json:"peer_name"`
	// PeerFlushCounter is the least that the peer's disk has, unless it is old.
	PeerFlushCounter uint64 `json:"peer_flush_counter"`
	// ChangedRanges is the result of encodeRanges.
	ChangedRanges []byte `json:"changed_ranges"`
}

// PreviousRole is what the unit's state says about the last role in which the replica had current data.
type PreviousRole struct {
	WasSecondary bool
	Divergence   *Divergence // Of a primary's orderly stop, or nil.
	// AcknowledgedCounter, unless 0, suffices for a peer that was in sync: it may lack the flushes that were in progress.
	AcknowledgedCounter base.FlushCounter
}

// GetDivergence returns the next PreviousRole.Divergence, or nil if it is unknown. It follows Resign and all changes.
func (v *Volume) GetDivergence() *Divergence {
	changes := cmp.Or(v.changes.Load(), v.deposedChanges.Load())
	if changes == nil {
		return nil
	}
	changes.trackChangedBlocks(v.getBounds())
	ranges := (&blockSet{blocks: *changes.listDivergentBlocks()}).listCoveringRanges(maxDivergenceRangeCount)
	peer := changes.getCheckpoint()
	return &Divergence{peer.peerName, peer.flushCounter, encodeRanges(ranges)}
}

// StartChangeTracking precedes BecomePrimary on a member of the in-sync set that does not serve yet.
// Without a stored record, peerName shares the unchanged blocks only if it has the present flush counter.
func (v *Volume) StartChangeTracking(peerName string, previous PreviousRole) {
	counter := max(1, uint64(v.store.FlushCounter())) // An empty disk has 0.
	changes, changed := newChangeMap(v.store.Size()), new(blockSet)
	changes.markRange(v.getBounds(), counter) // The replicas may differ in unflushed writes anywhere.
	tracked, stored := v.store.GetChanges(), previous.Divergence
	if tracked != nil && tracked.PeerName == "" {
		changes.unflushedBlocks.blocks = *tracked.Blocks
	}
	switch {
	case tracked != nil && tracked.PeerName == peerName:
		counter, changed.blocks = max(1, uint64(tracked.PeerFlushCounter)), *tracked.Blocks
		changes.crashCounter.Store(uint64(tracked.CrashFlushCounter))
	case stored != nil && stored.PeerName == peerName && stored.PeerFlushCounter <= counter:
		counter = max(1, stored.PeerFlushCounter)
		changed.addRanges(decodeRanges(stored.ChangedRanges, v.getBounds())...)
	default:
		if !previous.WasSecondary {
			changes.crashCounter.Store(counter)
		}
		// The leader may not have seen the last flushes, so unflushedBlocks must cover all that the peer lacks.
		if tracked != nil && tracked.PeerName == "" && previous.AcknowledgedCounter != 0 {
			counter = min(counter, uint64(max(previous.AcknowledgedCounter, tracked.PeerFlushCounter)))
		}
	}
	changes.advanceCheckpoint(checkpoint{peerName, counter})
	changes.changedBlocks.Store(changed)
	v.changes.Store(changes)
}

// saveChangedBlocks makes the store continue the record of changed blocks across crashes, or forget it if there is none.
func (v *Volume) saveChangedBlocks() error {
	changes := v.changes.Load()
	if changes == nil || changes.changedBlocks.Load() == nil {
		return v.store.TrackChanges(nil)
	}
	defer v.locks.excludeChanges(v.getBounds())() // A change reaches the store before it is recorded here.
	peer := changes.getCheckpoint()
	return v.store.TrackChanges(&store.ChangeSet{
		PeerName: peer.peerName, PeerFlushCounter: base.FlushCounter(peer.flushCounter), CrashFlushCounter: base.FlushCounter(changes.crashCounter.Load()),
		Blocks: changes.listDivergentBlocks(),
	})
}

// logTrackingError is for a caller that can continue, because an earlier set stays true.
func (v *Volume) logTrackingError(err error) {
	if err != nil {
		v.options.Logger.Warn("cannot update the set of changed blocks", "error", err)
	}
}

// forgetDivergence follows a resynchronization.
func (m *changeMap) forgetDivergence() {
	m.changedBlocks.Store(nil)
	m.unflushedBlocks.clearBlocks()
	m.crashCounter.Store(0)
	m.isPeerAhead.Store(false)
}

func (m *changeMap) listDivergentBlocks() *roaring64.Bitmap {
	return roaring64.Or(m.changedBlocks.Load().cloneBlocks(), m.unflushedBlocks.cloneBlocks())
}
