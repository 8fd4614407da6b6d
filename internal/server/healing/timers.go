package healing

import (
	"time"

	"github.com/fencefs/fencefs/internal/base"
	"github.com/fencefs/fencefs/internal/metadata"
	"github.com/fencefs/fencefs/internal/unit/control"
)

// maxProbationDoublings bounds a probation to about a week at the default timeout.
const maxProbationDoublings = 10

// stallTimer times one secondary while it is out of sync.
type stallTimer struct {
	secondaryName string
	hasBaseline   bool // For resyncOffset and copiedBytes.
	resyncOffset  base.DeviceOffset
	copiedBytes   uint64
	flushCount    uint64
	// stallDuration is the time since the last progress. silentDuration also sums the
	// earlier silences, so that a replica that flaps and never finishes is replaced too.
	stallDuration, silentDuration time.Duration
}

// newStallTimer continues the record of the unit's epoch, if there is one. Leaving the in-sync set, and each replacement, begins an epoch.
func newStallTimer(unit unitView, records []metadata.Stall) *stallTimer {
	t := &stallTimer{secondaryName: unit.getSecondaryName()}
	for _, record := range records {
		if record.Unit == unit.ID && record.Epoch == unit.Mirror.Epoch {
			t.stallDuration, t.silentDuration = record.Duration, record.SilentDuration
		}
	}
	return t
}

// getRecord returns a value that changes about once a second, and no more after the timeout.
func (t *stallTimer) getRecord(unit unitView, timeout time.Duration) metadata.Stall {
	round := func(duration time.Duration) time.Duration { return min(duration, timeout).Truncate(time.Second) }
	return metadata.Stall{Unit: unit.ID, Epoch: unit.Mirror.Epoch, Duration: round(t.stallDuration), SilentDuration: round(t.silentDuration)}
}

// advance adds elapsed, and reports whether the secondary is overdue. primary serves. secondary is nil if it is silent or cannot catch up.
func (t *stallTimer) advance(elapsed, timeout time.Duration, primary, secondary *control.Status) (isOverdue bool) {
	mirror := primary.Mirror
	hasProgress := t.hasBaseline && (mirror.ResyncOffset > t.resyncOffset || mirror.CopiedBytes > t.copiedBytes)
	t.hasBaseline, t.resyncOffset, t.copiedBytes = true, mirror.ResyncOffset, mirror.CopiedBytes
	t.stallDuration += elapsed
	if secondary == nil {
		t.silentDuration += elapsed
		return max(t.stallDuration, t.silentDuration) >= timeout
	}
	// Each flush of a disk that has recovered shortens its probation.
	if flushCount := secondary.Mirror.DiskFlushes.Count; flushCount != t.flushCount {
		hasProgress, t.flushCount = hasProgress || mirror.IsPeerExcluded && t.flushCount != 0, flushCount
	}
	if hasProgress {
		t.stallDuration = 0
	}
	return t.stallDuration >= timeout
}

// probation keeps a disk that has lost a replica from receiving one. Its length doubles
// with each such loss, so the data that is copied to a disk that keeps failing is bounded. A new leader forgets it.
type probation struct {
	lossCount int
	remaining time.Duration
}

// recordLoss counts the replicas that one outage costs the disk as one loss.
func (p *probation) recordLoss(timeout time.Duration) {
	if p.remaining == 0 {
		p.lossCount++
	}
	p.restart(timeout)
}

func (p *probation) restart(timeout time.Duration) {
	p.remaining = timeout << min(p.lossCount-1, maxProbationDoublings)
}

// advance counts only an unbroken time in which the disk answers.
func (p *probation) advance(elapsed, timeout time.Duration, isAnswering bool) {
	if isAnswering {
		p.remaining = max(0, p.remaining-elapsed)
	} else if p.remaining > 0 {
		p.restart(timeout)
	}
}
