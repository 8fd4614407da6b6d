// Package diskhealth tells whether the disk under a directory is slow, hung or full.
//
// A Monitor times a small write and fdatasync of its own. That probe waits in the
// same queues as the data, but not behind the process's backlog, so it measures the
// disk and not the load. It also works on a replica that receives no data.
package diskhealth

import (
	"fmt"
	"time"
)

const (
	// SlowLatency is the median probe latency from which a disk is slow.
	SlowLatency = 100 * time.Millisecond
	// HungLatency is the age of an unfinished probe from which a disk is hung.
	HungLatency = 1500 * time.Millisecond
	// A file system is full below reserveBytes of free space, or below one part in reserveDivisor
	// if that is less. The reserve takes the first writes that arrive until the leader has acted.
	reserveBytes, reserveDivisor = 512 << 20, 8
)

// Condition classifies a disk. The zero value is a healthy one.
type Condition string

// The conditions, from best to worst.
const (
	Healthy Condition = ""
	Slow    Condition = "slow"
	Full    Condition = "full"
	Hung    Condition = "hung"
)

// Report describes a disk and its file system. The zero value is that of a process that measures nothing.
type Report struct {
	// MedianLatency and MaxLatency cover the latest probes. An unfinished one counts with its age.
	MedianLatency time.Duration `json:"median_latency_ns"`
	MaxLatency    time.Duration `json:"max_latency_ns"`
	// PendingTime is the age of the unfinished probe, or 0.
	PendingTime    time.Duration `json:"pending_time_ns"`
	SizeBytes      uint64        `json:"size_bytes"`
	AvailableBytes uint64        `json:"available_bytes"`
	// IsFull means that a write to an unallocated block may fail.
	IsFull bool `json:"is_full,omitempty"`
}

// GetCondition returns the worst condition that r shows.
func (r Report) GetCondition() Condition {
	switch {
	case r.PendingTime >= HungLatency:
		return Hung
	case r.IsFull:
		return Full
	case r.MedianLatency >= SlowLatency:
		return Slow
	default:
		return Healthy
	}
}

// DelaysIO reports whether the disk is slow or hung, full or not.
func (r Report) DelaysIO() bool {
	return r.PendingTime >= HungLatency || r.MedianLatency >= SlowLatency
}

// DescribeProblem returns the condition with its evidence, or "" for a healthy disk.
func (r Report) DescribeProblem() string {
	switch r.GetCondition() {
	case Hung:
		return fmt.Sprintf("hung: a flush has been unfinished for %v", r.PendingTime.Round(100*time.Millisecond))
	case Full:
		return fmt.Sprintf("full: %d of %d MiB are free", r.AvailableBytes>>20, r.SizeBytes>>20)
	case Slow:
		return fmt.Sprintf("slow: a flush takes %v", r.MedianLatency.Round(time.Millisecond))
	default:
		return ""
	}
}
