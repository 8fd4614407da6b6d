// Package reservation is the persistent reservation model of SPC-4 §5.13 as a
// pure state machine. It returns the effects of a command; the caller drains
// I/O, stores the state and reports unit attentions.
package reservation

import (
	"fmt"
	"slices"

	"github.com/fencefs/fencefs/internal/base"
	"github.com/fencefs/fencefs/internal/scsi"
)

const (
	// MaxRegistrationCount bounds the registrations of one logical unit.
	MaxRegistrationCount = 8000
	// reserveRegistrationCount more are left for Command.UsesReserve. All their keys fit the largest allocation length of READ KEYS.
	reserveRegistrationCount = 128
)

// Nexus identifies an I_T nexus. A unit has one target port, so the initiator
// port suffices (RFC 7143 §4.4.2).
type Nexus struct {
	InitiatorName string  `json:"initiator_name"`
	ISID          [6]byte `json:"isid"`
}

// String returns the SCSI initiator port name.
func (n Nexus) String() string { return fmt.Sprintf("%s,i,0x%x", n.InitiatorName, n.ISID) }

// Registration binds a key to a nexus. Several nexuses may share a key.
type Registration struct {
	Nexus Nexus    `json:"nexus"`
	Key   base.Key `json:"key"`
}

// State is the reservation state of a logical unit. The zero State has no
// registration. Callers read its fields and change them only through methods.
type State struct {
	// Registrations has at most one entry per nexus, oldest first.
	Registrations []Registration `json:"registrations"`
	// Type is 0 without a reservation.
	Type scsi.ReservationType `json:"type"`
	// Holder is registered if Type is neither 0 nor an all-registrants type.
	Holder Nexus `json:"holder"`
	// IsPersistent is the APTPL bit of the latest registration.
	IsPersistent bool `json:"is_persistent"`
	// Generation is PRgeneration, which restarts at 0 on power-on.
	Generation uint32 `json:"-"`
}

// Access is the class of commands that a nexus may run. Each class includes the lower ones.
type Access uint8

const (
	// AccessNone permits only the commands that ignore reservations, such as INQUIRY.
	AccessNone Access = iota
	// AccessRead permits the commands that leave the medium unchanged.
	AccessRead
	// AccessWrite permits every command.
	AccessWrite
)

// Clone returns an independent copy of s.
func (s *State) Clone() State {
	clone := *s
	clone.Registrations = slices.Clone(s.Registrations)
	return clone
}

// GetKey returns the key that nexus has registered, or 0.
func (s *State) GetKey(nexus Nexus) base.Key {
	if index := s.findNexus(nexus); index >= 0 {
		return s.Registrations[index].Key
	}
	return 0
}

// HasKey reports whether any nexus has registered key.
func (s *State) HasKey(key base.Key) bool {
	return slices.ContainsFunc(s.Registrations, func(r Registration) bool { return r.Key == key })
}

// ListKeys returns the result of READ KEYS.
func (s *State) ListKeys() []base.Key {
	keys := make([]base.Key, len(s.Registrations))
	for index, registration := range s.Registrations {
		keys[index] = registration.Key
	}
	return keys
}

// GetHolderKey returns the key that READ RESERVATION reports: 0 unless the reservation has a single holder.
func (s *State) GetHolderKey() base.Key {
	if s.Type == 0 || s.isHeldByAllRegistrants() {
		return 0
	}
	return s.GetKey(s.Holder)
}

// IsHolder reports whether the registered nexus holds the reservation.
func (s *State) IsHolder(nexus Nexus) bool {
	return s.isHeldByAllRegistrants() || s.Type != 0 && s.Holder == nexus
}

// GetAccess returns what the reservation permits nexus (SPC-4 table 65).
func (s *State) GetAccess(nexus Nexus) Access {
	if s.Type == 0 || s.GetKey(nexus) != 0 && (s.admitsRegistrants() || s.Holder == nexus) {
		return AccessWrite
	}
	switch s.Type {
	case scsi.WriteExclusive, scsi.WriteExclusiveRegistrantsOnly, scsi.WriteExclusiveAllRegistrants:
		return AccessRead
	}
	return AccessNone
}

func (s *State) findNexus(nexus Nexus) int {
	return slices.IndexFunc(s.Registrations, func(r Registration) bool { return r.Nexus == nexus })
}

func (s *State) admitsRegistrants() bool { return s.Type >= scsi.WriteExclusiveRegistrantsOnly }

func (s *State) isHeldByAllRegistrants() bool { return s.Type >= scsi.WriteExclusiveAllRegistrants }
