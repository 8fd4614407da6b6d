package cluster

import (
	"context"
	"slices"
	"time"

	"github.com/fencefs/fencefs/internal/admin"
	"github.com/fencefs/fencefs/internal/bench/writerwait"
)

// settlingTime exceeds the time in which the leader notices a broken mirror stream or a silent replica.
const settlingTime = 3 * time.Second

// CallAdmin calls the leader once. After an error the outcome may be unknown.
func CallAdmin[Request, Response any](c *Cluster, endpoint admin.Endpoint[Request, Response], request Request) (Response, error) {
	response, err := endpoint.Call(context.Background(), c.Admin, request)
	if err != nil {
		printLine(" node=admin ", "%s %+v: %v", endpoint.Path, request, err)
	}
	return response, err
}

// CallUntilSuccess repeats an idempotent call. If it never succeeds, the last phase fails.
func CallUntilSuccess[Request, Response any](c *Cluster, endpoint admin.Endpoint[Request, Response], request Request) (response Response) {
	WaitUntil(context.Background(), func() bool {
		var err error
		response, err = CallAdmin(c, endpoint, request)
		return err == nil
	})
	return response
}

// WaitUntilHealthy ends the run unless the leader reports no warning within progressTimeout. Use it only while no fault is active.
func (c *Cluster) WaitUntilHealthy() {
	c.RequireProgress("the wait for a healthy status", func() {
		for !c.isHealthy() {
			time.Sleep(5 * pollInterval)
		}
	})
}

// WaitUntilSettled is WaitUntilHealthy for a status that is still healthy after settlingTime.
// One healthy status does not prove that the leader has noticed a fault that has just ended.
func (c *Cluster) WaitUntilSettled() {
	c.RequireProgress("the wait for a status that stays healthy", func() {
		for isSettled := false; !isSettled; isSettled = c.isHealthy() {
			c.WaitUntilHealthy()
			time.Sleep(settlingTime)
		}
	})
}

// isHealthy first acknowledges the disks that operations have replaced.
func (c *Cluster) isHealthy() bool {
	for _, n := range c.ListDaemons() {
		if n.hasReplacedDisk {
			_, _ = CallAdmin(c, admin.AcknowledgeDisk, admin.NameRequest{Name: n.Name}) // The status shows the outcome.
		}
	}
	status, err := CallAdmin(c, admin.GetStatus, admin.Empty{})
	if err == nil && status.IsHealthy {
		c.followReplacements(status)
	}
	return err == nil && status.IsHealthy && status.PendingFenceCount == 0
}

// trustDisksOfLostWriters ends the wait of a rebooted unit for hosts that have lost power. Every other wait must end by itself.
func (c *Cluster) trustDisksOfLostWriters() {
	for range time.Tick(time.Second) {
		lostProcesses := map[string]*Process{} // Each has joined the cluster, or is nil.
		for _, host := range c.Hosts {
			if host.hasLostReceipts {
				if lostProcesses[host.Name] = nil; host.IsRunning() && host.process.service != nil {
					lostProcesses[host.Name] = host.process
				}
			}
		}
		if len(lostProcesses) == 0 {
			continue
		}
		units, _ := writerwait.TrustDisks(context.Background(), c.Admin, func(name string) bool { // A failure is retried.
			_, found := lostProcesses[name]
			return found
		})
		if len(units) > 0 {
			c.LogEvent("trust the disks of %v", units)
		}
		if status, err := CallAdmin(c, admin.GetStatus, admin.Empty{}); err == nil && status.PendingFenceCount == 0 {
			for _, host := range c.Hosts {
				host.hasLostReceipts = host.hasLostReceipts && (!host.IsRunning() || host.process != lostProcesses[host.Name])
			}
		}
	}
}

// FindLeader returns the server that answers as the leader, or nil.
func (c *Cluster) FindLeader() *Node {
	status, _ := CallAdmin(c, admin.GetStatus, admin.Empty{}) // A failure names no leader.
	if index := slices.IndexFunc(c.Servers, func(server *Node) bool { return server.Name == status.Leader }); index >= 0 {
		return c.Servers[index]
	}
	return nil
}

// FindReplica waits for the leader's view of a unit replica. It reports false for one that is in no unit.
func (c *Cluster) FindReplica(replica *Node) (admin.UnitReplica, bool) {
	for _, unit := range CallUntilSuccess(c, admin.GetStatus, admin.Empty{}).Units {
		for _, listed := range unit.Replicas {
			if listed.Name == replica.Name {
				return listed, true
			}
		}
	}
	return admin.UnitReplica{}, false
}

// RemoveReplica takes a running replica out of its unit, and returns the function that adds it again. Both wait out every fault.
func (c *Cluster) RemoveReplica(replica *Node) (add func()) {
	listed, _ := c.FindReplica(replica)
	// Neither command is idempotent, so the status shows whether an attempt was applied.
	repeatUntil := func(isExpected bool, attempt func() (admin.Empty, error)) {
		WaitUntil(context.Background(), func() bool {
			if _, err := attempt(); err == nil {
				return true
			}
			_, isListed := c.FindReplica(replica)
			return isListed == isExpected
		})
	}
	c.LogEvent("remove replica %v", replica)
	repeatUntil(false, func() (admin.Empty, error) {
		return CallAdmin(c, admin.RemoveUnitReplica, admin.RemoveReplicaRequest{Name: replica.Name})
	})
	return func() {
		c.LogEvent("add replica %v", replica)
		repeatUntil(true, func() (admin.Empty, error) {
			return CallAdmin(c, admin.AddUnitReplica, admin.AddUnitReplicaRequest{Unit: replica.UnitName, Replica: listed.UnitReplica})
		})
	}
}
