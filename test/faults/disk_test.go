package faults

import (
	"io"
	"net/http"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/fencefs/fencefs/internal/admin"
	"github.com/fencefs/fencefs/internal/bench/workload"
	"github.com/fencefs/fencefs/internal/config"
	"github.com/fencefs/fencefs/internal/diskhealth"
	"github.com/fencefs/fencefs/internal/localcluster"
	"github.com/fencefs/fencefs/internal/netfault"
	"github.com/fencefs/fencefs/internal/require"
	"github.com/fencefs/fencefs/internal/testcluster"
	"github.com/fencefs/fencefs/internal/unit/control"
)

func setDiskCondition(t *testing.T, node *localcluster.Node, condition diskhealth.Condition) {
	latency := map[diskhealth.Condition]time.Duration{diskhealth.Slow: time.Second, diskhealth.Hung: diskhealth.Forever}[condition]
	require.NoError(t, netfault.SetHeld(t.Context(), node.BaseURL+diskhealth.BuildFaultPath(latency), true))
	if node.Role == localcluster.RoleUnit && latency == 0 {
		require.NoError(t, control.FaultClient{MetricsURL: node.MetricsURL}.SetFaults(t.Context(), control.Faults{IsDiskFull: condition == diskhealth.Full}))
	}
}

func requireNoFence(t *testing.T, cluster *testcluster.Cluster) {
	t.Helper()
	pendingCount, events := testcluster.CallAdmin(cluster, admin.GetStatus, admin.Empty{}).PendingFenceCount, testcluster.CallAdmin(cluster, admin.ListEvents, admin.Empty{})
	if pendingCount > 0 || slices.ContainsFunc(events, func(event admin.Event) bool { return event.Kind == "fence" }) {
		t.Errorf("expected no fence, got %d pending ones and the events %+v", pendingCount, events)
	}
}

func TestReplicaWithABadDiskIsEvictedAndReturns(t *testing.T) {
	t.Parallel()
	for _, condition := range []diskhealth.Condition{diskhealth.Slow, diskhealth.Hung, diskhealth.Full} {
		for role, isPrimary := range map[string]bool{"primary": true, "secondary": false} {
			t.Run(string(condition)+"/"+role, func(t *testing.T) {
				t.Parallel()
				cluster := testcluster.Start(t, testcluster.Options{ServerCount: 1, UnitCount: 1, UnitReplicaCount: 2, AgentCount: 1})
				cluster.RequireHealthy()
				cluster.CreateImage("vm", config.GiB)
				guest := testcluster.StartGuest(t, cluster.Agents[0].NBDSocket, "vm", 1)
				guest.WaitForProgress()
				if condition == diskhealth.Full { // Until the handover, the guest would get ENOSPC.
					guest.Stop()
				}
				listReplicas := func() []admin.UnitReplica {
					return testcluster.CallAdmin(cluster, admin.GetStatus, admin.Empty{}).Units[0].Replicas
				}
				index := slices.IndexFunc(listReplicas(), func(replica admin.UnitReplica) bool { return replica.IsPrimary == isPrimary })
				victim := cluster.FindNode(listReplicas()[index].Name)

				setDiskCondition(t, victim, condition)
				testcluster.WaitUntil(t, "the replica is evicted", func() bool { return listReplicas()[index].EvictionSeconds > 0 })
				cluster.WaitForWarning("the disk of " + victim.Name + " is " + string(condition))
				cluster.WaitForWarning("has a single current copy")
				response, err := (&http.Client{Timeout: testcluster.Timeout}).Get(victim.BaseURL + "/readyz")
				require.NoError(t, err)
				defer response.Body.Close()
				if reason, _ := io.ReadAll(response.Body); !strings.Contains(string(reason), " is "+string(condition)) {
					t.Errorf("/readyz answers %q, expected condition %s", reason, condition)
				}
				if condition != diskhealth.Full {
					guest.WaitForProgress()
					guest.Stop()
				}
				guest.VerifyAll(cluster.Agents[0].NBDSocket)

				setDiskCondition(t, victim, diskhealth.Healthy)
				cluster.RequireHealthy()
				requireNoFence(t, cluster)
			})
		}
	}
}

func TestLeaderWithASlowDiskHandsOver(t *testing.T) {
	t.Parallel()
	cluster := testcluster.Start(t, testcluster.Options{ServerCount: 3, UnitCount: 1, AgentCount: 1})
	cluster.RequireHealthy()
	cluster.CreateImage("vm", config.GiB)
	guest := testcluster.StartGuest(t, cluster.Agents[0].NBDSocket, "vm", 1)
	leader := cluster.GetLeader()
	setDiskCondition(t, leader, diskhealth.Slow)
	testcluster.WaitUntil(t, "another server leads", func() bool { return cluster.GetLeader() != leader })
	cluster.WaitForWarning("server " + leader.Name + " is slow")
	guest.WaitForProgress()
	guest.Stop()
	requireNoFence(t, cluster)
}

func TestFullUnitGetsNoNewExtents(t *testing.T) {
	t.Parallel()
	s := startScenario(t, "", 2, testcluster.Timeout)
	holder := s.openOnAgent(testImage)
	getImage := func() admin.ImageDetails {
		return testcluster.CallAdmin(s.Cluster, admin.GetImage, admin.NameRequest{Name: testImage.String()})
	}
	setDiskCondition(t, s.FindNode(getImage().HomeUnit), diskhealth.Full)
	testcluster.WaitUntil(t, "image info names the full disk", func() bool { return strings.Contains(strings.Join(getImage().WaitingFor, ""), "is full") })
	s.waitFor(holder.startSave(distantBlock))
	if units := getImage().Units; len(units) != 2 {
		t.Errorf("the image is on units %q, expected both", units)
	}
	s.requirePromisesKept()
}

func TestRecallTimerStopsWhileTheDiskHangs(t *testing.T) {
	t.Parallel()
	const leaseTime = 6 * time.Second
	s := startScenario(t, "", 1, leaseTime)
	holder := s.openOnAgent(testImage)
	successor := s.openDestination(testImage)
	setDiskCondition(t, s.Units[0], diskhealth.Hung)
	stalled := holder.startSave(nextBlocks)
	s.WaitForWarning("is hung")
	s.journal.Depose(holder.Handle())
	handoff := successor.startSave(firstBlock)
	time.Sleep(leaseTime * 3 / 2)
	setDiskCondition(t, s.Units[0], diskhealth.Healthy)
	s.waitFor(stalled, handoff)
	requireNoFence(t, s.Cluster)
	s.requirePromisesKept()
}

// The lease outlasts the test, so the failed unit stays in service.
func TestTakeoverSkipsAUnitThatCannotAnswer(t *testing.T) {
	t.Parallel()
	for _, action := range []workload.Action{workload.PauseUnit, workload.HangUnitDisk} {
		t.Run(string(action), func(t *testing.T) {
			t.Parallel()
			s := startScenario(t, "", 2, testcluster.Timeout)
			holder := s.openOnAgent(testImage)
			testcluster.CallAdmin(s.Cluster, admin.RelocateImage, admin.RelocateImageRequest{Name: testImage.String(), Unit: s.Units[1].Unit})
			healUnit := s.injectFault(action, s.Units[0])
			s.injectFault(workload.KillHost, s.Agents[0])
			_, takeover := s.startTakeover(testImage, holder, nextBlocks)
			s.waitFor(takeover)
			healUnit()
			s.requirePromisesKept()
		})
	}
}

func TestStatusNamesASilentHostAndItsOverdueFence(t *testing.T) {
	t.Parallel()
	s := startScenario(t, "", 1, testcluster.Timeout)
	holder := s.openOnAgent(testImage)
	s.injectFault(workload.KillHost, s.Agents[0])
	s.WaitForWarning(s.Agents[0].Name + " is silent")
	resumeUnit := s.injectFault(workload.PauseUnit, s.Units[0])
	_, takeover := s.startTakeover(testImage, holder, nextBlocks)
	s.WaitForWarning("the fence of " + s.Agents[0].Name + " waits for unit " + s.Units[0].Unit + ": its primary")
	resumeUnit()
	s.waitFor(takeover)
}
