package faults

import (
	"testing"

	"github.com/fencefs/fencefs/internal/bench"
)

// migrateOnFullDisks keeps the disks full until a migration has been refused, and then runs until another has succeeded.
func migrateOnFullDisks(t *testing.T, settings ...string) *bench.Result {
	w := loadSmallWorkload(t, "smoke", append(settings, "image_zipf=0", "migrations_per_hour=18000",
		`events=[{"at_s": 0.5, "action": "fill_unit_disk", "count": 2, "duration_s": 4}]`)...)
	return runLoadedWorkload(t, bench.Options{UseAgents: true, UseVhostUser: true, Goal: &bench.Goal{
		BeforeHealing: func(counts bench.Counts) bool { return counts.RefusedMigrationCount > 0 },
		BeforeEnd:     func(counts bench.Counts) bool { return counts.HandoffCount > 0 },
	}}, w)
}

// A queue depth of 1 keeps the rings in order, so the source's sync causes the refusal.
func TestRefusedMigrationLeavesTheGuestOnItsSource(t *testing.T) {
	if migrateOnFullDisks(t, "duration_s=5", "queue_depth_per_host=1").RefusedMigrationCount == 0 {
		t.Fatal("no migration was refused, although no source could sync")
	}
}

// With a deep queue, reads pass the writes that wait for space.
func TestUnorderedRingsMigrateSafelyOnFullDisks(t *testing.T) {
	if result := migrateOnFullDisks(t, "duration_s=8"); result.Latency.Handoff.Count == 0 || result.RefusedMigrationCount == 0 {
		t.Fatalf("%d guests have migrated and %d were refused, expected both", result.Latency.Handoff.Count, result.RefusedMigrationCount)
	}
}

func TestVhostUserGuestsLeaveDeadAndPartitionedHosts(t *testing.T) {
	w := loadSmallWorkload(t, "smoke", "duration_s=8", `events=[
		{"at_s": 1, "action": "kill_agent", "count": 2, "duration_s": 0.5},
		{"at_s": 2, "action": "partition_host_from_units", "images": 3, "hosts": 2, "duration_s": 3},
		{"at_s": 4, "action": "kill_host", "images": 3, "hosts": 2}]`)
	result := runLoadedWorkload(t, bench.Options{UseAgents: true, UseVhostUser: true, Goal: &bench.Goal{BeforeEnd: hasFencedAndTakenOver}}, w)
	if result.Latency.Takeover.Count == 0 || result.FenceCount == 0 {
		t.Fatalf("%d takeovers and %d fences, expected both", result.Latency.Takeover.Count, result.FenceCount)
	}
}
