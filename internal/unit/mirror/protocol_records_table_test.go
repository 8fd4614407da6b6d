package mirror

import (
	"bytes"
	"os"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/fencefs/fencefs/internal/base"
	"github.com/fencefs/fencefs/internal/testcluster"
	"github.com/fencefs/fencefs/internal/unit/store/ring"
)

// failFirstRegion makes the first page of both tables unreadable, and also the data of blocks 0 and 1, which prevents their rebuild.
func (r *testReplica) failFirstRegion() (heal func()) {
	disk := r.storeOptions.SimulatedDisk
	disk.SetAccessHook(func(access ring.SimulatedAccess) error {
		isTable, isData := strings.HasPrefix(access.FileName, "table-"), strings.HasPrefix(access.FileName, "home-")
		if access.Kind == ring.AccessRead && (isTable && access.Offset < base.BlockSize || isData && access.Offset < 2*base.BlockSize) {
			return syscall.EIO
		}
		return nil
	})
	return func() { disk.SetAccessHook(func(ring.SimulatedAccess) error { return nil }) }
}

// failAgedFirstRegion is failFirstRegion once block 0 has left the log.
func (r *testReplica) failAgedFirstRegion(writer *testReplica) (heal func()) {
	testcluster.WaitUntil(r.t, "block 0 has left the log", func() bool {
		writer.saveRange(newBlockRange(8192, 1024), 9)
		defer r.failFirstRegion()()
		_, err := r.GetChecksum(0)
		return err != nil
	})
	return r.failFirstRegion()
}

// startPairWithUnreadableTable returns a pair whose secondary has value 1 in extent, and whose primary cannot read its value 2.
func startPairWithUnreadableTable(t *testing.T, extent base.DeviceRange) (p *ringPair, heal func()) {
	p = startSynchronizedRingPair(t, extent)
	p.continueAlone()
	p.primary.saveRange(extent, 2)
	return p, p.primary.failAgedFirstRegion(p.primary)
}

func TestCatchUpFinishesAlthoughATableStaysUnreadable(t *testing.T) {
	extent := newBlockRange(0, 4)
	p, heal := startPairWithUnreadableTable(t, extent)
	p.synchronize()
	saved, err := os.ReadFile(p.secondary.volume.options.UnprovenBlockPath)
	if err != nil || !bytes.Equal(saved, bytes.Repeat([]byte{1}, int(extent.Length()))) || p.secondary.hasValue(newBlockRange(0, 1), 1) {
		t.Errorf("the stale copies were not moved to the file of unproven blocks: %v", err)
	}
	heal()
	testcluster.WaitUntil(t, "the secondary has the blocks", func() bool { return p.secondary.hasValue(extent, 2) })
}

func TestCatchUpKeepsTheCopiesOfABrieflyUnreadableTable(t *testing.T) {
	extent := newBlockRange(0, 4)
	p, heal := startPairWithUnreadableTable(t, extent)
	failures := &p.primary.volume.tableFailureTimes
	failures.Store(ring.BlockNumber(0), time.Now().Add(time.Hour)) // The test may be slower than tableRetryDuration.
	p.startEpoch()
	testcluster.WaitUntil(t, "the catch-up has failed repeatedly", func() bool { return p.primary.volume.Statistics.CorruptBlockCount.Load() > 8 })
	p.secondary.requireValue(extent, 1)
	heal()
	p.primary.waitUntilSynchronized()
	p.secondary.requireValue(extent, 2)
}

func TestCatchUpOverwritesTheUnreadableEntriesOfTheSecondary(t *testing.T) {
	p := startSynchronizedRingPair(t, newBlockRange(0, 1))
	p.promoteSecondary()
	p.secondary.volume.BecomePrimary(p.primary.volume.assignment)
	p.secondary.saveRange(newBlockRange(0, 4), 2)
	p.secondary.failAgedFirstRegion(p.secondary)
	p.synchronize()
	p.requireEqual(newBlockRange(0, 4))
}
