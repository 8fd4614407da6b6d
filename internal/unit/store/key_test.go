package store

import (
	"bytes"
	"errors"
	"log/slog"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/fencefs/fencefs/internal/atomicfile"
	"github.com/fencefs/fencefs/internal/base"
	"github.com/fencefs/fencefs/internal/crctrailer"
	"github.com/fencefs/fencefs/internal/datahash"
	"github.com/fencefs/fencefs/internal/require"
	"github.com/fencefs/fencefs/internal/unit/store/ring"
)

// previousManifestVersion is the newest that releases 0.3.0 and 0.4.0 read.
const previousManifestVersion = 2

func newTrailedBlock(value byte) []byte {
	return crctrailer.SetTrailer(bytes.Repeat([]byte{value}, blockSize))
}

func requireBlock(t *testing.T, store Store, number blockNumber, expected []byte) {
	t.Helper()
	actual := make([]byte, blockSize)
	require.NoError(t, store.ReadUncached(actual, number.offset()))
	require.Equal(t, bytes.Equal(actual, expected), true)
}

func matchesChecksum(t *testing.T, store Store, number blockNumber, content []byte, peer PeerHistory) bool {
	t.Helper()
	isMatch, err := store.MatchesChecksum(content, number.offset(), peer)
	require.NoError(t, err)
	return isMatch
}

// createCRCStore leaves a store of an earlier release, whose block 0 has content.
func createCRCStore(t *testing.T, options Options, content []byte) {
	withStore(t, options, func(Store) {})
	writeWithoutKey(t, options, func(store Store) { require.NoError(t, store.Write(content, 0)) })
}

// writeWithoutKey calls write with the store as a full one of an earlier release, and leaves that release's manifest.
func writeWithoutKey(t *testing.T, options Options, write func(Store)) {
	options.Logger = slog.New(slog.DiscardHandler)
	options.hasher = ring.NewHasher(datahash.NoKey, true, func(datahash.Key) error { return ErrNoSpace })
	store, err := openEngine(options, options.Size)
	require.NoError(t, err)
	write(store)
	require.NoError(t, store.Close())
	require.NoError(t, atomicfile.WriteJSON(filepath.Join(options.Directory, manifestFileName), previousManifestVersion, manifest{Engine: options.Engine, Size: options.Size}, 0o600))
}

func TestChecksumTellsVersionsWithEqualCRCApart(t *testing.T) {
	runOnEachEngine(t, regionSize, func(t *testing.T, options Options) {
		withStore(t, options, func(store Store) {
			require.NoError(t, store.Write(newTrailedBlock(2), 0))
			require.NoError(t, NewFaultInjector(store).CorruptBlock(0))
			require.Equal(t, matchesChecksum(t, store, 0, newTrailedBlock(1), PeerHistory{HasCRCVersions: true}), false)
			require.Equal(t, matchesChecksum(t, store, 0, newTrailedBlock(2), PeerHistory{}), true)
		})
	})
}

func TestCRCOfAnEarlierReleaseIsReadableButProvesNoVersion(t *testing.T) {
	runOnEachEngine(t, regionSize, func(t *testing.T, options Options) {
		createCRCStore(t, options, newTrailedBlock(1))
		withStore(t, options, func(store Store) { require.NoError(t, store.Write(newTrailedBlock(2), blockSize)) })
		withStore(t, options, func(store Store) {
			for number := range blockNumber(2) {
				requireBlock(t, store, number, newTrailedBlock(byte(1+number)))
				require.NoError(t, NewFaultInjector(store).CorruptBlock(number.offset()))
			}
			require.Equal(t, matchesChecksum(t, store, 0, newTrailedBlock(1), PeerHistory{}), false)
			require.Equal(t, matchesChecksum(t, store, 0, newTrailedBlock(1), PeerHistory{HasCRCVersions: true}), true)
			require.Equal(t, matchesChecksum(t, store, 1, newTrailedBlock(1), PeerHistory{HasCRCVersions: true}), false)
		})
	})
}

func TestLogProvesACRCOnlyIfItsBlockIsUnchangedSinceThePeersFlush(t *testing.T) {
	options := Options{Directory: createMemoryDirectory(t), Size: regionSize, Engine: EngineLog}
	createCRCStore(t, options, nil)
	writeWithoutKey(t, options, func(store Store) {
		for index, number := range []blockNumber{0, 1, 2, 1} {
			require.NoError(t, store.Write(newTrailedBlock(byte(index)), number.offset()))
			store.RaiseFlushCounter(base.FlushCounter(10 + index))
			syncStore(t, store)
		}
	})
	withStore(t, options, func(store Store) {
		for _, peerCounter := range []base.FlushCounter{12, 9} { // The store has never had the second.
			require.Equal(t, matchesChecksum(t, store, 0, newTrailedBlock(0), PeerHistory{FlushCounter: peerCounter}), peerCounter == 12)
			require.Equal(t, matchesChecksum(t, store, 1, newTrailedBlock(1), PeerHistory{FlushCounter: peerCounter}), false)
		}
	})
}

// The second version of block 0 follows the peer's last flush, but its record is sealed first, and so keeps the previous counter.
func TestWriteAfterThePeersFlushDoesNotPassByItsRecordsCounter(t *testing.T) {
	options := Options{Directory: createMemoryDirectory(t), Size: regionSize, Engine: EngineLog}
	createCRCStore(t, options, nil)
	writeWithoutKey(t, options, func(store Store) {
		require.NoError(t, errors.Join(store.Write(newTrailedBlock(1), 0), store.Write(newTrailedBlock(1), blockSize)))
		store.RaiseFlushCounter(10)
		syncStore(t, store)
		store.RaiseFlushCounter(11)
		require.NoError(t, store.Write(newTrailedBlock(2), 0))
		log := store.(*logStore)
		log.mutex.Lock()
		_, err := log.acquireRecord(writeReserve, func() streamNumber { return mainStream + 1 })
		log.mutex.Unlock()
		require.NoError(t, err)
		syncStore(t, store)
	})
	withStore(t, options, func(store Store) {
		peer := PeerHistory{FlushCounter: 11, FirstSharedCounter: 1}
		require.Equal(t, matchesChecksum(t, store, 0, newTrailedBlock(1), peer), false)
		require.Equal(t, matchesChecksum(t, store, 1, newTrailedBlock(1), peer), true)
	})
}

// No record has the peer's counter, as after the log has wrapped. Block 1 is written under an outdated counter, as by a resynchronization.
func TestHeaderOfAWriteProvesACRCToAPeerWithALaterFlush(t *testing.T) {
	options := Options{Directory: createMemoryDirectory(t), Size: regionSize, Engine: EngineLog}
	createCRCStore(t, options, nil)
	writeWithoutKey(t, options, func(store Store) {
		for _, write := range []struct {
			number  blockNumber
			counter base.FlushCounter
		}{{0, 10}, {2, 10}, {3, 20}, {1, 20}, {3, 20}, {2, 40}} {
			require.NoError(t, store.Write(newTrailedBlock(1), write.number.offset()))
			store.RaiseFlushCounter(write.counter)
			syncStore(t, store)
		}
	})
	withStore(t, options, func(store Store) {
		for peer, expected := range map[PeerHistory][3]bool{
			{FlushCounter: 30, FirstSharedCounter: 15}: {true, false, false},
			{FlushCounter: 30, FirstSharedCounter: 25}: {},
			{FlushCounter: 15, FirstSharedCounter: 1}:  {},
			{FlushCounter: 30}:                         {},
		} {
			for number := range blockNumber(len(expected)) {
				if actual := matchesChecksum(t, store, number, newTrailedBlock(1), peer); actual != expected[number] {
					t.Errorf("MatchesChecksum of block %d is %t for %+v", number, actual, peer)
				}
			}
		}
	})
}

func TestOpenedStoreIsRefusedByEarlierReleases(t *testing.T) {
	runOnEachEngine(t, regionSize, func(t *testing.T, options Options) {
		createCRCStore(t, options, newTrailedBlock(1))
		withStore(t, options, func(Store) {})
		_, err := atomicfile.ReadJSON(filepath.Join(options.Directory, manifestFileName), previousManifestVersion, new(manifest))
		require.Equal(t, err != nil && strings.Contains(err.Error(), "upgrade fencefs"), true)
	})
}

func TestKeySurvivesTheCorruptionOfAllButOneCopy(t *testing.T) {
	runOnEachEngine(t, regionSize, func(t *testing.T, options Options) {
		withStore(t, options, func(store Store) { require.NoError(t, store.Write(newTrailedBlock(1), 0)) })
		names := append([]string{manifestFileName}, keyFileNames[:]...)
		corruptFiles := func(intactName string) {
			for _, name := range names {
				if name != intactName {
					require.NoError(t, os.WriteFile(filepath.Join(options.Directory, name), []byte("{"), 0o600))
				}
			}
		}
		for _, intactName := range names {
			corruptFiles(intactName)
			withStore(t, options, func(store Store) { requireBlock(t, store, 0, newTrailedBlock(1)) })
		}
		intact, err := os.ReadFile(filepath.Join(options.Directory, manifestFileName))
		require.NoError(t, err)
		corruptFiles("")
		_, err = Open(options)
		require.ErrorIs(t, err, atomicfile.ErrCorrupt)

		for _, name := range keyFileNames {
			require.NoError(t, os.Remove(filepath.Join(options.Directory, name)))
		}
		require.NoError(t, os.WriteFile(filepath.Join(options.Directory, manifestFileName), intact[1:], 0o600))
		_, err = Open(options)
		require.ErrorIs(t, err, atomicfile.ErrCorrupt)
	})
}
