package unit_test

import (
	"bytes"
	"context"
	"errors"
	"math/rand/v2"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/fencefs/fencefs/internal/base"
	"github.com/fencefs/fencefs/internal/iscsi"
	"github.com/fencefs/fencefs/internal/iscsi/initiator"
	"github.com/fencefs/fencefs/internal/require"
	"github.com/fencefs/fencefs/internal/scsi"
	"github.com/fencefs/fencefs/internal/testcluster"
	"github.com/fencefs/fencefs/internal/unit/control"
	"github.com/fencefs/fencefs/internal/unit/unittest"
)

func waitUntilBlocked(t *testing.T, u *unittest.Unit) {
	testcluster.WaitUntil(t, "the primary is blocked", func() bool { return u.GetStatus(0).Mirror.State == control.MirrorBlocked })
}

// failOver stops the primary of a synchronized pair, and has the secondary promoted.
func failOver(u *unittest.Unit) {
	u.Converge()
	getPrimary(u).Stop()
	u.Converge()
}

func TestDataAndFencesSurvivePromotion(t *testing.T) {
	u := unittest.StartUnit(t, 2)
	requireLoginError(t, newLoginConfig(u.Processes[1], 1), iscsi.LoginMovedTemporarily)
	leader, host := reserveUnit(t, u), registerKey(t, u, 1)
	registerKey(t, u, 2)
	host.saveBlocks(0, 300, 1)
	require.NoError(t, host.runCommand(newDiscard(0, 100)))
	require.NoError(t, host.runCommand(newFlush()))
	require.NoError(t, leader.preemptKey(1))

	failOver(u)
	fenced := logIn(t, u, 1)
	requireError(t, fenced.runCommand(newWrite(0, 1, 2)), scsi.ErrReservationConflict)
	requireError(t, fenced.Register(t.Context(), 1), scsi.ErrReservationConflict)
	reader := logIn(t, u, 2)
	reader.requireBlocks(0, 100, 0)
	reader.requireBlocks(100, 200, 1)
}

func TestDeposedPrimaryAnswersNothing(t *testing.T) {
	u := unittest.StartUnit(t, 2)
	leader, stale := reserveUnit(t, u), registerKey(t, u, 1)
	stale.saveBlocks(0, 2, 1)
	u.Record = control.PlanReplicaSet(u.Record, u.Request.Identity, [2]*control.Status{nil, u.GetStatus(1)})
	require.NoError(t, u.Reconcile(1))
	registerKey(t, u, 2).saveBlocks(0, 1, 2)

	stale.startCommand(newWrite(1, 2, 3))
	cdb, parameters := scsi.NewReserveOut(scsi.PreemptAndAbort, scsi.ExclusiveAccessRegistrantsOnly, leader.key, 3)
	results := []<-chan error{
		stale.startCommand(newRead(0, 1)),
		stale.startCommand(newRead(0, 0)),
		stale.startCommand(newFlush()),
		leader.startCommand(&initiator.Command{CDB: cdb, Output: parameters}),
	}
	waitForCounters(t, u.Processes[0], func(c control.Counters) bool { return c.FlushCount == 2 })
	failOver(u) // Back to the first replica, which has to discard its unacknowledged write.
	for _, result := range results {
		requireError(t, <-result, initiator.ErrSessionLost)
	}
	reader := logIn(t, u, 2)
	for blockIndex, expected := range []byte{2, 1, 0} {
		reader.requireBlocks(blockIndex, 1, expected)
	}
}

func TestDeposedPrimaryAcceptsNoLogin(t *testing.T) {
	u := unittest.StartUnit(t, 2)
	u.Processes[0].SetMirrorHeld(true)
	u.Record = control.PlanReplicaSet(u.Record, u.Request.Identity, [2]*control.Status{nil, u.GetStatus(1)})
	require.NoError(t, u.Reconcile(1))

	result := make(chan error, 1)
	go func() {
		_, err := initiator.Login(t.Context(), newLoginConfig(u.Processes[0], 1))
		result <- err
	}()
	waitUntilBlocked(t, u)
	require.NoError(t, u.Reconcile(0))
	if <-result == nil {
		t.Error("a deposed primary accepted a login")
	}
}

func TestPrimaryContinuesAloneOnlyInANewEpoch(t *testing.T) {
	u := unittest.StartUnit(t, 2)
	host := registerKey(t, u, 1)
	u.Processes[1].SetMirrorHeld(true)
	require.NoError(t, host.runCommand(newWrite(0, 1, 1)))
	result := host.startCommand(newFlush())
	waitUntilBlocked(t, u)
	if len(result) > 0 && host.Err() == nil {
		t.Fatalf("the flush ended with %v while the secondary was in sync and unreachable", <-result)
	}
	u.Processes[1].Stop()
	u.Converge()
	if err := <-result; err != nil { // The new epoch came too late to keep the session.
		requireError(t, err, initiator.ErrSessionLost)
		logIn(t, u, 1).saveBlocks(0, 1, 1)
	}

	u.Processes[0].Stop()
	u.Processes[1].Start()
	if next := control.PlanReplicaSet(u.Record, u.Request.Identity, [2]*control.Status{nil, u.GetStatus(1)}); next != u.Record {
		t.Fatalf("record %+v followed %+v although only the stale replica is up", next, u.Record)
	}
	u.Processes[0].Start()
	requireError(t, u.Reconcile(0), control.ErrEpochEnded)
	failOver(u)
	logIn(t, u, 1).requireBlocks(0, 1, 1)
}

func TestReturningSecondaryReceivesOnlyTheChanges(t *testing.T) {
	u := unittest.StartUnit(t, 2)
	host := registerKey(t, u, 1)
	host.saveBlocks(0, 2048, 1)
	u.Processes[1].Stop()
	u.Converge()
	logIn(t, u, 1).saveBlocks(1024, 16, 2) // A primary that has waited 600 ms for its epoch has ended the earlier session.
	u.Processes[1].Start()
	u.Converge()
	if copied := u.GetStatus(0).Mirror.CopiedBytes; copied != 16*base.BlockSize {
		t.Errorf("resynchronization copied %d bytes, expected %d", copied, 16*base.BlockSize)
	}
	failOver(u)
	logIn(t, u, 1).requireBlocks(1024, 16, 2)
}

func TestEitherReplicaRecoversFromAnOldDisk(t *testing.T) {
	for _, isPrimary := range []bool{false, true} {
		u := unittest.StartUnit(t, 2)
		registerKey(t, u, 1).saveBlocks(0, 600, 1)
		restore := backUpDisk(t, u.Processes[1])
		if isPrimary {
			failOver(u)
			u.Processes[0].Start()
		}
		u.Converge()
		host := logIn(t, u, 1)
		require.NoError(t, host.runCommand(newDiscard(300, 300)))
		host.saveBlocks(0, 300, 2)

		restore(true)
		u.Converge()
		for range 2 {
			reader := logIn(t, u, 1)
			reader.requireBlocks(0, 300, 2)
			reader.requireBlocks(300, 300, 0)
			wipeDisk(t, getPrimary(u))
			u.Converge()
		}
	}
}

// Both replicas must count the same flushes, whatever else their stores write.
func TestFlushCountersOfBothReplicasEqualTheHosts(t *testing.T) {
	u := unittest.StartUnit(t, 2)
	host := registerKey(t, u, 1)
	host.saveBlocks(0, 4096, 1)
	for index := range u.Replicas {
		if counter := u.GetStatus(index).Mirror.LocalFlushCounter; counter != host.FlushReceipt().Counter {
			t.Errorf("replica %d has flush counter %d, expected %d", index, counter, host.FlushReceipt().Counter)
		}
	}
}

func TestPrimaryFromAnEarlierEpochDoesNotServe(t *testing.T) {
	u := unittest.StartUnit(t, 2)
	u.Processes[1].Stop()
	restore := backUpDisk(t, u.Processes[0])
	u.Converge()
	u.Processes[1].Start()
	u.Converge()
	registerKey(t, u, 1).saveBlocks(0, 1, 1)

	u.Processes[1].Stop()
	restore(true)
	requireError(t, u.Reconcile(0), control.ErrQuarantined)
	u.Processes[1].Start()
	u.Converge()
	logIn(t, u, 1).requireBlocks(0, 1, 1)
}

func TestMirrorIsAddedToALiveUnit(t *testing.T) {
	u := unittest.StartUnit(t, 2)
	u.Replicas, u.Record = u.Replicas[:1], base.ReplicaSet{Epoch: u.Record.Epoch + 1}
	u.Converge()
	wipeDisk(t, u.Processes[1])
	host := registerKey(t, u, 1)
	host.saveBlocks(5000, 100, 1)
	corruptBlock(t, u.Processes[0], 5001)

	u.Replicas, u.Record = u.Replicas[:2], base.ReplicaSet{Epoch: u.Record.Epoch + 1}
	u.Converge()
	host.saveBlocks(0, 1, 2)
	failOver(u)
	reader := logIn(t, u, 1)
	reader.requireBlocks(0, 1, 2)
	reader.requireBlocks(5000, 1, 1)
	reader.requireBlocks(5002, 98, 1)
	requireError(t, reader.runCommand(newRead(5001, 1)), scsi.SenseUnrecoveredReadError.Err())
}

// Healing keeps a former copy for that block, also once the replica that failed to copy it has left.
func TestBothReplicasReportAnUncopiedBlock(t *testing.T) {
	u := unittest.StartUnit(t, 2)
	registerKey(t, u, 1).saveBlocks(0, 1, 1)
	corruptBlock(t, u.Processes[0], 0)
	wipeDisk(t, u.Processes[1])
	u.Record = base.ReplicaSet{Epoch: u.Record.Epoch + 1}
	u.Converge()
	expected := u.GetStatus(0).Mirror.UncopiedBlockEpoch
	u.Processes[1].Stop()
	u.Processes[1].Start()
	if actual := u.GetStatus(1).Mirror.UncopiedBlockEpoch; actual != expected || expected == 0 {
		t.Fatalf("UncopiedBlockEpoch is %d on the primary and %d on the secondary, expected the epoch of the copy", expected, actual)
	}
}

func TestReplicasSwitchToCleartextOneAtATime(t *testing.T) {
	u := unittest.StartUnit(t, 2)
	for index, process := range u.Processes {
		process.Stop()
		process.Settings.MirrorCleartext = true
		process.Start()
		u.Converge()
		registerKey(t, u, 1).saveBlocks(index, 1, 1)
	}
	failOver(u)
	logIn(t, u, 1).requireBlocks(0, 2, 1)
}

func TestCorruptBlocksAreRepairedOnBothReplicas(t *testing.T) {
	u := unittest.StartUnit(t, 2)
	host := registerKey(t, u, 1)
	host.saveBlocks(0, 64, 1)
	corruptBlock(t, u.Processes[0], 3)
	host.requireBlocks(0, 64, 1)

	for _, process := range u.Processes {
		process.Stop()
		process.Settings.ScrubInterval.Duration = 20 * time.Millisecond
		process.Start()
		u.Converge()
	}
	corruptBlock(t, u.Processes[1-u.Record.PrimaryIndex], 40)
	testcluster.WaitUntil(t, "a scrub repairs the secondary", func() bool { return u.GetStatus(u.Record.PrimaryIndex).Mirror.CopiedBytes > 0 })
	logIn(t, u, 1).saveBlocks(63, 1, 1)
	failOver(u)
	logIn(t, u, 1).requireBlocks(0, 64, 1)
}

func TestResynchronizationKeepsOnlyAnIntactCopyOfTheSameVersion(t *testing.T) {
	u := unittest.StartUnit(t, 2)
	registerKey(t, u, 1).saveBlocks(0, 3, 1)
	failOver(u)
	logIn(t, u, 1).saveBlocks(2, 1, 2)
	corruptBlock(t, u.Processes[1], 1)
	corruptBlock(t, u.Processes[1], 2)
	u.Processes[0].Start()
	u.Converge()
	requireContents := func() {
		reader := logIn(t, u, 1)
		reader.requireBlocks(0, 2, 1)
		requireError(t, reader.runCommand(newRead(2, 1)), scsi.SenseUnrecoveredReadError.Err())
	}
	requireContents()
	failOver(u)
	requireContents()
}

// newUnalignedWrite starts one sector into blockIndex, and has the length of blockCount blocks.
func newUnalignedWrite(blockIndex, blockCount int, value byte) *initiator.Command {
	write := newWrite(blockIndex, blockCount, value)
	write.CDB = scsi.NewWrite(base.LBA(blockIndex*sectorsPerBlock+1), uint32(blockCount*sectorsPerBlock))
	return write
}

func TestPartialWriteRepairsCorruptBlocks(t *testing.T) {
	u := unittest.StartUnit(t, 2)
	host := registerKey(t, u, 1)
	host.saveBlocks(0, 2, 1)
	corruptBlock(t, u.Processes[0], 0)
	corruptBlock(t, u.Processes[0], 1)
	require.NoError(t, host.runCommand(newUnalignedWrite(0, 1, 1)))
	host.requireBlocks(0, 2, 1)
}

func TestReplicasAgreeAfterAPartlyFailedWrite(t *testing.T) {
	u := unittest.StartUnit(t, 2)
	host := registerKey(t, u, 1)
	host.saveBlocks(0, 3, 1)
	for _, process := range u.Processes {
		corruptBlock(t, process, 2)
	}
	requireError(t, host.runCommand(newUnalignedWrite(0, 2, 2)), scsi.SenseWriteError.Err())
	require.NoError(t, host.runCommand(newFlush()))
	host.requireBlocks(1, 1, 2)
	failOver(u)
	logIn(t, u, 1).requireBlocks(1, 1, 2)
}

// replayingHost changes its own blocks at random, and repeats each change on a new session until it is saved.
type replayingHost struct {
	config     initiator.Config
	session    *initiator.Session
	firstBlock int
	expected   [256 * base.BlockSize]byte
}

func (h *replayingHost) executeOnOneSession(ctx context.Context, commands ...*initiator.Command) (err error) {
	for ; ctx.Err() == nil; time.Sleep(5 * time.Millisecond) {
		if h.session == nil {
			if h.session, err = initiator.Login(ctx, h.config); err != nil {
				continue
			}
		}
		for _, command := range commands {
			err = errors.Join(err, h.session.Execute(ctx, command))
		}
		if h.config.FlushReceipt = h.session.FlushReceipt(); !errors.Is(err, initiator.ErrSessionLost) {
			return err
		}
		h.session = nil
	}
	return ctx.Err()
}

func (h *replayingHost) changeAndVerify(ctx context.Context, random *rand.Rand) error {
	blockIndex, blockCount, value := random.IntN(248), 1+random.IntN(8), byte(random.IntN(5))
	change := newWrite(h.firstBlock+blockIndex, blockCount, value)
	if copy(h.expected[blockIndex*base.BlockSize:], change.Output); value == 0 {
		change = newDiscard(h.firstBlock+blockIndex, blockCount)
	}
	read := newRead(h.firstBlock, len(h.expected)/base.BlockSize)
	if err := h.executeOnOneSession(ctx, change, newFlush(), read); err != nil || bytes.Equal(read.Input, h.expected[:]) {
		return err
	}
	return errors.New("a read differs from the saved writes")
}

func TestNoSavedWriteIsLostWhileReplicasFail(t *testing.T) {
	u := unittest.StartUnit(t, 2)
	ctx, cancel := context.WithCancel(t.Context())
	var hosts sync.WaitGroup
	defer hosts.Wait()
	defer cancel()
	var verifiedCount atomic.Int64
	for key := base.Key(1); key <= unittest.HostCount; key++ {
		registerKey(t, u, key)
		host := &replayingHost{config: newLoginConfig(u.Processes[0], key), firstBlock: int(key) * 1000}
		host.config.Portals = append(host.config.Portals, u.Processes[1].Settings.ISCSIAddress)
		hosts.Go(func() {
			for random := rand.New(rand.NewPCG(1, uint64(key))); ctx.Err() == nil; verifiedCount.Add(1) {
				if err := host.changeAndVerify(ctx, random); err != nil && ctx.Err() == nil {
					t.Errorf("host with key %v: %v", key, err)
					cancel()
				}
			}
		})
	}
	waitForProgress := func() {
		u.Converge()
		target := verifiedCount.Load() + 20
		testcluster.WaitUntil(t, "hosts save writes", func() bool { return verifiedCount.Load() >= target || t.Failed() })
	}

	faults := []func(*unittest.Process){
		func(p *unittest.Process) { p.Stop(); waitForProgress(); p.Start() },
		func(p *unittest.Process) { cyclePower(t, p) },
		func(p *unittest.Process) { wipeDisk(t, p) },
		func(p *unittest.Process) { restore := backUpDisk(t, p); waitForProgress(); restore(true) },
		func(*unittest.Process) { cyclePower(t, u.Processes[0]); cyclePower(t, u.Processes[1]) },
	}
	for _, injectFault := range faults {
		for _, roleOffset := range []int{1, 0} { // The secondary, then the primary.
			injectFault(u.Processes[u.Record.PrimaryIndex^roleOffset])
			waitForProgress()
		}
	}
}

// BenchmarkResynchronize measures a unit of which 4,096 blocks, each in its own chunk, were written in random order.
func BenchmarkResynchronize(b *testing.B) {
	for name, restartReplica := range map[string]func(*testing.B, *unittest.Process){
		"current": func(_ *testing.B, process *unittest.Process) { process.Start() },
		"empty":   func(b *testing.B, process *unittest.Process) { wipeDisk(b, process) },
	} {
		b.Run(name, func(b *testing.B) {
			u := unittest.StartUnit(b, 2)
			for _, process := range u.Processes {
				process.Stop()
				process.Settings.ResyncRate *= 100
				process.Start()
				u.Converge()
			}
			host := registerKey(b, u, 1)
			for _, chunkIndex := range rand.Perm(4096) {
				host.startCommand(newWrite(chunkIndex*16, 1, 1))
			}
			require.NoError(b, host.runCommand(newFlush()))
			for b.Loop() {
				b.StopTimer()
				deposed := getPrimary(u)
				failOver(u)
				restartReplica(b, deposed)
				b.StartTimer()
				u.Converge()
			}
		})
	}
}

func TestRepliesThatWaitForTheMirrorAreBounded(t *testing.T) {
	const blockCount = 16 << 20 / base.BlockSize
	u := unittest.StartUnit(t, 2)
	host := registerKey(t, u, 1)
	u.Processes[1].SetMirrorHeld(true)
	for range 4 { // These announce a transfer length of 0.
		host.Enqueue(&initiator.Command{CDB: newRead(0, blockCount).CDB, Completer: initiator.CompleterFunc(func(*initiator.Command, error) {})})
	}
	host.Send()
	waitUntilBlocked(t, u)
	if count := u.GetStatus(0).Counters.ReadCount; count > 1 {
		t.Errorf("%d reads of 16 MiB have started, expected at most 1", count)
	}
}

func TestDigestCoversOnlyNonzeroSectorsAndTheirOffsets(t *testing.T) {
	u := unittest.StartUnit(t, 1)
	host := registerKey(t, u, 1)
	computeDigest := func(firstValue, secondValue byte) uint32 {
		host.saveBlocks(0, 1, firstValue)
		host.saveBlocks(1000, 1, secondValue)
		digest, err := u.Processes[0].Faults.GetDigest(t.Context())
		require.NoError(t, err)
		return digest
	}
	if zeros, first, swapped := computeDigest(0, 0), computeDigest(1, 2), computeDigest(2, 1); zeros != 0 || first == 0 || first == swapped {
		t.Errorf("digests of zeros, two blocks and the swapped blocks = %x, %x, %x; expected 0 and two other values", zeros, first, swapped)
	}
}
