package atomicfile

import (
	"bytes"
	"errors"
	"os"
	"path/filepath"
	"testing"

	"github.com/fencefs/fencefs/internal/require"
)

type manifest struct {
	Name string `json:"name"`
	Size uint64 `json:"size"`
}

func TestNoFlippedBitChangesAJSONFile(t *testing.T) {
	path, expected := filepath.Join(t.TempDir(), "file"), manifest{"<a>\u2028", 1 << 36}
	require.NoError(t, WriteJSON(path, 3, expected, 0o600))
	original, err := os.ReadFile(path)
	require.NoError(t, err)
	for bit := range 8*len(original) + 1 {
		data := bytes.Clone(original)
		if bit < 8*len(data) {
			data[bit/8] ^= 1 << (bit % 8)
		}
		require.NoError(t, os.WriteFile(path, data, 0o600))
		var actual manifest
		version, err := ReadJSON(path, 9, &actual)
		isRefused := errors.Is(err, ErrCorrupt) && !bytes.Equal(data, original)
		if !isRefused && (err != nil || version != 3 || actual != expected) {
			t.Fatalf("%s reads as %+v of version %d, with error %v", data, actual, version, err)
		}
	}
}

func TestJSONFormatVersions(t *testing.T) {
	path := filepath.Join(t.TempDir(), "file")
	require.NoError(t, os.WriteFile(path, []byte(`{"size":7}`), 0o600))
	var actual manifest
	version, err := ReadJSON(path, 2, &actual)
	if err != nil || version != 1 || actual.Size != 7 {
		t.Errorf("a plain object reads as %+v of version %d, with error %v", actual, version, err)
	}
	require.NoError(t, WriteJSON(path, 3, actual, 0o600))
	_, err = ReadJSON(path, 2, &actual)
	if err == nil || errors.Is(err, ErrCorrupt) {
		t.Errorf("a newer version gives error %v, expected a request to upgrade", err)
	}
}
