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

// mountFileSystem returns the options of a store on a new file system of 320 MiB.
func mountFileSystem(t *testing.T, mkfsCommand string) Options {
	if os.Geteuid() != 0 {
		t.Skip("a loop device needs root")
	}
	image, mountPoint := filepath.Join(t.TempDir(), "image"), t.TempDir()
	runShell(t, `truncate -s 320M "$0"; `+mkfsCommand+` "$0"; mount -o loop "$0" "$1"`, image, mountPoint)
	t.Cleanup(func() { require.NoError(t, unix.Unmount(mountPoint, unix.MNT_DETACH)) })
	return Options{Directory: filepath.Join(mountPoint, "store"), Size: 64 << 30}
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

func TestStoreOpensOnAFullXFS(t *testing.T) {
	t.Parallel()
	options, extent := mountFileSystem(t, "mkfs.xfs -q"), base.DeviceRange{End: 2 * segmentSize}
	withStore(t, options, func(store Store) { saveVersion(t, store, extent, 1) })
	fillFileSystem(t, options)
	withStore(t, options, func(store Store) {
		saveVersion(t, store, extent, 2)
		requireVersion(t, store, extent, 2)
	})
}

func TestCopiedStoreAcceptsOverwritesOnAFullFileSystem(t *testing.T) {
	t.Parallel()
	options, extent := mountFileSystem(t, "mkfs.ext4 -q -m0 -b4096"), base.DeviceRange{End: 2 * segmentSize}
	withStore(t, options, func(store Store) { saveVersion(t, store, extent, 1) })
	runShell(t, `cp -a --sparse=always "$0" "$0.copy"; rm -r "$0"; mv "$0.copy" "$0"; sync -f "$0"`, options.Directory)
	withStore(t, options, func(store Store) {
		fillFileSystem(t, options)
		saveVersion(t, store, extent, 2)
		requireVersion(t, store, extent, 2)
	})
}

func TestStoreWhoseTablesWereReadAcceptsOverwritesOnAFullFileSystem(t *testing.T) {
	t.Parallel()
	options, extent := mountFileSystem(t, "mkfs.ext4 -q -m0 -b4096"), base.NewRange[base.DeviceOffset](8<<30, regionSize)
	withStore(t, options, func(store Store) { saveVersion(t, store, extent, 1) })
	for _, name := range []string{indexFileName, "tags"} {
		table, err := openFile(filepath.Join(options.Directory, name), 0)
		require.NoError(t, errors.Join(err, unix.Fadvise(table.descriptor, 0, 0, unix.FADV_DONTNEED), table.close()))
		runShell(t, `head -c 32M "$0" | cksum`, table.path)
	}
	withStore(t, options, func(store Store) {
		fillFileSystem(t, options)
		saveVersion(t, store, extent, 2)
		requireVersion(t, store, extent, 2)
	})
}
