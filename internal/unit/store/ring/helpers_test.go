package ring

import (
	"encoding/binary"
	"errors"
	"os"
	"slices"
	"testing"

	"github.com/fencefs/fencefs/internal/base"
	"github.com/fencefs/fencefs/internal/crctrailer"
	"github.com/fencefs/fencefs/internal/require"
)

func createMemoryDirectory(t testing.TB) string {
	directory, err := os.MkdirTemp("/dev/shm", "fencefs-store-test-")
	require.NoError(t, err)
	t.Cleanup(func() { require.NoError(t, os.RemoveAll(directory)) })
	return directory
}

func syncStore(t testing.TB, store Store) base.FlushCounter {
	t.Helper()
	counter, err := Sync(store)
	require.NoError(t, err)
	return counter
}

// fillSectors makes each sector of data identify its address and version. Version 0 is zeros.
func fillSectors(data []byte, offset base.DeviceOffset, version uint32) []byte {
	for sector := range slices.Chunk(data, base.SectorSize) {
		clear(sector)
		if version != 0 {
			binary.LittleEndian.PutUint32(sector, version)
			binary.LittleEndian.PutUint64(sector[base.SectorSize-16:], uint64(offset)^uint64(version))
			crctrailer.SetTrailer(sector)
		}
		offset += base.SectorSize
	}
	return data
}

// reclaimUntil does the work of the sweeper and the destager until the tail is at drainEnd and enough slots are free, or they make no progress.
func reclaimUntil(t testing.TB, e *engine, drainEnd position) {
	t.Helper()
	for hasProgress := true; hasProgress; {
		e.mutex.Lock()
		e.goal.drainEnd = drainEnd
		e.mutex.Unlock()
		hasFreed, roundError := e.runRound()
		hasSwept, sweepError := e.sweepIfDue()
		require.NoError(t, errors.Join(roundError, sweepError))
		hasProgress = hasFreed || hasSwept
	}
}

// drainLog moves every change to its home, even beside the store's own goroutines.
func drainLog(t testing.TB, e *engine) {
	t.Helper()
	syncStore(t, e)
	cursors, _ := e.getLogSnapshot()
	_, err := e.sweepTable(cursors.durable)
	require.NoError(t, err)
	reclaimUntil(t, e, cursors.durable)
}
