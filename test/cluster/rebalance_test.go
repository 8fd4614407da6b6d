package cluster

import (
	"context"
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/fencefs/fencefs/client"
	"github.com/fencefs/fencefs/internal/admin"
)

// addUnstripedImage is AddImage for an image whose extents are all allocated, on the named unit.
func (c *Cluster) addUnstripedImage(unitName string) {
	image := c.createImage()
	for ; image.isStriped; image = c.createImage() {
		image.Delete()
	}
	CallUntilSuccess(c, admin.RelocateImage, admin.RelocateImageRequest{Name: image.Name, Unit: unitName})
	guest, err := image.TakeOver(c.Hosts[0])
	c.RequireSuccess(err)
	for region := range uint32(regionCount) {
		guest.Save(image.getRegion(region))
	}
	guest.StartLoad()
	c.Images = append(c.Images, image)
	go image.restartEndedGuests()
}

func (c *Cluster) addUnstripedImages(unitName string, count int) {
	for range count {
		c.addUnstripedImage(unitName)
	}
}

// reportWrites reports as an agent does.
func (c *Cluster) reportWrites(image *Image, writeCount uint64) {
	connected, ctx, _ := c.Hosts[0].WaitForClient(context.Background())
	connected.CountIO(image.Holder.file.ID(), client.IOCounters{WriteCount: writeCount})
	c.RequireSuccess(connected.ReportIO(ctx))
}

func (c *Cluster) planRebalance() admin.RebalancePlan {
	return CallUntilSuccess(c, admin.Rebalance, admin.RebalanceRequest{IsDryRun: true})
}

func (c *Cluster) startRebalance() admin.RebalancePlan {
	for id := range c.lastImageID + 1 {
		c.allowCopies(id, time.Now(), false)
	}
	plan := CallUntilSuccess(c, admin.Rebalance, admin.RebalanceRequest{})
	c.LogEvent("rebalance %+v", plan)
	return plan
}

func (c *Cluster) getRebalanceProgress() admin.RebalanceProgress {
	return CallUntilSuccess(c, admin.GetRebalanceProgress, admin.Empty{})
}

// finishRebalance requires that the rebalance ends without an abandoned step, and that another would do nothing.
func (c *Cluster) finishRebalance() {
	c.waitFor("the end of the rebalance", func() bool { return c.getRebalanceProgress().RemainingStepCount == 0 })
	c.WaitUntilSettled()
	if progress, plan := c.getRebalanceProgress(), c.planRebalance(); progress.AbandonedStepCount+uint32(len(plan.Moves)+len(plan.Switchovers)) > 0 {
		c.Fail("the rebalance has ended with %+v, and the next plan is %+v", progress, plan)
	}
}

func (c *Cluster) requireSkipped(plan admin.RebalancePlan, name, reason string) {
	if !slices.ContainsFunc(plan.Skipped, func(skip admin.RebalanceSkip) bool { return skip.Name == name && strings.Contains(skip.Reason, reason) }) {
		c.Fail("the plan is %+v, expected it to skip %s as %q", plan, name, reason)
	}
}

func (c *Cluster) killLeader() {
	c.waitFor("a leader", func() bool { return c.FindLeader() != nil })
	leader := c.FindLeader()
	leader.Kill()
	time.Sleep(time.Second)
	leader.Start()
}

// runRebalanceScenario gives scenario two mirrored units, the first with four images.
func runRebalanceScenario(t *testing.T, scenario func(*Cluster)) {
	MarkParallel(t)
	Run(t, Options{Seed: *firstSeed}, func(c *Cluster) {
		c.addUnstripedImages("unit0", 4)
		for _, image := range c.Images {
			image.Holder.isIdle = true // A discard would change the sizes.
		}
		c.WaitUntilSettled()
		scenario(c)
	})
}

func TestRebalanceUsesTheLoadFromBeforeAFailover(t *testing.T) {
	runRebalanceScenario(t, func(c *Cluster) {
		c.startRebalance()
		c.finishRebalance()
		var busyNames []string
		for _, listed := range CallUntilSuccess(c, admin.ListImages, admin.ListImagesRequest{}) {
			if listed.HomeUnit == "unit0" {
				busyNames = append(busyNames, listed.Name)
				c.reportWrites(c.Images[slices.IndexFunc(c.Images, func(image *Image) bool { return image.Name == listed.Name })], 1_000_000)
			}
		}
		c.killLeader()
		c.WaitUntilSettled()
		plan := c.startRebalance()
		if len(busyNames) < 2 || len(plan.Moves) == 0 || !slices.Contains(busyNames, plan.Moves[0].Image) || plan.Units[1].PlannedLoad == 0 {
			c.Fail("the plan is %+v, expected a move of one of %v", plan, busyNames)
		}
		c.finishRebalance()
	})
}

func TestRebalanceContinuesAfterAKill(t *testing.T) {
	MarkParallel(t)
	for victim, kill := range map[string]func(*Cluster){
		"leader":      (*Cluster).killLeader,
		"source":      func(c *Cluster) { c.Units[0][0].Kill(); time.Sleep(5 * time.Second); c.Units[0][0].Start() },
		"destination": func(c *Cluster) { c.Units[1][0].CutPower(); time.Sleep(5 * time.Second); c.Units[1][0].Start() },
	} {
		t.Run(victim, func(t *testing.T) {
			runRebalanceScenario(t, func(c *Cluster) {
				c.CreateSnapshots(c.Images[0])
				c.startRebalance()
				restoreDisk := c.Units[1][1].HangDisk()
				c.waitFor("the first batch", func() bool {
					return slices.ContainsFunc(CallUntilSuccess(c, admin.GetStatus, admin.Empty{}).Units, func(unit admin.Unit) bool { return unit.Name == "unit1" && unit.AllocatedBytes > 0 })
				})
				if c.getRebalanceProgress().RemainingBytes == 0 {
					c.Fail("the moves have ended before the kill")
				}
				time.AfterFunc(pollInterval, restoreDisk)
				kill(c)
				c.finishRebalance()
			})
		})
	}
}

func TestRebalanceWaitsForADegradedDestinationAndLeavesADrainingOne(t *testing.T) {
	runRebalanceScenario(t, func(c *Cluster) {
		secondary := c.Units[1][1]
		moveCount := len(c.startRebalance().Moves)
		secondary.Kill() // The leader has not yet begun a move.
		time.Sleep(settlingTime)
		before := c.getRebalanceProgress()
		time.Sleep(time.Minute)
		if after := c.getRebalanceProgress(); after != before || after.Obstacle != "unit unit1 is degraded" || !c.startRebalance().WasRunning {
			c.Fail("the progress of %d moves is %+v, and was %+v", moveCount, after, before)
		}
		CallUntilSuccess(c, admin.CancelRebalance, admin.Empty{})
		c.requireSkipped(c.planRebalance(), "unit1", "degraded")
		secondary.Start()
		c.WaitUntilSettled()

		c.startRebalance()
		CallUntilSuccess(c, admin.DrainUnit, admin.DrainUnitRequest{Name: "unit1"})
		c.waitFor("the abandonment", func() bool { return c.getRebalanceProgress().AbandonmentCause == "unit unit1 is being drained" })
		c.waitFor("the end of the rebalance", func() bool { return c.getRebalanceProgress().RemainingStepCount == 0 })
		c.requireSkipped(c.planRebalance(), "unit1", "being drained")
		CallUntilSuccess(c, admin.DrainUnit, admin.DrainUnitRequest{Name: "unit1", Cancel: true})
		c.startRebalance()
		c.finishRebalance()
	})
}

func TestRebalanceSkipsClonesAndKeepsBothCopies(t *testing.T) {
	MarkParallel(t)
	Run(t, Options{Seed: *firstSeed, ReplicaCounts: []int{2, 2, 1}}, func(c *Cluster) {
		c.addUnstripedImages("unit0", 4)
		template := c.Images[0]
		clone := c.startImage(c.CreateSnapshots(template)[0].Clone())
		c.WaitUntilSettled()
		plan := c.startRebalance()
		c.requireSkipped(plan, template.Name, "has clones")
		c.requireSkipped(plan, clone.Name, "a clone")
		if len(plan.Moves) == 0 || slices.ContainsFunc(plan.Moves, func(move admin.RebalanceMove) bool { return move.Destination != "unit1" }) {
			c.Fail("the moves are %+v, expected some, and all to unit1", plan.Moves)
		}
		c.waitFor("the end of the rebalance", func() bool { return c.getRebalanceProgress() == admin.RebalanceProgress{} })
	})
}

func TestRebalanceCountsAndMovesSnapshots(t *testing.T) {
	runRebalanceScenario(t, func(c *Cluster) {
		initialBytes := c.planRebalance().Units[0].Bytes
		for _, image := range c.Images {
			c.CreateSnapshots(image)
			image.Holder.Save(image.getRegion(0))
		}
		if plan := c.startRebalance(); plan.Units[0].Bytes <= initialBytes || len(plan.Moves) == 0 {
			c.Fail("the plan is %+v, expected moves, and over %d bytes on unit0", plan, initialBytes)
		}
		c.finishRebalance()
	})
}

func TestRebalanceYieldsToTheOperatorsRelocation(t *testing.T) {
	runRebalanceScenario(t, func(c *Cluster) {
		name := c.startRebalance().Moves[0].Image
		CallUntilSuccess(c, admin.RelocateImage, admin.RelocateImageRequest{Name: name, Unit: "unit0"})
		c.waitFor("the end of the rebalance", func() bool { return c.getRebalanceProgress().RemainingStepCount == 0 })
		if image := CallUntilSuccess(c, admin.GetImage, admin.NameRequest{Name: name}); image.HomeUnit != "unit0" {
			c.Fail("%s is on %s, expected unit0", name, image.HomeUnit)
		}
	})
}

// pairTopology has four units on the same two machines.
var pairTopology = Topology{MachineCount: 2, SlotsPerMachine: 4, UnitCount: 4, HealingTimeout: time.Hour}

func (c *Cluster) countPrimaries(machine *Machine) (count int) {
	for _, slot := range machine.Slots {
		if listed, _ := c.FindReplica(slot); listed.IsPrimary {
			count++
		}
	}
	return count
}

func (c *Cluster) movePrimariesOff(machine *Machine) {
	request := admin.MaintenanceRequest{Name: machine.Name}
	request.Duration.Duration = time.Hour
	CallUntilSuccess(c, admin.SetMaintenance, request)
	c.waitFor("the switchovers", func() bool { return c.countPrimaries(machine) == 0 })
	CallUntilSuccess(c, admin.SetMaintenance, admin.MaintenanceRequest{Name: machine.Name})
	c.WaitUntilSettled()
}

func TestRebalanceReturnsPrimariesAfterAMaintenance(t *testing.T) {
	runOnMachines(t, pairTopology, func(c *Cluster) {
		for range pairTopology.UnitCount {
			defer saveContinuously(c.startIdleGuest(), 2500*time.Millisecond)()
		}
		c.movePrimariesOff(c.Machines[0])
		plan := CallUntilSuccess(c, admin.Rebalance, admin.RebalanceRequest{IsPrimariesOnly: true})
		c.waitFor("the first switchover", func() bool { return c.countPrimaries(c.Machines[0]) > 0 })
		c.killLeader()
		c.waitFor("the end of the rebalance", func() bool { return c.getRebalanceProgress() == admin.RebalanceProgress{} })
		if count := c.countPrimaries(c.Machines[0]); count != 2 || len(plan.Switchovers) != 2 || len(plan.Moves) > 0 {
			c.Fail("%v has %d primaries after the plan %+v, expected 2", c.Machines[0], count, plan)
		}
	})
}

func TestRebalanceDoesNotUndoTheHandoverOfASlowDisk(t *testing.T) {
	runOnMachines(t, Topology{MachineCount: 2, SlotsPerMachine: 1, UnitCount: 1, HealingTimeout: time.Hour}, func(c *Cluster) {
		defer saveContinuously(c.startIdleGuest(), time.Minute)()
		primary := c.Units[0][0]
		restoreDisk := primary.SlowDisk(80*time.Millisecond, 100)
		c.waitFor("the handover", func() bool { listed, _ := c.FindReplica(primary); return !listed.IsPrimary })
		time.Sleep(10 * time.Second)
		c.requireSkipped(c.planRebalance(), "unit0", "slow")
		restoreDisk()
		time.Sleep(time.Minute)
		c.WaitUntilSettled()
		c.requireSkipped(c.planRebalance(), "unit0", "switched over for a slow disk")
	})
}

// rebalanceUnits begins a rebalance, and sometimes cancels it.
func rebalanceUnits(t *Task) {
	t.startRebalance()
	if t.HoldFault(); t.Random.IntN(3) == 0 {
		CallUntilSuccess(t.Cluster, admin.CancelRebalance, admin.Empty{})
	}
}

func TestRebalanceSeeds(t *testing.T) {
	MarkParallel(t)
	operations := findOperations(t, "kill,stop,power-loss,pause,isolate,sick-disk,relocate,drain,migrate,replace-image,snapshot")
	operations = append(operations, slices.Repeat([]Operation{{"rebalance", rebalanceUnits}}, 4)...)
	for seed := *firstSeed; seed < *firstSeed+max(1, *seedCount/12); seed++ {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			MarkParallel(t)
			Run(t, Options{Seed: seed, Topology: &pairTopology}, func(c *Cluster) {
				c.addUnstripedImages("unit0", 4)
				c.movePrimariesOff(c.Machines[0])
				c.AddCheck(Check{"the end of the rebalance", func(c *Cluster) error {
					WaitUntil(context.Background(), func() bool { return c.getRebalanceProgress().RemainingStepCount == 0 })
					return nil
				}})
				c.RunRandomOperations(operations, 3, faultPhaseDuration)
			})
		})
	}
}
