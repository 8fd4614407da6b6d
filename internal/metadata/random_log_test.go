package metadata

import (
	"bytes"
	"compress/gzip"
	"errors"
	"fmt"
	"os"
	"slices"
	"testing"

	"github.com/fencefs/fencefs/internal/base"
	"github.com/fencefs/fencefs/internal/metadata/codec"
)

func (f *fixture) loadSnapshot(snapshot []byte) *fixture {
	state, err := ReadSnapshot(bytes.NewReader(snapshot))
	requireEqual(f, "ReadSnapshot error", err, nil)
	return &fixture{state, f.t}
}

// requireOneHolder checks that each image's record agrees with the roles of its attachments.
func (f *fixture) requireOneHolder() {
	for id := range f.files.All() {
		ownership := f.GetOwnership(id)
		for _, attachment := range ownership.Attachments {
			requireEqual(f, "only Image.Writer is a holder", attachment.Role == RoleHolder, attachment.ID == ownership.Writer)
			if attachment.ID == ownership.Source {
				requireEqual(f, "role of Image.Source", attachment.Role.String(), RoleYielded.String())
			}
		}
	}
}

// The follower restarts from a snapshot again and again, so it differs if a command depends on anything outside one.
func TestRandomCommandsKeepServersConsistentAndEqual(t *testing.T) {
	const seedCount, entryCount, restartInterval = 12, 2500, 100
	for seed := range uint64(seedCount) {
		t.Run(fmt.Sprint("seed", seed), func(t *testing.T) {
			t.Parallel()
			leader := &fixture{NewState(), t}
			generator, follower := newCommandGenerator(leader.State, seed), leader.loadSnapshot(leader.encodeSnapshot())
			for index := 1; index <= entryCount; index++ {
				entry := generator.drawEntry()
				_, err := leader.Apply(entry)
				if errors.Is(err, ErrInternal) {
					t.Fatal(err)
				}
				if err == nil { // A command that has failed must have left no trace.
					_, err = follower.Apply(entry)
					requireEqual(leader, "error on the follower", err, nil)
					leader.requireOneHolder()
					leader.requireConsistent()
				}
				if index%restartInterval == 0 {
					requireEqual(leader, "snapshots are equal", bytes.Equal(leader.encodeSnapshot(), follower.encodeSnapshot()), true)
					follower = follower.loadSnapshot(follower.encodeSnapshot())
				}
			}
		})
	}
}

// A server applies a command to a clone whenever a query is running, and that query continues on the earlier version.
func TestRandomCommandsHaveTheSameEffectOnAClone(t *testing.T) {
	const seedCount, entryCount = 2, 1500
	for seed := range uint64(seedCount) {
		original, cloned := &fixture{NewState(), t}, &fixture{NewState(), t}
		generator, snapshot := newCommandGenerator(original.State, seed), cloned.encodeSnapshot()
		for range entryCount {
			entry, earlier := generator.drawEntry(), cloned
			cloned = &fixture{earlier.Clone(), t}
			_, expectedError := original.Apply(entry)
			_, err := cloned.Apply(entry)
			requireEqual(cloned, "error on the clone", fmt.Sprint(err), fmt.Sprint(expectedError))
			requireEqual(cloned, "the earlier version is unchanged", bytes.Equal(earlier.encodeSnapshot(), snapshot), true)
			if err == nil {
				snapshot = cloned.encodeSnapshot()
			}
		}
		requireEqual(cloned, "snapshots are equal", bytes.Equal(original.encodeSnapshot(), snapshot), true)
		cloned.requireConsistent()
	}
}

// recordedLog is a part of a log, and the snapshot that an earlier release wrote after applying it.
type recordedLog struct {
	Entries  [][]byte
	Snapshot []byte
}

// reencodeResults removes from the stored results the trailing zero fields that release 0.2.0 wrote.
func (f *fixture) reencodeResults() {
	for _, row := range slices.Collect(f.slots.All()) {
		for index, stored := range row.Value.Results {
			result, err := commandTypes[stored.Opcode].decodeResult(stored.Encoded)
			requireEqual(f, "decoding error", err, nil)
			row.Value.Results[index].Encoded = codec.Append(nil, &result)
		}
	}
}

func readRecording[T any](f *fixture, path string) (recording T) {
	compressed, err := os.ReadFile(path)
	requireEqual(f, "ReadFile error", err, nil)
	input, err := gzip.NewReader(bytes.NewReader(compressed))
	requireEqual(f, "gzip error", err, nil)
	requireEqual(f, "Read error", codec.NewReader(input).Read(&recording), nil)
	return recording
}

// Commit d11f8d10 drew the entries, with third-party units and changes of replicas, and wrote the snapshots.
func TestVersion7CommandsHaveTheEffectThatRelease040Gave(t *testing.T) {
	for logIndex, parts := range readRecording[[][]recordedLog](&fixture{nil, t}, "testdata/log-v7.gz") {
		f := &fixture{NewState(), t}
		f.last.ClusterVersion = base.ClusterVersion7
		for index, part := range parts {
			for _, entry := range part.Entries {
				_, _ = f.Apply(entry) // The log has commands that fail too.
			}
			requireEqual(f, fmt.Sprint("log ", logIndex, " has equal states after part ", index), bytes.Equal(f.encodeSnapshot(), part.Snapshot), true)
			raised := f.loadSnapshot(part.Snapshot)
			mustApply(raised, RaiseClusterVersion{base.ClusterVersion8})
			raised.requireConsistent()
		}
	}
}

// The entries come from commandGenerator at cluster version 1. Commit ae63efc applied them and wrote the snapshots.
func TestVersion1CommandsHaveTheEffectThatRelease020Gave(t *testing.T) {
	f := &fixture{NewVersion1State(), t}
	for index, part := range readRecording[[]recordedLog](f, "testdata/log-v1.gz") {
		for _, entry := range part.Entries {
			_, _ = f.Apply(entry) // The log has commands that fail too.
		}
		expected := f.loadSnapshot(part.Snapshot)
		expected.reencodeResults()
		requireEqual(f, fmt.Sprint("states are equal after part ", index), bytes.Equal(f.encodeSnapshot(), expected.encodeSnapshot()), true)
	}
	requireEqual(f, "the log has extents", f.GetStatistics().ExtentCount > 0, true)
	mustApply(f, RaiseClusterVersion{base.ClusterVersion2})
	f.requireConsistent()
}
