package admin

import "github.com/fencefs/fencefs/internal/base"

// ListUsage returns the space and the cumulative I/O of each image, ordered by name. It asks the units that have snapshots.
var ListUsage = newEndpoint[Page, []Usage]("/v1/usage", ReadOnly)

// Usage is what an image has used.
type Usage struct {
	Name string `json:"name"`
	// ID differs for a later image of the same name, whose counters start at 0.
	ID               base.FileID `json:"id"`
	ProvisionedBytes uint64      `json:"provisioned_bytes"`
	// AllocatedBytes is the size of the extents of the image and its snapshots.
	AllocatedBytes uint64 `json:"allocated_bytes"`
	// SnapshotBytes is the further space of overwrites since a snapshot or cloning. It is nil if a unit has not answered.
	SnapshotBytes *uint64 `json:"snapshot_bytes"`
	base.IOCounters
}
