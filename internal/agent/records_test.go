package agent

import (
	"os"
	"path/filepath"
	"testing"

	"github.com/fencefs/fencefs/internal/require"
)

// A running guest keeps its attachment across an upgrade only if the new agent
// derives the same owner from the old agent's record.
func TestVersion1RecordGivesTheSameOwner(t *testing.T) {
	const expectedOwner = "pid 4242/123456/0b8e7c52-6f0f-4d6b-9a53-1f2f3a4b5c6d/"
	directory := recordDirectory("testdata/version1")
	records, err := directory.list()
	if err != nil || len(records) != 1 || records[0].Image != "web1" || records[0].formatOwner() != expectedOwner {
		t.Fatalf("list = %+v, %v; expected image web1 with owner %q", records, err, expectedOwner)
	}
	if _, err := os.Stat(directory.getPath(records[0].attachmentKey)); err != nil {
		t.Error(err)
	}
}

func TestProcessWithAReusedPIDHasExited(t *testing.T) {
	earlier, err := identifyProcess(os.Getpid())
	require.NoError(t, err)
	earlier.StartTime = "0"
	require.NoError(t, earlier.waitForExit(t.Context()))
}

func TestSyncMarkerOfVersion1PreventsLostWrites(t *testing.T) {
	for _, hasMarker := range []bool{false, true} {
		directory := t.TempDir()
		require.NoError(t, recordDirectory(directory).save(record{ImageID: 2}))
		if hasMarker {
			require.NoError(t, os.WriteFile(filepath.Join(directory, "synced"), nil, 0o600))
		}
		require.NoError(t, recordDirectory(directory).markLostWrites(filepath.Join(directory, "deleted")))
		if records, err := recordDirectory(directory).list(); err != nil || records[0].HasLostWrites == hasMarker {
			t.Errorf("with hasMarker = %t the records are %+v, error %v", hasMarker, records, err)
		}
	}
}
