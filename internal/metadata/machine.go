package metadata

import (
	"fmt"
	"slices"
	"time"
)

// These return None only because Command requires a result.
var _ = []Command[None]{PutMachine{}, RemoveMachine{}, SetHealing{}, ChangeDisk{}, RecordStalls{}}

// Machine is a machine that has replica slots.
type Machine struct {
	Name string
	Rack string // Empty if the cluster declares no racks.
	// MaintenanceEnd is when the leader ends the machine's maintenance, or 0 without one.
	MaintenanceEnd Timestamp
}

// IsInMaintenance reports whether the machine is expected to stop.
func (m Machine) IsInMaintenance() bool { return m.MaintenanceEnd != 0 }

// Healing holds the settings of the automatic replacement of replicas.
type Healing struct {
	// Timeout is how long a replica may be out of sync without progress. 0 disables the replacement of such replicas.
	Timeout time.Duration
	// SeparatesRacks makes the rack the failure domain, instead of the machine.
	SeparatesRacks bool
	// EvictsWithoutSlot lets a very slow replica leave the in-sync set although no slot can replace it.
	EvictsWithoutSlot bool
	IsPaused          bool
}

// GetFailureDomain returns the name that machine shares with those that may fail together with it.
func (h Healing) GetFailureDomain(machine Machine) string {
	if h.SeparatesRacks && machine.Rack != "" {
		return "rack " + machine.Rack
	}
	return "machine " + machine.Name
}

// GetHealing returns the healing settings.
func (s *State) GetHealing() Healing { return s.last.Healing }

// ListMachines returns the machines, ordered by name.
func (s *State) ListMachines() []Machine { return s.machines.Values() }

// FindReplicaMachine returns the machine of a replica or slot, if it has been declared.
func (s *State) FindReplicaMachine(replicaName string) (Machine, bool) {
	slot, _ := s.replicaSlots.Get(replicaName)
	return s.machines.Get(slot.Machine)
}

// SetHealing replaces the healing settings.
type SetHealing struct {
	Healing Healing
}

func (c SetHealing) apply(s *State) (None, error) {
	if c.Healing.Timeout < 0 {
		return None{}, fmt.Errorf("%w: healing timeout %v is negative", ErrInvalid, c.Healing.Timeout)
	}
	if c.Healing.IsPaused != s.last.Healing.IsPaused {
		s.logEvent(Event{Kind: EventHealing, Subject: "cluster", Cause: map[bool]string{true: "paused", false: "resumed"}[c.Healing.IsPaused]})
	}
	s.last.Healing = c.Healing
	return None{}, nil
}

// PutMachine adds or updates a machine and Slots. It removes no slot, and keeps the addresses of an assigned one.
type PutMachine struct {
	Name, Rack string
	Slots      []SlotSpec
}

func (c PutMachine) apply(s *State) (None, error) {
	if err := CheckName(c.Name); err != nil {
		return None{}, err
	}
	machine, found := s.machines.Get(c.Name)
	machine.Name, machine.Rack = c.Name, c.Rack
	s.machines.Set(c.Name, machine)
	for _, spec := range c.Slots {
		slot, _ := s.replicaSlots.Get(spec.Name)
		slot.SlotSpec, slot.Machine = spec, c.Name
		for _, other := range s.replicaSlots.All() {
			if other.GetDiskName() == slot.GetDiskName() {
				slot.IsDiskFailed, slot.IsDiskMarked = other.IsDiskFailed, other.IsDiskMarked
			}
		}
		s.replicaSlots.Set(spec.Name, slot)
	}
	for _, unit := range s.units.Values() {
		if err := s.updateSlotsOf(unit); err != nil {
			return None{}, err
		}
	}
	if !found {
		s.logEvent(Event{Kind: EventHealing, Subject: c.Name, Cause: fmt.Sprintf("machine added with %d slots", len(c.Slots))})
	}
	return None{}, nil
}

// RemoveMachine forgets a machine that has no replica, and its slots.
type RemoveMachine struct {
	Name string
}

func (c RemoveMachine) apply(s *State) (None, error) {
	if _, found := s.machines.Get(c.Name); !found {
		return None{}, fmt.Errorf("machine %q: %w", c.Name, ErrNotFound)
	}
	for _, slot := range s.replicaSlots.Values() {
		unit, hasUnit := s.units.Get(slot.Unit)
		switch {
		case slot.Machine != c.Name:
		case slot.State == SlotAssigned:
			return None{}, fmt.Errorf("machine %q is %w: slot %s is a replica of unit %q; fail its disks first", c.Name, ErrInUse, slot.Name, unit.Name)
		case hasUnit && unit.IsDegraded():
			return None{}, fmt.Errorf("machine %q is %w: slot %s has an old copy of unit %q, which is not in sync yet", c.Name, ErrInUse, slot.Name, unit.Name)
		default:
			s.replicaSlots.Delete(slot.Name)
		}
	}
	s.machines.Delete(c.Name)
	s.logEvent(Event{Kind: EventHealing, Subject: c.Name, Cause: "machine removed"})
	return None{}, nil
}

// SetMaintenance begins or extends the maintenance of a machine, or ends it if End is 0.
// It refuses to begin one that would leave a unit without an in-sync copy outside maintenance.
type SetMaintenance struct {
	Machine string
	End     Timestamp
}

func (c SetMaintenance) apply(s *State) (Machine, error) {
	machine, found := s.machines.Get(c.Machine)
	if !found {
		return machine, fmt.Errorf("machine %q: %w", c.Machine, ErrNotFound)
	}
	wasInMaintenance := machine.IsInMaintenance()
	machine.MaintenanceEnd = c.End
	s.machines.Set(c.Machine, machine)
	if wasInMaintenance == machine.IsInMaintenance() {
		return machine, nil
	}
	if names := s.ListUnitsDependentOn(c.Machine); len(names) > 0 && machine.IsInMaintenance() {
		return machine, fmt.Errorf("machine %q is %w: units %q have no in-sync copy on another machine that is not in maintenance", c.Machine, ErrInUse, names)
	}
	s.logEvent(Event{Kind: EventHealing, Subject: c.Machine, Cause: map[bool]string{false: "maintenance began", true: "maintenance ended"}[wasInMaintenance]})
	return machine, nil
}

// ListUnitsDependentOn names the units that have an in-sync copy on a machine, and none on another one that is not in maintenance.
func (s *State) ListUnitsDependentOn(machineName string) (names []string) {
	for _, unit := range s.units.All() {
		var machines []Machine
		for _, replica := range unit.Replicas {
			if machine, _ := s.FindReplicaMachine(replica.Name); unit.IsInSync(replica) && !unit.ThirdParty {
				machines = append(machines, machine)
			}
		}
		if slices.ContainsFunc(machines, func(m Machine) bool { return m.Name == machineName }) &&
			!slices.ContainsFunc(machines, func(m Machine) bool { return m.Name != machineName && !m.IsInMaintenance() }) {
			names = append(names, unit.Name)
		}
	}
	return names
}
