package cluster

import (
	"context"
	"slices"
	"time"

	"github.com/fencefs/fencefs/internal/admin"
	"github.com/fencefs/fencefs/internal/config"
)

// HealingOperations need a cluster with a Topology.
var HealingOperations = []Operation{
	{"destroy-machine", destroyMachine},
	{"lose-machine", loseMachineTemporarily},
	{"flap-machine", flapMachine},
	{"fail-disk", failDisk},
	{"maintenance", maintainMachine},
	{"pause-healing", pauseHealing},
}

// DrawHealingRun returns a random run on storage machines. Its timeout is short enough for the other operations to cause replacements too.
func DrawHealingRun(seed uint64) (Options, []Operation) {
	random, options := newSeedRandom(seed, 3), DrawOptions(seed)
	options.DisabledProtection, options.Topology = "", &Topology{
		MachineCount: 4 + random.IntN(2), SlotsPerMachine: 2, UnitCount: 1 + random.IntN(2), HealingTimeout: Choose(random, 2*time.Second, 5*time.Second),
	}
	// Healing would add a replica before the operator does.
	operations := slices.DeleteFunc(DrawOperations(seed), func(operation Operation) bool { return operation.Name == "replace-replica" })
	for range 1 + len(operations)/2 {
		operations = append(operations, Choose(random, HealingOperations...))
	}
	return options, operations
}

// claimMachine claims all slots of a random machine, which preferably has a replica. It returns nil if one of them is not free.
func (t *Task) claimMachine() *Machine {
	machine := t.FindMachine(Choose(t.Random, Choose(t.Random, t.ListReplicas(), slices.Concat(t.Units...), slices.Concat(t.Units...))...))
	if slices.ContainsFunc(machine.Slots, func(slot *Node) bool { return slot.isClaimed }) {
		return nil
	}
	for _, slot := range machine.Slots {
		t.ClaimNode(slot)
	}
	return machine
}

// destroyMachine ends one machine of a run for good. The last phase needs every unit in sync without it.
func destroyMachine(t *Task) {
	if t.hasDestroyedMachine || !t.ExcludeOthers() {
		return
	}
	machine := t.claimMachine()
	t.hasDestroyedMachine, t.claims = true, nil // No operation may start its slots again.
	t.DestroyMachine(machine)
	time.Sleep(settlingTime) // A mirror that reboots before it has taken over needs an operator.
}

// DestroyMachine cuts the power of a machine, and discards its disks.
func (c *Cluster) DestroyMachine(machine *Machine) {
	c.LogEvent("destroy %v", machine)
	machine.CutPower()
	for _, slot := range machine.Slots {
		c.recordCompleteCopy(slot.disk)
		slot.ReplaceDisk(slot.NewEmptyDisk())
	}
}

// loseMachineTemporarily brings a machine back with its disks, before, during or after the replacement of its replicas.
func loseMachineTemporarily(t *Task) {
	if machine := t.claimMachine(); machine != nil {
		t.cutPowerOf(machine.Slots...)
		t.Sleep(DrawDuration(t.Random, 12*time.Second))
		machine.Start()
	}
}

func flapMachine(t *Task) {
	machine := t.claimMachine()
	if machine == nil {
		return
	}
	for range 2 + t.Random.IntN(4) {
		if t.Random.IntN(2) == 0 {
			machine.CutPower()
			t.Sleep(DrawDuration(t.Random, 8*time.Second))
			machine.Start()
		} else {
			restore := t.Partition(machine.Slots, Choose(t.Random, t.Servers, t.ListNodes()))
			t.Sleep(DrawDuration(t.Random, 8*time.Second))
			restore()
		}
		t.Sleep(DrawDuration(t.Random, 3*time.Second))
	}
}

func failDisk(t *Task) {
	request := admin.NameRequest{Name: Choose(t.Random, slices.Concat(t.Units...)...).Name}
	t.LogEvent("fail the disk of %s", request.Name)
	CallUntilSuccess(t.Cluster, admin.FailDisk, request)
	t.HoldFault()
	t.LogEvent("restore the disk of %s", request.Name)
	CallUntilSuccess(t.Cluster, admin.RestoreDisk, request)
}

// EnterMaintenance does what `fencefs machine maintenance enter` does, and reports whether the machine may be stopped.
func (c *Cluster) EnterMaintenance(machine *Machine, duration time.Duration) (isReady bool) {
	c.LogEvent("begin the maintenance of %v", machine)
	if _, err := CallAdmin(c, admin.SetMaintenance, admin.MaintenanceRequest{Name: machine.Name, Duration: config.Duration{Duration: duration}}); err != nil {
		return false
	}
	ctx, cancel := context.WithTimeout(context.Background(), 10*time.Second)
	defer cancel()
	return WaitUntil(ctx, func() bool {
		machines, _ := CallAdmin(c, admin.ListMachines, admin.Empty{}) // A failure lists none.
		return slices.ContainsFunc(machines, func(listed admin.Machine) bool { return listed.Name == machine.Name && listed.PrimaryCount == 0 })
	})
}

func maintainMachine(t *Task) {
	machine := t.claimMachine()
	if machine == nil {
		return
	}
	if t.EnterMaintenance(machine, Choose(t.Random, 5*time.Second, time.Hour)) {
		for _, slot := range machine.Slots {
			slot.Stop(stopTimeout)
		}
		t.HoldFault()
		machine.Start()
	}
	t.LogEvent("end the maintenance of %v", machine)
	CallUntilSuccess(t.Cluster, admin.SetMaintenance, admin.MaintenanceRequest{Name: machine.Name})
}

func pauseHealing(t *Task) {
	t.LogEvent("pause healing")
	CallUntilSuccess(t.Cluster, admin.PauseHealing, admin.Empty{})
	t.HoldFault()
	t.LogEvent("resume healing")
	CallUntilSuccess(t.Cluster, admin.ResumeHealing, admin.Empty{})
}
