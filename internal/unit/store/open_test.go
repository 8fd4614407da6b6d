package store

import (
	"testing"

	"github.com/fencefs/fencefs/internal/require"
)

func TestRefusedEngineLeavesTheDirectoryUsable(t *testing.T) {
	t.Parallel()
	engines := []Engine{"Log"}
	if !IsMemoryBacked(t.TempDir()) {
		engines = append(engines, EngineInPlace)
	}
	for _, engine := range engines {
		options := Options{Directory: t.TempDir(), Size: regionSize, Engine: engine}
		_, err := Open(options)
		if err == nil {
			t.Fatalf("Open with engine %q succeeded", engine)
		}
		options.Engine = EngineLog
		store, err := Open(options)
		require.NoError(t, err)
		require.NoError(t, store.Close())
	}
}
