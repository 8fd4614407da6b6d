package mirror

import (
	"bytes"
	"errors"
	"flag"
	"fmt"
	"math"
	"math/rand/v2"
	"os"
	"slices"
	"sync"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"github.com/fencefs/fencefs/internal/base"
	"github.com/fencefs/fencefs/internal/pki/pkitest"
	"github.com/fencefs/fencefs/internal/require"
	"github.com/fencefs/fencefs/internal/testcluster"
	"github.com/fencefs/fencefs/internal/unit/control"
	"github.com/fencefs/fencefs/internal/unit/store"
	"github.com/fencefs/fencefs/internal/unit/store/ring"
)

var recordSeedCount = flag.Uint64("record-seeds", 4, "number of seeds of TestReplicasAreEqualAfterEachCatchUpDespitePowerLosses")

// hookedRecordLog applies the hooks of a testReplica to record replication.
type hookedRecordLog struct {
	store.RecordLog
	replica *testReplica
}

func (r *testReplica) GetRecordLog() store.RecordLog {
	if log := r.Store.GetRecordLog(); log != nil && !r.hidesRecordLog.Load() {
		return hookedRecordLog{log, r}
	}
	return nil
}

func (l hookedRecordLog) ReadVersions(buffer []byte, first ring.BlockNumber, versions []ring.Change) error {
	err := l.RecordLog.ReadVersions(buffer, first, versions)
	hook := l.replica.beforeRead.Load()
	for index := 0; err == nil && hook != nil && buffer != nil && index < len(versions); index++ {
		err = (*hook)(store.GetChangeRange(versions[index]))
		if _, isCorrupt := errors.AsType[*store.ChecksumError](err); isCorrupt {
			versions[index].Kind, err = ring.ChangeInvalidate, nil
		}
	}
	return err
}

func (l hookedRecordLog) AppendRecord(record ring.Record) error {
	for _, change := range record.Changes {
		if hook := l.replica.beforeDeallocate.Load(); hook != nil && change.Kind == ring.ChangeDeallocate {
			(*hook)(store.GetChangeRange(change))
		}
		if hook := l.replica.beforeWrite.Load(); hook != nil && change.Kind == ring.ChangeWrite {
			if err := (*hook)(store.GetChangeRange(change)); err != nil {
				return err
			}
		}
	}
	return l.RecordLog.AppendRecord(record)
}

// newObservingHook returns a hook that fails no access.
func newObservingHook(observe func(base.DeviceRange)) *func(base.DeviceRange) error {
	hook := func(extent base.DeviceRange) error { //nolint:unparam // The type of a hook has the error.
		observe(extent)
		return nil
	}
	return &hook
}

// ringPair is two ring stores on simulated disks, and their leader.
type ringPair struct {
	t                  *testing.T
	primary, secondary *testReplica
	epoch              control.Epoch
	permitsRecords     bool
}

// startRingPair returns a pair whose primary has no peer yet.
func startRingPair(t *testing.T, permitsRecords bool) *ringPair {
	t.Parallel()
	authority := pkitest.NewAuthority(t)
	newOptions := func() store.Options {
		return store.Options{Size: testStoreSize, Engine: store.EngineRing, SimulatedDisk: ring.NewSimulatedDisk()}
	}
	p := &ringPair{t: t, permitsRecords: permitsRecords}
	p.primary, p.secondary = startReplica(t, authority, "a", newOptions()), startReplica(t, authority, "b", newOptions())
	p.continueAlone()
	return p
}

// startSynchronizedRingPair returns a pair that has value 1 in extent.
func startSynchronizedRingPair(t *testing.T, extent base.DeviceRange) *ringPair {
	p := startRingPair(t, true)
	p.synchronize()
	p.primary.saveRange(extent, 1)
	return p
}

func (p *ringPair) continueAlone() {
	p.epoch++
	p.secondary.volume.Resign()
	p.primary.volume.BecomePrimary(control.MirrorAssignment{Epoch: p.epoch})
}

func (p *ringPair) promoteSecondary() {
	p.primary, p.secondary = p.secondary, p.primary
	p.continueAlone()
}

func (p *ringPair) startEpoch() {
	if p.epoch++; p.permitsRecords {
		p.primary.volume.PermitRecords()
	}
	startEpoch(p.epoch, p.primary, p.secondary)
}

// synchronize returns the bytes that the primary has copied for it.
func (p *ringPair) synchronize() uint64 {
	p.t.Helper()
	before := p.primary.volume.GetStatus().CopiedBytes
	p.startEpoch()
	p.primary.waitUntilSynchronized()
	status := p.primary.volume.GetStatus()
	if status.SendsRecords != p.permitsRecords {
		p.t.Fatalf("SendsRecords is %t, expected %t", status.SendsRecords, p.permitsRecords)
	}
	return status.CopiedBytes - before
}

func (p *ringPair) requireCopiedBlocks(expected uint64) {
	p.t.Helper()
	if copied := p.synchronize(); copied != expected*base.BlockSize {
		p.t.Errorf("the catch-up copied %d blocks, expected %d", copied/base.BlockSize, expected)
	}
}

func (p *ringPair) requireEqual(extent base.DeviceRange) {
	p.t.Helper()
	first, second := make([]byte, extent.Length()), make([]byte, extent.Length())
	require.NoError(p.t, errors.Join(WaitFor(p.primary.volume.Confirm), p.primary.Store.Read(first, extent.Start), p.secondary.Store.Read(second, extent.Start)))
	for offset := 0; offset < len(first); offset += base.SectorSize {
		if !bytes.Equal(first[offset:][:base.SectorSize], second[offset:][:base.SectorSize]) {
			p.t.Fatalf("at offset %d the primary has value %d and the secondary %d", offset, first[offset], second[offset])
		}
	}
}

// restartOnDisk replaces r by a process on disk, which may be a copy of its own.
func (r *testReplica) restartOnDisk(disk *ring.SimulatedDisk) *testReplica {
	r.stop()
	options := r.storeOptions
	options.SimulatedDisk = disk
	return startReplica(r.t, r.authority, r.address.Name, options)
}

func (r *testReplica) cutPower(random *rand.Rand) *ring.SimulatedDisk {
	return r.storeOptions.SimulatedDisk.CutPower(random)
}

func TestCatchUpReadsAndCopiesOnlyWhatEitherReplicaChanged(t *testing.T) {
	all, byNewPrimary, byDeposedPrimary := newBlockRange(0, 4096), newBlockRange(100, 7), newBlockRange(3000, 2)
	p := startSynchronizedRingPair(t, all)
	p.promoteSecondary()
	p.primary.saveRange(byNewPrimary, 2)
	p.secondary.volume.BecomePrimary(control.MirrorAssignment{Epoch: p.epoch})
	p.secondary.saveRange(byDeposedPrimary, 3)
	random := rand.New(rand.NewPCG(1, 1))
	p.primary, p.secondary = p.primary.restartOnDisk(p.primary.cutPower(random)), p.secondary.restartOnDisk(p.secondary.cutPower(random))
	for _, r := range []*testReplica{p.primary, p.secondary} {
		r.beforeRead.Store(newObservingHook(func(extent base.DeviceRange) {
			if !byNewPrimary.Covers(extent) && !byDeposedPrimary.Covers(extent) {
				t.Errorf("replica %s reads the unchanged range %v", r.address.Name, extent)
			}
		}))
	}
	p.requireCopiedBlocks(9)
	p.requireEqual(all)
	p.secondary.requireValue(byDeposedPrimary, 1)
}

// Otherwise the secondary would seem to have the records up to its old head.
func TestPrimaryContinuesAboveTheHeadOfASecondaryThatWasAhead(t *testing.T) {
	const recordCount = 20
	p := startSynchronizedRingPair(t, newBlockRange(0, 1))
	p.promoteSecondary()
	for range recordCount {
		require.NoError(t, p.secondary.Write(make([]byte, base.BlockSize), 0))
	}
	p.synchronize()
	p.continueAlone()
	for index := range 2 * recordCount {
		p.primary.saveRange(newBlockRange(index, 1), 2)
	}
	p.requireCopiedBlocks(2 * recordCount)
}

func TestPairEntersAndLeavesRecordReplicationWithoutAFullCopy(t *testing.T) {
	all := newBlockRange(0, 1024)
	p := startRingPair(t, false)
	p.synchronize()
	p.primary.saveRange(all, 1)
	p.primary.volume.PermitRecords()
	testcluster.WaitUntil(t, "the primary ends its stream", func() bool { return p.primary.volume.GetStatus().State == control.MirrorBlocked })
	p.continueAlone()
	p.primary.saveRange(newBlockRange(5, 3), 2)
	p.permitsRecords = true
	p.requireCopiedBlocks(3)

	p.promoteSecondary()
	p.primary, p.permitsRecords = p.primary.restartOnDisk(p.primary.storeOptions.SimulatedDisk.KillProcess()), false
	p.synchronize()
	p.primary.saveRange(newBlockRange(500, 2), 3)
	p.promoteSecondary()
	p.permitsRecords = true
	p.requireCopiedBlocks(2)
	p.requireEqual(all)
}

// startStalledCatchUp starts an epoch, and returns once the secondary blocks in its first write.
func (p *ringPair) startStalledCatchUp() (resume func()) {
	isStalled, resumed := new(atomic.Bool), make(chan struct{})
	resume = sync.OnceFunc(func() { close(resumed) })
	p.t.Cleanup(resume)
	p.secondary.beforeWrite.Store(newObservingHook(func(base.DeviceRange) {
		isStalled.Store(true)
		<-resumed
	}))
	p.startEpoch()
	testcluster.WaitUntil(p.t, "the secondary stalls", isStalled.Load)
	return resume
}

func TestStalledSecondaryDelaysNoWriteUntilItIsInSync(t *testing.T) {
	p := startRingPair(t, true)
	p.primary.saveRange(newBlockRange(0, 1), 1)
	p.primary.volume.options.ReplyTimeout = math.MaxInt64 // A write that waits for the secondary never returns.
	resume := p.startStalledCatchUp()
	firstLink, written := p.primary.volume.link.Load(), newBlockRange(0, 4096)
	for value := range byte(8) { // Far more than the backlog and the sockets hold.
		p.primary.saveRange(written, 2+value)
	}
	if p.primary.volume.link.Load() != firstLink {
		t.Fatal("the stream ended during the writes")
	}
	resume()
	p.primary.waitUntilSynchronized()
	p.secondary.requireValue(written, 9)
}

func TestInterruptedCatchUpContinuesAfterAPowerLoss(t *testing.T) {
	p, written := startRingPair(t, true), base.DeviceRange{End: 32 << 20}
	p.primary.saveRange(written, 1)
	p.primary.volume.options.ResyncBytesPerSecond = 8 << 20
	var isInterrupted atomic.Bool
	p.secondary.beforeWrite.Store(new(func(extent base.DeviceRange) error {
		if extent.Start >= 28<<20 || isInterrupted.Load() { // At that rate, progress has been saved by now.
			isInterrupted.Store(true)
			return syscall.ECANCELED
		}
		return nil
	}))
	p.startEpoch()
	testcluster.WaitUntil(t, "the catch-up is interrupted", isInterrupted.Load)
	p.continueAlone()
	p.secondary = p.secondary.restartOnDisk(p.secondary.cutPower(rand.New(rand.NewPCG(1, 1))))
	p.primary.saveRange(newBlockRange(0, 1), 2)
	p.primary.volume.options.ResyncBytesPerSecond = 1 << 30
	if copied := p.synchronize(); copied >= written.Length() {
		t.Errorf("the second catch-up copied %d of %d bytes", copied, written.Length())
	}
	p.requireEqual(written)
}

func TestCatchUpFreesStaleDataFirst(t *testing.T) {
	stale, current := newBlockRange(8192, 1), newBlockRange(0, 1024)
	p := startSynchronizedRingPair(t, stale)
	p.continueAlone()
	require.NoError(t, p.primary.volume.Deallocate(stale))
	p.primary.saveRange(current, 2)
	p.secondary.beforeWrite.Store(new(func(base.DeviceRange) error {
		if p.secondary.hasValue(stale, 1) {
			return store.ErrNoSpace
		}
		return nil
	}))
	p.synchronize()
	p.secondary.requireValue(current, 2)
}

// The first hole is in a region that the secondary has never had, so its change number needs space there.
func TestCatchUpSendsHolesThatNeedSpaceAfterThoseThatFreeIt(t *testing.T) {
	stale, hole := newBlockRange(8192, 1), newBlockRange(0, 1)
	p := startSynchronizedRingPair(t, stale)
	p.continueAlone()
	p.primary.saveRange(hole, 2)
	require.NoError(t, errors.Join(p.primary.volume.Deallocate(hole), p.primary.volume.Deallocate(stale)))
	p.secondary.beforeDeallocate.Store(new(func(extent base.DeviceRange) {
		if extent == hole && p.secondary.hasValue(stale, 1) {
			t.Error("the secondary got a hole that needs space before it had freed its stale data")
		}
	}))
	p.synchronize()
	var expected, actual [1]ring.Change
	require.NoError(t, errors.Join(p.primary.GetRecordLog().ReadVersions(nil, 0, expected[:]), p.secondary.GetRecordLog().ReadVersions(nil, 0, actual[:])))
	require.Equal(t, actual[0].Number, expected[0].Number)
}

func TestCatchUpRetriesAnUnreadableBlock(t *testing.T) {
	p := startRingPair(t, true)
	p.primary.saveRange(newBlockRange(0, 8), 1)
	var readCount atomic.Int32
	p.primary.failReadsWhile(newBlockRange(3, 1), func() bool { return readCount.Add(1) <= 6 })
	p.synchronize()
	p.secondary.requireValue(newBlockRange(0, 8), 1)
}

func TestCatchUpRepairsABlockOnlyFromTheSameVersion(t *testing.T) {
	same, changedByNew, changedByDeposed := newBlockRange(0, 1), newBlockRange(1, 1), newBlockRange(2, 1)
	p := startSynchronizedRingPair(t, newBlockRange(0, 3))
	p.promoteSecondary()
	p.primary.saveRange(same, 1)
	p.primary.saveRange(changedByNew, 2)
	require.NoError(t, p.secondary.Write(make([]byte, base.BlockSize), changedByDeposed.Start))
	for _, block := range []base.DeviceRange{same, changedByNew, changedByDeposed} {
		p.primary.corruptBlock(block)
	}
	p.synchronize()
	for _, r := range []*testReplica{p.primary, p.secondary} {
		r.requireValue(same, 1)
		for _, lost := range []base.DeviceRange{changedByNew, changedByDeposed} {
			if r.Store.Read(make([]byte, base.BlockSize), lost.Start) == nil {
				t.Errorf("replica %s serves a stale or an unreplicated version of %v", r.address.Name, lost)
			}
		}
	}
}

func TestCatchUpSavesACopyWhoseChecksumIsLost(t *testing.T) {
	block := newBlockRange(3, 1)
	p := startSynchronizedRingPair(t, block)
	p.continueAlone()
	require.NoError(t, p.primary.InvalidateBlock(block.Start, store.UnknownChecksum))
	p.synchronize()
	saved, err := os.ReadFile(p.secondary.volume.options.UnprovenBlockPath)
	if err != nil || !bytes.Equal(saved[block.Start:], bytes.Repeat([]byte{1}, base.BlockSize)) || p.secondary.hasValue(block, 1) {
		t.Errorf("the copy was not moved to the file of unproven blocks: %v", err)
	}
}

// damageSecondary changes a block without a new number, as a fault of the disk would.
func (p *ringPair) damageSecondary(block base.DeviceRange) {
	damage := ring.Change{Kind: ring.ChangeInvalidate, BlockCount: 1, Block: ring.BlockAt(block.Start)}
	require.NoError(p.t, p.secondary.Store.GetRecordLog().AppendRecord(ring.Record{Changes: []ring.Change{damage}}))
}

func TestCatchUpRepairsWhatTheSecondaryFoundDamagedAtItsStart(t *testing.T) {
	all := newBlockRange(0, 600)
	p := startSynchronizedRingPair(t, all)
	p.damageSecondary(newBlockRange(300, 1))
	p.primary.saveRange(newBlockRange(0, 1), 1)
	p.continueAlone()
	p.secondary = p.secondary.restartOnDisk(p.secondary.storeOptions.SimulatedDisk.KillProcess())
	p.synchronize()
	p.secondary.requireValue(all, 1)
}

func TestScrubOfRecordsRepairsDataAndHoles(t *testing.T) {
	data, hole := newBlockRange(0, 4), newBlockRange(2000, 1)
	p := startSynchronizedRingPair(t, data)
	p.primary.corruptBlock(newBlockRange(1, 1))
	p.secondary.corruptBlock(newBlockRange(2, 1))
	p.damageSecondary(hole)
	require.NoError(t, p.primary.volume.newScrubWalk(t.Context(), 1<<30).run(t.Context(), p.primary.volume.getBounds()))
	p.primary.requireValue(data, 1)
	p.requireEqual(base.DeviceRange{End: hole.End})
}

func TestSecondaryTooFullForRecordsServesRepairs(t *testing.T) {
	block := newBlockRange(0, 1)
	p := startSynchronizedRingPair(t, block)
	p.continueAlone()
	p.primary.saveRange(newBlockRange(1000, 1), 2)
	p.primary.corruptBlock(block)
	p.secondary.beforeWrite.Store(new(func(base.DeviceRange) error { return store.ErrNoSpace }))
	p.startEpoch()
	require.NoError(t, p.primary.volume.Read(make([]byte, base.BlockSize), block.Start))
	if state := p.primary.volume.GetStatus().State; state != control.MirrorAlone {
		t.Errorf("the primary's state is %s, expected %s", state, control.MirrorAlone)
	}
}

// Each round may cut a catch-up short, and then leaves either replica as the primary, on what a power loss has kept or on an old disk.
func TestReplicasAreEqualAfterEachCatchUpDespitePowerLosses(t *testing.T) {
	t.Parallel()
	const blockCount = 1500
	for seed := range *recordSeedCount {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			p, random := startRingPair(t, true), rand.New(rand.NewPCG(seed, 0))
			oldDisks := map[string][]*ring.SimulatedDisk{"a": {ring.NewSimulatedDisk()}, "b": {ring.NewSimulatedDisk()}}
			for range 12 {
				stopWrites := p.primary.startRandomChanges(rand.New(rand.NewPCG(random.Uint64(), 0)), blockCount)
				var disks [2]*ring.SimulatedDisk
				captureDisks := func() { disks = [...]*ring.SimulatedDisk{p.primary.cutPower(random), p.secondary.cutPower(random)} }
				if p.permitsRecords = random.IntN(5) > 0; random.IntN(2) == 0 {
					p.interruptCatchUp(random.Int32N(200), captureDisks)
					stopWrites()
				} else {
					p.synchronize()
					captureDisks()
					stopWrites()
					p.requireEqual(newBlockRange(0, blockCount))
				}
				replicas := []*testReplica{p.primary, p.secondary}
				for index, r := range replicas {
					history := append(oldDisks[r.address.Name], disks[index])
					if oldDisks[r.address.Name] = history; random.IntN(4) > 0 {
						history = history[len(history)-1:]
					}
					replicas[index] = r.restartOnDisk(history[random.IntN(len(history))].KillProcess())
				}
				if random.IntN(2) == 0 {
					slices.Reverse(replicas)
				}
				p.primary, p.secondary = replicas[0], replicas[1]
				p.continueAlone()
			}
		})
	}
}

// interruptCatchUp calls interrupt at the secondary's write with writeIndex.
func (p *ringPair) interruptCatchUp(writeIndex int32, interrupt func()) {
	var writeCount atomic.Int32
	var isInterrupted atomic.Bool
	p.secondary.beforeWrite.Store(newObservingHook(func(base.DeviceRange) {
		if writeCount.Add(1) == writeIndex+1 {
			interrupt()
			isInterrupted.Store(true)
		}
	}))
	p.startEpoch()
	testcluster.WaitUntil(p.t, "the catch-up is interrupted", isInterrupted.Load)
}

// startRandomChanges writes, deallocates and flushes parts of the first blockCount blocks until stop.
func (r *testReplica) startRandomChanges(random *rand.Rand, blockCount int) (stop func()) {
	change := func() error {
		const maxSectorCount = 40
		extent := base.NewRange(base.DeviceOffset(random.IntN(blockCount*8-maxSectorCount)*base.SectorSize), uint64(1+random.IntN(maxSectorCount))*base.SectorSize)
		switch random.IntN(20) {
		case 0:
			return WaitFor(r.volume.Flush)
		case 1, 2, 3:
			return r.volume.Deallocate(extent)
		default:
			return r.volume.Write(bytes.Repeat([]byte{byte(1 + random.IntN(255))}, int(extent.Length())), extent.Start)
		}
	}
	for range random.IntN(100) {
		require.NoError(r.t, change())
	}
	var isStopped atomic.Bool
	var writer sync.WaitGroup
	writer.Go(func() {
		for !isStopped.Load() {
			if err := change(); err != nil {
				r.t.Error(err)
			}
			time.Sleep(200 * time.Microsecond) // Most blocks must stay unchanged, or an overwrite would hide a missed copy.
		}
	})
	return func() {
		isStopped.Store(true)
		writer.Wait()
	}
}
