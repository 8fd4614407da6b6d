package ring

import (
	"encoding/json"
	"io"
	"os"
	"os/exec"
	"testing"

	"github.com/fencefs/fencefs/internal/base"
	"github.com/fencefs/fencefs/internal/require"
)

const (
	writerOptionsVariable = "FENCEFS_TEST_WRITER_OPTIONS"
	changesPerSync        = 20
)

var killedRange = base.DeviceRange{End: 4 << 20}

// runWriterProcess changes the store until it is killed, and writes one byte to a pipe after each sync.
func runWriterProcess(t *testing.T, encodedOptions string) {
	var options Options
	require.NoError(t, json.Unmarshal([]byte(encodedOptions), &options))
	withStore(t, options, func(store Store) {
		for m, pipe := newModel(t, 1, killedRange), os.NewFile(3, "pipe"); ; {
			m.applyChanges(store, changesPerSync)
			m.syncChanges(store)
			_, err := pipe.Write([]byte{0})
			require.NoError(t, err)
		}
	})
}

func TestKilledProcessLosesNoSavedWrite(t *testing.T) {
	if encodedOptions := os.Getenv(writerOptionsVariable); encodedOptions != "" {
		runWriterProcess(t, encodedOptions)
	}
	runFlag := "-test.run=^" + t.Name() + "$"
	runOnEachDevice(t, killedRange.Length(), func(t *testing.T, options Options) {
		for _, minSyncCount := range []int64{1, 7, 20, 70} {
			require.NoError(t, os.RemoveAll(options.Directory))
			encodedOptions, err := json.Marshal(options)
			require.NoError(t, err) // With an empty writerOptionsVariable, each child process would start further children.
			reader, writer, err := os.Pipe()
			require.NoError(t, err)
			process := exec.CommandContext(t.Context(), os.Args[0], runFlag)
			process.Env, process.ExtraFiles = append(os.Environ(), writerOptionsVariable+"="+string(encodedOptions)), []*os.File{writer}
			require.NoError(t, process.Start())
			require.NoError(t, writer.Close())
			_, err = io.CopyN(io.Discard, reader, minSyncCount)
			require.NoError(t, err)
			require.NoError(t, process.Process.Kill())
			_ = process.Wait()
			extraSyncCount, _ := io.Copy(io.Discard, reader)
			require.NoError(t, reader.Close())

			m := newModel(t, 1, killedRange)
			for range minSyncCount + extraSyncCount + 1 {
				m.markDurable()
				for range changesPerSync {
					m.drawChange()
				}
			}
			withStore(t, options, func(store Store) {
				m.verifyAfterCrash(store)
				m.applyChanges(store, changesPerSync)
				m.verifyLatest(store)
			})
		}
	})
}
