package records

import (
	"slices"
	"sort"
	"sync"

	"github.com/fencefs/fencefs/internal/base"
	"github.com/fencefs/fencefs/internal/datahash"
	"github.com/fencefs/fencefs/internal/unit/mirror/stream"
	"github.com/fencefs/fencefs/internal/unit/store"
	"github.com/fencefs/fencefs/internal/unit/store/ring"
)

// maxCatchUpBacklog is the unsent data, in bytes, at which a secondary that is not in sync stops getting new records.
const maxCatchUpBacklog = 32 << 20

// delivery says what happens to the primary's new records.
type delivery int

const (
	// deliveryNone sends none. The secondary's head stays where it is, so the next pass copies what it has missed.
	deliveryNone delivery = iota
	// deliveryOptional sends them without ever waiting, and becomes deliveryNone at maxCatchUpBacklog.
	deliveryOptional
	// deliveryRequired makes changes wait for buffer space in the stream. It is final.
	deliveryRequired
)

// forwarder puts new records and copies into the stream, in an order that leaves each block's newest version last.
type forwarder struct {
	outbox  *stream.Outbox
	getKeys func() (own, peer datahash.Key)

	mutex    sync.Mutex
	delivery delivery
	lastSent ring.Sequence
	watches  []*watch
}

// watch notes which of some blocks are changed by a record in the stream. A copy can therefore read them without a lock.
type watch struct {
	ranges []base.DeviceRange // Ascending.
	// overtaken has the changes that overlap ranges.
	overtaken []base.DeviceRange
}

func (w *watch) noteChange(extent base.DeviceRange) {
	index := sort.Search(len(w.ranges), func(index int) bool { return w.ranges[index].End > extent.Start })
	if index < len(w.ranges) && w.ranges[index].Start < extent.End {
		w.overtaken = append(w.overtaken, extent)
	}
}

// forwardRecord observes the primary's store.
func (f *forwarder) forwardRecord(record ring.Record) (finish func()) {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	var reservation stream.Reservation
	hasRoom := f.delivery == deliveryRequired
	if hasRoom {
		reservation = f.outbox.Reserve(measurePayload(record.Changes))
	} else if f.delivery == deliveryOptional {
		reservation, hasRoom = f.outbox.TryReserve(maxCatchUpBacklog, measurePayload(record.Changes))
	}
	if !hasRoom {
		f.delivery = deliveryNone
		return nil // No watch notes it: the secondary needs some version of each block that is being copied.
	}
	f.lastSent = record.Sequence
	for _, w := range f.watches {
		for _, change := range record.Changes {
			w.noteChange(store.GetChangeRange(change))
		}
	}
	return func() { fillRecord(reservation, f.translateChecksums(record)) }
}

// translateChecksums returns record with the checksums that the secondary expects. A primary without a key may get one during the stream.
func (f *forwarder) translateChecksums(record ring.Record) ring.Record {
	ownKey, peerKey := f.getKeys()
	if ownKey == peerKey && ownKey != datahash.NoKey {
		return record
	}
	record.Changes = slices.Clone(record.Changes)
	for index := range record.Changes {
		if change := &record.Changes[index]; change.Kind == ring.ChangeWrite {
			change.Checksum = ring.ComputeBlockChecksum(peerKey, change.Data[:base.BlockSize])
		}
	}
	return record
}

func fillRecord(reservation stream.Reservation, record ring.Record) {
	reservation.Fill(func(buffer []byte) []byte { return appendRecord(buffer, record) })
}

// changeDelivery reports whether the delivery was expected, and in that case makes it next.
func (f *forwarder) changeDelivery(expected, next delivery) bool {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	if f.delivery != expected {
		return false
	}
	f.delivery = next
	return true
}

func (f *forwarder) isDelivering() bool {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	return f.delivery != deliveryNone
}

// startWatch precedes the read of ranges.
func (f *forwarder) startWatch(ranges []base.DeviceRange) (_ *watch, stop func()) {
	w := &watch{ranges: ranges}
	f.mutex.Lock()
	defer f.mutex.Unlock()
	f.watches = append(f.watches, w)
	return w, func() {
		f.mutex.Lock()
		defer f.mutex.Unlock()
		f.watches = slices.DeleteFunc(f.watches, func(other *watch) bool { return other == w })
	}
}

// sendCopies sends those of versions, which ascend and have one block each, that no record has overtaken.
// It overwrites versions, and returns the size of the data. The caller bounds the copies in the stream.
func (f *forwarder) sendCopies(w *watch, versions []ring.Change) (dataSize int) {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	overtaken, copies := base.MergeRanges(w.overtaken), versions[:0]
	for _, version := range versions {
		offset := version.Block.Offset()
		for len(overtaken) > 0 && overtaken[0].End <= offset {
			overtaken = overtaken[1:]
		}
		if version.Number == ring.MaxSequence { // The number is lost, and any higher one is safe.
			version.Number = f.lastSent + 1
		}
		if len(overtaken) == 0 || overtaken[0].Start > offset {
			copies = appendCopy(copies, version)
		}
	}
	if len(copies) > 0 {
		reservation, _ := f.outbox.TryReserve(stream.UnlimitedBacklog, measurePayload(copies))
		fillRecord(reservation, ring.Record{Changes: copies})
	}
	return measureData(copies)
}

// appendCopy joins the adjacent holes of one record within a region.
func appendCopy(copies []ring.Change, next ring.Change) []ring.Change {
	if len(copies) > 0 && next.Kind == ring.ChangeDeallocate && next.Block%ring.BlocksPerRegion != 0 {
		last := &copies[len(copies)-1]
		if last.Kind == next.Kind && last.Number == next.Number && last.Block+ring.BlockNumber(last.BlockCount) == next.Block {
			last.BlockCount++
			return copies
		}
	}
	return append(copies, next)
}
