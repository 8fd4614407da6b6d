package metadata

import (
	"time"

	"github.com/fencefs/fencefs/internal/base"
)

// Stall is the healing timer of a unit that lacks a current copy. A new leader continues it if the unit still has Epoch.
type Stall struct {
	Unit  base.UnitID
	Epoch base.Epoch
	// Duration is the time without progress, and SilentDuration the sum of the secondary's silences.
	Duration, SilentDuration time.Duration
}

// ListStalls returns the timers of the latest RecordStalls.
func (s *State) ListStalls() []Stall { return s.last.Stalls }

// RecordStalls replaces all timers.
type RecordStalls struct {
	Stalls []Stall
}

func (c RecordStalls) apply(s *State) (None, error) {
	s.last.Stalls = c.Stalls
	return None{}, nil
}
