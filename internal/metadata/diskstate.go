package metadata

import (
	"cmp"

	"github.com/fencefs/fencefs/internal/base"
)

// DiskState is the worst condition among the disks of a unit's in-sync replicas.
type DiskState uint8

// A unit in DiskFull gets no new extents, and one in any state but DiskHealthy is the last choice for a new file.
const (
	DiskHealthy DiskState = iota
	DiskSlow
	DiskHung
	DiskFull
	// DiskUsingReserve replaces DiskFull while no other unit accepts allocations.
	DiskUsingReserve
)

// SetDiskState records a condition that no eviction could end, or its end.
type SetDiskState struct {
	Unit  base.UnitID
	State DiskState
	Cause string
}

func (c SetDiskState) apply(s *State) (Unit, error) {
	return s.updateUnit(c.Unit, func(unit *Unit) error {
		if unit.DiskState != c.State {
			s.logEvent(Event{Kind: EventUnit, Subject: unit.Name, Cause: cmp.Or(c.Cause, "its disks are healthy again")})
		}
		unit.DiskState = c.State
		return nil
	})
}
