package mirror

import "time"

const (
	minProbation = time.Second
	maxProbation = 64 * time.Second
	// probationResetInterval is the time without a removal after which earlier removals no longer count.
	probationResetInterval = 5 * time.Minute
)

// probation is the back-off of a secondary that keeps leaving the in-sync set. Each silent
// failure of a member stalls the hosts, so its stream must first hold for a doubling time.
type probation struct {
	processID   uint64 // Of the secondary. A restart is a remedy, so it ends the back-off.
	duration    time.Duration
	removalTime time.Time
}

// recordRemoval returns the probation after the secondary has stopped being a member at now.
func (p probation) recordRemoval(now time.Time) probation {
	if now.Sub(p.removalTime) > probationResetInterval {
		p.duration = 0
	}
	return probation{p.processID, min(max(minProbation, 2*p.duration), maxProbation), now}
}

// recordProcess returns the probation after a stream has reached the process processID.
func (p probation) recordProcess(processID uint64) probation {
	if processID != p.processID {
		return probation{processID: processID}
	}
	return p
}
