package store

import (
	"bytes"
	"os"
	"path/filepath"
	"testing"

	"github.com/fencefs/fencefs/internal/base"
	"github.com/fencefs/fencefs/internal/require"
)

func TestStoreOfFixedSizeGainsExtraSize(t *testing.T) {
	const size, extraSize = 8<<20 + blockSize, 72 << 20
	for _, engine := range []Engine{EngineInPlace, EngineLog, EngineRing} {
		t.Run(string(engine), func(t *testing.T) {
			directory, err := os.MkdirTemp("/dev/shm", "store")
			require.NoError(t, err)
			t.Cleanup(func() { _ = os.RemoveAll(directory) })
			expected, actual := bytes.Repeat([]byte{1}, blockSize), make([]byte, blockSize)
			var offsets []base.DeviceOffset
			// The manifest is damaged before the growth, and after it.
			for _, step := range []struct {
				extraSize       uint64
				damagesManifest bool
			}{{0, true}, {extraSize, true}, {extraSize, false}, {extraSize, false}} {
				opened, err := Open(Options{Directory: directory, Engine: engine, Size: size, ExtraSize: step.extraSize, IsSizeFixed: true})
				require.NoError(t, err)
				require.Equal(t, opened.Size(), size+step.extraSize)
				for _, offset := range offsets {
					require.NoError(t, opened.Read(actual, offset))
					require.Equal(t, actual, expected)
				}
				offsets = append(offsets, base.DeviceOffset(opened.Size()-blockSize))
				require.NoError(t, opened.Write(expected, offsets[len(offsets)-1]))
				require.NoError(t, opened.Close())
				if step.damagesManifest {
					require.NoError(t, os.WriteFile(filepath.Join(directory, manifestFileName), []byte("{"), 0o600))
				}
			}
			for _, refused := range []Options{{Size: size}, {Size: size + blockSize, ExtraSize: extraSize}} {
				refused.Directory, refused.IsSizeFixed = directory, true
				if _, err := Open(refused); err == nil {
					t.Errorf("Open with size %d and extra size %d succeeded", refused.Size, refused.ExtraSize)
				}
			}
		})
	}
}
