package control

import "github.com/fencefs/fencefs/internal/base"

// Epoch numbers the configurations of a mirrored unit. An epoch has one primary
// process, starts with only that replica in sync, and never loses a member:
// removing a replica from the in-sync set starts a new epoch.
type Epoch uint64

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
	// LocalFlushCounter is durable on this replica, but possibly not on its peer.
	LocalFlushCounter base.FlushCounter `json:"local_flush_counter"`
	// IsProvenCurrent says that the runtime directory shows the disk to hold every flush that it acknowledged.
	IsProvenCurrent bool `json:"is_proven_current"`
	// IsResynchronizing says that a secondary has not been synchronized in Epoch, so
	// its blocks may be a mixture of old and new ones. It survives a restart.
	IsResynchronizing bool `json:"is_resynchronizing,omitempty"`
	// ResyncOffset is how far a primary in MirrorAlone has resynchronized its peer.
	ResyncOffset base.DeviceOffset `json:"resync_offset"`
	// CopiedBytes counts the data that resynchronizations by this process have sent.
	CopiedBytes uint64 `json:"copied_bytes"`
}

// MirrorRecord is the replicated record of a pair. A new pair starts with
// MirrorRecord{Epoch: 1}. Adding, replacing or removing a secondary starts a new
// epoch with IsSecondaryInSync false.
type MirrorRecord struct {
	Epoch             Epoch `json:"epoch"`
	PrimaryIndex      int   `json:"primary_index"` // 0 or 1.
	IsSecondaryInSync bool  `json:"is_secondary_in_sync"`
}

// GetAssignment returns the role of replicas[index], given one or two replicas.
func (r MirrorRecord) GetAssignment(replicas []Replica, index int) MirrorAssignment {
	assignment := MirrorAssignment{Epoch: r.Epoch, IsSecondary: index != r.PrimaryIndex}
	assignment.HasSynchronized = r.IsSecondaryInSync && !assignment.IsSecondary
	if len(replicas) == 2 {
		assignment.Peer = replicas[1-index]
	}
	return assignment
}

// PlanNext returns the record that should follow r, or r itself. A nil status
// stands for a replica that has not answered for the failure timeout. The
// caller commits the result by a compare-and-swap against r, and tells replicas
// only committed records. The secondary's status must be newer than the primary's latest start.
func (r MirrorRecord) PlanNext(identity Identity, statuses [2]*Status) MirrorRecord {
	primary, secondary := statuses[r.PrimaryIndex], statuses[1-r.PrimaryIndex]
	canPromote := r.IsSecondaryInSync && r.HasCurrentData(identity, secondary)
	promoted := MirrorRecord{Epoch: r.Epoch + 1, PrimaryIndex: 1 - r.PrimaryIndex}
	degraded := MirrorRecord{Epoch: r.Epoch + 1, PrimaryIndex: r.PrimaryIndex}

	if !r.HasCurrentData(identity, primary) {
		if canPromote {
			return promoted
		}
		return r
	}
	if primary.Mirror.Epoch != r.Epoch {
		return r
	}
	switch primary.Mirror.State {
	case MirrorUnassigned:
		// The primary restarted. If its disk may be old, the secondary may have the only current copy.
		if canPromote && (secondary.Mirror.IsProvenCurrent || secondary.Mirror.LocalFlushCounter >= primary.Mirror.LocalFlushCounter) {
			return promoted
		}
		if r.IsSecondaryInSync && secondary == nil && !primary.Mirror.IsProvenCurrent {
			return r
		}
		return degraded
	case MirrorBlocked:
		return degraded
	case MirrorSynchronized:
		r.IsSecondaryInSync = true
	}
	return r
}

// HasCurrentData reports whether a member of the in-sync set answers, with no sign of an old or empty disk.
func (r MirrorRecord) HasCurrentData(identity Identity, status *Status) bool {
	return status != nil && status.QuarantineReason == "" &&
		status.Designator == identity.Designator &&
		(status.IsServing || status.Mirror.LocalFlushCounter >= identity.MinimumFlushCounter) &&
		(!r.IsSecondaryInSync || status.Mirror.Epoch == r.Epoch)
}
