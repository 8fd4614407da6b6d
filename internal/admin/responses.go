package admin

import (
	"time"

	"github.com/fencefs/fencefs/internal/base"
	"github.com/fencefs/fencefs/internal/config"
)

// Status summarizes the cluster.
type Status struct {
	Leader string    `json:"leader"`
	Term   base.Term `json:"term"`
	// ClusterVersion rises by itself once every server and unit replica runs a release that supports the next.
	ClusterVersion base.ClusterVersion `json:"cluster_version"`
	// History is drawn at random at the founding and at each restore. It is 0 at cluster version 1.
	History base.HistoryID `json:"history"`
	// IsHealthy means that every server and unit replica is up and caught up, and no server has a full disk.
	IsHealthy bool `json:"healthy"`
	// IsBootstrapped means that every unit of the initial configuration has joined.
	IsBootstrapped bool `json:"bootstrapped"`
	// Warnings has a line for each cause of IsHealthy being false, and for anything else that needs an operator.
	Warnings []string `json:"warnings"`
	Space
	// ProvisionedBytes is the sum of the images' sizes.
	ProvisionedBytes  uint64   `json:"provisioned_bytes"`
	ImageCount        int      `json:"image_count"`
	HostCount         int      `json:"host_count"`
	PendingFenceCount int      `json:"pending_fence_count"`
	Servers           []Server `json:"servers"`
	Units             []Unit   `json:"units"`
	Healing           Healing  `json:"healing,omitzero"`
}

// Space is the capacity of a unit or of the pool.
type Space struct {
	CapacityBytes  uint64 `json:"capacity_bytes"`
	AllocatedBytes uint64 `json:"allocated_bytes"`
	// UnzeroedBytes is free space that must be zeroed before it is allocated.
	UnzeroedBytes uint64 `json:"unzeroed_bytes"`
}

// UsedPercent returns the allocated share of the capacity.
func (s Space) UsedPercent() float64 {
	return 100 * float64(s.AllocatedBytes) / float64(max(s.CapacityBytes, 1))
}

// Server is a metadata server as the leader sees it.
type Server struct {
	config.Peer
	// Role is leader, follower or learner.
	Role       string `json:"role"`
	IsCaughtUp bool   `json:"caught_up"`
	MatchIndex uint64 `json:"match_index"`
}

// UnitState says whether a unit serves I/O.
type UnitState string

const (
	// UnitInService serves I/O.
	UnitInService UnitState = "in service"
	// UnitUnavailable has just stopped answering, or awaits a new leader's takeover.
	UnitUnavailable UnitState = "unavailable"
	// UnitOutOfService is new, down, or has been silent for a lease. Its files wait for it.
	UnitOutOfService UnitState = "out of service"
	// UnitQuarantined came back with an old or empty disk. Its files wait for the right one.
	UnitQuarantined UnitState = "quarantined"
)

// Unit is a logical unit.
type Unit struct {
	Name       string      `json:"name"`
	ID         base.UnitID `json:"id"`
	TargetName string      `json:"target_name"`
	State      UnitState   `json:"state"`
	Reason     string      `json:"reason,omitempty"` // Why the unit is not in service.
	Space
	HomeFileCount uint64        `json:"home_file_count"`
	HasLayers     bool          `json:"has_layers,omitempty"`
	IsDraining    bool          `json:"draining"`
	Conversion    Conversion    `json:"conversion,omitzero"`
	IsExternal    bool          `json:"external"`
	Replicas      []UnitReplica `json:"replicas"`
	// IsMissingReplica means that a replica has been removed, and that no operator has accepted the single copy.
	IsMissingReplica bool `json:"missing_replica,omitempty"`
}

// UnitReplica is one process of a unit.
type UnitReplica struct {
	config.UnitReplica
	IsPrimary bool `json:"primary"`
	IsUp      bool `json:"up"`
	IsInSync  bool `json:"in_sync"`
	// Engine is that of its store. It is empty while the replica is down or runs release 0.3.0, and for a third-party target.
	Engine string `json:"engine"`
	// HasOldDisk means that the replica has shown an old or empty disk since it was last in sync.
	HasOldDisk bool `json:"old_disk"`
	// IsDiskHung means that an access to its disk is overdue by several seconds.
	IsDiskHung bool `json:"disk_hung,omitempty"`
	// IsDiskSlow means that its flushes have taken over 20 ms and five times its peer's, or over 100 ms, for some seconds.
	IsDiskSlow bool `json:"disk_slow,omitempty"`
	// IsOnProbation means that the leader keeps it out of sync because its disk is very slow.
	IsOnProbation bool `json:"on_probation,omitempty"`
	// DiskFlushSeconds is the recent mean time of a flush on its disk, or 0 without one.
	DiskFlushSeconds float64 `json:"disk_flush_s"`
	// MirrorLinkSeconds is how much longer than the secondary's DiskFlushSeconds a primary waits for that flush.
	MirrorLinkSeconds float64 `json:"mirror_link_s,omitempty"`
	// ResyncRemainingBytes is what a resynchronization has yet to compare or copy.
	ResyncRemainingBytes uint64 `json:"resync_remaining_bytes"`
}

// Image is a file in the root directory.
type Image struct {
	Name           string `json:"name"`
	SizeBytes      uint64 `json:"size_bytes"`
	AllocatedBytes uint64 `json:"allocated_bytes"`
	IsShared       bool   `json:"shared"`
	HomeUnit       string `json:"home_unit"`
	// Holder is the host of the writing attachment, if there is one.
	Holder string `json:"holder"`
	// AttachedHosts have the image open for writing: the holder, and the destination of a migration.
	AttachedHosts []string `json:"attached_hosts"`
	// Host wrote the image last, or is the destination of its last move.
	Host string `json:"host"`
	// IsPinned means that only Host may write.
	IsPinned bool `json:"pinned"`
	IsClone  bool `json:"clone"`
	// Parent is the IMAGE@SNAP of a clone, until that snapshot is deleted.
	Parent          string `json:"parent"`
	SectorSizeBytes uint32 `json:"sector_size_bytes"`
	// Limits are those of LimitImageRequest that are not 0.
	Limits map[string]uint64 `json:"limits"`
}

// ImageDetails says who holds an image and what it is waiting for.
type ImageDetails struct {
	Image
	ID            base.FileID  `json:"id"`
	Units         []string     `json:"units"`
	Attachments   []Attachment `json:"attachments"`
	Layouts       []Layout     `json:"layouts"`
	WaitingFor    []string     `json:"waiting_for"`
	SnapshotCount int          `json:"snapshot_count"`
}

// ImageVersion is the same in two answers of WatchImage only if the image was not written between them.
type ImageVersion struct {
	ID         base.FileID `json:"id"`
	Change     uint64      `json:"change"`
	IsSnapshot bool        `json:"snapshot,omitempty"`
}

// RelocationProgress is the state of an image after one batch of its relocation.
type RelocationProgress struct {
	RemainingBytes uint64 `json:"remaining_bytes"`
}

// Attachment is one open of an image.
type Attachment struct {
	ID   base.AttachmentID `json:"id"`
	Host string            `json:"host"`
	// State is writer, destination, open, read-only, detached or barred.
	State string `json:"state"`
}

// Layout lists the byte ranges that a host may access directly.
type Layout struct {
	Host        string           `json:"host"`
	ReadRanges  []base.FileRange `json:"read_ranges,omitempty"` // Excludes WriteRanges.
	WriteRanges []base.FileRange `json:"write_ranges,omitempty"`
}

// HostState describes a host's lease.
type HostState string

const (
	// HostActive renews its lease.
	HostActive HostState = "active"
	// HostExpired has been silent for a lease. It is fenced once another host waits for it.
	HostExpired HostState = "expired"
	// HostOffline has no client.
	HostOffline HostState = "offline"
	// HostRemoved has had its credentials revoked.
	HostRemoved HostState = "removed"
)

// Host is a client machine.
type Host struct {
	Name              string    `json:"name"`
	State             HostState `json:"state"`
	IsStock           bool      `json:"stock"`
	Addresses         []string  `json:"addresses,omitempty"` // Of a stock host.
	Keys              []string  `json:"keys"`
	ImageCount        int       `json:"image_count"`
	LayoutCount       int       `json:"layout_count"`
	PendingFenceCount int       `json:"pending_fence_count"`
}

// CHAPCredentials authenticate a stock host's iSCSI initiator to the units.
type CHAPCredentials struct {
	Name   string `json:"chap_name,omitempty"`
	Secret string `json:"chap_secret,omitempty"`
}

// Event records a fence, a takeover or a failover.
type Event struct {
	Sequence        uint64    `json:"sequence"`
	Time            time.Time `json:"time"`
	Kind            string    `json:"kind"`
	Subject         string    `json:"subject"`
	Cause           string    `json:"cause"`
	DurationSeconds float64   `json:"duration_seconds"`
}

// CheckReport is the result of comparing the metadata with itself and with the units.
type CheckReport struct {
	IsConsistent bool     `json:"consistent"`
	Problems     []string `json:"problems"`
}
