package store

import (
	"fmt"
	"os/exec"
	"path/filepath"
	"sync"
	"testing"

	"github.com/fencefs/fencefs/internal/base"
	"github.com/fencefs/fencefs/internal/require"
	"github.com/fencefs/fencefs/internal/unit/store/version1"
)

var version1Fixtures = []string{"version1-log", "version1-in-place"}

func waitForMigration(store Store) {
	if migrating, isMigrating := store.(*migratingStore); isMigrating {
		migrating.migration.Wait()
	}
}

// cutPowerDuringMigration crashes before each sync. The new files lose all unsynced writes, and the old ones keep every hole.
func cutPowerDuringMigration(t *testing.T, fixture string) {
	root, disk := t.TempDir(), newSimulatedDevice()
	directory := filepath.Join(root, "store")
	m := extractFixture(t, fixture, directory)
	migrate := func(directory string, disk *simulatedDevice) {
		store, err := openDirectory(Options{Directory: directory, Size: version1Size}, func(string) device { return disk })
		require.NoError(t, err)
		defer func() { require.NoError(t, store.Close()) }()
		m.verifyLatest(store)
		waitForMigration(store)
		m.verifyLatest(store)
	}
	var mutex sync.Mutex
	crashes := map[string]*simulatedDevice{}
	disk.beforeSync = func(string) {
		mutex.Lock()
		defer mutex.Unlock()
		copied := filepath.Join(root, fmt.Sprint(len(crashes)))
		if output, err := exec.Command("cp", "-r", "--sparse=always", directory, copied).CombinedOutput(); err != nil {
			t.Errorf("cp: %v: %s", err, output)
		}
		crashes[copied] = disk.cutPower(dropBlock)
	}
	migrate(directory, disk)
	for copied, crashed := range crashes {
		migrate(copied, crashed)
	}
}

func TestMigrationOfAnInPlaceStoreSurvivesAPowerLoss(t *testing.T) {
	t.Parallel()
	cutPowerDuringMigration(t, "version1-in-place")
}

func TestMigrationKeepsConcurrentChangesAndRemovesTheOldFiles(t *testing.T) {
	for _, fixture := range version1Fixtures {
		t.Run(fixture, func(t *testing.T) {
			runOnEachDevice(t, 2*version1Size, func(t *testing.T, options Options) {
				m := extractFixture(t, fixture, options.Directory)
				for _, isWaiting := range []bool{false, true, true} {
					withStore(t, options, func(store Store) {
						m.applyChanges(store, 30)
						m.verifyLatest(store)
						if isWaiting {
							waitForMigration(store)
						}
						m.verifyLatest(store)
						requireListedAsAllocated(t, store)
					})
				}
				if usedBytes := version1.MeasureUsedBytes(options.Directory); usedBytes > 0 {
					t.Errorf("the old files still take %d bytes", usedBytes)
				}
			})
		})
	}
}

// requireListedAsAllocated compares ListChanges with AllocationStatus.
func requireListedAsAllocated(t *testing.T, store Store) {
	var listedBytes, allocatedBytes uint64
	require.NoError(t, store.ListChanges(0, base.DeviceRange{End: version1Size}, func(listed Change) error {
		if listed.Kind == ChangeWrite {
			listedBytes += blockSize
		}
		return nil
	}))
	for _, extent := range listAllocatedRanges(t, store) {
		allocatedBytes += extent.Length()
	}
	if listedBytes != allocatedBytes || listedBytes == 0 {
		t.Errorf("%d bytes are listed as written, and %d are allocated", listedBytes, allocatedBytes)
	}
}
