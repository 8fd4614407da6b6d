package unit_test

import (
	"testing"

	"github.com/fencefs/fencefs/internal/iscsi/initiator"
	"github.com/fencefs/fencefs/internal/require"
	"github.com/fencefs/fencefs/internal/unit/control"
	"github.com/fencefs/fencefs/internal/unit/unittest"
)

func TestLargeWriteThatAwaitsAdmissionDelaysNoFenceOrLogin(t *testing.T) {
	t.Parallel()
	const admittedCount, largeBlockCount = 16, 64
	u := unittest.StartUnit(t, 1)
	leader, process := reserveUnit(t, u), getPrimary(u)
	var writers []session
	for index := range admittedCount + 1 {
		config := newLoginConfig(process, 1)
		config.ISID[1] = byte(index)
		writers = append(writers, logInWith(t, config, 1))
		require.NoError(t, writers[index].Register(t.Context(), 1))
	}
	victim, reinstated, smallWriter := registerKey(t, u, 2), registerKey(t, u, 3), registerKey(t, u, 4)
	require.NoError(t, process.Faults.SetFaults(t.Context(), control.Faults{AreWritesHeld: true}))
	waitForHeldCount := func(expected uint64) {
		waitForCounters(t, process, func(counters control.Counters) bool { return counters.HeldCommandCount == expected })
	}
	var results []<-chan error
	for index, writer := range writers {
		results = append(results, writer.startCommand(newWrite((3+index)*largeBlockCount, largeBlockCount, 1)))
	}
	waitForHeldCount(admittedCount)
	victimResult, reinstatedResult := victim.startCommand(newWrite(0, largeBlockCount, 2)), reinstated.startCommand(newWrite(0, largeBlockCount, 3))
	results = append(results, smallWriter.startCommand(newWrite(largeBlockCount, 1, 4)))
	waitForHeldCount(admittedCount + 1)

	require.NoError(t, leader.preemptKey(victim.key))
	logIn(t, u, reinstated.key)
	requireError(t, <-reinstatedResult, initiator.ErrSessionLost)
	results = append(results, leader.startCommand(newWrite(2*largeBlockCount, largeBlockCount, 5)))
	waitForHeldCount(admittedCount + 2)

	require.NoError(t, process.Faults.SetFaults(t.Context(), control.Faults{}))
	for _, result := range results {
		require.NoError(t, <-result)
	}
	if err := <-victimResult; err == nil {
		t.Error("the write of a preempted key has returned GOOD")
	}
	leader.requireBlocks(0, largeBlockCount, 0)
	leader.requireBlocks(3*largeBlockCount, len(writers)*largeBlockCount, 1)
}
