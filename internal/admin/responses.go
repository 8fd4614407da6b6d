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
	// IsHealthy means that every server and unit replica is up and caught up.
	IsHealthy bool `json:"healthy"`
	// Warnings has a line for each cause of IsHealthy being false, and for a filling pool.
	Warnings []string `json:"warnings"`
	Space
	ImageCount        int      `json:"image_count"`
	HostCount         int      `json:"host_count"`
	PendingFenceCount int      `json:"pending_fence_count"`
	Servers           []Server `json:"servers"`
	Units             []Unit   `json:"units"`
}

// Space is the capacity of a unit or of the pool.
type Space struct {
	CapacityBytes  uint64 `json:"capacity_bytes"`
	AllocatedBytes uint64 `json:"allocated_bytes"`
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

// Unit is a logical unit.
type Unit struct {
	Name  string      `json:"name"`
	ID    base.UnitID `json:"id"`
	State string      `json:"state"`
	Space
	IsDraining bool `json:"draining"`
	// IsEmpty means that no file has an extent or its home on the unit.
	IsEmpty    bool          `json:"empty"`
	IsExternal bool          `json:"external"`
	Replicas   []UnitReplica `json:"replicas"`
}

// UnitReplica is one process of a unit.
type UnitReplica struct {
	config.UnitReplica
	IsPrimary bool `json:"primary"`
	IsUp      bool `json:"up"`
	IsInSync  bool `json:"in_sync"`
	// ResyncRemainingBytes is what a resynchronization has yet to copy.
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
	// PinnedHost is the only host that may write, if the image is pinned.
	PinnedHost string `json:"pinned_host"`
}

// ImageDetails says who holds an image and what it is waiting for.
type ImageDetails struct {
	Image
	ID          base.FileID  `json:"id"`
	ExtentCount int          `json:"extent_count"`
	Units       []string     `json:"units"`
	Attachments []Attachment `json:"attachments"`
	Layouts     []Layout     `json:"layouts"`
	WaitingFor  []string     `json:"waiting_for"`
}

// Attachment is one open of an image.
type Attachment struct {
	ID   base.AttachmentID `json:"id"`
	Host string            `json:"host"`
	// State is writer, open or barred.
	State string `json:"state"`
}

// Layout is a byte range that a host holds.
type Layout struct {
	Host       string         `json:"host"`
	Range      base.FileRange `json:"range"`
	IsWritable bool           `json:"writable"`
}

// Host is a client machine.
type Host struct {
	Name string `json:"name"`
	// State is active, expired, fencing, offline or removed.
	State       string   `json:"state"`
	IsStock     bool     `json:"stock"`
	Keys        []string `json:"keys"`
	ImageCount  int      `json:"image_count"`
	LayoutCount int      `json:"layout_count"`
}

// CHAPCredentials authenticate a stock host's iSCSI initiator to the units.
type CHAPCredentials struct {
	Name   string `json:"chap_name,omitempty"`
	Secret string `json:"chap_secret,omitempty"`
}

// Event records a fence, a takeover or a failover.
type Event struct {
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
