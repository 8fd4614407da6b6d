package layer_test

import (
	"os"
	"os/exec"
	"path/filepath"
	"testing"

	"golang.org/x/sys/unix"

	"github.com/fencefs/fencefs/internal/base"
	"github.com/fencefs/fencefs/internal/require"
	"github.com/fencefs/fencefs/internal/unit/layer"
	"github.com/fencefs/fencefs/internal/unit/store"
)

func mountExt4(t *testing.T) (mountPoint string) {
	if os.Geteuid() != 0 && os.Getenv("CI") != "true" {
		t.Skip("a loop device needs root")
	}
	const script = `truncate -s 256M "$0"; mkfs.ext4 -q -m0 -b4096 "$0"; mount -o loop "$0" "$1"`
	mountPoint = t.TempDir()
	if output, err := exec.Command("sh", "-ec", script, filepath.Join(t.TempDir(), "image"), mountPoint).CombinedOutput(); err != nil {
		t.Fatalf("%s: %v: %s", script, err, output)
	}
	t.Cleanup(func() { require.NoError(t, unix.Unmount(mountPoint, unix.MNT_DETACH)) })
	return mountPoint
}

// A snapshot and its head have 32 MiB each, and the head then fills the file system.
func TestDeletionLetsWritesResumeOnAFullFileSystem(t *testing.T) {
	const unitSize, sharedCount = 1 << 30, 8192
	for _, engine := range []store.Engine{store.EngineLog, store.EngineRing} {
		t.Run(string(engine), func(t *testing.T) {
			t.Parallel()
			opened, err := store.Open(store.Options{Directory: filepath.Join(mountExt4(t), "store"), Size: layer.GetStoreSize(unitSize), Engine: engine})
			require.NoError(t, err)
			t.Cleanup(func() { require.NoError(t, opened.Close()) })
			f := newFixture(t, layer.Options{Device: &storeDevice{Store: opened}, UnitSize: unitSize}, layer.Tuning{})
			f.setLayer(1, 0, base.LayerLive)
			for index := range uint64(sharedCount) {
				f.writeValue(1, index, 1)
			}
			f.setLayer(2, 1, base.LayerLive)
			var count uint64
			for ; err == nil; count++ {
				err = f.Write(newBlock(2), getAddress(2, count))
			}
			require.ErrorIs(t, err, store.ErrNoSpace)
			f.flush()
			f.reopen()
			f.expectValue(1, sharedCount-1, 1)
			f.expectValue(2, count-2, 2)

			f.deleteLayer(1, 0, []base.DeviceRange{{End: unitSize}})
			for step := range uint64(sharedCount / 4) {
				f.writeValue(2, count+step, 3)
			}
			f.flush()
			f.expectConsistent()
		})
	}
}
