package cluster

import (
	"bytes"
	"context"
	"fmt"
	"net/http"
	"testing"
	"time"
)

// revertSoleReplica reboots a unit without a mirror on a recent snapshot of its disk, and returns the current disk after a refusal.
func revertSoleReplica(t *Task) {
	var soleReplicas []*Node
	for _, replicas := range t.Units {
		if len(replicas) == 1 {
			soleReplicas = append(soleReplicas, replicas...)
		}
	}
	replica := t.ClaimNode(soleReplicas...)
	if replica == nil {
		return
	}
	oldDisk := replica.SnapshotDisk()
	t.Sleep(DrawDuration(t.Random, Choose(t.Random, 50*time.Millisecond, 500*time.Millisecond, 3*time.Second)))
	var victims []*Node
	if t.Random.IntN(4) > 0 {
		if leader := t.FindLeader(); leader != nil && t.ClaimNode(leader) != nil {
			victims = append(victims, leader)
		}
	}
	for host := t.ClaimNode(t.ListHostNodes()...); host != nil; host = t.ClaimNode(t.ListHostNodes()...) { // Any running host may expose the disk at once.
		victims = append(victims, host)
	}
	replica.CutPower()
	for _, victim := range victims {
		victim.Kill()
	}
	currentDisk := replica.disk
	replica.ReplaceDisk(oldDisk)
	replica.Start()
	for _, victim := range victims {
		t.Sleep(DrawDuration(t.Random, 4*time.Second))
		victim.Start()
	}
	isQuarantined := false
	WaitUntil(context.Background(), func() bool {
		metrics, _ := replica.sendRequest(http.MethodGet, "/metrics", nil) // It fails during the start.
		isQuarantined = bytes.Contains(metrics, []byte("\nfencefs_unit_quarantined 1"))
		return isQuarantined || bytes.Contains(metrics, []byte("\nfencefs_unit_serving 1"))
	})
	t.LogEvent("the old disk of %v is quarantined: %v", replica, isQuarantined)
	if isQuarantined {
		replica.CutPower()
		replica.ReplaceDisk(currentDisk)
		replica.Start()
	}
}

// revertSoleReplica is not in Operations, because the fault model excludes it beside a host's power loss.
func TestOldDiskOfASoleReplicaHidesNoSavedWrite(t *testing.T) {
	MarkParallel(t)
	operations := append(findOperations(t, "kill,pause,fence,migrate,relocate,reboot-guest,take-over"), Operation{"revert-sole-replica", revertSoleReplica})
	for seed := *firstSeed; seed < *firstSeed+max(1, *seedCount/4); seed++ {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			MarkParallel(t)
			Run(t, Options{Seed: seed, ReplicaCounts: []int{1, 1}}, NewRandomScenario(operations))
		})
	}
}
