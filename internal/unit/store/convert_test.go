package store

import (
	"context"
	"errors"
	"io/fs"
	"os"
	"testing"

	"github.com/fencefs/fencefs/internal/base"
	"github.com/fencefs/fencefs/internal/require"
)

const (
	convertedSize    = 8 << 20
	convertedCounter = base.FlushCounter(1 << 41)
	// invalidOffset follows the range of the model.
	invalidOffset = convertedSize / 2
	lastChecksum  = 77
)

// writeConvertedData returns the content of the store before invalidOffset.
func writeConvertedData(t *testing.T, options Options) []byte {
	content := make([]byte, invalidOffset)
	withStore(t, options, func(store Store) {
		m := newModel(t, 1, base.DeviceRange{End: invalidOffset})
		for range 200 {
			require.NoError(t, m.applyChange(store))
		}
		require.NoError(t, store.Write(newRandomData(2*blockSize), invalidOffset))
		require.NoError(t, store.InvalidateBlock(invalidOffset, lastChecksum))
		store.RaiseFlushCounter(convertedCounter)
		syncStore(t, store)
		require.NoError(t, store.Read(content, 0))
	})
	return content
}

func requireConvertedData(t *testing.T, options Options, engine Engine, expected []byte) {
	t.Helper()
	_, err := os.Stat(options.Directory + spareSuffix)
	require.ErrorIs(t, err, fs.ErrNotExist)
	options.Engine = EngineAutomatic
	withStore(t, options, func(store Store) {
		require.Equal(t, GetEngine(store), engine)
		require.Equal(t, store.FlushCounter(), convertedCounter)
		actual := make([]byte, len(expected))
		require.NoError(t, store.Read(actual, 0))
		require.Equal(t, actual, expected)
		_, isCorrupt := errors.AsType[*ChecksumError](store.Read(actual[:blockSize], invalidOffset))
		require.Equal(t, isCorrupt, true)
		checksum, err := store.GetChecksum(invalidOffset)
		require.NoError(t, err)
		require.Equal(t, checksum, lastChecksum)
		require.NoError(t, store.Read(actual[:blockSize], invalidOffset+blockSize))
	})
}

func TestRingCopyKeepsDataCorruptionAndFlushCounter(t *testing.T) {
	runOnEachEngine(t, convertedSize, func(t *testing.T, options Options) {
		expected := writeConvertedData(t, options)
		cancelled, cancel := context.WithCancel(t.Context())
		cancel()
		require.ErrorIs(t, ReplaceWithRingCopy(cancelled, options), context.Canceled)
		requireConvertedData(t, options, options.Engine, expected)

		// A killed conversion has left a copy with data that the store does not have.
		withStore(t, Options{Directory: options.Directory + spareSuffix, Size: options.Size, Engine: EngineRing}, func(spare Store) {
			require.NoError(t, spare.Write(newRandomData(invalidOffset), 0))
		})
		require.NoError(t, ReplaceWithRingCopy(t.Context(), options))
		requireConvertedData(t, options, EngineRing, expected)
	})
}

func TestEmptyRingHasNoDataAndNoFlushCounter(t *testing.T) {
	runOnEachEngine(t, convertedSize, func(t *testing.T, options Options) {
		writeConvertedData(t, options)
		require.NoError(t, ReplaceWithEmptyRing(options))
		options.Engine = EngineRing
		withStore(t, options, func(store Store) {
			require.Equal(t, store.FlushCounter(), 0)
			allocation, err := store.AllocationStatus(base.DeviceRange{End: convertedSize})
			require.NoError(t, err)
			require.Equal(t, allocation, Allocation{Length: convertedSize})
		})
	})
}
