package store

import (
	"archive/zip"
	"os"
	"testing"

	"github.com/fencefs/fencefs/internal/base"
	"github.com/fencefs/fencefs/internal/require"
)

const version1Size = 2 << 20

// extractFixture copies an archive to directory. Each is a store that was flushed, but not closed, after the first 50 changes of the returned model.
func extractFixture(t *testing.T, name, directory string) *model {
	archive, err := zip.OpenReader("testdata/" + name + ".zip")
	require.NoError(t, err)
	require.NoError(t, os.CopyFS(directory, archive))
	require.NoError(t, archive.Close())
	m := newModel(t, 1, base.DeviceRange{End: version1Size})
	for range 50 {
		m.drawChange()
	}
	m.markDurable()
	return m
}

func TestOpenEachFormat(t *testing.T) {
	for _, name := range []string{"version1-log", "version1-in-place", "version2"} {
		t.Run(name, func(t *testing.T) {
			runOnEachDevice(t, version1Size, func(t *testing.T, options Options) {
				withStore(t, options, extractFixture(t, name, options.Directory).verifyLatest)
			})
		})
	}
}
