package atomicfile

import (
	"errors"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"golang.org/x/sys/unix"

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

// A pipe accepts every other call of Commit, but no fsync.
func TestContentsThatCannotBeSyncedAreNotCommitted(t *testing.T) {
	path := filepath.Join(t.TempDir(), "state")
	file, err := Create(path, 0o600)
	require.NoError(t, err)
	var descriptors [2]int
	require.NoError(t, unix.Pipe(descriptors[:]))
	require.NoError(t, unix.Dup2(descriptors[1], int(file.Fd())))
	require.NoError(t, errors.Join(unix.Close(descriptors[0]), unix.Close(descriptors[1])))

	commitErr := file.Commit()
	if _, err := os.Stat(path); !errors.Is(commitErr, unix.EINVAL) || err == nil {
		t.Errorf("Commit returned %v and the destination gives %v, expected a failed sync and no destination", commitErr, err)
	}
}

func TestLongestNameIsWritten(t *testing.T) {
	for _, length := range []int{maxPrefixNameLength, 255} {
		require.NoError(t, Write(filepath.Join(t.TempDir(), strings.Repeat("a", length)), nil, 0o600))
	}
}
