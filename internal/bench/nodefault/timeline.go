package nodefault

import (
	"slices"
	"sync"
	"time"

	"github.com/fencefs/fencefs/internal/bench/workload"
)

// recoveryPeriod is how long a fault may have effects after its end: retransmission timeouts, reconnections and key renewals.
const recoveryPeriod = 10 * time.Second

// LeaderLinks is the victim of drop_leader_packets, which can make any host silent while the leader keeps its quorum.
const LeaderLinks = "links to the leader"

// Timeline records when each host and node had a fault. The zero value is empty.
type Timeline struct {
	mutex  sync.Mutex
	faults []faultInterval
}

type faultInterval struct {
	victimName string
	endTime    time.Time // Zero while the fault lasts.
}

// BeginFault records that victimName has a fault until endFault is called.
func (t *Timeline) BeginFault(victimName string) (endFault func()) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	index := len(t.faults)
	t.faults = append(t.faults, faultInterval{victimName: victimName})
	return func() {
		t.mutex.Lock()
		defer t.mutex.Unlock()
		t.faults[index].endTime = time.Now()
	}
}

// BeginNodeFault is BeginFault for action on the node called nodeName.
func (t *Timeline) BeginNodeFault(action workload.Action, nodeName string) (endFault func()) {
	if action == workload.DropLeaderPackets {
		return t.BeginFault(LeaderLinks)
	}
	return t.BeginFault(nodeName)
}

// HasFaultSince reports whether one of victimNames has had a fault, or been in its recoveryPeriod, since startTime.
func (t *Timeline) HasFaultSince(startTime time.Time, victimNames ...string) bool {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	return slices.ContainsFunc(t.faults, func(fault faultInterval) bool {
		return slices.Contains(victimNames, fault.victimName) && (fault.endTime.IsZero() || startTime.Sub(fault.endTime) < recoveryPeriod)
	})
}
