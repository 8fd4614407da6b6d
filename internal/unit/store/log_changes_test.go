package store

import (
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"testing"

	"github.com/RoaringBitmap/roaring/v2/roaring64"

	"github.com/fencefs/fencefs/internal/base"
	"github.com/fencefs/fencefs/internal/require"
	"github.com/fencefs/fencefs/internal/testcluster"
)

func saveBlock(t *testing.T, store Store, number blockNumber) {
	saveVersion(t, store, base.NewRange(number.offset(), blockSize), 1)
}

func TestChangeSetSurvivesACrash(t *testing.T) {
	t.Parallel()
	options := createLogStore(t, regionSize)
	crashed := options
	crashed.Directory = filepath.Join(t.TempDir(), "crashed")
	withStore(t, options, func(store Store) {
		require.NoError(t, store.TrackChanges(&ChangeSet{PeerName: "peer", PeerFlushCounter: 7, Blocks: roaring64.BitmapOf(1)}))
		saveBlock(t, store, 2)
		store.(*logStore).stopMaintenance()
		require.NoError(t, store.(*logStore).checkpointAll())
		require.NoError(t, store.InvalidateBlock(3*blockSize, UnknownChecksum))
		syncStore(t, store)
		require.NoError(t, exec.Command("cp", "-a", options.Directory, crashed.Directory).Run())
	})
	for range 3 {
		withStore(t, crashed, func(store Store) {
			set := store.GetChanges()
			if set == nil || set.PeerName != "peer" || set.PeerFlushCounter != 7 || !slices.Equal(set.Blocks.ToArray(), []uint64{1, 2, 3}) {
				t.Errorf("change set = %+v, expected blocks 1 to 3 for counter 7 of peer", set)
			}
		})
	}
}

func TestOutdatedOrCorruptChangeSetIsIgnored(t *testing.T) {
	t.Parallel()
	for _, isOutdated := range []bool{false, true} {
		options := createLogStore(t, regionSize)
		path := filepath.Join(options.Directory, changesFileName)
		withStore(t, options, func(store Store) {
			require.NoError(t, store.TrackChanges(&ChangeSet{PeerName: "peer", PeerFlushCounter: 7, Blocks: roaring64.New()}))
			require.NoError(t, os.Link(path, path+".old"))
			saveBlock(t, store, 2)
		})
		if isOutdated {
			require.NoError(t, os.Rename(path+".old", path))
		} else {
			testcluster.FlipBit(t, path, 8*16) // In the flush counter.
		}
		withStore(t, options, func(store Store) {
			if set := store.GetChanges(); set != nil {
				t.Errorf("change set = %+v with isOutdated = %t, expected none", set, isOutdated)
			}
		})
	}
}
