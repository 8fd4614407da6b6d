package daemon

import (
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/fencefs/fencefs/internal/require"
)

func TestDirectoryThatCannotBeCreatedNamesTheRemedy(t *testing.T) {
	mountPoint := filepath.Join(t.TempDir(), "nvme0")
	require.NoError(t, os.WriteFile(mountPoint, nil, 0o600)) // Unlike a mode, a file also stops root.
	if _, err := LockDirectory(filepath.Join(mountPoint, "slot0")); err == nil || !strings.Contains(err.Error(), "its disk is mounted") {
		t.Errorf("LockDirectory returned %v, expected an error about the mount", err)
	}
}
