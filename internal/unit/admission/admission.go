// Package admission restricts persistent reservations on a cluster's units
// (safety rule 3a). It is a pure state machine around package reservation.
//
// Plain SPC-4 lets any nexus register any key, so a host that was preempted, or
// that paused before it registered, can return and write. Here a host key moves
// one way only: unknown, then live or dormant, then retired. Only the initiator that a
// live key was admitted for can register it, and only the newest leader can
// reserve, release, clear or preempt. Because retirement is final, a delayed or
// repeated message from a leader can never revive a key.
//
// A key is dormant while its host does not use the unit. It cannot register until
// the leader admits it, and a preempt retires it like any other.
package admission

import (
	"errors"
	"fmt"
	"maps"
	"slices"

	"github.com/fencefs/fencefs/internal/base"
	"github.com/fencefs/fencefs/internal/mutation"
	"github.com/fencefs/fencefs/internal/scsi"
	"github.com/fencefs/fencefs/internal/scsi/reservation"
)

// These limits keep one host, however many keys it has, from using up the
// registrations that other hosts need.
const (
	maxNexusCountPerKey       = 64
	maxNexusCountPerInitiator = 2048
)

// ErrStaleTerm reports a message from a leader that has been superseded.
var ErrStaleTerm = errors.New("stale leader term")

// Grant admits a host key for one authenticated initiator.
type Grant struct {
	Key           base.Key `json:"key"`
	InitiatorName string   `json:"initiator_name"`
	// IsStock marks a stock client, whose writes are treated as FUA and
	// accepted only inside its admitted block ranges (safety rule 14).
	IsStock bool `json:"is_stock,omitempty"`
}

// State is the admission and reservation state of a unit. The zero State
// admits nothing. Callers read its fields and change them only through methods.
type State struct {
	Reservations reservation.State `json:"reservations"`
	// Term is the newest leader term seen.
	Term base.Term `json:"term"`
	// Live holds the host keys that may be registered.
	Live map[base.Key]Grant `json:"live"`
	// Dormant holds the sorted keys up to Watermark that may still be admitted. It is empty before cluster version 8.
	Dormant []base.Key `json:"dormant,omitempty"`
	// Every other key up to Watermark is retired.
	Watermark base.Key `json:"watermark"`
	// Retired holds the retired keys above Watermark.
	Retired []base.Key `json:"retired"`
}

// Clone returns an independent copy of s.
func (s *State) Clone() State {
	return State{s.Reservations.Clone(), s.Term, maps.Clone(s.Live), slices.Clone(s.Dormant), s.Watermark, slices.Clone(s.Retired)}
}

// GetHighestKey returns the highest host key that is live or retired.
func (s *State) GetHighestKey() base.Key {
	return slices.Max(slices.AppendSeq(append([]base.Key{s.Watermark}, s.Retired...), maps.Keys(s.Live)))
}

// ObserveTerm records the term of a leader's message, or refuses the message with ErrStaleTerm.
func (s *State) ObserveTerm(term base.Term) error {
	if term < s.Term {
		return fmt.Errorf("%w: term %d is below term %d", ErrStaleTerm, term, s.Term)
	}
	s.Term = term
	return nil
}

// IsRetired reports whether a host key can never register.
func (s *State) IsRetired(key base.Key) bool {
	if key > s.Watermark {
		return slices.Contains(s.Retired, key)
	}
	_, isLive := s.Live[key]
	_, isDormant := slices.BinarySearch(s.Dormant, key)
	return !isLive && !isDormant
}

// Admit makes the keys of grants live, except those already retired.
func (s *State) Admit(grants []Grant) {
	if s.Live == nil {
		s.Live = make(map[base.Key]Grant)
	}
	for _, grant := range grants {
		if !s.IsRetired(grant.Key) {
			s.Live[grant.Key] = grant
			s.removeDormantKey(grant.Key)
		}
	}
}

// Reconcile admits grants, and retires and unregisters every key up to highestKey that is in
// neither grants nor the sorted otherKeys. Those of otherKeys that are not live become dormant.
func (s *State) Reconcile(grants []Grant, otherKeys []base.Key, highestKey base.Key) reservation.Effects {
	s.Admit(grants)
	if mutation.IsDisabled(mutation.RetirePreemptedKey) {
		return reservation.Effects{}
	}
	isGranted := make(map[base.Key]bool, len(grants))
	for _, grant := range grants {
		isGranted[grant.Key] = true
	}
	isDead := func(key base.Key) bool {
		_, isListed := slices.BinarySearch(otherKeys, key)
		return key <= highestKey && !isListed && !isGranted[key]
	}

	maps.DeleteFunc(s.Live, func(key base.Key, _ Grant) bool { return isDead(key) })
	s.Dormant = slices.DeleteFunc(s.Dormant, isDead)
	for _, key := range otherKeys {
		if _, isLive := s.Live[key]; !isLive && s.Watermark < key && key <= highestKey && !s.IsRetired(key) {
			s.Dormant = append(s.Dormant, key)
		}
	}
	s.Watermark = max(s.Watermark, highestKey)
	s.advanceWatermark()
	return s.Reservations.Revoke(func(r reservation.Registration) bool { return isDead(r.Key) })
}

// ReleaseKey makes a live key dormant, unless it is registered. A stock client may register again without asking the leader.
func (s *State) ReleaseKey(key base.Key) {
	if grant, isLive := s.Live[key]; !isLive || grant.IsStock || s.isRegistered(key) {
		return
	}
	delete(s.Live, key)
	if index, _ := slices.BinarySearch(s.Dormant, key); key <= s.Watermark {
		s.Dormant = slices.Insert(s.Dormant, index, key)
	}
}

func (s *State) isRegistered(key base.Key) bool {
	return slices.ContainsFunc(s.Reservations.Registrations, func(r reservation.Registration) bool { return r.Key == key })
}

func (s *State) removeDormantKey(key base.Key) {
	if index, isDormant := slices.BinarySearch(s.Dormant, key); isDormant {
		s.Dormant = slices.Delete(s.Dormant, index, index+1)
	}
}

// Apply runs a PERSISTENT RESERVE OUT command; isServer says whether its sender
// authenticated as a server. An error is a *scsi.StatusError. The leader's
// preempt of an unregistered key ends with RESERVATION CONFLICT as SPC-4
// requires, but still retires the key, so the caller stores s after an error too.
func (s *State) Apply(command reservation.Command, isServer bool) (reservation.Effects, error) {
	command.APTPL = true           // No host may turn persistence off.
	command.UsesReserve = isServer // A leader registers before it can preempt anything.
	switch command.Action {
	case scsi.Register, scsi.RegisterAndIgnoreExistingKey:
		if !s.mayRegister(command.Nexus, command.ActionKey, isServer) {
			return reservation.Effects{}, scsi.ErrReservationConflict
		}
	default:
		if command.Key != base.LeaderKey(s.Term) || command.Key != s.Reservations.GetKey(command.Nexus) {
			return reservation.Effects{}, scsi.ErrReservationConflict
		}
		if command.Action == scsi.Preempt || command.Action == scsi.PreemptAndAbort {
			s.retireKey(command.ActionKey)
		}
	}
	return s.Reservations.Apply(command)
}

// GetAccess returns what nexus may do. An unregistered nexus has no access even
// before the first leader has reserved the unit.
func (s *State) GetAccess(nexus reservation.Nexus) reservation.Access {
	if s.Reservations.GetKey(nexus) == 0 {
		return reservation.AccessNone
	}
	return s.Reservations.GetAccess(nexus)
}

func (s *State) mayRegister(nexus reservation.Nexus, key base.Key, isServer bool) bool {
	if term, isLeaderKey := key.LeaderTerm(); isLeaderKey {
		return isServer && term == s.Term
	}
	keyNexusCount, initiatorNexusCount := 0, 0
	for _, other := range s.Reservations.Registrations {
		if other.Nexus == nexus || other.Nexus.InitiatorName != nexus.InitiatorName {
			continue
		}
		if initiatorNexusCount++; other.Key == key {
			keyNexusCount++
		}
	}
	grant, isLive := s.Live[key]
	return key == 0 || isLive && grant.InitiatorName == nexus.InitiatorName &&
		keyNexusCount < maxNexusCountPerKey && initiatorNexusCount < maxNexusCountPerInitiator
}

func (s *State) retireKey(key base.Key) {
	if _, isLeaderKey := key.LeaderTerm(); isLeaderKey || mutation.IsDisabled(mutation.RetirePreemptedKey) {
		return // The key of an older leader is retired by Term.
	}
	if mutation.IsDisabled(mutation.RetireUnregisteredKey) && !s.isRegistered(key) {
		return
	}
	delete(s.Live, key)
	s.removeDormantKey(key)
	if key > s.Watermark && !slices.Contains(s.Retired, key) {
		s.Retired = append(s.Retired, key)
	}
	s.advanceWatermark()
}

// advanceWatermark passes the keys that are live or retired, so that Retired stays short.
func (s *State) advanceWatermark() {
	for {
		if _, isLive := s.Live[s.Watermark+1]; !isLive && !slices.Contains(s.Retired, s.Watermark+1) {
			break
		}
		s.Watermark++
	}
	s.Retired = slices.DeleteFunc(s.Retired, func(key base.Key) bool { return key <= s.Watermark })
}
