// Package admission restricts persistent reservations on a cluster's units
// (safety rule 3a). It is a pure state machine around package reservation.
//
// Plain SPC-4 lets any nexus register any key, so a host that was preempted, or
// that paused before it registered, can return and write. Here a host key moves
// one way only: unknown, then live, then retired. Only the initiator that a
// live key was admitted for can register it, and only the newest leader can
// reserve, release, clear or preempt. Because retirement is final, a delayed or
// repeated message from a leader can never revive a key.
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
	// Every key up to Watermark that is not in Live is retired.
	Watermark base.Key `json:"watermark"`
	// Retired holds the retired keys above Watermark.
	Retired []base.Key `json:"retired"`
}

// Clone returns an independent copy of s.
func (s *State) Clone() State {
	return State{s.Reservations.Clone(), s.Term, maps.Clone(s.Live), s.Watermark, slices.Clone(s.Retired)}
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

// Admit makes the keys of grants live, except those already retired.
func (s *State) Admit(grants []Grant) {
	if s.Live == nil {
		s.Live = make(map[base.Key]Grant)
	}
	for _, grant := range grants {
		if grant.Key > s.Watermark && !slices.Contains(s.Retired, grant.Key) {
			s.Live[grant.Key] = grant
		}
	}
}

// Reconcile admits grants, which lists every live key up to highestKey, and
// retires and unregisters all other keys up to highestKey.
func (s *State) Reconcile(grants []Grant, highestKey base.Key) reservation.Effects {
	s.Admit(grants)
	if mutation.IsDisabled(mutation.RetirePreemptedKey) {
		return reservation.Effects{}
	}
	isListed := make(map[base.Key]bool, len(grants))
	for _, grant := range grants {
		isListed[grant.Key] = true
	}
	isRetired := func(key base.Key) bool { return key <= highestKey && !isListed[key] }

	maps.DeleteFunc(s.Live, func(key base.Key, _ Grant) bool { return isRetired(key) })
	s.Watermark = max(s.Watermark, highestKey)
	s.advanceWatermark()
	return s.Reservations.Revoke(func(r reservation.Registration) bool { return isRetired(r.Key) })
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
	delete(s.Live, key)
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
