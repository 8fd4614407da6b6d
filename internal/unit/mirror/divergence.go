package mirror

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
	changes.mutex.Lock()
	defer changes.mutex.Unlock()
	return &Divergence{changes.checkpoint.peerName, changes.checkpoint.flushCounter, encodeRanges(ranges)}
}

// StartChangeTracking precedes BecomePrimary on a member of the in-sync set that does not serve yet.
// Without a stored divergence, peerName shares the unchanged blocks only if it has the present flush counter.
func (v *Volume) StartChangeTracking(peerName string, stored *Divergence) {
	counter := max(1, uint64(v.store.FlushCounter())) // An empty disk has 0.
	changes, changed := newChangeMap(v.store.Size()), new(blockSet)
	changes.markRange(v.getBounds(), counter) // The replicas may differ in unflushed writes anywhere.
	if stored != nil && stored.PeerName == peerName && stored.PeerFlushCounter <= counter {
		counter = max(1, stored.PeerFlushCounter)
		changed.addRanges(decodeRanges(stored.ChangedRanges, v.getBounds())...)
	}
	changes.advanceCheckpoint(checkpoint{peerName, counter})
	changes.changedBlocks.Store(changed)
	v.changes.Store(changes)
}
