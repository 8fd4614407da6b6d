package faults

import (
	"slices"
	"testing"

	"github.com/fencefs/fencefs/internal/bench"
	"github.com/fencefs/fencefs/internal/bench/workload"
	"github.com/fencefs/fencefs/internal/require"
	"github.com/fencefs/fencefs/internal/testcluster"
)

// smallShape scales a workload down to a fraction of two cores.
var smallShape = []string{
	"hosts=4", "units=2", "images=16", "working_set_mib=1", "warmup_s=1",
	"rate_ops_per_s=1000", "allocations_per_minute=600", "migrations_per_hour=7200",
}

// runWorkload runs a preset at smallShape, and fails the test if a promise is broken.
func runWorkload(t *testing.T, preset string, overrides ...string) *bench.Result {
	t.Helper()
	return runLoadedWorkload(t, bench.Options{}, loadSmallWorkload(t, preset, overrides...))
}

func loadSmallWorkload(t *testing.T, preset string, overrides ...string) *workload.Workload {
	t.Helper()
	w, err := workload.Load(preset, slices.Concat(smallShape, overrides)...)
	require.NoError(t, err)
	return w
}

func runLoadedWorkload(t *testing.T, options bench.Options, w *workload.Workload) *bench.Result {
	t.Helper()
	t.Parallel()
	options.Workload, options.Directory, options.Progress = w, t.ArtifactDir(), t.Output()
	options.Machine.Binary = testcluster.BuildBinary(t)
	result, err := bench.Run(t.Context(), options)
	if result == nil {
		t.Fatal(err)
	}
	if err != nil || result.VerifiedSectorCount == 0 || result.LandingCount == 0 {
		t.Fatalf("%+v", result.Report)
	}
	return result
}

func hasFencedAndTakenOver(counts bench.Counts) bool {
	return counts.TakeoverCount > 0 && counts.FenceCount > 0
}

func TestHostDeathInStorm(t *testing.T) {
	options := bench.Options{Goal: &bench.Goal{BeforeHealing: hasFencedAndTakenOver}}
	result := runLoadedWorkload(t, options, loadSmallWorkload(t, "host-death-in-storm", "duration_s=5", `events=[
		{"at_s": 1, "action": "migration_storm", "images": 6, "hosts": 2},
		{"at_s": 1, "action": "kill_host", "images": 6, "hosts": 2}]`))
	if result.Latency.Takeover.Count == 0 || result.FenceCount == 0 {
		t.Fatalf("%d takeovers and %d fences, expected both", result.Latency.Takeover.Count, result.FenceCount)
	}
}

// The pause names no image count, because a migration that gathers images on the victim would wait for
// the end of the stall, and so delay the pause. The stall lasts as long as the preset's, and until the fence.
func TestHostPauseWithQueuedWrites(t *testing.T) {
	options := bench.Options{Goal: &bench.Goal{BeforeHealing: func(counts bench.Counts) bool { return counts.AbortedCommandCount > 0 }}}
	result := runLoadedWorkload(t, options, loadSmallWorkload(t, "host-pause-with-queued-writes", "duration_s=11", `events=[
		{"at_s": 1, "action": "stall_unit_queue", "count": 2, "duration_s": 8},
		{"at_s": 2, "action": "pause_host", "duration_s": 8, "hosts": 2}]`))
	if result.AbortedCommandCount == 0 {
		t.Fatal("no queued command was aborted")
	}
}

func TestCrashBeforeCommit(t *testing.T) {
	runWorkload(t, "crash-before-commit", "duration_s=8", "allocations_per_minute=3000", `events=[
		{"at_s": 0.5, "action": "delete_and_create_images", "images": 4},
		{"at_s": 1, "action": "kill_host", "count": 2, "duration_s": 3, "images": 3, "hosts": 2},
		{"at_s": 4, "action": "delete_and_create_images", "images": 4},
		{"at_s": 4.02, "action": "kill_leader", "duration_s": 2},
		{"at_s": 6, "action": "power_cycle_unit", "count": 2, "duration_s": 0.5}]`)
}

func TestWholeClusterLosesPower(t *testing.T) {
	runWorkload(t, "smoke", "duration_s=4", `events=[
		{"at_s": 1, "action": "power_cycle_all_servers", "duration_s": 1},
		{"at_s": 1, "action": "power_cycle_unit", "count": 2, "duration_s": 1},
		{"at_s": 1, "action": "kill_host", "count": 4, "duration_s": 1}]`)
}

func TestShortPauseWithoutWaiterFencesNobody(t *testing.T) {
	result := runWorkload(t, "smoke", "duration_s=3", "migrations_per_hour=0",
		`events=[{"at_s": 0.2, "action": "pause_host", "duration_s": 2.5}]`)
	if result.FenceCount != 0 {
		t.Fatalf("%d fences, expected none", result.FenceCount)
	}
}

func TestRandomOverlappingFaults(t *testing.T) {
	t.Parallel()
	for name, options := range map[string]bench.Options{
		"client":              {},
		"nbd":                 {UseAgents: true},
		"mirrored":            {UnitReplicaCount: 2},
		"mirrored-nbd":        {UnitReplicaCount: 2, UseAgents: true},
		"vhost-user":          {UseAgents: true, UseVhostUser: true},
		"mirrored-vhost-user": {UnitReplicaCount: 2, UseAgents: true, UseVhostUser: true},
		"mediated":            {DisableDirectIO: true},
	} {
		t.Run(name, func(t *testing.T) {
			w := loadSmallWorkload(t, "random-faults", "duration_s=15")
			w.AddRandomFaults(1, options.UnitReplicaCount > 1, options.UseAgents)
			runLoadedWorkload(t, options, w)
		})
	}
}

func TestEachReplicaFailsInTurn(t *testing.T) {
	t.Parallel()
	actions := []workload.Action{
		workload.WipeUnitReplica, workload.RollBackUnitReplica, workload.KillUnit, workload.PauseUnit, workload.PowerCycleUnit,
		workload.PartitionUnitFromHosts, workload.PartitionUnitFromServers, workload.PartitionUnitFromMirror,
	}
	for name, isOnSecondary := range map[string]bool{"primary": false, "secondary": true} {
		t.Run(name, func(t *testing.T) {
			w := loadSmallWorkload(t, "random-faults", "duration_s=18",
				`events=[{"at_s": 2, "action": "pause_host", "duration_s": 6, "hosts": 2}]`) // Fenced when a replica is killed.
			for index, action := range actions {
				w.Events = append(w.Events, workload.Event{
					At: workload.Seconds(2 * index), Action: action, VictimCount: 1, Duration: new(workload.Seconds(3)), IsOnSecondary: isOnSecondary,
				})
			}
			runLoadedWorkload(t, bench.Options{UnitReplicaCount: 2}, w)
		})
	}
}
