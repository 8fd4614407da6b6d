package control

import (
	"context"
	"net/http"

	"github.com/fencefs/fencefs/internal/base"
)

// WatchPath is the URL path of Client.WaitForRevision.
const WatchPath = "/v1/watch"

// Epoch is that of a base.ReplicaSet.
type Epoch = base.Epoch

// Replica is the address of one process of a unit.
type Replica struct {
	Name           string `json:"name"`   // Node name, as in its certificate.
	Portal         string `json:"portal"` // iSCSI address.
	ControlAddress string `json:"control_address"`
	MirrorAddress  string `json:"mirror_address"`
}

// MirrorAssignment tells a replica its role in an epoch.
type MirrorAssignment struct {
	Epoch       Epoch `json:"epoch"`
	IsSecondary bool  `json:"is_secondary,omitempty"`
	// IsInSync tells a secondary that it is in the in-sync set.
	IsInSync bool `json:"is_in_sync,omitempty"`
	// Peer is a secondary's primary, or a primary's first secondary. It is zero without a mirror.
	Peer Replica `json:"peer,omitzero"`
	// Secondaries is set for a primary, except by a leader of release 0.2.0. Use ListSecondaries.
	Secondaries []SecondaryAssignment `json:"secondaries,omitempty"`
	// HasSynchronized tells a primary that it has already served in Epoch.
	HasSynchronized bool `json:"has_synchronized,omitempty"`
}

// SecondaryAssignment describes a secondary to its primary.
type SecondaryAssignment struct {
	Replica
	IsInSync bool `json:"is_in_sync,omitempty"`
}

// ListSecondaries returns the secondaries of a primary, in the order of the unit's replicas.
func (a MirrorAssignment) ListSecondaries() []SecondaryAssignment {
	if len(a.Secondaries) == 0 && a.Peer != (Replica{}) {
		return []SecondaryAssignment{{Replica: a.Peer}}
	}
	return a.Secondaries
}

// GetAssignment returns the role in set of replicas[index].
func GetAssignment(set base.ReplicaSet, replicas []Replica, index int) MirrorAssignment {
	if index != set.PrimaryIndex {
		return MirrorAssignment{Epoch: set.Epoch, IsSecondary: true, IsInSync: set.IsInSync(index), Peer: replicas[set.PrimaryIndex]}
	}
	assignment := MirrorAssignment{Epoch: set.Epoch, HasSynchronized: set.IsRedundant() && set.UnconfirmedEpochCount == 0}
	for _, secondaryIndex := range set.ListSecondaries(len(replicas)) {
		assignment.Secondaries = append(assignment.Secondaries, SecondaryAssignment{replicas[secondaryIndex], set.IsInSync(secondaryIndex)})
		assignment.Peer = assignment.Secondaries[0].Replica
	}
	return assignment
}

// MirrorState is what a replica is doing in its epoch.
type MirrorState string

const (
	// MirrorUnassigned means that the process has had no role since it started.
	MirrorUnassigned MirrorState = "unassigned"
	// MirrorAlone is a primary that has yet to synchronize a secondary in its epoch, if it has one.
	MirrorAlone MirrorState = "alone"
	// MirrorSynchronized is a primary with a SecondarySynchronized, and no SecondaryLost.
	MirrorSynchronized MirrorState = "synchronized"
	// MirrorBlocked is a primary with a SecondaryLost. It needs a new epoch.
	MirrorBlocked MirrorState = "blocked"
	// MirrorSecondary applies the primary's stream and redirects logins to it.
	MirrorSecondary MirrorState = "secondary"
)

// SecondaryState is what a primary knows of a secondary. Within an epoch it only advances.
type SecondaryState string

const (
	// SecondaryResynchronizing may lack flushed writes of this epoch.
	SecondaryResynchronizing SecondaryState = "resynchronizing"
	// SecondarySynchronized has every flushed write. The primary acknowledges nothing without it for the rest of the epoch.
	SecondarySynchronized SecondaryState = "synchronized"
	// SecondaryLost is awaited by the primary, but its stream has ended.
	SecondaryLost SecondaryState = "lost"
)

// SecondaryStatus is a primary's report on one secondary.
type SecondaryStatus struct {
	State SecondaryState `json:"state"`
	// ResyncOffset is how far the secondary has been resynchronized.
	ResyncOffset base.DeviceOffset `json:"resync_offset"`
}

// MirrorStatus is the mirror part of a replica's Status.
type MirrorStatus struct {
	State MirrorState `json:"state"`
	Epoch Epoch       `json:"epoch"` // The newest one assigned; it survives a restart.
	// WasSecondary is the role in Epoch; it survives a restart too.
	WasSecondary bool `json:"was_secondary"`
	// LocalFlushCounter is durable on this replica, but possibly not on its peers.
	LocalFlushCounter base.FlushCounter `json:"local_flush_counter"`
	// IsProvenCurrent says that the runtime directory shows the disk to hold every flush that it acknowledged.
	IsProvenCurrent bool `json:"is_proven_current"`
	// IsResynchronizing says that a secondary has not been synchronized since it left the
	// in-sync set, so its blocks may be a mixture of old and new ones. It survives a restart.
	IsResynchronizing bool `json:"is_resynchronizing,omitempty"`
	// IsLeaving asks for an epoch whose in-sync set lacks this replica.
	IsLeaving bool `json:"is_leaving,omitempty"`
	// Secondaries has the order of MirrorAssignment.ListSecondaries. Release 0.2.0 omits it. Use GetSecondary.
	Secondaries []SecondaryStatus `json:"secondaries,omitempty"`
	// ResyncOffset is the lowest in Secondaries.
	ResyncOffset base.DeviceOffset `json:"resync_offset"`
	// CopiedBytes counts the data that resynchronizations by this process have sent.
	CopiedBytes uint64 `json:"copied_bytes"`
}

// GetSecondary returns what the primary of set reports on the replica at index.
func (s *MirrorStatus) GetSecondary(set base.ReplicaSet, index int) SecondaryStatus {
	switch ordinal := set.GetSecondaryOrdinal(index); {
	case s.Epoch != set.Epoch:
		return SecondaryStatus{State: SecondaryResynchronizing}
	case ordinal < len(s.Secondaries):
		return s.Secondaries[ordinal]
	case s.State == MirrorSynchronized:
		return SecondaryStatus{SecondarySynchronized, s.ResyncOffset}
	case s.State == MirrorBlocked:
		return SecondaryStatus{SecondaryLost, s.ResyncOffset}
	default:
		return SecondaryStatus{SecondaryResynchronizing, s.ResyncOffset}
	}
}

// WaitForRevision returns the process's mirror revision once it differs from known, or after a few seconds. The
// revision changes with everything that calls for another replica set. It is a hint to poll, and proves nothing.
func (c Client) WaitForRevision(ctx context.Context, known uint64) (revision uint64, err error) {
	err = callJSON(ctx, c.HTTP, http.MethodPost, c.buildURL(WatchPath), known, &revision)
	return revision, err
}
