package agent_test

import (
	"bytes"
	"testing"
	"time"
)

// QEMU 7.2 can lose its handlers at a close, so the agent may force a reconnection only while the guest has not run.
func TestOnlyAPausedVhostUserGuestIsMadeToReconnect(t *testing.T) {
	const message, activityTimeout = "making the QEMU of a paused guest reconnect", 2 * time.Second
	s := startGuestScenario(t, "raw")
	guest := s.bootVhostGuest()
	countReconnections := func() int { return bytes.Count(s.Agents[0].ReadLogTail(1<<20), []byte(message)) }
	s.Agents[0].Kill()
	guest.waitForRequest()
	guest.execute("stop", nil)
	s.resumeAgent(0, guest)
	s.waitForLog(0, message)
	guest.resume()

	s.Agents[0].Kill()
	guest.waitForRequest()
	s.resumeAgent(0, guest)
	guest.serial.requireProgress(t)
	guest.disableTimer()
	expectedCount := countReconnections()
	destination := startMachine(t, s.describeVhostMachine(1, incomingArguments...))
	time.Sleep(2 * activityTimeout)
	if count := countReconnections(); count != expectedCount {
		t.Errorf("the agent has forced %d reconnections, expected %d: none after the guest has run", count, expectedCount)
	}
	guest.enableTimer()
	guest.migrateTo(destination)
	destination.resume()
}
