package reservation

import (
	"slices"

	"github.com/fencefs/fencefs/internal/base"
	"github.com/fencefs/fencefs/internal/scsi"
)

// Command is a decoded PERSISTENT RESERVE OUT.
type Command struct {
	Nexus     Nexus // The sender.
	Action    scsi.ReserveOutAction
	Type      scsi.ReservationType
	Key       base.Key // The sender's current key.
	ActionKey base.Key // The key to register or to preempt.
	APTPL     bool
	// UsesReserve lets a registration exceed MaxRegistrationCount.
	UsesReserve bool
}

// Attention is a unit attention condition to establish for one nexus.
type Attention struct {
	Nexus Nexus
	Sense scsi.Sense
}

// Effects lists what the caller must do before it reports that a command succeeded.
type Effects struct {
	// Removed holds the registrations that ended. Their running commands must be drained.
	Removed []Registration
	// Attentions holds the unit attention conditions to establish.
	Attentions []Attention
}

// Apply runs command. An error is a *scsi.StatusError and leaves s unchanged.
func (s *State) Apply(command Command) (Effects, error) {
	if command.Action > scsi.RegisterAndIgnoreExistingKey {
		return Effects{}, scsi.SenseInvalidFieldInCDB.Err()
	}
	key := s.GetKey(command.Nexus)
	if command.Action != scsi.RegisterAndIgnoreExistingKey &&
		(key != command.Key || key == 0 && command.Action != scsi.Register) {
		return Effects{}, scsi.ErrReservationConflict
	}

	var effects Effects
	var err error
	switch command.Action {
	case scsi.Reserve:
		return effects, s.reserve(command)
	case scsi.Release:
		return s.release(command)
	case scsi.Clear:
		effects = s.clear(command.Nexus)
	case scsi.Preempt, scsi.PreemptAndAbort:
		effects, err = s.preempt(command)
	default:
		effects, err = s.register(command)
	}
	if err == nil {
		s.Generation++
	}
	return effects, err
}

// Revoke removes the registrations that match, as a preempt by an outside authority would.
func (s *State) Revoke(matches func(Registration) bool) Effects {
	effects := s.removeRegistrations(matches)
	for _, removed := range effects.Removed {
		effects.Attentions = append(effects.Attentions, Attention{removed.Nexus, scsi.SenseRegistrationsPreempted})
	}
	return effects
}

// register implements SPC-4 §5.13.7.
func (s *State) register(command Command) (effects Effects, err error) {
	index := s.findNexus(command.Nexus)
	switch {
	case command.ActionKey == 0 && index < 0:
		return effects, nil // PRgeneration still advances (SPC-4 §6.15.2).
	case command.ActionKey == 0:
		effects = s.removeRegistrations(func(r Registration) bool { return r.Nexus == command.Nexus })
	case index >= 0:
		s.Registrations[index].Key = command.ActionKey
	case len(s.Registrations) >= MaxRegistrationCount && !command.UsesReserve, len(s.Registrations) >= MaxRegistrationCount+reserveRegistrationCount:
		return effects, scsi.SenseInsufficientRegistrationResources.Err()
	default:
		s.Registrations = append(s.Registrations, Registration{command.Nexus, command.ActionKey})
	}
	s.IsPersistent = command.APTPL
	return effects, nil
}

// reserve implements SPC-4 §5.13.9.
func (s *State) reserve(command Command) error {
	switch {
	case !command.Type.IsValid():
		return scsi.SenseInvalidFieldInCDB.Err()
	case s.Type == 0:
		s.Type, s.Holder = command.Type, command.Nexus
	case s.Type != command.Type || !s.IsHolder(command.Nexus):
		return scsi.ErrReservationConflict
	}
	return nil
}

// release implements SPC-4 §5.13.11.2.2.
func (s *State) release(command Command) (Effects, error) {
	if !s.IsHolder(command.Nexus) {
		return Effects{}, nil
	}
	if command.Type != s.Type {
		return Effects{}, scsi.SenseInvalidRelease.Err()
	}
	return Effects{Attentions: s.endReservation(command.Nexus)}, nil
}

func (s *State) clear(sender Nexus) Effects {
	effects := Effects{s.Registrations, s.notifyRegistrants(sender, scsi.SenseReservationsPreempted)}
	s.Registrations, s.Type, s.Holder = nil, 0, Nexus{}
	return effects
}

// preempt implements SPC-4 §5.13.11.2.4 and §5.13.11.2.5.
func (s *State) preempt(command Command) (Effects, error) {
	if s.Type != 0 && command.ActionKey == s.GetHolderKey() {
		return s.preemptReservation(command)
	}
	if command.ActionKey == 0 {
		return Effects{}, scsi.SenseInvalidFieldInParameterList.Err()
	}
	if !s.HasKey(command.ActionKey) {
		return Effects{}, scsi.ErrReservationConflict
	}
	effects := s.Revoke(func(r Registration) bool { return r.Key == command.ActionKey })
	effects.Attentions = slices.DeleteFunc(effects.Attentions, func(a Attention) bool { return a.Nexus == command.Nexus })
	return effects, nil
}

// preemptReservation makes the sender the holder, with no unreserved moment in between.
func (s *State) preemptReservation(command Command) (Effects, error) {
	if !command.Type.IsValid() {
		return Effects{}, scsi.SenseInvalidFieldInCDB.Err()
	}
	previousType := s.Type
	s.Type, s.Holder = command.Type, command.Nexus
	effects := s.Revoke(func(r Registration) bool {
		return r.Nexus != command.Nexus && (command.ActionKey == 0 || r.Key == command.ActionKey)
	})
	if s.Type != previousType {
		effects.Attentions = append(effects.Attentions, s.notifyRegistrants(command.Nexus, scsi.SenseReservationsReleased)...)
	}
	return effects, nil
}

// removeRegistrations also ends a reservation that is left without a holder.
func (s *State) removeRegistrations(matches func(Registration) bool) (effects Effects) {
	for _, registration := range s.Registrations {
		if matches(registration) {
			effects.Removed = append(effects.Removed, registration)
		}
	}
	s.Registrations = slices.DeleteFunc(s.Registrations, matches)
	if len(s.Registrations) == 0 || !s.isHeldByAllRegistrants() && s.GetHolderKey() == 0 {
		effects.Attentions = s.endReservation(s.Holder)
	}
	return effects
}

func (s *State) endReservation(sender Nexus) (attentions []Attention) {
	if s.admitsRegistrants() {
		attentions = s.notifyRegistrants(sender, scsi.SenseReservationsReleased)
	}
	s.Type, s.Holder = 0, Nexus{}
	return attentions
}

func (s *State) notifyRegistrants(sender Nexus, sense scsi.Sense) (attentions []Attention) {
	for _, registration := range s.Registrations {
		if registration.Nexus != sender {
			attentions = append(attentions, Attention{registration.Nexus, sense})
		}
	}
	return attentions
}
