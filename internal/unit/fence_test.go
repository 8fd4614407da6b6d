package unit_test

import (
	"bytes"
	"context"
	"net"
	"slices"
	"sync"
	"testing"
	"time"

	"github.com/fencefs/fencefs/internal/base"
	"github.com/fencefs/fencefs/internal/iscsi"
	"github.com/fencefs/fencefs/internal/iscsi/initiator"
	"github.com/fencefs/fencefs/internal/netfault"
	"github.com/fencefs/fencefs/internal/require"
	"github.com/fencefs/fencefs/internal/scsi"
	"github.com/fencefs/fencefs/internal/unit/control"
	"github.com/fencefs/fencefs/internal/unit/unittest"
)

// holdWrite returns once a write of value 9 to blockIndex is in the unit's held queue.
func holdWrite(t *testing.T, u *unittest.Unit, host session, blockIndex int) <-chan error {
	heldCount := u.GetStatus(0).Counters.HeldCommandCount
	require.NoError(t, getPrimary(u).Faults.SetFaults(t.Context(), control.Faults{IsQueueHeld: true}))
	result := host.startCommand(newWrite(blockIndex, 1, 9))
	waitForCounters(t, getPrimary(u), func(c control.Counters) bool { return c.HeldCommandCount > heldCount })
	return result
}

func clearFaults(t *testing.T, u *unittest.Unit) {
	require.NoError(t, getPrimary(u).Faults.SetFaults(t.Context(), control.Faults{}))
}

func TestPreemptAbortsOnlyTheVictimsQueuedWrites(t *testing.T) {
	u := unittest.StartUnit(t, 1)
	leader, victim, neighbor := reserveUnit(t, u), registerKey(t, u, 1), registerKey(t, u, 2)
	victim.saveBlocks(0, 1, 1)
	victimResult, neighborResult := holdWrite(t, u, victim, 0), holdWrite(t, u, neighbor, 100)

	require.NoError(t, leader.preemptKey(1))
	requireError(t, <-victimResult, scsi.ErrTaskAborted)
	clearFaults(t, u)
	require.NoError(t, <-neighborResult)
	leader.requireBlocks(0, 1, 1)
	leader.requireBlocks(100, 1, 9)
	requireError(t, victim.runCommand(newWrite(0, 1, 2)), scsi.ErrReservationConflict)
	requireError(t, victim.runCommand(newRead(0, 0)), scsi.ErrReservationConflict)

	page, err := getPrimary(u).Faults.GetLandings(t.Context(), 0)
	require.NoError(t, err)
	var entries []string
	for _, landing := range page.Landings {
		if landing.Kind != control.LandingPromotion {
			entries = append(entries, string(landing.Kind)+" "+landing.Key.String())
		}
	}
	if expected := []string{"write 0x1", "preempt 0x1", "write 0x2"}; !slices.Equal(entries, expected) {
		t.Errorf("landing record = %q, expected %q", entries, expected)
	}
}

func TestPreemptDrainsRunningWrites(t *testing.T) {
	const blockCount = 128
	u := unittest.StartUnit(t, 1)
	leader := reserveUnit(t, u)
	for key := base.Key(1); key <= unittest.HostCount; key++ {
		victim, writeCount := registerKey(t, u, key), u.GetStatus(0).Counters.WriteCount
		var writers sync.WaitGroup
		for value := range byte(4) {
			writers.Go(func() {
				for write := newWrite(0, blockCount, value); victim.runCommand(write) == nil; {
				}
			})
		}
		waitForCounters(t, getPrimary(u), func(c control.Counters) bool { return c.WriteCount > writeCount+4 })

		require.NoError(t, leader.preemptKey(key))
		atPreempt, afterwards := newRead(0, blockCount), newRead(0, blockCount)
		require.NoError(t, leader.runCommand(atPreempt))
		writers.Wait()
		require.NoError(t, leader.runCommand(afterwards))
		if !bytes.Equal(atPreempt.Input, afterwards.Input) {
			t.Fatalf("a write of key %v landed after its preempt returned", key)
		}
	}
}

func TestPreemptWaitsForAWriteInsideTheStore(t *testing.T) {
	u := unittest.StartUnit(t, 1)
	leader, victim, process := reserveUnit(t, u), registerKey(t, u, 1), getPrimary(u)
	require.NoError(t, process.Faults.SetFaults(t.Context(), control.Faults{AreWritesHeld: true}))
	victim.startCommand(newWrite(0, 1, 1))
	waitForCounters(t, process, func(c control.Counters) bool { return c.HeldCommandCount == 1 })

	result := make(chan error, 1)
	go func() { result <- leader.preemptKey(1) }()
	time.Sleep(time.Second)
	hasReturned := len(result) > 0
	require.NoError(t, process.Faults.SetFaults(t.Context(), control.Faults{}))
	if hasReturned {
		t.Error("the preempt returned while a write of its victim could still land")
	}
	require.NoError(t, <-result)
	leader.requireBlocks(0, 1, 1)
}

func TestPreemptDoesNotWaitForTheVictimsSocket(t *testing.T) {
	u := unittest.StartUnit(t, 1)
	leader := reserveUnit(t, u)
	var gate netfault.Gate
	defer gate.Release()
	config := newLoginConfig(getPrimary(u), 1)
	config.Dial = gate.DialContext
	victim := logInWith(t, config, 1)
	require.NoError(t, victim.Register(t.Context(), 1))

	// The victim asks for more than a socket buffers, and stops reading at the first response.
	isHeld := make(chan struct{})
	first := newRead(0, 0)
	first.Completer = initiator.CompleterFunc(func(*initiator.Command, error) { gate.Hold(); close(isHeld) })
	victim.Enqueue(first)
	victim.startCommand(newRead(0, 8192))
	<-isHeld
	waitForCounters(t, getPrimary(u), func(c control.Counters) bool { return c.ReadCount == 2 })
	require.NoError(t, leader.preemptKey(1))
}

func TestPreemptedKeyNeverRegistersAgain(t *testing.T) {
	u := unittest.StartUnit(t, 1)
	leader := reserveUnit(t, u)
	registerKey(t, u, 1)
	registerKey(t, u, 3)
	require.NoError(t, leader.preemptKey(1))
	requireError(t, leader.preemptKey(2), scsi.ErrReservationConflict) // It paused before it registered.

	for range 2 {
		require.NoError(t, u.Reconcile(0)) // A request that still lists both keys.
		for key := base.Key(1); key <= 2; key++ {
			requireError(t, logIn(t, u, key).Register(t.Context(), key), scsi.ErrReservationConflict)
		}
		logIn(t, u, 3).saveBlocks(0, 1, 3)
		getPrimary(u).Stop()
		getPrimary(u).Start()
		requireLoginError(t, newLoginConfig(getPrimary(u), 3), iscsi.LoginServiceUnavailable)
	}
}

func TestOnlyTheNewestLeaderControlsTheUnit(t *testing.T) {
	u := unittest.StartUnit(t, 1)
	oldLeader, host, oldClient := reserveUnit(t, u), registerKey(t, u, 1), u.GetClient(0)
	requireError(t, host.preemptKey(oldLeader.key), scsi.ErrReservationConflict)
	requireError(t, host.Register(t.Context(), 2), scsi.ErrReservationConflict)
	requireError(t, host.Register(t.Context(), oldLeader.key), scsi.ErrReservationConflict)

	u.Term++
	u.Converge()
	requireError(t, oldLeader.preemptKey(1), scsi.ErrReservationConflict)
	requireError(t, oldClient.Admit(t.Context(), control.Admissions{}), control.ErrStaleTerm)
	require.NoError(t, registerKey(t, u, base.LeaderKey(u.Term)).preemptKey(oldLeader.key))
	requireError(t, oldLeader.runCommand(newWrite(0, 1, 1)), scsi.ErrReservationConflict)
	requireError(t, oldLeader.Register(t.Context(), oldLeader.key), scsi.ErrReservationConflict)
	host.saveBlocks(0, 1, 1)
}

func TestLoginNeedsAnAdmittedInitiatorAndItsSecret(t *testing.T) {
	u := unittest.StartUnit(t, 1)
	config := newLoginConfig(getPrimary(u), 1)
	for _, config.CHAP.Secret = range []string{"", "another secret"} {
		requireLoginError(t, config, iscsi.LoginAuthenticationFailed)
	}
	host := logIn(t, u, 1)
	requireError(t, host.runCommand(newRead(0, 1)), scsi.ErrReservationConflict)

	u.Request.Admissions.Initiators = u.Request.Admissions.Initiators[:1]
	require.NoError(t, u.Reconcile(0))
	<-host.Done()
	requireLoginError(t, newLoginConfig(getPrimary(u), 1), iscsi.LoginNotAuthorized)
}

func TestReinstatementEndsQueuedWrites(t *testing.T) {
	u := unittest.StartUnit(t, 1)
	result := holdWrite(t, u, registerKey(t, u, 1), 0)
	host := logIn(t, u, 1)
	clearFaults(t, u)
	requireError(t, <-result, initiator.ErrSessionLost)
	host.requireBlocks(0, 1, 0)
}

func TestStockKeyWritesThroughAndOnlyInsideItsRanges(t *testing.T) {
	const key = unittest.HostCount + 1
	u, name := unittest.StartUnit(t, 1), unittest.GetInitiatorName(key)
	newRanges := func(blockCount uint64) []control.KeyRanges {
		return []control.KeyRanges{{Key: key, Ranges: []base.DeviceRange{base.NewRange[base.DeviceOffset](0, blockCount*base.BlockSize)}}}
	}
	require.NoError(t, u.GetClient(0).Admit(t.Context(), control.Admissions{
		Initiators:     []control.Initiator{{Name: name, CHAPSecret: unittest.CHAPSecret}},
		Grants:         []control.Grant{{Key: key, InitiatorName: name, IsStock: true}},
		WritableRanges: newRanges(4),
	}))
	host := registerKey(t, u, key)
	requireError(t, host.runCommand(newWrite(3, 2, 1)), scsi.ErrReservationConflict)
	requireError(t, host.runCommand(newDiscard(4, 1)), scsi.ErrReservationConflict)

	withdrawnResult, keptResult := holdWrite(t, u, host, 0), holdWrite(t, u, host, 2)
	require.NoError(t, u.GetClient(0).Withdraw(t.Context(), newRanges(2)))
	clearFaults(t, u)
	requireError(t, <-withdrawnResult, scsi.ErrTaskAborted)
	require.NoError(t, <-keptResult)

	require.NoError(t, getPrimary(u).Faults.SetFaults(t.Context(), control.Faults{IsCacheVolatile: true}))
	require.NoError(t, host.runCommand(newWrite(2, 2, 5)))
	cyclePower(t, getPrimary(u))
	u.Converge()
	reader := registerKey(t, u, 1)
	reader.requireBlocks(0, 2, 0)
	reader.requireBlocks(2, 2, 5)
}

func TestRequestSenseReportsAndClearsAUnitAttention(t *testing.T) {
	u := unittest.StartUnit(t, 1)
	leader, victim := reserveUnit(t, u), registerKey(t, u, 1)
	require.NoError(t, leader.preemptKey(1))
	for _, expected := range []scsi.Sense{scsi.SenseRegistrationsPreempted, {}} {
		data, err := victim.Query(t.Context(), scsi.CDB{byte(scsi.OpRequestSense), 4: scsi.FixedSenseSize}, scsi.FixedSenseSize, scsi.FixedSenseSize)
		if require.NoError(t, err); scsi.ParseSense(data) != expected {
			t.Errorf("sense = %v, expected %v", scsi.ParseSense(data), expected)
		}
	}
}

func TestResetAbortsTheQueuedCommandsOfAnotherNexus(t *testing.T) {
	const functionLogicalUnitReset = 5
	process := unittest.StartStandalone(t)
	writer := logInWith(t, newLoginConfig(process, 1), 1)
	require.NoError(t, process.Faults.SetFaults(t.Context(), control.Faults{IsQueueHeld: true}))
	result := writer.startCommand(newWrite(0, 1, 9))
	waitForCounters(t, process, func(c control.Counters) bool { return c.HeldCommandCount == 1 })

	// The initiator has no task management, so the request goes straight to its connection.
	conn, err := net.Dial("tcp", process.Settings.ISCSIAddress)
	require.NoError(t, err)
	config := newLoginConfig(process, 2)
	config.Dial = func(context.Context, string, string) (net.Conn, error) { return conn, nil }
	resetter := logInWith(t, config, 2)
	request := iscsi.NewHeader(iscsi.OpTaskRequest, iscsi.FlagFinal|functionLogicalUnitReset, 0)
	_, err = conn.Write(request[:])
	require.NoError(t, err)
	<-resetter.Done() // It does not expect the response.

	require.NoError(t, process.Faults.SetFaults(t.Context(), control.Faults{}))
	requireError(t, <-result, scsi.ErrTaskAborted)
}
