package mirror

import (
	"slices"

	"github.com/fencefs/fencefs/internal/base"
)

// A primary of release 0.3.0~pre2 or 0.3.0~pre3 loses a block's checksum with one table sector. It then
// accepts the secondary's copy unless the reply to recordFetch has one of these values, and otherwise invalidates it.
const (
	// unreplicatedCopy may have a write that the primary never received, or be on an old disk.
	unreplicatedCopy = 1
	// unflushedCopy may have a write that the primary has lost in a crash.
	unflushedCopy = 2
)

// maxDivergenceRangeCount keeps a Divergence within the reserved space of the unit's state.
const maxDivergenceRangeCount = 1024

// Divergence is what a primary stores at an orderly stop.
type Divergence struct {
	PeerName string `json:"peer_name"`
	// PeerFlushCounter is the least that the peer's disk has, unless it is old.
	PeerFlushCounter uint64 `json:"peer_flush_counter"`
	// ChangedRanges, from encodeRanges, cover the changes that its peer may lack.
	ChangedRanges []byte `json:"changed_ranges"`
}

// GetDivergence returns nil unless the peer has acknowledged a flush of this primary. It follows Stop and every change.
func (v *Volume) GetDivergence() *Divergence {
	changes := v.changes.Load()
	if changes == nil {
		return nil
	}
	peer := changes.getCheckpoint()
	if peer.flushCounter == 0 {
		return nil
	}
	changed := changes.listChangedRanges(v.getBounds(), peer.flushCounter)
	var covering []base.DeviceRange
	for group := range slices.Chunk(changed, len(changed)/maxDivergenceRangeCount+1) {
		covering = append(covering, base.DeviceRange{Start: group[0].Start, End: group[len(group)-1].End})
	}
	return &Divergence{peer.peerName, peer.flushCounter, encodeRanges(covering)}
}

func (d *Divergence) coversBlock(block base.DeviceRange) bool {
	return len(decodeRanges(d.ChangedRanges, block)) > 0
}

// PreviousRole is what the unit's state says about the last role in which the replica had current data.
type PreviousRole struct {
	WasSecondary bool
	Divergence   *Divergence // Optional.
}

// describeCopy returns the value of the reply to a recordFetch. Later primaries ignore it.
func (a *applier) describeCopy(block base.DeviceRange) uint64 {
	switch previous := a.role.previous; {
	case a.volume.options.Owner.IsDataOld():
		return unreplicatedCopy
	case previous.WasSecondary:
		return unflushedCopy
	case previous.Divergence == nil || previous.Divergence.coversBlock(block):
		return unreplicatedCopy
	default:
		return 0
	}
}
