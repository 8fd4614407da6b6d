package eviction

import (
	"testing"
	"time"

	"github.com/fencefs/fencefs/internal/diskhealth"
)

func newDisk(latency time.Duration) diskhealth.Report {
	return diskhealth.Report{MedianLatency: latency, MaxLatency: latency}
}

func TestPlanEviction(t *testing.T) {
	fast, busy, slow := newDisk(time.Millisecond), newDisk(90*time.Millisecond), newDisk(300*time.Millisecond)
	hung := diskhealth.Report{MaxLatency: 2 * time.Second, PendingTime: 2 * time.Second}
	longHung := diskhealth.Report{MaxLatency: time.Minute, PendingTime: time.Minute}
	stalling := diskhealth.Report{MaxLatency: time.Second, PendingTime: time.Second}
	full := diskhealth.Report{MaxLatency: time.Millisecond, IsFull: true}
	type disks = []diskhealth.Report
	const none = -1
	for _, test := range []struct {
		name                      string
		members, joining          disks // The primary is first.
		silentCount               int
		victimIndex, primaryIndex int
	}{
		{"healthy pair", disks{fast, fast}, nil, 0, none, 0},
		{"below the floor", disks{busy, fast}, nil, 0, none, 0},
		{"slow secondary", disks{fast, slow}, nil, 0, 1, 0},
		{"slow primary", disks{slow, fast}, nil, 0, 0, 1},
		{"overload", disks{slow, busy}, nil, 0, none, 0},
		{"uneven overload", disks{newDisk(5 * time.Second), slow}, nil, 0, none, 0},
		{"hung primary", disks{hung, slow}, nil, 0, 0, 1},
		{"common stall", disks{hung, stalling}, nil, 0, none, 0},
		{"both hung", disks{longHung, hung}, nil, 0, none, 0},
		{"full primary", disks{full, slow}, nil, 0, 0, 1},
		{"both full", disks{full, full}, nil, 0, none, 0},
		{"full primary and hung secondary", disks{full, hung}, nil, 0, 1, 0},
		{"peer of an older release", disks{hung, {}}, nil, 0, none, 0},
		{"only copy", disks{hung}, disks{fast}, 0, none, 0},
		{"failed probation", disks{fast}, disks{slow}, 0, 1, 0},
		{"fastest of three succeeds", disks{hung, busy, fast}, nil, 0, 0, 2},
		{"slowness keeps two of three", disks{fast, slow}, nil, 1, none, 0},
		{"a hang does not", disks{fast, hung}, nil, 1, 1, 0},
	} {
		t.Run(test.name, func(t *testing.T) {
			var replicas []Replica
			for index, disk := range test.members {
				replicas = append(replicas, Replica{index, min(Role(index), InSync), disk})
			}
			for _, disk := range test.joining {
				replicas = append(replicas, Replica{len(replicas), Joining, disk})
			}
			planned, found := PlanEviction(replicas, len(replicas)+test.silentCount)
			if !found {
				planned.Victim.Index = none
			}
			if planned.Victim.Index != test.victimIndex || planned.PrimaryIndex != test.primaryIndex {
				t.Errorf("the plan is %+v, expected victim %d and primary %d", planned, test.victimIndex, test.primaryIndex)
			}
		})
	}
}

func TestBackoffDoublesAndResets(t *testing.T) {
	var backoff Backoff
	now := time.Unix(1e9, 0)
	requireRemainingTime := func(expected time.Duration) {
		t.Helper()
		if actual := backoff.GetRemainingTime(now); actual != expected {
			t.Fatalf("the remaining time is %v, expected %v", actual, expected)
		}
	}
	requireRemainingTime(0)
	for count := range 12 {
		backoff.RecordEviction(now)
		now = now.Add(time.Second)
		backoff.RestartDelay(now)
		expected := min(minDelay<<count, maxDelay)
		requireRemainingTime(expected)
		now = now.Add(expected + time.Second)
	}
	now = now.Add(resetTime)
	backoff.RecordEviction(now)
	requireRemainingTime(minDelay)
}
