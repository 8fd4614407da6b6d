package unit

import (
	"os"
	"path/filepath"
	"testing"

	"github.com/fencefs/fencefs/internal/daemon"
	"github.com/fencefs/fencefs/internal/require"
)

func TestOnlyAnUnchangedStateIsSkipped(t *testing.T) {
	u := &unit{faults: new(faultState), node: &daemon.Node{Machine: daemon.NewRealMachine()}}
	u.settings.DataDirectory = t.TempDir()
	isWrittenBy := func(save func() error) bool { // A save exchanges the file with its spare.
		before, _ := os.Stat(filepath.Join(u.settings.DataDirectory, stateFileName))
		require.NoError(t, save())
		after, err := os.Stat(filepath.Join(u.settings.DataDirectory, stateFileName))
		require.NoError(t, err)
		return !os.SameFile(before, after)
	}
	if !isWrittenBy(u.saveChangedState) || isWrittenBy(u.saveChangedState) || !isWrittenBy(u.saveState) {
		t.Error("expected saveChangedState to write only the first time, and saveState always")
	}
	if u.state.Epoch++; !isWrittenBy(u.saveChangedState) {
		t.Error("saveChangedState skipped a new epoch")
	}
}
