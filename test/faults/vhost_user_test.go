package faults

import (
	"bytes"
	"errors"
	"strings"
	"testing"

	"github.com/fencefs/fencefs/internal/bench"
	"github.com/fencefs/fencefs/internal/bench/load"
	"github.com/fencefs/fencefs/internal/bench/workload"
	"github.com/fencefs/fencefs/internal/require"
	"github.com/fencefs/fencefs/internal/testcluster"
	"github.com/fencefs/fencefs/internal/vhostuser/frontend"
)

// migrateOnFullDisks keeps the disks full until mayHeal holds, and then runs until a migration has succeeded.
func migrateOnFullDisks(t *testing.T, mayHeal func(bench.Counts) bool, settings ...string) *bench.Result {
	w := loadSmallWorkload(t, "smoke", append(settings, "image_zipf=0", "migrations_per_hour=18000",
		`events=[{"at_s": 0.5, "action": "fill_unit_disk", "count": 2, "duration_s": 4}]`)...)
	return runLoadedWorkload(t, bench.Options{UseAgents: true, UseVhostUser: true, Goal: &bench.Goal{
		BeforeHealing: mayHeal,
		BeforeEnd:     func(counts bench.Counts) bool { return counts.HandoffCount > 0 },
	}}, w)
}

// dialVhostUserDisk attaches testImage on the agent, with the flags of 'fencefs agent attach'.
func (s *scenario) dialVhostUserDisk(flags ...string) (load.VhostUserDevice, error) {
	socketPath := s.RunCLI(append([]string{"agent", "attach", testImage.String(), "--config", s.Agents[0].ConfigPath}, flags...)...)
	device, err := frontend.Dial(s.t.Context(), frontend.Config{SocketPath: strings.TrimSpace(socketPath)})
	return load.VhostUserDevice{Device: device}, err
}

// No request is in flight, so the source's rings are in order, and its sync causes the refusal.
func TestRefusedMigrationLeavesTheGuestOnItsSource(t *testing.T) {
	t.Parallel()
	s := startScenario(t, "", 1, testcluster.Timeout)
	device, err := s.dialVhostUserDisk()
	s.requireSuccess(err)
	source := s.newAttachment(testImage, device)
	s.waitFor(source.startSave(firstBlock, nextBlocks))
	freeDiskSpace := s.injectFault(workload.FillUnitDisk, s.Units[0])
	s.waitFor(startRequest(func() error { return source.Write(t.Context(), nextBlocks) }))

	_, err = s.dialVhostUserDisk("--incoming")
	require.ErrorIs(t, err, frontend.ErrRefused)
	if !bytes.Contains(s.Agents[0].ReadLogTail(1<<20), []byte("refusing a migration's destination")) {
		t.Fatal("the destination's open has timed out, expected a refusal by the source")
	}
	freeDiskSpace()
	s.waitFor(source.startSave(firstBlock))

	t.Log("the next migration succeeds, with the write that the unit had rejected")
	device, err = s.dialVhostUserDisk("--incoming")
	s.requireSuccess(errors.Join(err, source.StopRing(t.Context())))
	destination := s.newAttachment(testImage, device)
	s.waitFor(destination.startSave(firstBlock))
	s.waitFor(destination.startRead(nextBlocks))
	s.requirePromisesKept()
}

// A queue depth of 1 keeps the rings in order. It ensures no refusal: if each host's only request
// waits for an image that is already migrating, the other images have no unsaved write.
func TestOrderedRingsMigrateSafelyOnFullDisks(t *testing.T) {
	migrateOnFullDisks(t, nil, "duration_s=5", "queue_depth_per_host=1")
}

// With a deep queue, reads pass the writes that wait for space.
func TestUnorderedRingsMigrateSafelyOnFullDisks(t *testing.T) {
	hasRefusal := func(counts bench.Counts) bool { return counts.RefusedMigrationCount > 0 }
	if result := migrateOnFullDisks(t, hasRefusal, "duration_s=8"); result.Latency.Handoff.Count == 0 || result.RefusedMigrationCount == 0 {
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
