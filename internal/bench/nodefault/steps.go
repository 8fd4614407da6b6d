package nodefault

import (
	"context"
	"errors"
	"fmt"
	"os"
	"os/exec"
	"time"

	"github.com/fencefs/fencefs/internal/bench/wait"
	"github.com/fencefs/fencefs/internal/bench/workload"
	"github.com/fencefs/fencefs/internal/localcluster"
	"github.com/fencefs/fencefs/internal/netfault"
	"github.com/fencefs/fencefs/internal/unit/control"
)

type step func(context.Context, *node) error

type faultSteps struct{ inject, heal []step }

// getFaultSteps returns what event does to a node. The node of a host fault is the host's agent.
func (i *Injector) getFaultSteps(event workload.Event) faultSteps {
	action := event.Action
	start, reboot := newStep((*node).Start), newStep((*node).ClearRuntimeDirectory)
	waitUntilReady := func(ctx context.Context, victim *node) error { return victim.WaitUntilReady(ctx) }
	switch action {
	case workload.KillHost:
		return faultSteps{[]step{i.killNode, reboot}, []step{start, waitUntilReady}}
	case workload.KillAgent:
		return faultSteps{[]step{i.killNode}, []step{start, waitUntilReady}}
	case workload.PauseHost, workload.PauseLeader, workload.PauseUnit:
		return faultSteps{[]step{newStep((*node).Pause)}, []step{newStep((*node).Resume)}}
	case workload.PartitionLeader:
		return newPartition("network")
	case workload.PartitionHostFromServers, workload.PartitionUnitFromServers:
		return newPartition("servers")
	case workload.PartitionHostFromUnits:
		return newPartition("units")
	case workload.PartitionUnitFromHosts:
		return newPartition("hosts")
	case workload.PartitionUnitFromMirror:
		return newPartition("mirror")
	case workload.StallUnitQueue:
		return newUnitFault(control.Faults{IsQueueHeld: true})
	case workload.FillUnitDisk:
		return newUnitFault(control.Faults{IsDiskFull: true})
	case workload.SlowUnitDisk:
		return newUnitFault(control.Faults{DiskLatency: event.GetLatency()})
	case workload.SlowLeaderDisk:
		return newSwitchedFault(fmt.Sprint("/faults/disk?latency=", event.GetLatency().Nanoseconds(), "ns"))
	case workload.HangUnitDisk:
		return newUnitFault(control.Faults{DiskLatency: control.HungDiskLatency})
	case workload.DestroyUnitReplica:
		return faultSteps{inject: []step{i.killNode, newStep((*node).Wipe)}}
	case workload.RemoveUnitReplica:
		return i.newReplicaRemoval()
	case workload.FlipUnitReplicaBits:
		return faultSteps{[]step{i.flipStoredBits}, []step{i.killNode, start, waitUntilListening, i.waitUntilRepaired}}
	case workload.DropLeaderPackets, workload.DropUnitPackets, workload.DropAgentPackets:
		percents := []int{10, 30, 100}
		return newSwitchedFault(fmt.Sprint(netfault.PacketLossPath, "?percent=", percents[i.drawSeed()%uint64(len(percents))]))
	}
	restart := []step{start, waitUntilListening}
	switch action {
	case workload.PowerCycleAllServers: // With fault injection, a killed server loses what it has not synced.
		return faultSteps{[]step{i.killNode, reboot}, restart}
	case workload.BootAllServersEmpty: // An empty server that met a running cluster would join it.
		return faultSteps{
			i.repeatForAllServers(append([]step{i.killNode, newStep((*node).HideDisk)}, restart...)),
			i.repeatForAllServers(append([]step{i.killNode, newStep((*node).RevealDisk)}, restart...)),
		}
	case workload.StopUnit:
		return faultSteps{[]step{i.stopNode}, restart}
	case workload.PowerCycleUnit:
		return faultSteps{[]step{i.cutPower, i.killNode, reboot}, restart}
	case workload.WipeFollower, workload.WipeUnitReplica:
		return faultSteps{[]step{i.killNode, newStep((*node).Wipe)}, restart}
	case workload.RevertFollower: // Its victim is the leader.
		return faultSteps{[]step{i.revertFollower}, append(restart, i.waitUntilServersCatchUp)}
	case workload.RollBackUnitReplica:
		return faultSteps{[]step{i.rollBackDisk, reboot}, restart}
	default:
		return faultSteps{[]step{i.killNode}, restart}
	}
}

func runSteps(ctx context.Context, victim *node, steps []step) error {
	for _, run := range steps {
		if err := run(ctx, victim); err != nil {
			return fmt.Errorf("%s: %w", victim.Name, err)
		}
	}
	return nil
}

// repeatForAllServers returns steps that each finish on every server before the next begins.
func (i *Injector) repeatForAllServers(steps []step) (repeated []step) {
	for _, run := range steps {
		for _, server := range i.cluster.Servers {
			repeated = append(repeated, func(ctx context.Context, _ *node) error { return runSteps(ctx, server, []step{run}) })
		}
	}
	return repeated
}

func newStep(method func(*node) error) step {
	return func(_ context.Context, victim *node) error { return method(victim) }
}

func newPartition(gateName string) faultSteps { return newSwitchedFault("/faults/" + gateName) }

// newSwitchedFault returns a fault that begins with a PUT of path, and ends with its DELETE.
func newSwitchedFault(path string) faultSteps {
	setHeld := func(isHeld bool) []step {
		return []step{func(ctx context.Context, victim *node) error {
			return netfault.SetHeld(ctx, victim.BaseURL+path, isHeld)
		}}
	}
	return faultSteps{setHeld(true), setHeld(false)}
}

// waitUntilListening waits until a restarted server or unit has its fault
// controls. Its readiness would depend on the faults of other nodes.
func waitUntilListening(ctx context.Context, victim *node) error {
	gateName := "network"
	if victim.Role == localcluster.RoleUnit {
		gateName = "hosts"
	}
	return wait.UntilSuccess(ctx, func() error {
		err := runSteps(ctx, victim, newPartition(gateName).heal)
		if err != nil && victim.Role == localcluster.RoleUnit && victim.CheckReadiness(ctx) == nil { // A free slot has no controls.
			return nil
		}
		return err
	})
}

func newUnitFault(faults control.Faults) faultSteps {
	return faultSteps{[]step{setUnitFaults(faults)}, []step{setUnitFaults(control.Faults{})}}
}

func setUnitFaults(faults control.Faults) step {
	return func(ctx context.Context, unit *node) error {
		return control.FaultClient{MetricsURL: unit.MetricsURL}.SetFaults(ctx, faults)
	}
}

func (i *Injector) drawSeed() uint64 {
	i.mutex.Lock()
	defer i.mutex.Unlock()
	return i.random.Uint64()
}

func (i *Injector) cutPower(ctx context.Context, victim *node) error {
	return control.FaultClient{MetricsURL: victim.MetricsURL}.CutPower(ctx, i.drawSeed())
}

func (i *Injector) killNode(ctx context.Context, victim *node) error {
	defer victim.Kill()
	return i.saveLandings(ctx, victim)
}

func (i *Injector) stopNode(ctx context.Context, victim *node) error {
	defer victim.Stop()
	return i.saveLandings(ctx, victim)
}

// saveLandings precedes the end of a node's process, because a unit's landing record is in its memory.
func (i *Injector) saveLandings(ctx context.Context, victim *node) error {
	if record := i.landings[victim]; record != nil {
		return record.fetchLandings(ctx, victim)
	}
	return nil
}

// rollBackDisk copies the disk of a paused node, lets the node run on, then kills it and restores the copy.
func (i *Injector) rollBackDisk(ctx context.Context, victim *node) error {
	const runningPeriod, harmlessPause = time.Second, 300 * time.Millisecond
	copyPath, startTime := victim.DataDirectory+".old", time.Now()
	if err := errors.Join(
		victim.Pause(),
		exec.CommandContext(ctx, "cp", "--archive", "--sparse=always", victim.DataDirectory, copyPath).Run(),
		victim.Resume(),
		wait.UntilTime(ctx, time.Now().Add(runningPeriod)),
	); err != nil {
		return err
	}
	if time.Since(startTime) > runningPeriod+harmlessPause { // The pause may have degraded the pair.
		if err := i.waitUntilInSync(ctx, i.getUnitName(victim)); err != nil {
			return err
		}
	}
	return errors.Join(i.killNode(ctx, victim), os.RemoveAll(victim.DataDirectory), os.Rename(copyPath, victim.DataDirectory))
}
