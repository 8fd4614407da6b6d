package agent

import (
	"errors"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"testing"

	"github.com/fencefs/fencefs/internal/require"
)

// A running guest keeps its attachment across an upgrade only if the new agent
// derives the same owner from the old agent's record.
func TestVersion1RecordGivesTheSameOwner(t *testing.T) {
	const expectedOwner = "pid 4242/123456/0b8e7c52-6f0f-4d6b-9a53-1f2f3a4b5c6d/"
	directory := store[attachmentRecord]{"testdata/version1"}
	records, _, err := directory.list()
	if err != nil || len(records) != 1 || records[0].Image != "web1" || records[0].formatOwner() != expectedOwner {
		t.Fatalf("list = %+v, %v; expected image web1 with owner %q", records, err, expectedOwner)
	}
	if _, err := os.Stat(directory.getPath(records[0].getStoreKey())); err != nil {
		t.Error(err)
	}
}

func TestProcessWithAReusedPIDHasExited(t *testing.T) {
	earlier, err := identifyProcess(os.Getpid())
	require.NoError(t, err)
	earlier.StartTime = "0"
	require.NoError(t, earlier.waitForExit(t.Context()))
}

func TestZombieHasExited(t *testing.T) {
	command := exec.Command("sleep", "600")
	require.NoError(t, command.Start())
	defer func() { _ = command.Wait() }()
	child, err := identifyProcess(command.Process.Pid)
	hadExited := child.hasExited()
	require.NoError(t, errors.Join(err, command.Process.Kill(), child.waitForExit(t.Context())))
	if hadExited || !child.hasExited() {
		t.Errorf("hasExited is %t before the kill and %t after it", hadExited, child.hasExited())
	}
}

func TestSyncMarkerOfVersion1PreventsLostWrites(t *testing.T) {
	for _, hasMarker := range []bool{false, true} {
		directory := t.TempDir()
		stored := newAttachmentRecords(directory, t.TempDir())
		require.NoError(t, stored.save(attachmentRecord{ImageID: 2}))
		if hasMarker {
			require.NoError(t, os.WriteFile(filepath.Join(directory, "attachments", "synced"), nil, 0o600))
		}
		require.NoError(t, stored.markLostWrites(filepath.Join(directory, "deleted")))
		if records, _, err := stored.list(); err != nil || records[0].HasLostWrites == hasMarker {
			t.Errorf("with hasMarker = %t the records are %+v, error %v", hasMarker, records, err)
		}
	}
}

func TestFlippedBitNeverChangesARecord(t *testing.T) {
	stored := newAttachmentRecords(t.TempDir(), t.TempDir())
	damaged := attachmentRecord{attachmentKey: attachmentKey{Image: "vm1"}, ImageID: 7, HasLostWrites: true}
	require.NoError(t, errors.Join(stored.save(damaged), stored.save(attachmentRecord{ImageID: 8})))
	path := stored.getPath(damaged.getStoreKey())
	data, err := os.ReadFile(path)
	require.NoError(t, err)
	for bitIndex := range 8 * len(data) {
		flipped := slices.Clone(data)
		flipped[bitIndex/8] ^= 1 << (bitIndex % 8)
		require.NoError(t, os.WriteFile(path, flipped, 0o600))
		records, corruptions, err := stored.list()
		isHarmless := len(records) == 2 && slices.Contains(records, damaged) // JSON keys ignore case.
		if err != nil || !isHarmless && (len(records) != 1 || len(corruptions) != 1) {
			t.Fatalf("bit %d: records %+v, corruptions %v, error %v", bitIndex, records, corruptions, err)
		}
	}
}
