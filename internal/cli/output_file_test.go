package cli

import (
	"os"
	"path/filepath"
	"testing"

	"github.com/fencefs/fencefs/internal/require"
)

func TestOutputDoesNotReplaceAFileThatAppearedMeanwhile(t *testing.T) {
	path := filepath.Join(t.TempDir(), "export")
	output, err := createOutputFile(path, false)
	require.NoError(t, err)
	defer output.Discard()
	require.NoError(t, os.WriteFile(path, []byte("other"), 0o600))
	err = output.Commit()
	if contents, _ := os.ReadFile(path); err == nil || string(contents) != "other" {
		t.Errorf("Commit returned %v and left %q", err, contents)
	}
}
