package mirror

import (
	"sync/atomic"
	"testing"

	"github.com/fencefs/fencefs/internal/base"
	"github.com/fencefs/fencefs/internal/pki/pkitest"
	"github.com/fencefs/fencefs/internal/require"
	"github.com/fencefs/fencefs/internal/testcluster"
	"github.com/fencefs/fencefs/internal/unit/store"
	"github.com/fencefs/fencefs/internal/unit/store/ring"
)

func TestRepairFromASecondaryThatIsNotInSyncDelaysNoWrite(t *testing.T) {
	block, neighbor := newBlockRange(0, 1), newBlockRange(1, 1)
	p := startSynchronizedRingPair(t, block)
	p.continueAlone()
	p.primary.saveRange(newBlockRange(1000, 4096), 2)
	p.primary.volume.options.ResyncBytesPerSecond = 1
	p.primary.corruptBlock(block)
	p.secondary.beforeRead.Store(newObservingHook(func(base.DeviceRange) { p.primary.saveRange(neighbor, 3) }))
	p.startEpoch()
	testcluster.WaitUntil(t, "the stream is open", func() bool { return p.primary.volume.link.Load() != nil })
	link := p.primary.volume.link.Load()
	require.NoError(t, p.primary.volume.Read(make([]byte, base.BlockSize), block.Start))
	if p.primary.volume.link.Load() != link {
		t.Fatal("the write waited until the stream timed out")
	}
	p.primary.requireValue(block, 1)
}

// The changes lie in several steps of a listing, and in more ranges than one page holds.
func TestCatchUpOfALargeUnitCopiesEveryPageOfItsListing(t *testing.T) {
	t.Parallel()
	const scatteredCount, stepBlockCount = 1<<16 + 100, 16 << 30 / base.BlockSize
	authority := pkitest.NewAuthority(t)
	start := func(name string) *testReplica {
		return startReplica(t, authority, name, store.Options{Size: 1 << 40, Engine: store.EngineRing, SimulatedDisk: ring.NewSimulatedDisk()})
	}
	p := &ringPair{t: t, permitsRecords: true, primary: start("a"), secondary: start("b")}
	p.synchronize()
	p.promoteSecondary()
	p.secondary.volume.BecomePrimary(p.primary.volume.assignment)
	boundaries := []base.DeviceRange{newBlockRange(stepBlockCount-1, 2), newBlockRange(40*stepBlockCount-1, 2), newBlockRange(64*stepBlockCount-2, 2)}
	for index, r := range []*testReplica{p.primary, p.secondary} {
		for scattered := range scatteredCount { // Invalid blocks need no memory. The primary's become holes.
			block := newBlockRange(4*scattered+2*index, 1)
			require.NoError(t, r.InvalidateBlock(block.Start, 1))
			if r == p.primary {
				require.NoError(t, r.Deallocate(block))
			}
		}
	}
	p.primary.saveRange(boundaries[0], 2)
	p.secondary.saveRange(boundaries[1], 3)
	p.primary.saveRange(boundaries[2], 2)
	p.requireCopiedBlocks(4)
	for _, extent := range boundaries {
		p.requireEqual(extent)
	}
	for index := 0; index < 4*scatteredCount; index += 1024 {
		p.requireEqual(newBlockRange(index, 1024))
	}
}

func TestPassThatHasLostTheNewRecordsIsAbandonedAndRepeated(t *testing.T) {
	p := startRingPair(t, true)
	cold, hot := base.DeviceRange{End: 40 << 20}, newBlockRange(12288, 4096)
	p.primary.saveRange(cold, 1)
	p.primary.volume.options.ResyncBytesPerSecond = 2 << 20 // The pass would last 18 s.
	resume, marker := p.startStalledCatchUp(), newBlockRange(0, 1)
	for value := range byte(6) { // More than the backlog and the sockets hold.
		p.primary.saveRange(hot, 2+value)
	}
	require.NoError(t, p.primary.volume.Deallocate(hot))
	p.primary.saveRange(marker, 2)
	var hasRestartedEarly atomic.Bool
	p.secondary.beforeWrite.Store(newObservingHook(func(extent base.DeviceRange) {
		if extent.End == cold.End {
			hasRestartedEarly.Store(p.secondary.hasValue(marker, 2))
		}
	}))
	resume()
	p.primary.waitUntilSynchronized()
	if !hasRestartedEarly.Load() {
		t.Error("the first pass went on to the end without the new records")
	}
	p.requireEqual(p.primary.volume.getBounds())
}

func TestCatchUpCoversARangeThatWasAddedDuringItsStream(t *testing.T) {
	p, added := startRingPair(t, true), newBlockRange(8192, 4096)
	p.primary.volume.SetSize(uint64(added.Start))
	p.primary.saveRange(newBlockRange(0, 1), 1)
	resume := p.startStalledCatchUp()
	p.primary.volume.SetSize(testStoreSize)
	for value := range byte(6) { // More than the backlog and the sockets hold.
		p.primary.saveRange(added, 2+value)
	}
	resume()
	p.primary.waitUntilSynchronized()
	p.secondary.requireValue(added, 7)
}
