package control

import (
	"time"

	"github.com/fencefs/fencefs/internal/base"
)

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
	Epoch       Epoch   `json:"epoch"`
	IsSecondary bool    `json:"is_secondary,omitempty"`
	Peer        Replica `json:"peer,omitzero"` // Zero without a mirror.
	// HasSynchronized tells a primary that it has already served in Epoch.
	HasSynchronized bool `json:"has_synchronized,omitempty"`
}

// MirrorState is what a replica is doing in its epoch.
type MirrorState string

const (
	// MirrorUnassigned means that the process has had no role since it started.
	MirrorUnassigned MirrorState = "unassigned"
	// MirrorAlone is a primary that does not wait for a peer, and resynchronizes it if it has one.
	MirrorAlone MirrorState = "alone"
	// MirrorSynchronized is a primary whose peer has every flushed write. It
	// acknowledges nothing without the peer for the rest of the epoch.
	MirrorSynchronized MirrorState = "synchronized"
	// MirrorBlocked is a primary that lost the peer that it waits for. It needs a new epoch.
	MirrorBlocked MirrorState = "blocked"
	// MirrorSecondary applies the primary's stream and redirects logins to it.
	MirrorSecondary MirrorState = "secondary"
)

// MirrorStatus is the mirror part of a replica's Status.
type MirrorStatus struct {
	State MirrorState `json:"state"`
	Epoch Epoch       `json:"epoch"` // The newest one assigned; it survives a restart.
	// WasSecondary is the role in Epoch; it survives a restart too.
	WasSecondary bool `json:"was_secondary"`
	// PeerName is the other replica in Epoch, if there is one; it survives a restart too.
	PeerName string `json:"peer_name,omitempty"`
	// PeerAddress is the control address of PeerName, if the replica has stored it.
	PeerAddress string `json:"peer_address,omitempty"`
	// LocalFlushCounter is durable on this replica, but possibly not on its peer.
	LocalFlushCounter base.FlushCounter `json:"local_flush_counter"`
	// IsProvenCurrent says that the runtime directory shows the disk to hold every flush that it acknowledged.
	IsProvenCurrent bool `json:"is_proven_current"`
	// IsResynchronizing says that a secondary has not been synchronized in Epoch, so
	// its blocks may be a mixture of old and new ones. It survives a restart.
	IsResynchronizing bool `json:"is_resynchronizing,omitempty"`
	// IsPeerLagging says that a primary's reads and logins have been waiting for its peer for over half a second.
	IsPeerLagging bool `json:"is_peer_lagging,omitempty"`
	// ResyncOffset is how far a primary in MirrorAlone has resynchronized its peer.
	ResyncOffset base.DeviceOffset `json:"resync_offset"`
	// SendsRecords says that a primary's stream uses record replication.
	SendsRecords bool `json:"sends_records,omitempty"`
	// CopiedBytes counts the data that resynchronizations by this process have sent.
	CopiedBytes uint64 `json:"copied_bytes"`
	// UncopiedBlockEpoch is the latest epoch in which a primary of this copy, or of its source, could neither
	// read nor repair a block that its peer needed. It is durable before the peer is synchronized.
	UncopiedBlockEpoch Epoch `json:"uncopied_block_epoch,omitempty"`
	// IsPeerExcluded is the latest ReconcileRequest.ExcludesPeer.
	IsPeerExcluded bool `json:"is_peer_excluded,omitempty"`
	// DiskFlushes samples the flushes of the replica's own store.
	DiskFlushes FlushTimes `json:"disk_flushes,omitzero"`
	// PeerFlushes has a primary's waits for its secondary: the link in both directions, and the secondary's disk.
	PeerFlushes FlushTimes `json:"peer_flushes,omitzero"`
}

// FlushTimes counts timed flushes since the process started.
type FlushTimes struct {
	// Count flushes have completed, in the time Total.
	Count uint64        `json:"count"`
	Total time.Duration `json:"total_ns"`
	// Pending is the age of the timed flush in progress, or 0.
	Pending time.Duration `json:"pending_ns,omitempty"`
}

// GetAssignment returns the role in set of replicas[index], given one or two replicas.
func GetAssignment(set base.ReplicaSet, replicas []Replica, index int) MirrorAssignment {
	assignment := MirrorAssignment{Epoch: set.Epoch, IsSecondary: index != set.PrimaryIndex}
	assignment.HasSynchronized = set.IsRedundant() && !assignment.IsSecondary
	if len(replicas) == 2 {
		assignment.Peer = replicas[1-index]
	}
	return assignment
}

// PlanReplicaSet returns what should follow the set of a pair, or set itself. A nil status
// stands for a replica that has not answered for the failure timeout. The
// caller commits the result by a compare-and-swap against set, and tells replicas
// only committed sets. The secondary's status must be newer than the primary's latest start.
func PlanReplicaSet(set base.ReplicaSet, identity Identity, statuses [2]*Status) base.ReplicaSet {
	secondaryIndex := set.GetSecondaryIndex()
	primary, secondary := statuses[set.PrimaryIndex], statuses[secondaryIndex]
	isCandidate := set.IsInSync(secondaryIndex) && HasCurrentData(set, identity, secondary) && !secondary.Mirror.IsResynchronizing
	canPromote := isCandidate && !secondary.IsDiskHung && !secondary.IsStopping
	promoted, degraded := set.BeginEpoch(secondaryIndex), set.BeginEpoch(set.PrimaryIndex)

	if !HasCurrentData(set, identity, primary) {
		// If the secondary has rebooted, its disk may be old, and a silent primary may have the only current copy.
		if canPromote && (primary != nil || secondary.Mirror.IsProvenCurrent) {
			return promoted
		}
		return set
	}
	if primary.Mirror.Epoch != set.Epoch {
		return set
	}
	// A full secondary ends its stream, so either replica leaves the in-sync set rather than refuse a write.
	isOnlyPrimaryFull := canPromote && primary.IsRefusingWrites && primary.Mirror.State == MirrorSynchronized && secondary.DiskWarning == ""
	if canPromote && (primary.Mirror.State == MirrorUnassigned || primary.IsDiskHung || primary.IsStopping || isOnlyPrimaryFull) &&
		(secondary.Mirror.IsProvenCurrent || secondary.Mirror.LocalFlushCounter >= primary.Mirror.LocalFlushCounter) {
		return promoted
	}
	if primary.IsDiskHung && set.IsRedundant() {
		return set
	}
	switch primary.Mirror.State {
	case MirrorUnassigned:
		// The primary restarted. If its disk may be old, the secondary may have the only current copy.
		mayBeAhead := set.IsInSync(secondaryIndex) && secondary == nil || isCandidate && secondary.Mirror.LocalFlushCounter > primary.Mirror.LocalFlushCounter
		if mayBeAhead && !primary.Mirror.IsProvenCurrent {
			return set
		}
		return degraded
	case MirrorBlocked:
		return degraded
	case MirrorSynchronized:
		if secondary != nil && secondary.IsStopping && !primary.IsStopping { // A pair that stops together stays in sync.
			return degraded
		}
		return set.AddInSync(secondaryIndex)
	default:
		return set
	}
}

// HasCurrentData reports whether a member of the in-sync set answers, with no sign of an old or empty disk.
func HasCurrentData(set base.ReplicaSet, identity Identity, status *Status) bool {
	return status != nil && status.QuarantineReason == "" &&
		status.Designator == identity.Designator &&
		(status.IsServing || status.Mirror.LocalFlushCounter >= identity.MinimumFlushCounter) &&
		(!set.IsRedundant() || status.Mirror.Epoch == set.Epoch)
}
