package faults

import (
	"slices"
	"testing"

	"github.com/fencefs/fencefs/internal/bench"
	"github.com/fencefs/fencefs/internal/config"
	"github.com/fencefs/fencefs/internal/history"
	"github.com/fencefs/fencefs/internal/mutation"
	"github.com/fencefs/fencefs/internal/testcluster"
)

const inspectionEvents = `events=[
	{"at_s": 0.5, "action": "inspect_images", "images": 16},
	{"at_s": 1.5, "action": "inspect_images", "images": 16}]`

func TestReadersAndToolsBesideRunningGuests(t *testing.T) {
	t.Parallel()
	for name, useAgents := range map[string]bool{"client": false, "nbd": true} {
		t.Run(name, func(t *testing.T) {
			// A host that only waits for a processor must not count as silent.
			options := bench.Options{UseAgents: useAgents, ConfigureServer: func(server *config.Server) {
				server.RecallTimeout.Duration, server.LeaseTime.Duration = testcluster.Timeout/2, testcluster.Timeout
			}}
			runLoadedWorkload(t, options, loadSmallWorkload(t, "random-faults", "duration_s=3", inspectionEvents))
		})
	}
}

// TestWorkloadsCatchTheOldOwnershipRule shows that the events, and not only a scripted interleaving, expose a late takeover.
func TestWorkloadsCatchTheOldOwnershipRule(t *testing.T) {
	t.Parallel()
	for name, test := range map[string]struct {
		events        string
		brokenPromise history.Promise
		goal          bench.Goal
	}{
		"tool": {inspectionEvents, history.SingleWriter, bench.Goal{}},
		"read before the first write": {
			`events=[{"at_s": 1, "action": "partition_host_from_servers", "duration_s": 4, "images": 12, "hosts": 2}]`, history.Durability,
			bench.Goal{BeforeHealing: hasFencedAndTakenOver},
		},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			options := bench.Options{Directory: t.ArtifactDir(), Progress: t.Output(), Goal: &test.goal}
			options.Workload = loadSmallWorkload(t, "random-faults", "duration_s=5", "migrations_per_hour=0", "allocations_per_minute=0", "prefill_fraction=1", test.events)
			options.Machine.Binary = testcluster.BuildBinary(t, "mutation")
			options.Machine.Environment = []string{mutation.EnvironmentVariable + "=" + string(mutation.TakeAtOpen)}
			result, err := bench.Run(t.Context(), options)
			if result == nil {
				t.Fatal(err)
			}
			if !slices.ContainsFunc(result.Violations, func(violation history.Violation) bool { return violation.Promise == test.brokenPromise }) {
				t.Fatalf("expected a violation of %s, got %+v", test.brokenPromise, result.Report)
			}
			t.Log(result.ViolationCount, result.Violations[0])
		})
	}
}

func TestFullDisksFlippedBitsAndLostPackets(t *testing.T) {
	t.Parallel()
	for name, test := range map[string]struct {
		options bench.Options
		events  string
	}{
		"full disk": {bench.Options{}, `events=[
			{"at_s": 0.5, "action": "fill_unit_disk", "count": 2, "duration_s": 2},
			{"at_s": 1.5, "action": "inspect_images", "images": 8}]`},
		"full mirrored disk": {bench.Options{UnitReplicaCount: 2, UseAgents: true}, `events=[
			{"at_s": 0.5, "action": "fill_unit_disk", "duration_s": 2},
			{"at_s": 0.5, "action": "fill_unit_disk", "duration_s": 2, "secondary": true}]`},
		"flipped bits": {bench.Options{UnitReplicaCount: 2}, `events=[
			{"at_s": 0.5, "action": "flip_unit_replica_bits", "count": 2, "duration_s": 3},
			{"at_s": 2, "action": "inspect_images", "images": 16}]`},
		"lost packets": {bench.Options{UnitReplicaCount: 2, UseAgents: true}, `events=[
			{"at_s": 0.5, "action": "drop_agent_packets", "count": 2, "duration_s": 3},
			{"at_s": 0.5, "action": "drop_unit_packets", "duration_s": 3},
			{"at_s": 1.5, "action": "drop_leader_packets", "duration_s": 3}]`},
	} {
		t.Run(name, func(t *testing.T) {
			runLoadedWorkload(t, test.options, loadSmallWorkload(t, "random-faults", "duration_s=5", test.events))
		})
	}
}
