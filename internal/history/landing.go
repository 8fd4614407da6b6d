package history

import (
	"time"

	"github.com/fencefs/fencefs/internal/base"
)

// LandingKind says what a Landing records.
type LandingKind int

const (
	// Change is a command that changed the medium under Key.
	Change LandingKind = iota
	// Preempt is the completion of a preempt of Key.
	Preempt
	// Promotion precedes the replica's first command as the primary of MirrorEpoch.
	Promotion
	// Resynchronization means that the replica's data has been replaced by that of its mirror.
	Resynchronization
)

// Landing is an entry of a unit replica's own record.
type Landing struct {
	Kind        LandingKind
	Time        time.Time
	Key         base.Key
	MirrorEpoch uint64
	// IsCopy means that a leader marked the Change as part of a relocation. It marks no write of a host.
	IsCopy bool
	// DataPrefix is the start of the written data, if there is any.
	DataPrefix []byte
}

// UnitRecord is what one unit replica recorded, in order, over all its restarts.
// It must include each write that follows a copy or a write of another key or
// attachment on the same blocks, and the first write under a key after each of its preempts.
type UnitRecord struct {
	Name     string
	Unit     string // The logical unit, which the replicas of a pair share.
	Landings []Landing
	// HadFault means that the record may have a gap, or that a fence may not have waited for the unit.
	HadFault bool
}

// Takeover is a change of writer during all of which the old one could not return its layout.
type Takeover struct {
	Image              ImageID
	OldEpoch, NewEpoch Epoch
}

// Relocation is a period in which the servers may copy the data of an image, whichever attachment wrote it.
type Relocation struct {
	Image              ImageID
	StartTime, EndTime time.Time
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
// The last two checks compare times, so the replicas must share a clock. Every
// pair must be in sync at the end of its records.
func (r *Report) CheckLandings(replicas []UnitRecord, takeovers []Takeover, relocations ...Relocation) {
	index := landingIndex{map[attachmentID]Landing{}, map[attachmentID]Landing{}, map[string]map[base.Key]time.Time{}}
	for _, replica := range replicas {
		r.checkPreempts(replica, index)
	}
	r.checkWriteOrder(replicas, relocations)
	for _, replica := range replicas {
		if replica.HadFault {
			delete(index.preemptTimes, replica.Unit)
		}
	}
	for _, takeover := range takeovers {
		r.checkTakeover(takeover, index)
	}
}

// checkPreempts also adds the record of replica to index.
func (r *Report) checkPreempts(replica UnitRecord, index landingIndex) {
	preemptTimes := map[base.Key]time.Time{}
	for _, landing := range replica.Landings {
		r.LandingCount++
		preemptTime, isPreempted := preemptTimes[landing.Key]
		if landing.Kind == Preempt && !isPreempted {
			preemptTimes[landing.Key] = landing.Time
		}
		if landing.Kind == Change && isPreempted {
			r.addViolation(Fencing, "%s: a write landed under key %v %v after its preempt", replica.Name, landing.Key, landing.Time.Sub(preemptTime))
		}
		if id, ok := parseIdentity(landing.DataPrefix); ok {
			index.addWrite(attachmentID{id.image, id.write.Epoch()}, landing)
		}
	}
	// Only the primary of a pair records a preempt.
	for key, mirrorTime := range index.preemptTimes[replica.Unit] {
		if ownTime, ok := preemptTimes[key]; !ok || mirrorTime.Before(ownTime) {
			preemptTimes[key] = mirrorTime
		}
	}
	index.preemptTimes[replica.Unit] = preemptTimes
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
