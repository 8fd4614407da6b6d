package admin

import "github.com/fencefs/fencefs/internal/diskhealth"

// Disk is the disk and file system under a unit replica. It is zero if the replica is down or reports none.
type Disk struct {
	Condition      diskhealth.Condition `json:"condition,omitempty"`
	Problem        string               `json:"problem,omitempty"` // Condition with its evidence.
	LatencySeconds float64              `json:"latency_seconds"`
	// StoreBytes is what the replica occupies of a file system with SizeBytes.
	StoreBytes     uint64 `json:"store_bytes"`
	SizeBytes      uint64 `json:"size_bytes"`
	AvailableBytes uint64 `json:"available_bytes"`
}

// UsedPercent returns the share of the file system that the replica can no longer use.
func (d Disk) UsedPercent() float64 {
	return 100 * float64(d.SizeBytes-d.AvailableBytes) / float64(max(d.SizeBytes, 1))
}
