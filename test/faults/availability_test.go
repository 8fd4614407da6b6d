package faults

import (
	"testing"
	"time"

	"github.com/fencefs/fencefs/internal/admin"
	"github.com/fencefs/fencefs/internal/bench/workload"
	"github.com/fencefs/fencefs/internal/config"
	"github.com/fencefs/fencefs/internal/testcluster"
)

func TestNextLeaderFinishesFence(t *testing.T) {
	t.Parallel()
	for _, action := range []workload.Action{workload.KillLeader, workload.PauseLeader, workload.PartitionLeader} {
		t.Run(string(action), func(t *testing.T) {
			t.Parallel()
			s := startScenario(t, "", 1, testcluster.Timeout)
			var healLeader func()
			interruptFence(s, func(completion) { healLeader = s.injectFault(action, s.GetLeader()) })
			healLeader()
			s.RequireHealthy()
			s.requirePromisesKept()
		})
	}
}

func TestCommittedExtentsNeedNoServer(t *testing.T) {
	t.Parallel()
	s := startScenario(t, "", 1, testcluster.Timeout)
	holder := s.openOnAgent(testImage)
	for _, server := range s.Servers {
		server.Kill()
	}
	s.waitFor(holder.startSave(firstBlock, nextBlocks))
	s.waitFor(holder.startRead(nextBlocks))
	s.requirePromisesKept()
}

// TestTakeoverWaitsForEveryUnit delays the preempt on a healthy unit that holds nothing of the image.
func TestTakeoverWaitsForEveryUnit(t *testing.T) {
	t.Parallel()
	s := startScenario(t, "", 2, testcluster.Timeout)
	testcluster.CallAdmin(s.Cluster, admin.RelocateImage, admin.RelocateImageRequest{Name: testImage.String(), Unit: s.Units[1].Unit})
	delayPreempt(s)
	if report := s.checkPromises(); report.Err() != nil || report.OrderedTakeoverCount != 1 {
		t.Fatalf("expected one ordered takeover, got %+v", report)
	}
}

func TestSilentUnitStallsOnlyItsOwnImages(t *testing.T) {
	t.Parallel()
	const otherImage = testImage + 1
	s := startScenario(t, "", 2, 10*time.Second)
	s.CreateImage(otherImage.String(), config.GiB)
	holder, otherHolder := s.openOnAgent(testImage), s.openOnAgent(otherImage)
	homeUnit := testcluster.CallAdmin(s.Cluster, admin.GetImage, admin.NameRequest{Name: testImage.String()}).HomeUnit
	resumeUnit := s.injectFault(workload.PauseUnit, s.FindNode(homeUnit))
	s.injectFault(workload.KillHost, s.Agents[0])

	successor, stalled := s.startTakeover(testImage, holder, nextBlocks)
	_, unaffected := s.startTakeover(otherImage, otherHolder, nextBlocks)
	s.waitFor(unaffected)
	resumeUnit()
	s.waitFor(stalled)
	s.waitFor(successor.startRead(firstBlock))
	s.requirePromisesKept()
}
