package mirror

import (
	"slices"

	"github.com/fencefs/fencefs/internal/base"
	"github.com/fencefs/fencefs/internal/unit/mirror/stream"
)

// unverifiedCopy is the value of every reply to stream.TypeFetch. Supported primaries ignore it. One of release 0.3.0~pre2
// or 0.3.0~pre3, whose hello is the same, would take 0 as proof that the copy is current.
const unverifiedCopy = 1

// maxDivergenceRangeCount keeps a Divergence within the reserved space of the unit's state.
const maxDivergenceRangeCount = 1024

// Divergence is what a primary stores at an orderly stop.
type Divergence struct {
	PeerName string `json:"peer_name"`
	// PeerFlushCounter is the least that the peer's disk has, unless it is old.
	PeerFlushCounter uint64 `json:"peer_flush_counter"`
	// ChangedRanges, from stream.EncodeRanges, cover the changes that its peer may lack.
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
	return &Divergence{peer.peerName, peer.flushCounter, stream.EncodeRanges(covering)}
}

func (d *Divergence) coversBlock(block base.DeviceRange) bool {
	return len(stream.DecodeRanges(d.ChangedRanges, block)) > 0
}
