package metadata

import "github.com/fencefs/fencefs/internal/base"

// SetReplicaAddresses replaces the addresses of the replicas with the names of Replicas. The in-sync set does not change.
type SetReplicaAddresses struct {
	Unit     base.UnitID
	Replicas []Replica
}

func (c SetReplicaAddresses) apply(s *State) (Unit, error) {
	return s.reconfigureUnit(c.Unit, "new addresses", func(unit *Unit) error {
		for _, replica := range c.Replicas {
			index, err := unit.findReplica(replica.Name)
			if err != nil {
				return err
			}
			unit.Replicas[index] = replica
			if !unit.Mirror.IsInSync(index) { // The primary dials the address that it got with its epoch.
				unit.Mirror = unit.Mirror.BeginEpoch(unit.Mirror.PrimaryIndex)
			}
		}
		return nil
	})
}
