package metadata

import (
	"fmt"
	"slices"

	"github.com/fencefs/fencefs/internal/base"
)

// ConversionMode says how the leader moves a unit to the ring engine.
type ConversionMode uint8

const (
	// ConversionNone is a unit that is not being converted.
	ConversionNone ConversionMode = iota
	// ConversionDrained moves the unit's files away first, and ends that drain afterwards.
	ConversionDrained
	// ConversionInPlace rebuilds each replica of a pair from the other, so the files have one copy meanwhile.
	ConversionInPlace
)

func (mode ConversionMode) String() string { return [...]string{"none", "drained", "in-place"}[mode] }

// ConvertUnit starts the conversion of Unit unless one is running, or with ConversionNone ends it.
// ConversionDrained fails with ErrNoSpace unless the other units can hold the files with as many copies.
type ConvertUnit struct {
	Unit base.UnitID
	Mode ConversionMode
}

func (c ConvertUnit) apply(s *State) (Unit, error) {
	unit, err := s.GetUnit(c.Unit)
	switch {
	case err != nil || (unit.Conversion == ConversionNone) == (c.Mode == ConversionNone):
		return unit, err
	case c.Mode == ConversionNone && unit.Conversion == ConversionDrained:
		_, err = DrainUnit{Unit: c.Unit}.apply(s)
	case c.Mode == ConversionNone:
	case c.Mode > ConversionInPlace || unit.ThirdParty:
		err = fmt.Errorf("%w: unit %q is a third-party target, or mode %d is unknown", ErrInvalid, unit.Name, c.Mode)
	case unit.Draining:
		err = fmt.Errorf("%w: unit %q is being drained; remove it, or cancel the drain first", ErrInvalid, unit.Name)
	case c.Mode == ConversionDrained:
		err = s.drainForConversion(unit)
	case len(unit.Replicas) < 2:
		err = fmt.Errorf("%w: unit %q has no mirror, so it must be drained; add a unit for its data, or a replica", ErrInvalid, unit.Name)
	}
	if err != nil {
		return unit, err
	}
	return s.updateUnit(c.Unit, func(unit *Unit) error {
		unit.Conversion = c.Mode
		s.logEvent(Event{Kind: EventUnit, Subject: unit.Name, Cause: "conversion set to " + c.Mode.String()})
		return nil
	})
}

func (s *State) drainForConversion(unit Unit) error {
	if _, err := (DrainUnit{Unit: unit.ID, Draining: true}).apply(s); err != nil || s.IsUnitEmpty(unit) {
		return err
	}
	// A drain may select any of the destinations.
	destinations := s.listAllocatableUnits()
	if len(destinations) == 0 || slices.ContainsFunc(destinations, func(other Unit) bool { return len(other.Replicas) < len(unit.Replicas) }) {
		return fmt.Errorf("%w: the other units cannot keep %d copies of the files of unit %q", ErrNoSpace, len(unit.Replicas), unit.Name)
	}
	return nil
}

// IsUnitEmpty reports whether no file has its home, any storage or a layer on unit.
func (s *State) IsUnitEmpty(unit Unit) bool {
	return unit.HomeFileCount == 0 && s.GetUnitSpace(unit.ID).Allocated == 0 && !s.HasLayers(unit.ID)
}
