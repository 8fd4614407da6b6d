package store

import (
	"errors"
	"os"
	"os/exec"
	"path/filepath"
	"testing"

	"golang.org/x/sys/unix"

	"github.com/fencefs/fencefs/internal/base"
	"github.com/fencefs/fencefs/internal/require"
)

// mountFileSystem returns the options of a log store on a new file system of 320 MiB.
func mountFileSystem(t *testing.T, mkfsCommand string) Options {
	if os.Geteuid() != 0 {
		t.Skip("a loop device needs root")
	}
	image, mountPoint := filepath.Join(t.TempDir(), "image"), t.TempDir()
	runShell(t, `truncate -s 320M "$0"; `+mkfsCommand+` "$0"; mount -o loop "$0" "$1"`, image, mountPoint)
	t.Cleanup(func() { require.NoError(t, unix.Unmount(mountPoint, unix.MNT_DETACH)) })
	return Options{Directory: filepath.Join(mountPoint, "store"), Size: 64 << 30, Engine: EngineLog}
}

func runShell(t *testing.T, script string, arguments ...string) {
	t.Helper()
	if output, err := exec.Command("sh", append([]string{"-ec", script}, arguments...)...).CombinedOutput(); err != nil {
		t.Fatalf("%s: %v: %s", script, err, output)
	}
}

// fillFileSystem gives all free space to a file beside the store.
func fillFileSystem(t *testing.T, options Options) {
	filler, err := openFile(options.Directory+".filler", unix.O_CREAT)
	require.NoError(t, err)
	for offset, length := int64(0), int64(segmentSize); length >= blockSize; length /= 2 {
		for unix.Fallocate(filler.descriptor, 0, offset, length) == nil {
			offset += length
		}
	}
	require.NoError(t, filler.close())
}

// runOnEachDiskEngine runs test with a new file system for each engine.
func runOnEachDiskEngine(t *testing.T, mkfsCommand string, test func(*testing.T, Options)) {
	t.Parallel()
	for _, engine := range diskEngines {
		t.Run(string(engine), func(t *testing.T) {
			options := mountFileSystem(t, mkfsCommand)
			options.Engine = engine
			test(t, options)
		})
	}
}

// requireOverwrites saves more than the log holds.
func requireOverwrites(t *testing.T, store Store, extent base.DeviceRange) {
	for version := uint32(2); version < 12; version++ {
		saveVersion(t, store, extent, version)
		requireVersion(t, store, extent, version)
	}
}

func TestStoreOpensOnAFullXFS(t *testing.T) {
	runOnEachDiskEngine(t, "mkfs.xfs -q", func(t *testing.T, options Options) {
		extent := base.DeviceRange{End: 2 * segmentSize}
		withStore(t, options, func(store Store) { saveVersion(t, store, extent, 1) })
		fillFileSystem(t, options)
		withStore(t, options, func(store Store) { requireOverwrites(t, store, extent) })
	})
}

func TestCopiedStoreAcceptsOverwritesOnAFullFileSystem(t *testing.T) {
	runOnEachDiskEngine(t, "mkfs.ext4 -q -m0 -b4096", func(t *testing.T, options Options) {
		extent := base.DeviceRange{End: 2 * segmentSize}
		withStore(t, options, func(store Store) { saveVersion(t, store, extent, 1) })
		runShell(t, `cp -a --sparse=always "$0" "$0.copy"; rm -r "$0"; mv "$0.copy" "$0"; sync -f "$0"`, options.Directory)
		withStore(t, options, func(store Store) {
			fillFileSystem(t, options)
			requireOverwrites(t, store, extent)
		})
	})
}

// The writes are scattered, so that the file system needs much space for its own extent maps.
func TestRingFillsAFileSystemAndAcceptsOverwrites(t *testing.T) {
	t.Parallel()
	for _, mkfsCommand := range []string{"mkfs.ext4 -q -m0 -b4096", "mkfs.xfs -q"} {
		t.Run(mkfsCommand, func(t *testing.T) {
			t.Parallel()
			options, block := mountFileSystem(t, mkfsCommand), make([]byte, blockSize)
			options.Engine = EngineRing
			withStore(t, options, func(store Store) {
				const stride = 3 * blockSize
				var end base.DeviceOffset
				for ; ; end += stride {
					if err := store.Write(fillSectors(block, end, 1), end); err != nil {
						require.ErrorIs(t, err, ErrNoSpace)
						break
					}
				}
				if storedBytes := uint64(end) / stride * blockSize; storedBytes < 150<<20 {
					t.Errorf("the file system is full with %d bytes of data", storedBytes)
				}
				for offset := base.DeviceOffset(0); offset < end; offset += stride {
					require.NoError(t, store.Write(fillSectors(block, offset, 2), offset))
				}
				for offset := base.DeviceOffset(0); offset < end; offset += 16 * stride {
					requireVersion(t, store, base.NewRange(offset, blockSize), 2)
				}
				require.NoError(t, store.Deallocate(base.DeviceRange{End: end / 2}))
				saveVersion(t, store, base.NewRange(end, 2*segmentSize), 3)
			})
		})
	}
}

func TestStoreWhoseTablesWereReadAcceptsOverwritesOnAFullFileSystem(t *testing.T) {
	runOnEachDiskEngine(t, "mkfs.ext4 -q -m0 -b4096", func(t *testing.T, options Options) {
		extent := base.NewRange[base.DeviceOffset](8<<30, 2*segmentSize)
		withStore(t, options, func(store Store) { requireOverwrites(t, store, extent) })
		for _, name := range map[Engine][]string{EngineLog: {indexFileName, "tags"}, EngineRing: {"table-00000-0", "table-00000-1", "directory-0"}}[options.Engine] {
			table, err := openFile(filepath.Join(options.Directory, name), 0)
			require.NoError(t, errors.Join(err, unix.Fadvise(table.descriptor, 0, 0, unix.FADV_DONTNEED), table.close()))
			runShell(t, `head -c 40M "$0" | cksum`, table.path)
		}
		withStore(t, options, func(store Store) {
			fillFileSystem(t, options)
			requireOverwrites(t, store, extent)
		})
	})
}
