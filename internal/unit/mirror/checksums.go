package mirror

import (
	"errors"
	"math/bits"
	"slices"

	"github.com/fencefs/fencefs/internal/base"
	"github.com/fencefs/fencefs/internal/datahash"
	"github.com/fencefs/fencefs/internal/unit/mirror/stream"
	"github.com/fencefs/fencefs/internal/unit/store"
	"github.com/fencefs/fencefs/internal/unit/store/ring"
)

// The replicas tell each other their checksum keys in the hello. A secondary without one takes the primary's,
// so they differ only beside release 0.4.0 or earlier, which has none, or if both stores got one before they met.
//
// A block from such a release keeps its CRC-32C, which identifies no version. A copy with that CRC
// counts only if the peer is also known to have had the version, or if the damaged block is that copy but for one bit.

// initializeKey returns the store's key, or datahash.NoKey if it cannot be saved. The next write reports that failure.
func (v *Volume) initializeKey(proposed datahash.Key) datahash.Key {
	hasher := v.store.GetHasher()
	_ = hasher.InitializeKey(proposed)
	return hasher.GetKey()
}

// recordCommonCounter is called while the peer has all of this replica's data.
// With a key, the store adds no version with a CRC, so the first such time covers them all. A new store can have one too: that of a block which its primary could not read.
func (v *Volume) recordCommonCounter() error {
	if v.store.GetHasher().GetKey() == datahash.NoKey || v.options.Owner.GetCommonCounter() != 0 {
		return nil
	}
	return v.options.Owner.SetCommonCounter(v.store.FlushCounter())
}

// checkCommonCounter precedes a resynchronization, which can raise peerCounter while the peer still lacks data.
func (v *Volume) checkCommonCounter(peerCounter base.FlushCounter) error {
	if common := v.options.Owner.GetCommonCounter(); common == 0 || peerCounter >= common && !v.isOfAnotherHistory(peerCounter) {
		return nil
	}
	return v.options.Owner.SetCommonCounter(0)
}

// isOfAnotherHistory reports whether peerCounter is over maxCounterLead above each counter that this replica has had below it.
func (v *Volume) isOfAnotherHistory(peerCounter base.FlushCounter) bool {
	gaps, lowest := v.options.Owner.ListSkippedCounters(), peerCounter-min(peerCounter, maxCounterLead)
	return lowest > v.store.FlushCounter() || gaps.Contains(lowest) && gaps.Contains(peerCounter)
}

func (v *Volume) getPeerHistory(link *link, offset base.DeviceOffset) store.PeerHistory {
	peer := store.PeerHistory{FlushCounter: base.FlushCounter(link.peerCounter), HasVersionOfOpen: v.hasPeerSavedBlock(link.PeerName, offset)}
	peer.HasCRCVersions = v.options.Owner.GetCommonCounter() != 0 || peer.HasVersionOfOpen && !v.store.GetHasher().HasWrittenCRC()
	peer.FirstSharedCounter = v.findFirstSharedCounter(peer.FlushCounter, link.isPeerComplete)
	return peer
}

// findFirstSharedCounter implements store.PeerHistory.FirstSharedCounter. The counters between two gaps are of one history.
// A peer that is not complete may have got peerCounter from an interrupted resynchronization.
func (v *Volume) findFirstSharedCounter(peerCounter base.FlushCounter, isPeerComplete bool) (first base.FlushCounter) {
	if !isPeerComplete || v.isOfAnotherHistory(peerCounter) {
		return 0
	}
	for _, gap := range v.options.Owner.ListSkippedCounters() {
		if gap.Last < peerCounter {
			first = gap.Last + 1
		}
	}
	return first
}

// mayHaveReadError judges the reply to a fetch of the block at offset. Release 0.4.0 gives no
// cause for an empty one, but a block that it has read before is now invalid at this primary's request.
func (l *link) mayHaveReadError(reply stream.Message, offset base.DeviceOffset) bool {
	if l.peerKey != datahash.NoKey {
		return reply.Offset == stream.ReadFailed
	}
	if len(reply.Payload) > 0 {
		l.fetchedBlocks.Store(offset, nil)
	}
	_, wasFetched := l.fetchedBlocks.Load(offset)
	return !wasFetched
}

// checkVersion fails unless content, which is empty if the secondary cannot read it, is the last version of the block at offset.
//
// Invariant: a repair never changes what a block holds. A secondary that is not in sync may lack a saved write or have
// an unflushed one of a fenced host, so the history of the pair never suffices: the store must also recognize the content.
func (v *Volume) checkVersion(link *link, content []byte, offset base.DeviceOffset) error {
	if len(content) != base.BlockSize {
		return errUnprovenCopy
	}
	if isMatch, err := v.store.MatchesChecksum(content, offset, v.getPeerHistory(link, offset)); isMatch || err != nil {
		return err
	}
	switch checksum, err := v.store.GetChecksum(offset); {
	case err != nil || checksum == store.UnknownChecksum:
	case link.peerKey != datahash.NoKey && link.peerKey.ComputeHash(content) == checksum: // The peer stored it here, as the primary.
		return nil
	case !ring.HasCRC(content, ring.Checksum(checksum)):
	case v.isStoredWithOneFlippedBit(content, offset):
		return nil
	default:
		return errAmbiguousChecksum
	}
	return errUnprovenCopy
}

// isStoredWithOneFlippedBit reports whether the corrupt block at offset differs from content in one bit. CRC-32C has a
// Hamming distance of 4 at this length, so no other version with the CRC of content is within 2 bits of the stored bytes.
//
// That does not cover a ring, which writes a block over its previous version. If the two differ in one bit
// and in a CRC of their own, the loss of the sector with that CRC leaves the previous version but for one bit.
func (v *Volume) isStoredWithOneFlippedBit(content []byte, offset base.DeviceOffset) bool {
	if v.store.GetRecordLog() != nil {
		return false
	}
	stored := make([]byte, base.BlockSize)
	corruption, isCorrupt := errors.AsType[*store.ChecksumError](v.store.ReadUncached(stored, offset))
	if !isCorrupt || corruption.ReadError != nil || slices.Max(stored) == 0 { // Zeros are what remains of any lost version.
		return false
	}
	distance := 0
	for index := range stored {
		distance += bits.OnesCount8(stored[index] ^ content[index])
	}
	return distance == 1
}
