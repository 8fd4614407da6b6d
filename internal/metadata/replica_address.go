package metadata

import "github.com/fencefs/fencefs/internal/base"

// SetReplicaAddresses replaces the addresses of the replica with the name of Replica. The in-sync set does not change.
type SetReplicaAddresses struct {
	Unit    base.UnitID
	Replica Replica
}

func (c SetReplicaAddresses) apply(s *State) (Unit, error) {
	return s.reconfigureUnit(c.Unit, "replica "+c.Replica.Name+" moved to "+c.Replica.Portal, func(unit *Unit) error {
		index, err := unit.findReplica(c.Replica.Name)
		if err != nil {
			return err
		}
		unit.Replicas[index] = c.Replica
		if !unit.Mirror.IsInSync(index) { // The primary dials the address that it got with its epoch.
			unit.Mirror = unit.Mirror.BeginEpoch(unit.Mirror.PrimaryIndex)
		}
		return nil
	})
}
