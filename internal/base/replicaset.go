package base

// Epoch numbers the configurations of a mirrored unit. An epoch has one primary
// process, starts with only that replica in sync, and never loses a member:
// removing a replica from the in-sync set starts a new epoch.
type Epoch uint64

// SecondarySet has bit n set for the nth of a unit's replicas that are not the primary.
// For a pair it is 0 or 1, and so has the encoding of release 0.2.0's boolean.
type SecondarySet uint8

// ReplicaSet says which of a unit's replicas serves, and which have every saved write.
// It identifies them by their indexes in the unit's list. A new unit starts at epoch 1.
type ReplicaSet struct {
	Epoch        Epoch
	PrimaryIndex int
	// InSyncSecondaries and the primary form the in-sync set.
	InSyncSecondaries SecondarySet
}

// getMask returns the set of only the replica at index. It is empty for the primary, and for a negative index.
func (s ReplicaSet) getMask(index int) SecondarySet {
	switch {
	case index < 0 || index == s.PrimaryIndex:
		return 0
	case index < s.PrimaryIndex:
		return 1 << index
	default:
		return 1 << (index - 1)
	}
}

// IsInSync reports whether the replica at index is in the in-sync set.
func (s ReplicaSet) IsInSync(index int) bool {
	return index == s.PrimaryIndex || s.InSyncSecondaries&s.getMask(index) != 0
}

// IsRedundant reports whether the in-sync set has a member besides the primary.
func (s ReplicaSet) IsRedundant() bool { return s.InSyncSecondaries != 0 }

// GetSecondaryIndex returns the index that the secondary of a pair has, or would have.
func (s ReplicaSet) GetSecondaryIndex() int { return 1 - s.PrimaryIndex }

// AddInSync returns s with the replica at index in the in-sync set.
func (s ReplicaSet) AddInSync(index int) ReplicaSet {
	s.InSyncSecondaries |= s.getMask(index)
	return s
}

// BeginEpoch returns the next epoch, in which only the replica at primaryIndex is in sync.
func (s ReplicaSet) BeginEpoch(primaryIndex int) ReplicaSet {
	return ReplicaSet{Epoch: s.Epoch + 1, PrimaryIndex: primaryIndex}
}

// CanBecome reports whether next may follow s in a unit with replicaCount replicas.
func (s ReplicaSet) CanBecome(next ReplicaSet, replicaCount int) bool {
	if next.Epoch != s.Epoch {
		return next.Epoch > s.Epoch && s.IsInSync(next.PrimaryIndex) && !next.IsRedundant()
	}
	keepsMembers := next.PrimaryIndex == s.PrimaryIndex && s.InSyncSecondaries&^next.InSyncSecondaries == 0
	return keepsMembers && next.IsRedundant() && next.InSyncSecondaries>>(replicaCount-1) == 0
}
