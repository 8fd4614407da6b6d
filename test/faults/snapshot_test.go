package faults

import (
	"slices"
	"strings"
	"testing"

	"github.com/fencefs/fencefs/internal/bench"
	"github.com/fencefs/fencefs/internal/history"
	"github.com/fencefs/fencefs/internal/mutation"
	"github.com/fencefs/fencefs/internal/testcluster"
)

// At most 64 writes of each host, its queue depth, can have been issued before the last snapshot.
func hasLaterWrites(counts bench.Counts) bool { return counts.SavedWriteCount > 1000 }

func TestSnapshotsKeepTheirContentUnderLoadAndKills(t *testing.T) {
	t.Parallel()
	const events = `events=[
		{"at_s": 0, "action": "snapshot_images", "images": 16, "duration_s": 3},
		{"at_s": 1, "action": "power_cycle_unit", "duration_s": 1},
		{"at_s": 2, "action": "kill_leader", "duration_s": 1},
		{"at_s": 2.5, "action": "kill_host", "hosts": 2, "duration_s": 1},
		{"at_s": 3, "action": "snapshot_images", "images": 16, "duration_s": 1},
		{"at_s": 4, "action": "delete_and_create_images", "images": 4}]`
	for name, options := range map[string]bench.Options{
		"client":     {UnitReplicaCount: 2},
		"nbd":        {UnitReplicaCount: 2, UseAgents: true},
		"vhost-user": {UnitReplicaCount: 2, UseAgents: true, UseVhostUser: true},
	} {
		t.Run(name, func(t *testing.T) {
			options.Goal = &bench.Goal{BeforeEnd: hasLaterWrites}
			runLoadedWorkload(t, options, loadSmallWorkload(t, "random-faults", "duration_s=5", events))
		})
	}
}

func TestWorkloadCatchesASnapshotThatChanges(t *testing.T) {
	t.Parallel()
	options := bench.Options{Directory: t.ArtifactDir(), Progress: t.Output(), Goal: &bench.Goal{BeforeEnd: hasLaterWrites}}
	options.Workload = loadSmallWorkload(t, "random-faults", "duration_s=2", "migrations_per_hour=0", "allocations_per_minute=0", "prefill_fraction=1",
		`events=[{"action": "snapshot_images", "images": 16, "duration_s": 0}]`)
	options.Machine.Binary = testcluster.BuildBinary(t, "mutation")
	options.Machine.Environment = []string{mutation.EnvironmentVariable + "=" + string(mutation.RecallBeforeSnapshot)}
	result, err := bench.Run(t.Context(), options)
	if result == nil {
		t.Fatal(err)
	}
	if !slices.ContainsFunc(result.Violations, func(violation history.Violation) bool {
		return strings.Contains(violation.Detail, "after the snapshot had been taken")
	}) {
		t.Fatalf("expected a write that is newer than its snapshot, got %+v", result.Report)
	}
}
