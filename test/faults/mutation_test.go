package faults

import (
	"slices"
	"testing"
	"time"

	"github.com/fencefs/fencefs/client"
	"github.com/fencefs/fencefs/internal/admin"
	"github.com/fencefs/fencefs/internal/bench/workload"
	"github.com/fencefs/fencefs/internal/history"
	"github.com/fencefs/fencefs/internal/mutation"
	"github.com/fencefs/fencefs/internal/testcluster"
	"github.com/fencefs/fencefs/internal/unit/control"
)

// TestProtections runs the interleaving that each protection exists for, twice:
// the product must keep every promise, and the checker must catch a build without the protection.
func TestProtections(t *testing.T) {
	t.Parallel()
	for protection, test := range map[mutation.Protection]struct {
		run           func(*scenario)
		brokenPromise history.Promise
	}{
		mutation.AbortOnPreempt:       {queueWriteAcrossPreempt, history.Fencing},
		mutation.RetirePreemptedKey:   {writeAfterPreempt, history.SingleWriter},
		mutation.FenceBeforeReissue:   {delayPreempt, history.Fencing},
		mutation.HoldMediatedRange:    {delayMediatedWrite, history.LatestRead},
		mutation.BarOlderAttachments:  {writeAfterHandoff, history.SingleWriter},
		mutation.TakeAtOpen:           {readBeforeFirstWrite, history.Durability},
		mutation.ReplayUnsyncedWrites: {cutUnitPowerBeforeSync, history.Durability},
		mutation.ZeroBeforeReuse:      {readUnwrittenBlocks, history.LatestRead},
		mutation.ConfirmLocalReads:    {readCachedHoleAfterPreempt, history.LatestRead},
	} {
		t.Run(string(protection)+"/enabled", func(t *testing.T) {
			t.Parallel()
			s := startScenario(t, "", 1, testcluster.Timeout)
			test.run(s)
			s.requirePromisesKept()
		})
		t.Run(string(protection)+"/disabled", func(t *testing.T) {
			t.Parallel()
			s := startScenario(t, protection, 1, testcluster.Timeout)
			test.run(s)
			report := s.checkPromises()
			if !slices.ContainsFunc(report.Violations, func(violation history.Violation) bool { return violation.Promise == test.brokenPromise }) {
				t.Fatalf("expected a violation of %s, got %+v", test.brokenPromise, report)
			}
			t.Log(report.Violations[0])
		})
	}
}

// TestLateMediatedWriteIsNotTakenForACopy overwrites the late write before any
// read, so that only the landing record shows it, among the copies of a relocation.
func TestLateMediatedWriteIsNotTakenForACopy(t *testing.T) {
	t.Parallel()
	for name, test := range map[string]struct {
		disabledProtection     mutation.Protection
		expectedViolationCount uint64
	}{"enabled": {"", 0}, "disabled": {mutation.HoldMediatedRange, 1}} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			s := startScenario(t, test.disabledProtection, 2, testcluster.Timeout)
			relocateImage := func(unitIndex int) {
				request := admin.RelocateImageRequest{Name: testImage.String(), Unit: s.Units[unitIndex].Unit}
				testcluster.CallAdmin(s.Cluster, admin.RelocateImage, request)
			}
			startTime := time.Now()
			relocateImage(0)
			successor := takeImageDuringMediatedWrite(s)
			s.waitFor(successor.startSave(nextBlocks))
			relocateImage(1)
			s.waitFor(successor.startRead(firstBlock))
			s.waitFor(successor.startRead(nextBlocks))

			if report := s.checkPromises(); report.ViolationCount != test.expectedViolationCount+1 {
				t.Fatalf("without a declared relocation, expected the copy of firstBlock as one more violation, got %+v", report)
			}
			s.relocations = []history.Relocation{{Image: testImage, StartTime: startTime, EndTime: time.Now()}}
			if report := s.checkPromises(); report.ViolationCount != test.expectedViolationCount || report.UnexpectedErrorCount != 0 {
				t.Fatalf("expected %d violations and no error, got %+v", test.expectedViolationCount, report)
			}
		})
	}
}

func queueWriteAcrossPreempt(s *scenario) {
	holder := s.openOnAgent(testImage)
	releaseQueue := s.injectFault(workload.StallUnitQueue, s.Units[0])
	queued := holder.startSave(nextBlocks)
	testcluster.WaitUntil(s.t, "the unit holds the write and its flush", func() bool { return s.getUnitCounters().HeldHostCommandCount >= 2 })
	resumeHolder := s.injectFault(workload.PauseHost, s.Agents[0])
	successor, takeover := s.startTakeover(testImage, holder, firstBlock)
	testcluster.WaitUntil(s.t, "the unit has preempted the holder", func() bool {
		page, err := s.getUnitControls().GetLandings(s.t.Context(), 0)
		s.requireSuccess(err)
		return slices.ContainsFunc(page.Landings, func(landing control.Landing) bool {
			_, isLeader := landing.Key.LeaderTerm()
			return landing.Kind == control.LandingPreempt && !isLeader
		})
	})
	releaseQueue()
	s.waitFor(takeover)
	resumeHolder()
	s.waitFor(queued, successor.startRead(nextBlocks))
}

// useImageAfterPreempt has a holder that cannot learn of its fence issue a request.
func useImageAfterPreempt(s *scenario, startStaleRequest func(holder attachment) completion) {
	holder := s.openOnAgent(testImage)
	s.waitFor(holder.startRead(distantBlock))
	healPartition := s.injectFault(workload.PartitionHostFromServers, s.Agents[0])
	successor, takeover := s.startTakeover(testImage, holder, distantBlock)
	s.waitFor(takeover)
	stale := startStaleRequest(holder)
	s.waitUnlessBlocked(stale)
	healPartition()
	s.waitFor(stale)
	s.waitFor(successor.startRead(firstBlock))
}

func writeAfterPreempt(s *scenario) {
	useImageAfterPreempt(s, func(holder attachment) completion { return holder.startSave(firstBlock) })
}

func readCachedHoleAfterPreempt(s *scenario) {
	useImageAfterPreempt(s, func(holder attachment) completion { return holder.startRead(distantBlock) })
}

func delayPreempt(s *scenario) { interruptFence(s, s.waitUnlessBlocked) }

// interruptFence calls interrupt while a fence is logged and its preempt has not reached the unit.
func interruptFence(s *scenario, interrupt func(takeover completion)) {
	holder, host := s.openOnAgent(testImage), s.dialLoggedInHost()
	resumeHolder := s.injectFault(workload.PauseHost, s.Agents[0])
	s.proxyGate.Hold()
	successor, takeover := s.startTakeoverOnHost(host, testImage, holder, nextBlocks)
	s.waitForPendingFence()
	interrupt(takeover)
	s.proxyGate.Release()
	s.waitFor(takeover)
	resumeHolder()
	s.waitFor(holder.startSave(firstBlock))
	s.waitFor(successor.startRead(firstBlock))
}

func delayMediatedWrite(s *scenario) {
	s.waitFor(takeImageDuringMediatedWrite(s).startRead(nextBlocks))
}

// takeImageDuringMediatedWrite has a successor save nextBlocks while the server's write of them for the holder is delayed.
func takeImageDuringMediatedWrite(s *scenario) attachment {
	holder := s.openOnNewHost(testImage, client.Config{DisableDirectIO: true, HoldTimeout: -1})
	s.waitFor(holder.startSave(firstBlock, nextBlocks))
	successor := s.openOnHost(s.dialLoggedInHost(), testImage, client.OpenOptions{Incoming: true})
	s.journal.Depose(holder.Handle())
	s.proxyGate.Hold()
	expectedBytes := s.proxiedBytes.Load() + int64(nextBlocks.GranuleCount)*4096
	delayed := holder.startSave(nextBlocks)
	testcluster.WaitUntil(s.t, "the server has sent the write", func() bool { return s.proxiedBytes.Load() >= expectedBytes })
	takeover := successor.startSave(nextBlocks)
	s.waitUnlessBlocked(takeover)
	s.proxyGate.Release()
	s.waitFor(takeover, delayed)
	return successor
}

func writeAfterHandoff(s *scenario) {
	holder := s.openOnAgent(testImage)
	s.waitFor(s.openDestination(testImage).startSave(firstBlock))
	s.journal.Supersede(holder.Handle(), firstBlock)
	s.waitFor(holder.startSave(firstBlock))
}

// readBeforeFirstWrite restarts a guest on another host, while the old one still reaches the unit.
func readBeforeFirstWrite(s *scenario) {
	holder := s.openOnAgent(testImage)
	s.waitFor(holder.startSave(nextBlocks))
	healPartition := s.injectFault(workload.PartitionHostFromServers, s.Agents[0])
	s.journal.Depose(holder.Handle())
	successor := s.openWithOptions(testImage, client.Config{}, client.OpenOptions{Guest: true})
	s.waitFor(successor.startRead(nextBlocks))
	stale := holder.startSave(nextBlocks)
	s.waitUnlessBlocked(stale)
	s.waitFor(successor.startSave(firstBlock))
	healPartition()
	s.waitFor(stale, successor.startRead(nextBlocks))
}

func cutUnitPowerBeforeSync(s *scenario) {
	holder := s.openOnAgent(testImage)
	s.requireSuccess(s.getUnitControls().SetFaults(s.t.Context(), control.Faults{IsCacheVolatile: true}))
	writeCount := s.getUnitCounters().WriteCount
	s.requireSuccess(holder.Write(s.t.Context(), nextBlocks))
	testcluster.WaitUntil(s.t, "the write has reached the unit's cache", func() bool { return s.getUnitCounters().WriteCount > writeCount })
	restorePower := s.injectFault(workload.PowerCycleUnit, s.Units[0])
	restorePower()
	s.waitFor(holder.startSave())
	holder.Close(s.t.Context())
	s.waitFor(s.openOnNewHost(testImage, client.Config{}).startRead(nextBlocks))
}

func readUnwrittenBlocks(s *scenario) { s.waitFor(s.openOnAgent(testImage).startRead(nextBlocks)) }
