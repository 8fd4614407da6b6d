package config

import "time"

// The values of Healing.FailureDomain.
const (
	FailureDomainMachine = "machine"
	FailureDomainRack    = "rack"
)

// DefaultHealingTimeout exceeds the reboot of a machine.
const DefaultHealingTimeout = 10 * time.Minute

// minHealingTimeout exceeds the time that a replica takes to begin its resynchronization.
const minHealingTimeout = 2 * time.Second

// Machine describes a storage machine to the servers.
type Machine struct {
	Name string `toml:"name" json:"name"`
	Rack string `toml:"rack,omitempty" json:"rack,omitempty"`
	// Slots lists all of its unit processes, also those that are replicas of a configured unit.
	Slots []Slot `toml:"slot" json:"slots"`
}

// Slot is a unit process that the leader may assign to any unit.
type Slot struct {
	UnitReplica
	// Disk is the mount point of its file system. Slots of one machine with the same value share a disk.
	Disk string `toml:"disk" json:"disk"`
	// Size is that of the largest unit that it may hold.
	Size Size `toml:"size" json:"size"`
}

// Healing holds the settings of the automatic replacement of replicas. The zero value selects the defaults.
type Healing struct {
	// Timeout is how long a replica may be out of sync without progress. 0 disables the replacement, and nil selects DefaultHealingTimeout.
	Timeout *Duration `toml:"timeout,omitempty" json:"timeout,omitempty"`
	// FailureDomain is what the replicas of a unit must not share. Empty selects FailureDomainMachine.
	FailureDomain string `toml:"failure_domain,omitempty" json:"failure_domain,omitempty"`
	// EvictsWithoutSlot lets a very slow replica leave the in-sync set although no slot can replace it.
	EvictsWithoutSlot bool `toml:"evict_without_slot,omitempty" json:"evict_without_slot,omitempty"`
}

// GetTimeout returns Timeout or its default.
func (h Healing) GetTimeout() time.Duration {
	if h.Timeout == nil {
		return DefaultHealingTimeout
	}
	return h.Timeout.Duration
}

// Validate implements File.
func (h Healing) Validate(v *Validator) {
	v.Require(h.GetTimeout() == 0 || h.GetTimeout() >= minHealingTimeout,
		`healing.timeout = %v is too short; use at least %v, or "0" to disable healing`, h.GetTimeout(), minHealingTimeout)
	v.Require(h.FailureDomain == "" || h.FailureDomain == FailureDomainMachine || h.FailureDomain == FailureDomainRack,
		"healing.failure_domain = %q is invalid; use %q or %q", h.FailureDomain, FailureDomainMachine, FailureDomainRack)
}

// Validate implements File.
func (m Machine) Validate(v *Validator) {
	v.CheckName("machine.name", m.Name)
	for _, slot := range m.Slots {
		slot.Validate(v)
		v.Require(slot.Disk != "", "slot %q has no disk; set it to the mount point of the slot's file system", slot.Name)
		v.CheckUnitSize("machine.slot.size", slot.Size)
	}
}
