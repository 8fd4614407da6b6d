package mirror

import (
	"bytes"
	"errors"
	"os"
	"path/filepath"
	"slices"
	"testing"

	"github.com/fencefs/fencefs/internal/atomicfile"
	"github.com/fencefs/fencefs/internal/base"
	"github.com/fencefs/fencefs/internal/crctrailer"
	"github.com/fencefs/fencefs/internal/datahash"
	"github.com/fencefs/fencefs/internal/pki/pkitest"
	"github.com/fencefs/fencefs/internal/require"
	"github.com/fencefs/fencefs/internal/unit/control"
	"github.com/fencefs/fencefs/internal/unit/store"
	"github.com/fencefs/fencefs/internal/unit/store/ring"
)

func newTrailedBlock(version byte) []byte {
	return crctrailer.SetTrailer(bytes.Repeat([]byte{version}, base.BlockSize))
}

func (r *testReplica) saveVersion(version byte) {
	require.NoError(r.t, r.volume.Write(newTrailedBlock(version), 0))
	require.NoError(r.t, WaitFor(r.volume.Flush))
}

// readVersion returns the version of block 0, or 0 if that is corrupt.
func (r *testReplica) readVersion() byte {
	content := make([]byte, base.BlockSize)
	if r.Store.ReadUncached(content, 0) != nil {
		return 0
	}
	return content[0]
}

// loseFirstBlock leaves only the checksum of block 0, since one flipped bit would identify its version.
func (r *testReplica) loseFirstBlock() {
	checksum, err := r.GetChecksum(0)
	require.NoError(r.t, errors.Join(err, r.InvalidateBlock(0, checksum)))
}

func runWithEachProtocol(t *testing.T, test func(t *testing.T, prepare func(...*testReplica))) {
	t.Parallel()
	t.Run("writes", func(t *testing.T) { test(t, func(...*testReplica) {}) })
	t.Run("records", func(t *testing.T) {
		test(t, func(replicas ...*testReplica) {
			for _, r := range replicas {
				r.volume.PermitRecords()
			}
		})
	})
}

// startUpgradedReplica returns a replica without a role, whose block 0 has version with a CRC, as release 0.4.0 has written it.
func startUpgradedReplica(t *testing.T, authority *pkitest.Authority, name string, version byte) *testReplica {
	return startUpgradedReplicaWithData(t, authority, name, version, newTrailedBlock(version))
}

// startUpgradedReplicaWithData is startUpgradedReplica whose disk has data in place of that version.
func startUpgradedReplicaWithData(t *testing.T, authority *pkitest.Authority, name string, version byte, data []byte) *testReplica {
	options := store.Options{Directory: t.TempDir(), Size: testStoreSize}
	opened, err := store.Open(options)
	require.NoError(t, err)
	_, err = opened.GetRecordLog().Follow(store.Position{})
	require.NoError(t, err)
	change := ring.Change{Kind: ring.ChangeWrite, BlockCount: 1, Data: data, Checksum: ring.ComputeChecksum(newTrailedBlock(version))}
	require.NoError(t, opened.GetRecordLog().AppendRecord(ring.Record{Head: ring.Head{Sequence: 1, FlushCounter: base.FlushCounter(version)}, Changes: []ring.Change{change}}))
	require.NoError(t, opened.Close())
	require.NoError(t, atomicfile.WriteJSON(filepath.Join(options.Directory, "store.json"), 2, map[string]any{"engine": "ring", "size": testStoreSize}, 0o600))
	r := startReplica(t, authority, name, options)
	r.volume.options.OpenCounter = r.FlushCounter()
	return r
}

func TestRepairRejectsAnOutdatedCopyWithTheSameCRC(t *testing.T) {
	runWithEachProtocol(t, func(t *testing.T, prepare func(...*testReplica)) {
		primary, secondary := startPair(t)
		prepare(primary, secondary)
		startEpoch(1, primary, secondary)
		primary.waitUntilSynchronized()
		primary.saveVersion(1)
		primary.volume.BecomePrimary(control.MirrorAssignment{Epoch: 2})
		primary.saveVersion(2)
		primary.corruptBlock(newBlockRange(0, 1))
		startEpoch(3, primary, secondary)
		primary.waitUntilSynchronized()
		require.Equal(t, [...]byte{primary.readVersion(), secondary.readVersion()}, [...]byte{0, 0})
	})
}

func TestCRCOfAnEarlierReleaseNeedsThePeersHistory(t *testing.T) {
	runWithEachProtocol(t, func(t *testing.T, prepare func(...*testReplica)) {
		for peerVersion, expected := range map[byte]byte{1: 0, 2: 2} {
			authority := pkitest.NewAuthority(t)
			primary, secondary := startUpgradedReplica(t, authority, "a", 2), startUpgradedReplica(t, authority, "b", peerVersion)
			prepare(primary, secondary)
			primary.loseFirstBlock()
			startEpoch(1, primary, secondary)
			primary.waitUntilSynchronized()
			require.Equal(t, [...]byte{primary.readVersion(), secondary.readVersion()}, [...]byte{expected, expected})
			if saved, _ := os.ReadFile(secondary.volume.options.UnprovenBlockPath); expected == 0 && !slices.Equal(saved, newTrailedBlock(peerVersion)) {
				t.Error("the secondary has not saved its unproven copy")
			}
		}
	})
}

// The peer's flush counter shows no history in common.
func TestOneFlippedBitIdentifiesACopyWithACRC(t *testing.T) {
	t.Parallel()
	for peerVersion, expected := range map[byte]byte{1: 0, 2: 2} {
		authority := pkitest.NewAuthority(t)
		primary, secondary := startUpgradedReplica(t, authority, "a", 2), startUpgradedReplica(t, authority, "b", peerVersion)
		primary.volume.options.OpenCounter = 0
		primary.hidesRecordLog.Store(true)
		primary.corruptBlock(newBlockRange(0, 1))
		startEpoch(1, primary, secondary)
		primary.waitUntilSynchronized()
		require.Equal(t, [...]byte{primary.readVersion(), secondary.readVersion()}, [...]byte{expected, expected})
	}
}

// The primary has saved a version that differs from the secondary's in one bit and the trailer. Its disk has lost the write of the last sector.
func TestLostSectorOfARingDoesNotPassAsAFlippedBit(t *testing.T) {
	runWithEachProtocol(t, func(t *testing.T, prepare func(...*testReplica)) {
		authority, stored := pkitest.NewAuthority(t), newTrailedBlock(1)
		stored[1] ^= 1
		primary, secondary := startUpgradedReplicaWithData(t, authority, "a", 2, stored), startUpgradedReplica(t, authority, "b", 1)
		prepare(primary, secondary)
		startEpoch(1, primary, secondary)
		primary.waitUntilSynchronized()
		require.Equal(t, [...]byte{primary.readVersion(), secondary.readVersion()}, [...]byte{0, 0})
	})
}

func TestSynchronizationAfterTheUpgradeProvesCopiesWithACRC(t *testing.T) {
	t.Parallel()
	authority := pkitest.NewAuthority(t)
	first, second := startUpgradedReplica(t, authority, "a", 2), startUpgradedReplica(t, authority, "b", 2)
	first.volume.options.OpenCounter = 0
	startEpoch(1, first, second)
	first.waitUntilSynchronized()
	first.volume.Resign()
	first.loseFirstBlock()
	startEpoch(2, first, second)
	first.waitUntilSynchronized()
	require.Equal(t, first.readVersion(), 2)

	first.volume.Resign()
	second.stop()
	old := startUpgradedReplica(t, authority, "b", 1)
	require.NoError(t, first.volume.checkCommonCounter(old.FlushCounter()))
	require.Equal(t, first.GetCommonCounter(), 0)
}

// A primary whose history was discarded has crossed another gap, so a high counter does not show that it has the common flush.
func TestCounterOfAnotherHistoryClearsTheCommonCounter(t *testing.T) {
	t.Parallel()
	const gapStart, gapEnd = 100, 1 << 40
	r := startUpgradedReplica(t, pkitest.NewAuthority(t), "a", 2)
	r.skippedCounters = control.CounterGaps{{After: gapStart, Last: gapEnd}}
	r.RaiseFlushCounter(gapEnd + 10)
	_, err := store.Sync(r)
	require.NoError(t, err)
	for peerCounter, expected := range map[base.FlushCounter]base.FlushCounter{49: 0, 50: 50, gapStart + 5: 50, gapEnd / 2: 0, gapEnd + 1: 50, gapEnd + 15: 50, 2 * gapEnd: 0} {
		require.NoError(t, r.SetCommonCounter(50))
		require.NoError(t, r.volume.checkCommonCounter(peerCounter))
		if actual := r.GetCommonCounter(); actual != expected {
			t.Errorf("the common counter is %d after a peer with counter %d, expected %d", actual, peerCounter, expected)
		}
	}
}

func TestOnlyACompletePeerSharesTheFlushesSinceTheLastGap(t *testing.T) {
	t.Parallel()
	const firstGapEnd, secondGapEnd = 1 << 40, 1 << 42
	r := startUpgradedReplica(t, pkitest.NewAuthority(t), "a", 2)
	r.skippedCounters = control.CounterGaps{{After: 100, Last: firstGapEnd}, {After: firstGapEnd + 1<<20, Last: secondGapEnd}}
	r.RaiseFlushCounter(secondGapEnd + 10)
	_, err := store.Sync(r)
	require.NoError(t, err)
	for peerCounter, expected := range map[base.FlushCounter]base.FlushCounter{
		50: 0, firstGapEnd + 50: firstGapEnd + 1, firstGapEnd + 1<<20 + 5: firstGapEnd + 1, secondGapEnd / 2: 0, secondGapEnd + 5: secondGapEnd + 1, 2 * secondGapEnd: 0,
	} {
		require.Equal(t, r.volume.findFirstSharedCounter(peerCounter, true), expected)
		require.Equal(t, r.volume.findFirstSharedCounter(peerCounter, false), 0)
	}
}

func TestSecondaryIsCompleteOnlyWithTheCounterOfItsStart(t *testing.T) {
	t.Parallel()
	for _, test := range []struct {
		wasComplete, expected bool
		counter               base.FlushCounter
	}{{true, true, 2}, {false, false, 2}, {true, false, 3}} {
		authority := pkitest.NewAuthority(t)
		primary, secondary := startUpgradedReplica(t, authority, "a", 2), startUpgradedReplica(t, authority, "b", 2)
		secondary.volume.options.WasCompleteAtOpen = test.wasComplete
		secondary.RaiseFlushCounter(test.counter)
		_, err := store.Sync(secondary)
		require.NoError(t, err)
		startEpoch(1, primary, secondary)
		primary.waitUntilSynchronized()
		require.Equal(t, primary.volume.link.Load().isPeerComplete, test.expected)
	}
}

func TestSecondaryTakesThePrimarysKeyOrGetsChecksumsForItsOwn(t *testing.T) {
	runWithEachProtocol(t, func(t *testing.T, prepare func(...*testReplica)) {
		for _, hasOwnKey := range []bool{false, true} {
			authority := pkitest.NewAuthority(t)
			primary := startUpgradedReplica(t, authority, "a", 1)
			secondary := startReplica(t, authority, "b", store.Options{Directory: t.TempDir(), Size: testStoreSize})
			if prepare(primary, secondary); hasOwnKey {
				require.NoError(t, secondary.GetHasher().InitializeKey(datahash.NoKey))
			}
			startEpoch(1, primary, secondary)
			primary.waitUntilSynchronized()
			require.Equal(t, secondary.readVersion(), 1)
			primary.saveVersion(2)
			require.Equal(t, secondary.readVersion(), 2)
			require.Equal(t, primary.GetHasher().GetKey() != secondary.GetHasher().GetKey(), hasOwnKey)
		}
	})
}

// The page cache has an intact copy of the block, which only Read finds.
func TestScrubRepairsABlockThatIsCorruptOnlyOnTheDisk(t *testing.T) {
	block := newBlockRange(0, 1)
	primary, secondary := startSynchronizedPair(t, block)
	for _, r := range []*testReplica{primary, secondary} {
		r.corruptBlock(block)
		r.cachedContent.Store(new(bytes.Repeat([]byte{1}, base.BlockSize)))
		require.NoError(t, primary.volume.newScrubWalk(t.Context(), 1<<30).run(t.Context(), block))
		require.NoError(t, WaitFor(primary.volume.Confirm))
		r.cachedContent.Store(nil)
		r.requireValue(block, 1)
	}
}
