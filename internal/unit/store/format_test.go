package store

import (
	"archive/zip"
	"os"
	"testing"

	"github.com/fencefs/fencefs/internal/base"
	"github.com/fencefs/fencefs/internal/require"
)

// Each archive is a store that was flushed, but not closed, after the first 50 changes of a model.
func TestOpenFormatVersion1(t *testing.T) {
	runOnEachEngine(t, regionSize, func(t *testing.T, options Options) {
		archive, err := zip.OpenReader("testdata/version1-" + string(options.Engine) + ".zip")
		require.NoError(t, err)
		require.NoError(t, os.CopyFS(options.Directory, archive))
		require.NoError(t, archive.Close())
		m := newModel(t, 1, base.DeviceRange{End: regionSize})
		for range 50 {
			m.drawChange()
		}
		withStore(t, options, m.verifyLatest)
	})
}
