package cluster

import (
	"context"
	"fmt"
	"io"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/fencefs/fencefs/internal/admin"
	"github.com/fencefs/fencefs/internal/config"
	"github.com/fencefs/fencefs/internal/mutation"
	"github.com/fencefs/fencefs/internal/server/restore"
)

const healingTimeout = 10 * time.Second

// smallTopology has unit0 on store0 and store1, and free slots on store2 and store3.
var smallTopology = Topology{MachineCount: 4, SlotsPerMachine: 1, UnitCount: 1, HealingTimeout: healingTimeout}

func runOnMachines(t *testing.T, topology Topology, scenario func(*Cluster)) {
	MarkParallel(t)
	Run(t, Options{Seed: *firstSeed, Topology: &topology}, scenario)
}

func (c *Cluster) countReplacements() (count int) {
	for _, event := range CallUntilSuccess(c, admin.ListEvents, admin.ListEventsRequest{}) {
		if strings.HasPrefix(event.Cause, "replaced replica") {
			count++
		}
	}
	return count
}

func (c *Cluster) requireReplacementCount(expected int) {
	if actual := c.countReplacements(); actual != expected {
		c.Fail("%d replicas have been replaced, expected %d", actual, expected)
	}
}

func (c *Cluster) waitFor(description string, isDone func() bool) {
	c.RequireProgress("the wait for "+description, func() { WaitUntil(context.Background(), isDone) })
}

func (c *Cluster) waitForWarning(text string) {
	c.waitFor("the warning "+text, func() bool {
		return strings.Contains(strings.Join(CallUntilSuccess(c, admin.GetStatus, admin.Empty{}).Warnings, "\n"), text)
	})
}

func (c *Cluster) waitForSlotState(slot *Node, state string) {
	c.waitFor(fmt.Sprintf("slot %v to be %s", slot, state), func() bool {
		return slices.ContainsFunc(CallUntilSuccess(c, admin.ListDisks, admin.Empty{}), func(disk admin.Disk) bool {
			return slices.ContainsFunc(disk.Slots, func(listed admin.Slot) bool { return listed.Name == slot.Name && listed.State == state })
		})
	})
}

// waitUntilHealed follows a fault that the leader has not noticed yet.
func (c *Cluster) waitUntilHealed() {
	time.Sleep(settlingTime)
	c.WaitUntilSettled()
}

// saveContinuously fails the run if a write of guest, which has no other load, takes longer than maxPause.
func saveContinuously(guest *Guest, maxPause time.Duration) (stop func()) {
	isStopped, stopped := false, make(chan struct{})
	go func() {
		defer close(stopped)
		for ; !isStopped; time.Sleep(pollInterval) {
			guest.requireSaveWithin(maxPause)
		}
	}()
	return func() {
		isStopped = true
		<-stopped
	}
}

func TestHealingSeeds(t *testing.T) {
	MarkParallel(t)
	for seed := *firstSeed; seed < *firstSeed+max(1, *seedCount/3); seed++ {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			MarkParallel(t)
			options, operations := DrawHealingRun(seed)
			Run(t, options, NewRandomScenario(operations))
		})
	}
}

func TestHealingSeedsNoticeAnEarlyErasure(t *testing.T) {
	MarkParallel(t)
	const maxSeed = 40
	for seed := uint64(1); seed <= maxSeed; seed++ {
		options, _ := DrawHealingRun(seed)
		options.DisabledProtection = mutation.EraseAfterRebuild
		if result := Try(t, options, NewRandomScenario(HealingOperations)); strings.Contains(result.Failure, "premature erasure") {
			return
		}
	}
	t.Errorf("no seed up to %d noticed an erasure before the end of a rebuild", maxSeed)
}

func TestDestroyedMachineIsReplacedInOtherRacks(t *testing.T) {
	topology := Topology{RackCount: 3, MachineCount: 6, SlotsPerMachine: 8, DisksPerMachine: 2, UnitCount: 16, HealingTimeout: healingTimeout}
	runOnMachines(t, topology, func(c *Cluster) {
		var stops []func()
		for range topology.UnitCount {
			stops = append(stops, saveContinuously(c.startIdleGuest(), 2500*time.Millisecond))
		}
		c.AddImage()
		time.Sleep(time.Second)
		destroyed := c.Machines[1]
		replicaCount := len(slices.DeleteFunc(slices.Clone(destroyed.Slots), func(slot *Node) bool { return slot.UnitName == "" }))
		c.DestroyMachine(destroyed)
		c.waitUntilHealed()
		joinActions(stops...)()
		c.requireReplacementCount(replicaCount)
		for _, pair := range c.Units {
			if c.FindMachine(pair[0]).Rack == c.FindMachine(pair[1]).Rack {
				c.Fail("replicas %v share a rack", pair)
			}
		}
	})
}

func TestHealingSurvivesTheLeaderAtEachStep(t *testing.T) {
	MarkParallel(t)
	for name, logText := range map[string]string{
		"degraded": "failed, stopped or restarted", "replaced": "replaced replica", "assigned": "unit is listening", "rebuilding": "is_secondary=true",
		"in-sync": "resynchronization finished", "erasure-sent": "erasing a slot", "erased": "slot is free",
	} {
		t.Run(name, func(t *testing.T) {
			runOnMachines(t, smallTopology, func(c *Cluster) {
				c.AddImage()
				stop := saveContinuously(c.startIdleGuest(), 2500*time.Millisecond)
				lost, _ := c.findRoles(c.Units[0])
				leader, isKilled := c.FindLeader(), false
				c.observeLog = func(records string) {
					if strings.Contains(records, logText) && !isKilled {
						isKilled = true
						go leader.Kill()
					}
				}
				lost.CutPower()
				c.waitForSlotState(lost, "retired")
				time.Sleep(settlingTime)
				lost.Start()
				c.waitForSlotState(lost, "free")
				stop()
				c.requireReplacementCount(1)
				if !isKilled {
					c.Fail("no node has logged %q", logText)
				}
				leader.Start()
			})
		})
	}
}

func TestExpectedOutagesCauseNoReplacement(t *testing.T) {
	topology := Topology{RackCount: 3, MachineCount: 6, SlotsPerMachine: 2, UnitCount: 3, HealingTimeout: healingTimeout}
	runOnMachines(t, topology, func(c *Cluster) {
		c.AddImage()
		first, sameRack := c.Machines[0], c.Machines[3]
		first.CutPower()
		time.Sleep(5 * time.Second)
		first.Start()
		c.waitUntilHealed()

		first.CutPower()
		sameRack.CutPower()
		time.Sleep(3 * healingTimeout)
		c.waitForWarning("healing is suspended: rack rack0 is silent")
		first.Start()
		time.Sleep(healingTimeout / 2) // The machines of a rack boot at different times.
		sameRack.Start()
		c.waitUntilHealed()

		CallUntilSuccess(c, admin.PauseHealing, admin.Empty{})
		first.CutPower()
		time.Sleep(2 * healingTimeout)
		first.Start()
		CallUntilSuccess(c, admin.ResumeHealing, admin.Empty{})
		c.waitUntilHealed()
		c.requireReplacementCount(0)
	})
}

func TestMaintenanceMovesPrimariesAndDefersHealing(t *testing.T) {
	runOnMachines(t, Topology{MachineCount: 4, SlotsPerMachine: 2, UnitCount: 2, HealingTimeout: healingTimeout}, func(c *Cluster) {
		stops := []func(){saveContinuously(c.startIdleGuest(), 500*time.Millisecond), saveContinuously(c.startIdleGuest(), 500*time.Millisecond)}
		machine, neighbor := c.Machines[1], c.Machines[0]
		if !c.EnterMaintenance(machine, 4*healingTimeout) {
			c.Fail("the maintenance of %v was refused, or it still has a primary", machine)
		}
		c.WaitUntilSettled()
		if c.EnterMaintenance(neighbor, time.Hour) {
			c.Fail("both machines of unit0 are in maintenance")
		}
		for _, slot := range machine.Slots {
			slot.Stop(stopTimeout)
		}
		time.Sleep(2 * healingTimeout)
		c.requireReplacementCount(0)
		c.WaitUntilSettled() // The maintenance expires.
		c.requireReplacementCount(2)
		joinActions(stops...)()

		primary, secondary := c.findRoles(c.Units[0])
		secondary.CutPower()
		if c.EnterMaintenance(c.FindMachine(primary), time.Hour) { // The leader has not noticed the loss yet.
			c.Fail("the machine of the only current copy is in maintenance")
		}
		secondary.Start()
	})
}

func TestReplicaIsNotRemovedBesideAPeerInMaintenance(t *testing.T) {
	runOnMachines(t, smallTopology, func(c *Cluster) {
		c.WaitUntilSettled()
		primary, secondary := c.findRoles(c.Units[0])
		if !c.EnterMaintenance(c.FindMachine(secondary), 2*healingTimeout) {
			c.Fail("the maintenance of %v was refused", secondary)
		}
		if _, err := CallAdmin(c, admin.RemoveUnitReplica, admin.RemoveReplicaRequest{Name: primary.Name}); err == nil || !strings.Contains(err.Error(), "in maintenance") {
			c.Fail("the removal of %v returned %v, expected it to name the maintenance", primary, err)
		}
	})
}

// slowRebuilds keeps a rebuild running for some seconds.
func slowRebuilds(c *Cluster) (restore func()) {
	var restores []func()
	for _, spare := range c.Spares {
		restores = append(restores, spare.SlowDisk(400*time.Millisecond, 100))
	}
	return joinActions(restores...)
}

// The primary is destroyed during the rebuild, so the retired replica has the only copy. The empty target must not pass for one.
func TestRetiredCopyIsRestoredAfterTheLossOfTheSurvivor(t *testing.T) {
	MarkParallel(t)
	scenario := func(c *Cluster) {
		guest := c.startIdleGuest()
		guest.Stop()
		primary, secondary := c.findRoles(c.Units[0])
		restoreLinks := c.Partition([]*Node{primary}, c.Spares)
		CallUntilSuccess(c, admin.FailDisk, admin.NameRequest{Name: secondary.Name})
		c.waitForSlotState(secondary, "retired")
		time.Sleep(healingTimeout / 2)
		c.DestroyMachine(c.FindMachine(primary))
		restoreLinks()
		time.Sleep(3 * healingTimeout)
		if _, err := CallAdmin(c, admin.EraseSlot, admin.NameRequest{Name: secondary.Name}); err == nil {
			c.Fail("the only copy has been erased by command")
		}
		if findings := CallUntilSuccess(c, admin.ListFindings, admin.Empty{}); len(findings) != 1 || !strings.Contains(findings[0].Loss, "--old-replica "+secondary.Name) {
			c.Fail("the findings are %+v", findings)
		}
		c.requireReplacementCount(1)

		c.EraseServers()
		if c.Servers[0].RunRestore(restore.Options{}) == nil {
			c.Fail("the restore has used a retired copy without a flag")
		}
		lost := []string{primary.Name, c.Spares[0].Name, c.Spares[1].Name}
		c.restoreOnce(nil, restore.Options{OldReplicas: []string{secondary.Name}, LostReplicas: lost, AcceptsDataLoss: true})
		CallUntilSuccess(c, admin.RestoreDisk, admin.NameRequest{Name: secondary.Name})
		guest.Image.BootGuest(c.Hosts[1])
	}
	t.Run("protected", func(t *testing.T) { runOnMachines(t, smallTopology, scenario) })
	t.Run("unprotected", func(t *testing.T) {
		MarkParallel(t)
		result := Try(t, Options{Seed: 1, Topology: &smallTopology, DisabledProtection: mutation.EraseAfterRebuild}, scenario)
		if !strings.Contains(result.Failure, "premature erasure") {
			t.Errorf("the failure is %q, expected a premature erasure", result.Failure)
		}
	})
}

// Both first replicas are replaced, so hosts, restores and snapshots depend on slots that no configuration names as the unit's.
func TestUnitOutlivesAllOfItsFirstMachines(t *testing.T) {
	runOnMachines(t, smallTopology, func(c *Cluster) {
		image := c.AddImage()
		time.Sleep(5 * time.Second)
		snapshot := c.CreateSnapshots(image)[0]
		time.Sleep(5 * time.Second) // The guest overwrites blocks that then only the snapshot has.
		stop := saveContinuously(c.startIdleGuest(), 2500*time.Millisecond)
		for _, machine := range c.Machines[:2] {
			c.DestroyMachine(machine)
			c.waitUntilHealed()
		}
		primary, _ := c.findRoles(c.Units[0])
		primary.Kill()
		time.Sleep(settlingTime)
		primary.Start()
		stop()
		snapshot.Verify()
		c.WaitUntilSettled()

		c.EraseServers()
		for _, server := range c.Servers {
			server.Start()
		}
		if _, err := c.Admin.Bootstrap(context.Background()); err == nil {
			c.Fail("a new cluster has been founded although slots hold data")
		}
		c.EraseServers()
		for _, replica := range c.Units[0] {
			replica.Kill()
			replica.Start()
		}
		time.Sleep(time.Second)
		c.restoreOnce(nil, restore.Options{})
	})
}

// restoreOnce requires that the first attempt of a restore succeeds, and starts the erased servers.
func (c *Cluster) restoreOnce(backup io.Reader, options restore.Options) {
	c.restoreCount++
	c.RequireSuccess(c.Servers[0].RunRestoreOf(backup, options))
	c.restoreCount++
	for _, server := range c.Servers {
		server.Start()
	}
}

func TestBackupFromBeforeAReplacementRestores(t *testing.T) {
	runOnMachines(t, Topology{MachineCount: 3, SlotsPerMachine: 2, UnitCount: 2, HealingTimeout: healingTimeout}, func(c *Cluster) {
		guests := []*Guest{c.startIdleGuest(), c.startIdleGuest()}
		c.WaitUntilSettled()
		var backup strings.Builder
		c.RequireSuccess(c.Admin.DownloadBackup(context.Background(), &backup))
		// A slot of unit0 is erased, and becomes a replica of unit1.
		moved, other := c.Machines[0].Slots[0], c.Units[1][1]
		spare := c.Machines[0].Slots[1]
		CallUntilSuccess(c, admin.FailDisk, admin.NameRequest{Name: spare.Name})
		CallUntilSuccess(c, admin.FailDisk, admin.NameRequest{Name: moved.Name})
		c.waitForSlotState(moved, "free")
		CallUntilSuccess(c, admin.RestoreDisk, admin.NameRequest{Name: moved.Name})
		CallUntilSuccess(c, admin.FailDisk, admin.NameRequest{Name: other.Name})
		c.waitForSlotState(moved, "assigned")
		c.waitUntilHealed()
		for _, guest := range guests {
			guest.requireSaveWithin(time.Second)
			guest.Stop()
		}
		expected := fmt.Sprint(c.listSortedPairs())

		c.EraseServers()
		c.restoreOnce(strings.NewReader(backup.String()), restore.Options{DiscardsLaterChanges: true})
		c.WaitUntilSettled()
		if actual := fmt.Sprint(c.listSortedPairs()); actual != expected {
			c.Fail("the pairs are %s, expected %s", actual, expected)
		}
		for _, guest := range guests {
			guest.Image.BootGuest(c.Hosts[1])
		}
	})
}

func (c *Cluster) listSortedPairs() (pairs [][]*Node) {
	for _, pair := range c.Units {
		pairs = append(pairs, slices.SortedFunc(slices.Values(pair), func(a, b *Node) int { return strings.Compare(a.Name, b.Name) }))
	}
	return pairs
}

// The primary's address answers with an empty disk while the replaced secondary, which is back, has the only complete copy that answers.
func TestEmptyReplicaAtAReusedAddressReleasesNoCopy(t *testing.T) {
	runOnMachines(t, smallTopology, func(c *Cluster) {
		c.AddImage()
		_, replaced := c.findRoles(c.Units[0])
		replaced.CutPower()
		c.waitUntilHealed()
		primary, secondary := c.findRoles(c.Units[0])
		var disks []Disk
		for _, replica := range []*Node{primary, secondary} {
			replica.Kill()
			disks = append(disks, replica.disk)
			c.recordCompleteCopy(replica.disk)
			replica.ReplaceDisk(replica.NewEmptyDisk())
		}
		for _, slot := range []*Node{primary, secondary, replaced} {
			slot.Start()
		}
		time.Sleep(3 * healingTimeout)
		if c.erasureCount != 0 {
			c.Fail("a copy has been erased while both replicas were empty")
		}
		c.requireReplacementCount(1)
		for index, replica := range []*Node{primary, secondary} {
			replica.Kill()
			replica.RevertMachine(disks[index])
			replica.Start()
		}
		c.waitForSlotState(replaced, "free")
	})
}

func TestSlotsThatDoNotFitAreSkippedWithAWarning(t *testing.T) {
	runOnMachines(t, Topology{MachineCount: 3, SlotsPerMachine: 2, UnitCount: 1, HealingTimeout: healingTimeout}, func(c *Cluster) {
		c.AddImage()
		restoreSpace := joinActions(c.Machines[2].Slots[0].FillDisk(), c.Machines[2].Slots[1].FillDisk())
		c.waitForWarning("the free slots cannot replace all replicas")
		c.DestroyMachine(c.Machines[1])
		c.waitForWarning("unit unit0 waits for a new replica: the disk of slot store2-")
		c.requireReplacementCount(0) // The free slot of store0 shares the machine of the survivor.
		restoreSpace()
	})
}

func TestSlotWhoseDiskFillsAtItsAssignmentKeepsRunning(t *testing.T) {
	runOnMachines(t, smallTopology, func(c *Cluster) {
		c.AddImage()
		restoreSpace := func() {}
		c.observeLog = func(records string) {
			if strings.Contains(records, "replaced replica") {
				c.observeLog, restoreSpace = nil, c.Machines[2].Slots[0].FillDisk()
			}
		}
		c.DestroyMachine(c.Machines[1])
		c.waitUntilHealed()
		c.requireReplacementCount(2)
		restoreSpace()
	})
}

// Two machines fail in turn, each soon after it has been chosen. The probation must end the copying between them.
func TestFlappingMachinesCauseFewReplacements(t *testing.T) {
	const timeout, flapCount, maxReplacementCount = 2 * time.Second, 40, 10
	runOnMachines(t, Topology{MachineCount: 3, SlotsPerMachine: 1, UnitCount: 1, HealingTimeout: timeout}, func(c *Cluster) {
		c.AddImage()
		for index := range flapCount {
			machine := c.Machines[1+index%2]
			machine.CutPower()
			time.Sleep(3 * timeout)
			machine.Start()
			time.Sleep(2 * timeout)
		}
		if count := c.countReplacements(); count == 0 || count > maxReplacementCount {
			c.Fail("%d outages caused %d replacements, expected 1 to %d", flapCount, count, maxReplacementCount)
		}
	})
}

// The target is slow, so the guest writes and trims between the reads and the writes of the copy. The target then becomes the only copy.
func TestGuestWritesWinOverTheRebuild(t *testing.T) {
	runOnMachines(t, smallTopology, func(c *Cluster) {
		image := c.AddImage()
		time.Sleep(5 * time.Second)
		c.CreateSnapshots(image)
		c.AddImage()
		primary, secondary := c.findRoles(c.Units[0])
		restoreDisks := slowRebuilds(c)
		c.DestroyMachine(c.FindMachine(secondary))
		c.waitForSlotState(secondary, "retired")
		time.Sleep(healingTimeout / 2)
		restoreDisks()
		c.WaitUntilSettled()
		c.DestroyMachine(c.FindMachine(primary))
		c.waitUntilHealed()
	})
}

func TestUnmountedDiskIsReplacedAndANewOneIsUsed(t *testing.T) {
	runOnMachines(t, Topology{MachineCount: 3, SlotsPerMachine: 1, DisksPerMachine: 1, UnitCount: 1, HealingTimeout: healingTimeout}, func(c *Cluster) {
		c.AddImage()
		_, slot := c.findRoles(c.Units[0])
		slot.CutPower()
		slot.ReplaceDisk(slot.NewEmptyDisk())
		slot.Start()
		c.waitUntilHealed()
		c.waitForWarning("has no disk; mount it")
		if stored := c.readStoredCopy(slot.disk); stored != (storedCopy{}) || !slot.disk.store.IsEmpty() {
			c.Fail("the slot has stored %+v without its disk", stored)
		}
		CallUntilSuccess(c, admin.RestoreDisk, admin.NameRequest{Name: slot.Name})
		c.waitForSlotState(slot, "free")
	})
}

func TestCreatedUnitStoresImages(t *testing.T) {
	runOnMachines(t, Topology{MachineCount: 2, SlotsPerMachine: 2, UnitCount: 1, HealingTimeout: healingTimeout}, func(c *Cluster) {
		time.Sleep(settlingTime)
		if _, err := CallAdmin(c, admin.CreateUnit, admin.CreateUnitRequest{Name: "large", Size: 2 * unitSize}); err == nil {
			c.Fail("a unit is larger than its slots")
		}
		_, err := CallAdmin(c, admin.CreateUnit, admin.CreateUnitRequest{Name: "unit1", Size: 128 * config.MiB})
		c.RequireSuccess(err)
		c.WaitUntilSettled()
		c.AddImage()
		c.AddImage()
		c.RunOperation(Operation{Run: drainUnit})
		time.Sleep(5 * time.Second)
		c.EraseServers()
		c.restoreOnce(nil, restore.Options{})
		if c.WaitUntilSettled(); len(c.Units) != 2 {
			c.Fail("the restored cluster has the units %v", c.Units)
		}
	})
}

func TestHealingTimeoutSpansLeaders(t *testing.T) {
	runOnMachines(t, smallTopology, func(c *Cluster) {
		c.AddImage()
		c.DestroyMachine(c.Machines[1])
		for range 4 {
			time.Sleep(healingTimeout * 6 / 10)
			leader := c.FindLeader()
			leader.Stop(stopTimeout)
			leader.Start()
		}
		c.requireReplacementCount(1)
	})
}
