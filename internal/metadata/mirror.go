package metadata

import (
	"fmt"
	"slices"

	"github.com/fencefs/fencefs/internal/base"
)

// Replica is one process that stores a unit.
type Replica struct {
	Name           string // The node name.
	Portal         string
	ControlAddress string
	MirrorAddress  string
}

// GetPrimary returns the replica that serves I/O.
func (u Unit) GetPrimary() Replica { return u.Replicas[u.Mirror.PrimaryIndex] }

// IsInSync reports whether replica is a member of the in-sync set.
func (u Unit) IsInSync(replica Replica) bool {
	return u.Mirror.IsInSync(slices.Index(u.Replicas, replica))
}

// IsDegraded reports whether the unit has fewer current copies than were declared.
func (u Unit) IsDegraded() bool {
	return u.IsMissingReplica || len(u.Replicas) > 1 && !u.Mirror.IsRedundant()
}

// FindPeer returns the other replica of a pair.
func (u Unit) FindPeer(replica Replica) (Replica, bool) {
	index := slices.IndexFunc(u.Replicas, func(other Replica) bool { return other != replica })
	if index < 0 {
		return Replica{}, false
	}
	return u.Replicas[index], true
}

// ListPortals returns the portals of the replicas, the primary's first.
func (u Unit) ListPortals() (portals []string) {
	for offset := range u.Replicas {
		portals = append(portals, u.Replicas[(u.Mirror.PrimaryIndex+offset)%len(u.Replicas)].Portal)
	}
	return portals
}

func (u *Unit) findReplica(name string) (int, error) {
	index := slices.IndexFunc(u.Replicas, func(replica Replica) bool { return replica.Name == name })
	if index < 0 {
		return 0, fmt.Errorf("replica %q of unit %q: %w", name, u.Name, ErrNotFound)
	}
	return index, nil
}

func (u *Unit) addReplica(replica Replica) error {
	if _, err := u.findReplica(replica.Name); err == nil {
		return fmt.Errorf("replica %q of unit %q: %w", replica.Name, u.Name, ErrExists)
	}
	if len(u.Replicas) == MaxReplicasPerUnit || u.ThirdParty && len(u.Replicas) > 0 {
		return fmt.Errorf("%w: unit %q cannot have more than %d replicas", ErrInvalid, u.Name, len(u.Replicas))
	}
	u.Replicas, u.IsMissingReplica = append(u.Replicas, replica), false
	return nil
}

// reconfigureUnit lets update modify a private copy of the replicas, and logs the outcome.
func (s *State) reconfigureUnit(id base.UnitID, cause string, update func(*Unit) error) (Unit, error) {
	unit, err := s.updateUnit(id, func(unit *Unit) error {
		unit.Replicas = slices.Clone(unit.Replicas)
		if unit.Mirror.IsRedundant() && s.GetClusterVersion() >= base.ClusterVersion8 { // It may have joined before that version.
			unit.recordPairing()
		}
		return update(unit)
	})
	if err == nil {
		err = s.updateSlotsOf(unit)
	}
	if err != nil {
		return unit, err
	}
	detail := fmt.Sprintf("epoch %d, primary %s, secondary in sync: %t", unit.Mirror.Epoch, unit.GetPrimary().Name, unit.Mirror.IsRedundant())
	s.logEvent(Event{Kind: EventMirror, Subject: unit.Name, Cause: cause, Detail: detail})
	return unit, nil
}

// AddReplica adds an out-of-sync mirror to a unit, in a new epoch.
type AddReplica struct {
	Unit    base.UnitID
	Replica Replica
}

func (c AddReplica) apply(s *State) (Unit, error) {
	return s.reconfigureUnit(c.Unit, "added replica "+c.Replica.Name, func(unit *Unit) error {
		unit.Mirror = unit.Mirror.BeginEpoch(0)
		return unit.addReplica(c.Replica)
	})
}

// RemoveReplica removes a replica, in a new epoch. Removing the primary
// promotes the secondary, which must be in sync.
type RemoveReplica struct {
	Unit base.UnitID
	Name string
	// AbandonsWrites is the operator's consent to lose any writes that the replica has saved alone.
	AbandonsWrites bool `since:"8"`
	// FlushCounter is that of SetMirrorState.
	FlushCounter base.FlushCounter `since:"8"`
}

func (c RemoveReplica) apply(s *State) (Unit, error) {
	return s.reconfigureUnit(c.Unit, "removed replica "+c.Name, func(unit *Unit) error {
		index, err := unit.findReplica(c.Name)
		if err != nil {
			return err
		}
		if index == unit.Mirror.PrimaryIndex && !unit.Mirror.IsRedundant() {
			return fmt.Errorf("replica %q is %w: it is the only in-sync copy of unit %q", c.Name, ErrInUse, unit.Name)
		}
		unit.Replicas = slices.Delete(unit.Replicas, index, index+1)
		if c.AbandonsWrites {
			unit.PairedReplicas = slices.DeleteFunc(slices.Clone(unit.PairedReplicas), func(name string) bool { return name == c.Name })
		}
		unit.IsMissingReplica = s.GetClusterVersion() >= base.ClusterVersion8
		unit.Mirror, unit.FlushCounter = unit.Mirror.BeginEpoch(0), max(unit.FlushCounter, c.FlushCounter)
		return nil
	})
}

// SetMirrorState replaces the replica set of a unit if it still equals Expected.
type SetMirrorState struct {
	Unit           base.UnitID
	Expected, Next base.ReplicaSet
	Reason         string
	// IsOptional refuses the change if ExplainUnfitReplica names the primary of Next.
	IsOptional bool `since:"8"`
	// FlushCounter is durable on the replica that remains in sync. The log replaces its peer as the witness of that (safety rule 13).
	FlushCounter base.FlushCounter `since:"8"`
}

func (c SetMirrorState) apply(s *State) (Unit, error) {
	return s.reconfigureUnit(c.Unit, c.Reason, func(unit *Unit) error {
		if unit.Mirror != c.Expected {
			return fmt.Errorf("%w from %+v to %+v", ErrStaleEpoch, c.Expected, unit.Mirror)
		}
		if !c.Expected.CanBecome(c.Next, len(unit.Replicas)) {
			return fmt.Errorf("%w: mirror state %+v cannot follow %+v", ErrInvalid, c.Next, c.Expected)
		}
		if cause := s.ExplainUnfitReplica(unit.Replicas[c.Next.PrimaryIndex]); c.IsOptional && cause != "" {
			return fmt.Errorf("the other replica is %w: %s", ErrInUse, cause)
		}
		unit.Mirror, unit.FlushCounter = c.Next, max(unit.FlushCounter, c.FlushCounter)
		return nil
	})
}

// AnnouncePairing precedes the SetMirrorState that adds the secondary of Expected to the in-sync set. The primary
// gets a mark in between, so any log that it accepts knows that the secondary may have replaced it (safety rule 15).
type AnnouncePairing struct {
	Unit     base.UnitID
	Expected base.ReplicaSet
}

func (c AnnouncePairing) apply(s *State) (Unit, error) {
	return s.updateUnit(c.Unit, func(unit *Unit) error {
		if unit.Mirror != c.Expected {
			return fmt.Errorf("%w from %+v to %+v", ErrStaleEpoch, c.Expected, unit.Mirror)
		}
		unit.recordPairing()
		return nil
	})
}

func (u *Unit) recordPairing() {
	u.PairedEpoch, u.PairedReplicas = u.Mirror.Epoch, u.listReplicaNames()
}

func (u Unit) listReplicaNames() (names []string) {
	for _, replica := range u.Replicas {
		names = append(names, replica.Name)
	}
	return names
}

// ListPairedReplicas names the replicas that may have continued alone in entries that the log lacks, even if they have left the unit since.
func (u Unit) ListPairedReplicas() []string {
	if u.Mirror.IsRedundant() {
		return u.listReplicaNames()
	}
	return u.PairedReplicas
}

// MayBeRedundant reports whether the secondary is in sync, or entries that the log lacks may have made it so.
func (u Unit) MayBeRedundant() bool {
	return u.Mirror.IsRedundant() || u.PairedEpoch != 0 && u.PairedEpoch == u.Mirror.Epoch
}

// HasUnverifiedReplicaSet reports whether a member of the in-sync set may in fact have left it.
func (u Unit) HasUnverifiedReplicaSet() bool {
	return u.MayBeRedundant() && u.UnverifiedEpoch == u.Mirror.Epoch
}

// These return None only because Command requires a result.
var _ = []Command[None]{MarkReplicaSetsUnverified{}}

// MarkReplicaSetsUnverified records that an operator has let the servers continue from a log that may lack committed entries.
type MarkReplicaSetsUnverified struct{}

func (MarkReplicaSetsUnverified) apply(s *State) (None, error) {
	for _, unit := range s.units.Values() {
		if unit.MayBeRedundant() {
			unit.UnverifiedEpoch = unit.Mirror.Epoch
			s.units.Set(unit.ID, unit)
		}
	}
	return None{}, nil
}

// VerifyReplicaSet records that both replicas of Unit have answered, with no mark and no epoch that the log lacks.
type VerifyReplicaSet struct {
	Unit base.UnitID
}

func (c VerifyReplicaSet) apply(s *State) (Unit, error) {
	return s.updateUnit(c.Unit, func(unit *Unit) error {
		unit.UnverifiedEpoch = 0
		return nil
	})
}
