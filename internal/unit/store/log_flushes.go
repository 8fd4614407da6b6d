package store

import (
	"github.com/RoaringBitmap/roaring/v2/roaring64"

	"github.com/fencefs/fencefs/internal/base"
)

// This file finds the records that precede a peer's last flush. The peer has their changes, except one whose writer still waited for
// the stream then, which the log does not record (a known issue). A lower flush counter does not show that order: a record that is sealed
// while another stream's is open keeps the previous counter, although it can have writes from after RaiseFlushCounter (see sealRecord).

// recordSummary is the part of a header that orders it among the flushes.
type recordSummary struct {
	sequence, durableSequence sequenceNumber
	flushCounter              base.FlushCounter
	// idOffset, the id less the sequence number, is the same for the records of one Open.
	idOffset uint64
	// otherHeads change only at a record outside the main stream.
	otherHeads [streamCount - 1]slot
}

func summarizeRecord(header recordHeader) recordSummary {
	otherHeads := [streamCount - 1]slot(header.next.heads[mainStream+1:])
	return recordSummary{header.sequence, header.durableSequence, header.flushCounter, header.id - uint64(header.sequence), otherHeads}
}

// precedesFlush reports whether the counter rose to that of later after r. A resynchronization stores later versions under the counter
// that the store had before it, which is 0 after DiscardCorruptLog. A torn record can have a higher sequence number than those of the next Open.
func (r recordSummary) precedesFlush(later recordSummary) bool {
	return r.flushCounter != 0 && r.flushCounter < later.flushCounter && (r.sequence <= later.durableSequence || r.idOffset == later.idOffset)
}

// flushScan collects the records around the peer's last flush, in any order.
type flushScan struct {
	peer PeerHistory
	// first is the first record with peer.FlushCounter. The highest lower counter is that of the records from firstEarlier to lastEarlier.
	first, firstEarlier, lastEarlier recordSummary
}

func (f *flushScan) addHeader(header recordHeader) {
	switch r := summarizeRecord(header); {
	case r.sequence == 0 || r.flushCounter > f.peer.FlushCounter: // The cleaner's own records have 0.
	case r.flushCounter == f.peer.FlushCounter:
		if f.first.sequence == 0 || r.sequence < f.first.sequence {
			f.first = r
		}
	case f.firstEarlier.sequence == 0 || r.flushCounter > f.firstEarlier.flushCounter:
		f.firstEarlier, f.lastEarlier = r, r
	case r.flushCounter < f.firstEarlier.flushCounter:
	case r.sequence < f.firstEarlier.sequence:
		f.firstEarlier = r
	case r.sequence > f.lastEarlier.sequence:
		f.lastEarlier = r
	}
}

// findLastSharedSequence returns a record up to which the peer has every change, or 0. found has the records of the log.
func (f *flushScan) findLastSharedSequence(found *roaring64.Bitmap) sequenceNumber {
	switch earlier := f.firstEarlier; {
	case f.first.sequence == 0 || earlier.sequence == 0: // The counter may be that of an interrupted resynchronization, or of another history.
		return 0
	case f.lastEarlier.sequence > earlier.sequence && earlier.otherHeads == f.first.otherHeads: // No other stream had an open record.
		return f.lastEarlier.sequence
	case earlier.sequence == 1 || found.Contains(uint64(earlier.sequence-1)): // The counter rose at this record, so none was open.
		return earlier.sequence
	default:
		return 0
	}
}

// isSharedWrite reports whether the peer has had the changes of write, whatever the log has lost since. lastShared is from findLastSharedSequence.
func (f *flushScan) isSharedWrite(write recordSummary, lastShared sequenceNumber) bool {
	isEarlierShared := f.peer.FirstSharedCounter != 0 && f.lastEarlier.flushCounter >= f.peer.FirstSharedCounter
	return write.sequence <= lastShared && write.precedesFlush(f.first) || isEarlierShared && write.precedesFlush(f.lastEarlier)
}
