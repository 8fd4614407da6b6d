package store

import (
	"errors"
	"fmt"
	"testing"

	"golang.org/x/sync/errgroup"

	"github.com/fencefs/fencefs/internal/base"
	"github.com/fencefs/fencefs/internal/require"
)

// fillAndOverwrite appends to store until it is refused, and then alternates overwrites with more attempts.
func fillAndOverwrite(store Store) error {
	const writeSize, overwriteCount = 16 * blockSize, 1500 // The overwrites exceed the log.
	data, end := make([]byte, writeSize), base.DeviceOffset(0)
	for refusalCount := 0; refusalCount < overwriteCount; {
		err := store.Write(data, end)
		if err == nil {
			end += writeSize
			continue
		}
		if !errors.Is(err, ErrNoSpace) {
			return err
		}
		refusalCount++
		if err = store.Write(data, base.DeviceOffset(refusalCount)*writeSize%end); err != nil {
			return fmt.Errorf("overwrite %d in %d bytes of data: %w", refusalCount, end, err)
		}
	}
	if err := store.Deallocate(base.DeviceRange{End: end}); err != nil {
		return fmt.Errorf("deallocate: %w", err)
	}
	return nil
}

func TestRingsThatFillOneFileSystemAcceptOverwrites(t *testing.T) {
	t.Parallel()
	for _, mkfsCommand := range []string{"mkfs.ext4 -q -m0 -b4096", "mkfs.xfs -q"} {
		t.Run(mkfsCommand, func(t *testing.T) {
			options := mountFileSystem(t, mkfsCommand)
			var stores []Store
			for index := range 3 {
				store, err := Open(Options{Directory: fmt.Sprint(options.Directory, index), Size: options.Size, Engine: EngineRing})
				require.NoError(t, err)
				t.Cleanup(func() { require.NoError(t, store.Close()) })
				require.NoError(t, store.Write(make([]byte, segmentSize), 0))
				stores = append(stores, store)
			}
			var group errgroup.Group
			for _, store := range stores {
				group.Go(func() error { return fillAndOverwrite(store) })
			}
			require.NoError(t, group.Wait())
		})
	}
}

func TestRingThatScatteredWritesFillAcceptsOverwritesWithLargeClusters(t *testing.T) {
	t.Parallel()
	for _, mkfsCommand := range []string{"mkfs.ext4 -q -m0 -b4096 -O bigalloc -C 65536", "mkfs.xfs -q -d extszinherit=256"} {
		t.Run(mkfsCommand, func(t *testing.T) {
			t.Parallel()
			options := mountFileSystem(t, mkfsCommand)
			options.Engine = EngineRing
			withStore(t, options, func(store Store) {
				const stride = 24 * blockSize
				data, end := make([]byte, regionSize), base.DeviceOffset(0)
				err := store.Write(data, 0)
				for ; err == nil; end += stride {
					err = store.Write(data[:blockSize], end)
				}
				require.ErrorIs(t, err, ErrNoSpace)
				for range 48 { // More than the log holds.
					require.NoError(t, store.Write(data, 0))
				}
				require.NoError(t, store.Deallocate(base.DeviceRange{End: end}))
				require.NoError(t, store.Write(data, end))
			})
		})
	}
}

func TestRingWhoseManifestHasLostItsLastWriteKeepsItsData(t *testing.T) {
	t.Parallel()
	options, extent := Options{Directory: t.TempDir(), Size: regionSize, Engine: EngineRing}, base.DeviceRange{End: blockSize}
	withStore(t, options, func(store Store) { saveVersion(t, store, extent, 1) })
	require.NoError(t, writeManifest(Options{Directory: options.Directory, Engine: EngineRing}, checksumFormat{}))
	withStore(t, options, func(store Store) { requireVersion(t, store, extent, 1) })
}
