package metadata

import (
	"cmp"
	"fmt"
	"slices"

	"github.com/fencefs/fencefs/internal/base"
)

// MaxRebalanceStepCount bounds the size of a Rebalance, and so the cost of its commands.
const MaxRebalanceStepCount = 4096

// RebalanceStep relocates File to Unit, or makes the replica called Primary the primary of Unit.
type RebalanceStep struct {
	Unit    base.UnitID
	File    base.FileID
	Primary string
}

// Rebalance is the latest plan of `unit rebalance`. It only directs the leader's work, and permits nothing.
type Rebalance struct {
	// Steps are those that remain, in their order.
	Steps []RebalanceStep
	// AbandonedCount steps have ended unfinished, the first of them for AbandonmentCause.
	AbandonedCount   uint32
	AbandonmentCause string
}

// GetRebalance returns the running or the latest rebalance.
func (s *State) GetRebalance() Rebalance { return s.last.Rebalance }

// StartRebalance does nothing while an earlier one has steps.
type StartRebalance struct {
	Steps []RebalanceStep
}

func (c StartRebalance) apply(s *State) (Rebalance, error) {
	if len(c.Steps) > MaxRebalanceStepCount {
		return Rebalance{}, fmt.Errorf("%w: a rebalance has %d steps, and at most %d are allowed", ErrLimit, len(c.Steps), MaxRebalanceStepCount)
	}
	if len(s.last.Rebalance.Steps) == 0 {
		s.last.Rebalance = Rebalance{Steps: c.Steps}
		s.logRebalanceEvent(len(c.Steps) > 0, fmt.Sprintf("rebalance of %d steps started", len(c.Steps)))
	}
	return s.last.Rebalance, nil
}

// EndRebalanceStep removes Step if it remains, or every step if Step is zero. What has moved stays.
type EndRebalanceStep struct {
	Step RebalanceStep
	// AbandonmentCause is empty if the step is complete.
	AbandonmentCause string
}

func (c EndRebalanceStep) apply(s *State) (None, error) {
	rebalance := &s.last.Rebalance
	remaining := slices.DeleteFunc(slices.Clone(rebalance.Steps), func(step RebalanceStep) bool { return step == c.Step || c.Step == RebalanceStep{} })
	endedCount := len(rebalance.Steps) - len(remaining)
	if endedCount > 0 && c.AbandonmentCause != "" {
		rebalance.AbandonedCount += uint32(endedCount)
		rebalance.AbandonmentCause = cmp.Or(rebalance.AbandonmentCause, c.AbandonmentCause)
	}
	if rebalance.Steps = remaining; len(remaining) == 0 {
		rebalance.Steps = nil
		s.logRebalanceEvent(endedCount > 0, fmt.Sprintf("rebalance ended with %d abandoned steps", rebalance.AbandonedCount))
	}
	return None{}, nil
}

func (s *State) logRebalanceEvent(hasChanged bool, cause string) {
	if hasChanged {
		s.logEvent(Event{Kind: EventHealing, Subject: "cluster", Cause: cause, Detail: s.last.Rebalance.AbandonmentCause})
	}
}

// SumLiveBytes returns the extents and pools on each unit, without those that await their release. poolBytes has the pool of each layer.
func (s *State) SumLiveBytes(poolBytes map[LayerID]uint64) map[base.UnitID]uint64 {
	sums := map[base.UnitID]uint64{}
	for row := range s.usage.All() {
		if _, isDeleted := s.deletedFiles.Get(row.Group); !isDeleted {
			sums[row.Key] += row.Value
		}
	}
	for id, byteCount := range poolBytes {
		units := s.GetLayer(id).ListUnits()
		for _, unit := range units {
			sums[unit] += byteCount / uint64(len(units))
		}
	}
	return sums
}

// SupportsLayers reports whether u can store snapshots and clones.
func (u Unit) SupportsLayers() bool { return u.checkSupportsLayers() == nil }
