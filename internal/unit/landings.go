package unit

import (
	"maps"
	"slices"
	"sync"
	"time"

	"github.com/fencefs/fencefs/internal/base"
	"github.com/fencefs/fencefs/internal/scsi/reservation"
	"github.com/fencefs/fencefs/internal/unit/control"
)

const (
	maxLandingCount = 1 << 20
	landingPageSize = 1 << 16
)

// landingRecord keeps the entries that control.Landing describes. A nil record keeps nothing.
type landingRecord struct {
	mutex           sync.Mutex
	writersByRegion map[base.DeviceOffset]base.Key
	firstIndex      int
	landings        []control.Landing
}

// recordChange records a write of data, or a deallocation if data is nil.
func (r *landingRecord) recordChange(writer reservation.Registration, extent base.DeviceRange, data []byte) {
	if r == nil {
		return
	}
	r.mutex.Lock()
	defer r.mutex.Unlock()
	if data == nil {
		r.appendLocked(writer, control.Landing{Kind: control.LandingZero, Range: extent})
		return
	}
	hasNewWriter := false
	for region := extent.Start / control.LandingRegionSize; region*control.LandingRegionSize < extent.End; region++ {
		if previous, isKnown := r.writersByRegion[region]; !isKnown || previous != writer.Key {
			r.writersByRegion[region], hasNewWriter = writer.Key, true
		}
	}
	if hasNewWriter {
		prefix := slices.Clone(data[:control.LandingPrefixSize])
		r.appendLocked(writer, control.Landing{Kind: control.LandingWrite, Range: extent, DataPrefix: prefix})
	}
}

func (r *landingRecord) recordPreempt(victim reservation.Registration) {
	if r == nil {
		return
	}
	r.mutex.Lock()
	defer r.mutex.Unlock()
	maps.DeleteFunc(r.writersByRegion, func(_ base.DeviceOffset, key base.Key) bool { return key == victim.Key })
	r.appendLocked(victim, control.Landing{Kind: control.LandingPreempt})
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
