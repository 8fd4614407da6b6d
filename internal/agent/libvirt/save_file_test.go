package libvirt

import (
	"bytes"
	"compress/gzip"
	"encoding/binary"
	"os"
	"path/filepath"
	"testing"
	"time"

	"github.com/fencefs/fencefs/internal/require"
)

func TestCompressedSaveHasItsClock(t *testing.T) {
	saveTime := time.Date(2030, time.January, 1, 0, 0, 0, 0, time.UTC)
	cmos := [128 + 77]byte{0x32: 0x20, 9: 0x30, 8: 1, 7: 1, 0x0b: 2}
	for _, memorySize := range []int{0, 32<<20 - 100} { // The second clock spans two buffers.
		var save bytes.Buffer
		require.NoError(t, binary.Write(&save, binary.NativeEndian, saveHeader{DefinitionSize: 9, Compression: 1}))
		save.WriteString("<domain/>")
		stream := gzip.NewWriter(&save)
		for _, part := range []any{make([]byte, memorySize), []byte("\x0bmc146818rtc"), [2]uint32{0, 3}, cmos, [3]int64{saveTime.Unix(), saveTime.UnixNano()}} {
			require.NoError(t, binary.Write(stream, binary.BigEndian, part))
		}
		require.NoError(t, stream.Close())
		path := filepath.Join(t.TempDir(), "save")
		require.NoError(t, os.WriteFile(path, save.Bytes(), 0o600))
		info, err := os.Stat(path)
		require.NoError(t, err)
		if actual, expected := readSaveTimes(t.Context(), path, info).SaveClockTime, saveTime.Add(time.Second); !actual.Equal(expected) {
			t.Errorf("after %d bytes of memory, the clock is %v, expected %v", memorySize, actual, expected)
		}
	}
}
