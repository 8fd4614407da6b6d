package unit_test

import (
	"testing"
	"time"

	"github.com/fencefs/fencefs/internal/diskhealth"
	"github.com/fencefs/fencefs/internal/iscsi/initiator"
	"github.com/fencefs/fencefs/internal/netfault"
	"github.com/fencefs/fencefs/internal/require"
	"github.com/fencefs/fencefs/internal/scsi"
	"github.com/fencefs/fencefs/internal/unit/control"
	"github.com/fencefs/fencefs/internal/unit/unittest"
)

func TestPreemptPassesAHungDiskAndReadsDoNot(t *testing.T) {
	u := unittest.StartUnit(t, 1)
	setHung := func(isHung bool) {
		require.NoError(t, netfault.SetHeld(t.Context(), getPrimary(u).Faults.MetricsURL+diskhealth.BuildFaultPath(diskhealth.Forever), isHung))
	}
	leader, victim, successor := reserveUnit(t, u), registerKey(t, u, 1), registerKey(t, u, 2)
	require.NoError(t, victim.runCommand(newWrite(0, 1, 1)))
	setHung(true)
	require.NoError(t, leader.preemptKey(1))
	requireError(t, victim.runCommand(newWrite(0, 1, 2)), scsi.ErrReservationConflict)

	read := successor.startCommand(newRead(0, 1))
	select {
	case err := <-read:
		t.Fatalf("a read ended with error %v while a power loss could still undo the victim's write", err)
	case <-time.After(300 * time.Millisecond):
	}
	setHung(false)
	require.NoError(t, <-read)
	successor.requireBlocks(0, 1, 1)
}

func TestCloseSessionsSettlesOnlyItsKeysCommands(t *testing.T) {
	u := unittest.StartUnit(t, 1)
	leader, host, neighbor := reserveUnit(t, u), registerKey(t, u, 1), registerKey(t, u, 2)
	hostResult, neighborResult := holdWrite(t, u, host, 0), holdWrite(t, u, neighbor, 100)
	for attempt := 0; u.GetClient(0).CloseSessions(t.Context(), 1) != nil && attempt < 30; attempt++ {
	}
	clearFaults(t, u)
	requireError(t, <-hostResult, initiator.ErrSessionLost)
	require.NoError(t, <-neighborResult)
	leader.requireBlocks(0, 1, 0)

	require.NoError(t, getPrimary(u).Faults.SetFaults(t.Context(), control.Faults{AreWritesHeld: true}))
	logIn(t, u, 1).startCommand(newWrite(0, 1, 1)) // The key is still registered.
	waitForCounters(t, getPrimary(u), func(c control.Counters) bool { return c.HeldCommandCount > 2 })
	if u.GetClient(0).CloseSessions(t.Context(), 1) == nil {
		t.Error("CloseSessions succeeded while a write of the key was running")
	}
	clearFaults(t, u)
}
