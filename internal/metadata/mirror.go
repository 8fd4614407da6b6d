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
	// Identity names the replica's disk. A replica that reports another has lost its data.
	Identity string
	// InSync means that the replica has every acknowledged flush and preempt.
	InSync bool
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
	u.Replicas = append(u.Replicas, replica)
	return nil
}

// reconfigureUnit lets update modify a private copy of the replicas, in a new epoch.
func (s *State) reconfigureUnit(id base.UnitID, cause string, update func(*Unit) error) (Unit, error) {
	return s.updateUnit(id, func(unit *Unit) error {
		unit.Replicas = slices.Clone(unit.Replicas)
		err := update(unit)
		unit.Epoch++
		s.logEvent(Event{Kind: EventMirror, Subject: unit.Name, Cause: cause, Detail: fmt.Sprintf("epoch %d", unit.Epoch)})
		return err
	})
}

// AddReplica adds an out-of-sync mirror to a unit.
type AddReplica struct {
	Unit    base.UnitID
	Replica Replica
}

func (c AddReplica) apply(s *State) (Unit, error) {
	c.Replica.InSync = false
	return s.reconfigureUnit(c.Unit, "added replica "+c.Replica.Name, func(unit *Unit) error { return unit.addReplica(c.Replica) })
}

// RemoveReplica removes a replica. Removing the primary promotes the other
// replica, which must be in sync.
type RemoveReplica struct {
	Unit base.UnitID
	Name string
}

func (c RemoveReplica) apply(s *State) (Unit, error) {
	return s.reconfigureUnit(c.Unit, "removed replica "+c.Name, func(unit *Unit) error {
		index, err := unit.findReplica(c.Name)
		if err != nil {
			return err
		}
		unit.Replicas = slices.Delete(unit.Replicas, index, index+1)
		if len(unit.Replicas) == 0 || !unit.Replicas[0].InSync {
			return fmt.Errorf("replica %q is %w: it is the only in-sync copy of unit %q", c.Name, ErrInUse, unit.Name)
		}
		return nil
	})
}

// SetMirrorState chooses the primary and the in-sync set of a unit whose epoch
// is still Epoch. Only a member of the current in-sync set can be the primary.
type SetMirrorState struct {
	Unit    base.UnitID
	Epoch   uint64
	Primary string
	InSync  []string // The primary is a member whether or not it is listed.
	Reason  string
}

func (c SetMirrorState) apply(s *State) (Unit, error) {
	return s.reconfigureUnit(c.Unit, c.Reason, func(unit *Unit) error {
		if unit.Epoch != c.Epoch {
			return fmt.Errorf("%w from %d to %d", ErrStaleEpoch, c.Epoch, unit.Epoch)
		}
		primary, err := unit.findReplica(c.Primary)
		if err != nil {
			return err
		}
		if !unit.Replicas[primary].InSync {
			return fmt.Errorf("%w: replica %q is not in sync and cannot be promoted", ErrInvalid, c.Primary)
		}
		unit.Replicas[0], unit.Replicas[primary] = unit.Replicas[primary], unit.Replicas[0]
		for index := 1; index < len(unit.Replicas); index++ {
			unit.Replicas[index].InSync = slices.Contains(c.InSync, unit.Replicas[index].Name)
		}
		return nil
	})
}

// SetReplicaIdentity records the disk of a replica: its first one, or a
// replacement, for which the replica must already have left the in-sync set.
type SetReplicaIdentity struct {
	Unit     base.UnitID
	Name     string
	Identity string
}

func (c SetReplicaIdentity) apply(s *State) (Unit, error) {
	return s.reconfigureUnit(c.Unit, "new disk in replica "+c.Name, func(unit *Unit) error {
		index, err := unit.findReplica(c.Name)
		if err != nil {
			return err
		}
		replica := &unit.Replicas[index]
		if replica.InSync && replica.Identity != "" && replica.Identity != c.Identity {
			return fmt.Errorf("%w: replica %q is in sync with disk %s", ErrInvalid, c.Name, replica.Identity)
		}
		replica.Identity = c.Identity
		return nil
	})
}
