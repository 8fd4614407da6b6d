package base

import "slices"

// MaxReplicaCount is the most replicas that a unit can have.
const MaxReplicaCount = 3

// Epoch numbers the configurations of a mirrored unit. An epoch has one primary
// process, and never loses a member: removing a replica from the in-sync set starts a new epoch.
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
	// UnconfirmedEpochCount counts the latest epochs that began with secondaries in
	// sync, until the primary has reported them synchronized. A member may not know those.
	UnconfirmedEpochCount uint64 `since:"2"`
}

// GetConfirmedEpoch returns an epoch that every member of a redundant set has durably stored.
func (s ReplicaSet) GetConfirmedEpoch() Epoch { return s.Epoch - Epoch(s.UnconfirmedEpochCount) }

// GetSecondaryOrdinal returns the number of secondaries that precede the replica at index.
func (s ReplicaSet) GetSecondaryOrdinal(index int) int {
	if index > s.PrimaryIndex {
		return index - 1
	}
	return index
}

// getMask returns the set of only the replica at index. It is empty for the primary, and for a negative index.
func (s ReplicaSet) getMask(index int) SecondarySet {
	if index < 0 || index == s.PrimaryIndex {
		return 0
	}
	return 1 << s.GetSecondaryOrdinal(index)
}

// IsInSync reports whether the replica at index is in the in-sync set.
func (s ReplicaSet) IsInSync(index int) bool {
	return index == s.PrimaryIndex || s.InSyncSecondaries&s.getMask(index) != 0
}

// IsRedundant reports whether the in-sync set has a member besides the primary.
func (s ReplicaSet) IsRedundant() bool { return s.InSyncSecondaries != 0 }

// ListSecondaries returns the indexes of the secondaries of a unit with replicaCount replicas.
func (s ReplicaSet) ListSecondaries(replicaCount int) (indexes []int) {
	for index := range replicaCount {
		if index != s.PrimaryIndex {
			indexes = append(indexes, index)
		}
	}
	return indexes
}

// ListInSyncSecondaries returns the indexes of the members other than the primary.
func (s ReplicaSet) ListInSyncSecondaries() []int {
	return slices.DeleteFunc(s.ListSecondaries(MaxReplicaCount), func(index int) bool { return !s.IsInSync(index) })
}

// AddInSync returns s with the replica at index in the in-sync set.
func (s ReplicaSet) AddInSync(index int) ReplicaSet {
	s.InSyncSecondaries |= s.getMask(index)
	return s
}

// BeginEpoch returns the next epoch, in which only the replica at primaryIndex is in sync.
func (s ReplicaSet) BeginEpoch(primaryIndex int) ReplicaSet {
	return ReplicaSet{Epoch: s.Epoch + 1, PrimaryIndex: primaryIndex}
}

// BeginEpochKeeping is BeginEpoch, except that the members of s for which isKept returns true stay in sync.
func (s ReplicaSet) BeginEpochKeeping(primaryIndex int, isKept func(index int) bool) ReplicaSet {
	next := s.BeginEpoch(primaryIndex)
	for index := range MaxReplicaCount {
		if s.IsInSync(index) && isKept(index) {
			next = next.AddInSync(index)
		}
	}
	if next.IsRedundant() {
		next.UnconfirmedEpochCount = s.UnconfirmedEpochCount + 1
	}
	return next
}

// DeleteIndex renumbers s for a list without the replica at index, which must not be in sync.
func (s ReplicaSet) DeleteIndex(index int) ReplicaSet {
	lowerMask := s.getMask(index) - 1
	s.InSyncSecondaries = s.InSyncSecondaries&lowerMask | (s.InSyncSecondaries&^lowerMask)>>1
	if index < s.PrimaryIndex {
		s.PrimaryIndex--
	}
	return s
}

// CanBecome reports whether next may follow s in a unit with replicaCount replicas.
// Members leave only between epochs, and join only within one.
func (s ReplicaSet) CanBecome(next ReplicaSet, replicaCount int) bool {
	if next.Epoch != s.Epoch {
		expected := s.BeginEpochKeeping(next.PrimaryIndex, next.IsInSync)
		return next.Epoch > s.Epoch && s.IsInSync(next.PrimaryIndex) && (!next.IsRedundant() || next == expected && replicaCount > 2)
	}
	keepsMembers := next.PrimaryIndex == s.PrimaryIndex && s.InSyncSecondaries&^next.InSyncSecondaries == 0
	return keepsMembers && next.IsRedundant() && next.InSyncSecondaries>>(replicaCount-1) == 0
}
