// Package eviction decides when a unit continues without a replica whose disk is
// slow, hung or full, and when that replica may return. It has no I/O and no clock.
//
// It only chooses among replica sets that are all safe, so a wrong report costs
// time or redundancy, and never a saved write.
package eviction

import (
	"cmp"
	"slices"

	"github.com/fencefs/fencefs/internal/diskhealth"
)

// minSpeedRatio is how many times faster than a slow or hung disk a peer's slowest probe must be.
const minSpeedRatio = 4

// Role is a replica's part in the current epoch, from the most important down.
type Role int

// The roles.
const (
	Primary Role = iota
	InSync
	// Joining is a replica that receives the live writes and a resynchronization. That load is its probation.
	Joining
)

// Replica is one that answers, and takes part in the current epoch.
type Replica struct {
	Index int // In the unit's list.
	Role  Role
	Disk  diskhealth.Report
}

// Eviction asks for a new epoch without Victim.
type Eviction struct {
	Victim       Replica
	PrimaryIndex int
}

// IsOutperformed reports whether a unit gains by using peer's disk without disk. A load that slows both gains nothing.
func IsOutperformed(disk, peer diskhealth.Report) bool {
	if peer == (diskhealth.Report{}) {
		return false
	}
	switch disk.GetCondition() {
	case diskhealth.Hung:
		return minSpeedRatio*peer.MaxLatency <= disk.PendingTime && peer.GetCondition() != diskhealth.Hung
	case diskhealth.Full:
		return peer.GetCondition() == diskhealth.Healthy || peer.GetCondition() == diskhealth.Slow
	case diskhealth.Slow:
		return minSpeedRatio*peer.MaxLatency <= disk.MedianLatency && peer.GetCondition() == diskhealth.Healthy
	default:
		return false
	}
}

// PlanEviction returns the next eviction, if any, for a unit that is configured with replicaCount replicas.
func PlanEviction(replicas []Replica, replicaCount int) (Eviction, bool) {
	replicas = slices.SortedFunc(slices.Values(replicas), func(a, b Replica) int {
		return cmp.Or(cmp.Compare(a.Role, b.Role), cmp.Compare(a.Disk.MaxLatency, b.Disk.MaxLatency))
	})
	if len(replicas) == 0 || replicas[0].Role != Primary {
		return Eviction{}, false
	}
	members := slices.DeleteFunc(slices.Clone(replicas), func(replica Replica) bool { return replica.Role == Joining })
	for _, victim := range replicas {
		// Slowness costs a unit at most one of its copies.
		if victim.Disk.GetCondition() == diskhealth.Slow && victim.Role != Joining && len(members) < replicaCount {
			continue
		}
		for _, peer := range members {
			switch {
			case !IsOutperformed(victim.Disk, peer.Disk):
			case victim.Role == Primary:
				return Eviction{victim, peer.Index}, true
			default:
				return Eviction{victim, members[0].Index}, true
			}
		}
	}
	return Eviction{}, false
}
