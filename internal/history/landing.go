package history

import (
	"time"

	"github.com/fencefs/fencefs/internal/base"
)

// Landing is an entry of a unit's own record: a command that changed the
// medium under Key, or the completion of a preempt of Key.
type Landing struct {
	Time      time.Time
	Key       base.Key
	IsPreempt bool
	// DataPrefix is the start of the written data, if there is any.
	DataPrefix []byte
}

// UnitRecord is what one unit replica recorded, in order, over all its restarts.
// It must include each write that follows another key's on the same blocks, and
// the first write under a key after each of its preempts.
type UnitRecord struct {
	Name     string
	Unit     string // The logical unit, which the replicas of a pair share.
	Landings []Landing
	// HadFault means that the record may have a gap, or that a fence may not have waited for the unit.
	HadFault bool
	// MayHaveBeenDeposed means that the replica may have run commands after its
	// mirror was promoted. Those are not writes to the logical unit: a
	// resynchronization must undo them, which the clients' reads then check.
	MayHaveBeenDeposed bool
}

// Takeover is a change of writer during all of which the old one could not return its layout.
type Takeover struct {
	Image              ImageID
	OldEpoch, NewEpoch Epoch
}

type attachmentID struct {
	image ImageID
	epoch Epoch
}

// landingIndex summarizes the records of all units.
type landingIndex struct {
	firstWrites  map[attachmentID]Landing
	lastDirect   map[attachmentID]Landing          // The last write under a host's key.
	preemptTimes map[string]map[base.Key]time.Time // The first of each key, by logical unit.
}

// CheckLandings adds to r the outcome of the units' own records: nothing lands
// under a preempted key, no attachment's write lands after a later attachment's,
// and each takeover preempts the old key on every unit before its first write.
// The last check compares times, so the units must share a clock.
func (r *Report) CheckLandings(units []UnitRecord, takeovers []Takeover) {
	index := landingIndex{map[attachmentID]Landing{}, map[attachmentID]Landing{}, map[string]map[base.Key]time.Time{}}
	for _, unit := range units {
		r.checkUnitRecord(unit, index)
	}
	for _, unit := range units {
		if unit.HadFault {
			delete(index.preemptTimes, unit.Unit)
		}
	}
	for _, takeover := range takeovers {
		r.checkTakeover(takeover, index)
	}
}

func (r *Report) checkUnitRecord(unit UnitRecord, index landingIndex) {
	preemptTimes := map[base.Key]time.Time{}
	newestWriters := map[ImageID]Epoch{}
	for _, landing := range unit.Landings {
		r.LandingCount++
		preemptTime, isPreempted := preemptTimes[landing.Key]
		if landing.IsPreempt && !isPreempted {
			preemptTimes[landing.Key] = landing.Time
		}
		if !landing.IsPreempt && isPreempted {
			r.addViolation(Fencing, "%s: a write landed under key %v %v after its preempt", unit.Name, landing.Key, landing.Time.Sub(preemptTime))
		}
		id, ok := parseIdentity(landing.DataPrefix)
		if !ok {
			continue
		}
		if newest := newestWriters[id.image]; id.write.Epoch() < newest && !unit.MayHaveBeenDeposed {
			r.addViolation(SingleWriter, "%s: write %v of image %v landed under key %v after a write of attachment %d", unit.Name, id.write, id.image, landing.Key, newest)
		}
		newestWriters[id.image] = max(newestWriters[id.image], id.write.Epoch())
		index.addWrite(attachmentID{id.image, id.write.Epoch()}, landing)
	}
	// Only the primary of a pair records a preempt.
	for key, mirrorTime := range index.preemptTimes[unit.Unit] {
		if ownTime, ok := preemptTimes[key]; !ok || mirrorTime.Before(ownTime) {
			preemptTimes[key] = mirrorTime
		}
	}
	index.preemptTimes[unit.Unit] = preemptTimes
}

func (index landingIndex) addWrite(writer attachmentID, landing Landing) {
	if first, ok := index.firstWrites[writer]; !ok || landing.Time.Before(first.Time) {
		index.firstWrites[writer] = landing
	}
	if _, isMediated := landing.Key.LeaderTerm(); !isMediated && landing.Time.After(index.lastDirect[writer].Time) {
		index.lastDirect[writer] = landing
	}
}

func (r *Report) checkTakeover(takeover Takeover, index landingIndex) {
	oldWrite, hasOldWrite := index.lastDirect[attachmentID{takeover.Image, takeover.OldEpoch}]
	newWrite, hasNewWrite := index.firstWrites[attachmentID{takeover.Image, takeover.NewEpoch}]
	if !hasOldWrite || !hasNewWrite || len(index.preemptTimes) == 0 {
		return
	}
	for unit, preemptTimes := range index.preemptTimes {
		if preemptTime, ok := preemptTimes[oldWrite.Key]; !ok || preemptTime.After(newWrite.Time) {
			r.addViolation(Fencing, "attachment %d wrote image %v before %s had preempted the old holder's key %v",
				takeover.NewEpoch, takeover.Image, unit, oldWrite.Key)
			return
		}
	}
	r.OrderedTakeoverCount++
}
