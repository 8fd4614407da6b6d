package unit_test

import (
	"errors"
	"os"
	"path/filepath"
	"testing"

	"github.com/fencefs/fencefs/internal/base"
	"github.com/fencefs/fencefs/internal/require"
	"github.com/fencefs/fencefs/internal/unit/store"
	"github.com/fencefs/fencefs/internal/unit/unittest"
)

// zeroSector damages a file of the log engine.
func zeroSector(t *testing.T, process *unittest.Process, fileName string, offset int64) {
	if store.IsMemoryBacked(process.Settings.DataDirectory) {
		t.Skip("the temporary directory is on tmpfs")
	}
	file, err := os.OpenFile(filepath.Join(process.Settings.DataDirectory, "store", fileName), os.O_WRONLY, 0)
	require.NoError(t, err)
	_, err = file.WriteAt(make([]byte, base.SectorSize), offset)
	require.NoError(t, errors.Join(err, file.Close()))
}

func TestReplicaWithACorruptLogIsResynchronized(t *testing.T) {
	for damagedIndex := range 2 {
		u := unittest.StartUnit(t, 2)
		registerKey(t, u, 1).saveBlocks(0, 2000, 1)
		damaged := u.Processes[damagedIndex]
		damaged.Stop()
		zeroSector(t, damaged, "log", 0)
		damaged.Start()
		u.Converge()
		logIn(t, u, 1).saveBlocks(0, 1000, 2)
		u.Processes[1-damagedIndex].Stop()
		damaged.Stop()
		damaged.Start()
		u.Converge()
		reader := logIn(t, u, 1)
		reader.requireBlocks(0, 1000, 2)
		reader.requireBlocks(1000, 1000, 1)
	}
}
