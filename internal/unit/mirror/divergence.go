package mirror

import (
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

// GetDivergence returns the argument for the next StartChangeTracking, or nil if it is unknown. It follows Resign and all changes.
func (v *Volume) GetDivergence() *Divergence {
	changes := v.changes.Load()
	if changes == nil {
		return nil
	}
	changes.trackChangedBlocks(v.getBounds())
	ranges := changes.changedBlocks.Load().listCoveringRanges(maxDivergenceRangeCount)
	peer := changes.getCheckpoint()
	return &Divergence{peer.peerName, peer.flushCounter, encodeRanges(ranges)}
}

// StartChangeTracking precedes BecomePrimary on a member of the in-sync set that does not serve yet.
// Without a stored record, peerName shares the unchanged blocks only if it has the present flush counter.
// If it was in sync until now, it may lack flushes that were in progress, and a non-zero acknowledgedCounter suffices.
func (v *Volume) StartChangeTracking(peerName string, stored *Divergence, acknowledgedCounter base.FlushCounter) {
	counter := max(1, uint64(v.store.FlushCounter())) // An empty disk has 0.
	changes, changed := newChangeMap(v.store.Size()), new(blockSet)
	changes.markRange(v.getBounds(), counter) // The replicas may differ in unflushed writes anywhere.
	switch tracked := v.store.GetChanges(); {
	case tracked != nil && tracked.PeerName == peerName:
		counter, changed.blocks = max(1, uint64(tracked.PeerFlushCounter)), *tracked.Blocks
	case stored != nil && stored.PeerName == peerName && stored.PeerFlushCounter <= counter:
		counter = max(1, stored.PeerFlushCounter)
		changed.addRanges(decodeRanges(stored.ChangedRanges, v.getBounds())...)
	case acknowledgedCounter != 0:
		counter = min(counter, uint64(acknowledgedCounter))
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
		PeerName: peer.peerName, PeerFlushCounter: base.FlushCounter(peer.flushCounter), Blocks: changes.changedBlocks.Load().cloneBlocks(),
	})
}

// updateStoredChanges is saveChangedBlocks for a caller that can continue, because an earlier set stays true.
func (v *Volume) updateStoredChanges() {
	if err := v.saveChangedBlocks(); err != nil {
		v.options.Logger.Warn("cannot update the set of changed blocks", "error", err)
	}
}
