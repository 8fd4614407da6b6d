package unit

import (
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/fencefs/fencefs/internal/base"
	"github.com/fencefs/fencefs/internal/history"
	"github.com/fencefs/fencefs/internal/scsi/reservation"
	"github.com/fencefs/fencefs/internal/unit/control"
)

const (
	maxLandingCount = 1 << 20
	landingPageSize = 1 << 16
	regionsPerPage  = 1 << 12
)

// writerPage holds the latest writers of consecutive regions.
type writerPage [regionsPerPage]struct {
	key            atomic.Uint64 // Plus one; 0 means none.
	attachmentHash atomic.Uint64 // Tells apart the attachments for which a leader or a host writes.
}

// landingRecord keeps the entries that control.Landing describes. A nil record keeps nothing.
type landingRecord struct {
	unitSize uint64
	// writers changes under mutex. A write by a region's latest writer only reads it.
	writers []atomic.Pointer[writerPage]

	mutex      sync.Mutex
	firstIndex int
	landings   []control.Landing
	lastEpoch  control.Epoch // Of the latest promotion or resynchronization.
}

func newLandingRecord(unitSize uint64) *landingRecord {
	return &landingRecord{unitSize: unitSize, writers: make([]atomic.Pointer[writerPage], unitSize/control.LandingRegionSize/regionsPerPage+1)}
}

// recordChange records a write of data, or a deallocation if data is nil.
func (r *landingRecord) recordChange(writer reservation.Registration, extent base.DeviceRange, data []byte, groupNumber byte) {
	if r == nil {
		return
	}
	handle := base.PlainHandle
	if uint64(extent.Start) >= r.unitSize {
		handle, extent = base.SplitRange(extent)
	}
	kind, storedKey, attachmentHash := control.LandingWrite, uint64(writer.Key)+1, history.HashAttachment(data)+uint64(handle)
	if groupNumber == control.CopyGroupNumber {
		kind, storedKey = control.LandingCopy, 0
	} else if data != nil && r.isLatestWriter(writer.Key, attachmentHash, extent) {
		return
	}
	r.mutex.Lock()
	defer r.mutex.Unlock()
	if data == nil {
		r.appendLocked(writer, control.Landing{Kind: control.LandingZero, Range: extent, Handle: handle})
		return
	}
	for region, end := getRegionSpan(extent); region < end; region++ {
		page := &r.writers[region/regionsPerPage]
		if page.Load() == nil {
			page.Store(new(writerPage))
		}
		latest := &page.Load()[region%regionsPerPage]
		latest.key.Store(storedKey)
		latest.attachmentHash.Store(attachmentHash)
	}
	prefix := slices.Clone(data[:control.LandingPrefixSize])
	r.appendLocked(writer, control.Landing{Kind: kind, Range: extent, Handle: handle, DataPrefix: prefix})
}

func (r *landingRecord) isLatestWriter(key base.Key, attachmentHash uint64, extent base.DeviceRange) bool {
	for region, end := getRegionSpan(extent); region < end; region++ {
		page := r.writers[region/regionsPerPage].Load()
		if page == nil {
			return false
		}
		if latest := &page[region%regionsPerPage]; latest.key.Load() != uint64(key)+1 || latest.attachmentHash.Load() != attachmentHash {
			return false
		}
	}
	return true
}

func getRegionSpan(extent base.DeviceRange) (first, end int) {
	return int(extent.Start / control.LandingRegionSize), int((extent.End-1)/control.LandingRegionSize) + 1
}

func (r *landingRecord) recordPreempt(victim reservation.Registration) {
	if r == nil {
		return
	}
	r.mutex.Lock()
	defer r.mutex.Unlock()
	for pageIndex := range r.writers {
		if page := r.writers[pageIndex].Load(); page != nil {
			for index := range page {
				if page[index].key.Load() == uint64(victim.Key)+1 {
					page[index].key.Store(0)
				}
			}
		}
	}
	r.appendLocked(victim, control.Landing{Kind: control.LandingPreempt})
}

// recordRole records the first promotion or resynchronization of epoch.
func (r *landingRecord) recordRole(kind control.LandingKind, epoch control.Epoch) {
	if r == nil {
		return
	}
	r.mutex.Lock()
	defer r.mutex.Unlock()
	if epoch == r.lastEpoch {
		return
	}
	r.lastEpoch = epoch
	for pageIndex := range r.writers {
		r.writers[pageIndex].Store(nil) // Other keys may have written through the mirror.
	}
	r.appendLocked(reservation.Registration{}, control.Landing{Kind: kind, Epoch: epoch})
}

func (r *landingRecord) appendLocked(subject reservation.Registration, landing control.Landing) {
	if len(r.landings) == maxLandingCount {
		r.landings = r.landings[1:]
		r.firstIndex++
	}
	landing.Key, landing.InitiatorName, landing.UnixNanos = subject.Key, subject.Nexus.InitiatorName, time.Now().UnixNano()
	r.landings = append(r.landings, landing)
}

func (r *landingRecord) getPage(firstIndex int) control.LandingPage {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	start := min(max(firstIndex, r.firstIndex)-r.firstIndex, len(r.landings))
	return control.LandingPage{FirstIndex: r.firstIndex + start, Landings: r.landings[start:min(start+landingPageSize, len(r.landings))]}
}
