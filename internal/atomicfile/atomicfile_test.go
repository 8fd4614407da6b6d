package atomicfile

import (
	"os"
	"path/filepath"
	"testing"

	"github.com/fencefs/fencefs/internal/require"
)

func TestDestinationChangesOnlyOnCommit(t *testing.T) {
	directory := t.TempDir()
	path := filepath.Join(directory, "state")
	requireContents := func(expected string) {
		t.Helper()
		if contents, err := os.ReadFile(path); string(contents) != expected {
			t.Fatalf("contents are %q, %v; expected %q", contents, err, expected)
		}
	}
	startReplacement := func(contents string) *File {
		t.Helper()
		file, err := Create(path, 0o640)
		if err == nil {
			_, err = file.WriteString(contents)
		}
		require.NoError(t, err)
		return file
	}
	require.NoError(t, Write(path, []byte("old"), 0o600))
	startReplacement("discarded").Discard()
	file := startReplacement("new")
	requireContents("old")
	require.NoError(t, file.Commit())
	file.Discard()
	requireContents("new")

	if entries, _ := os.ReadDir(directory); len(entries) != 1 {
		t.Errorf("temporary files remain: %v", entries)
	}
	if info, _ := os.Stat(path); info.Mode() != 0o640 {
		t.Errorf("mode is %v, expected 0640", info.Mode())
	}
}
