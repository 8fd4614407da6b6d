package bench

import (
	"context"
	"runtime"
	"slices"

	"github.com/fencefs/fencefs/internal/bench/affinity"
	"github.com/fencefs/fencefs/internal/bench/wait"
	"github.com/fencefs/fencefs/internal/localcluster"
	"github.com/fencefs/fencefs/internal/unit/store"
)

// pinsHosts reports whether single-threaded host processes far outnumber the cores.
func (r *runner) pinsHosts() bool {
	return !r.DisablePinning && r.HostsPerProcess == 1 && r.MachineCount == 1 && r.Workload.HostCount >= 4*max(8, runtime.NumCPU())
}

// hasSingleThreadedUnits reports whether each unit's share is about one core,
// and one thread can do its work because it waits for no disk.
func (r *runner) hasSingleThreadedUnits() bool {
	return store.IsMemoryBacked(r.unitDataDirectory) && r.pinsHosts() && 2*r.Workload.UnitCount >= runtime.NumCPU()
}

// pinProcesses balances the single-threaded processes over the cores during the load.
func (r *runner) pinProcesses(ctx context.Context) error {
	if err := wait.UntilTime(ctx, r.origin.Add(-r.Workload.Warmup.Duration())); err != nil || !r.pinsHosts() {
		return nil // The load has ended, and its other tasks report why.
	}
	var unpinned []*localcluster.Node
	if r.cluster != nil {
		unpinned = r.cluster.Servers
		if !r.hasSingleThreadedUnits() {
			unpinned = slices.Concat(unpinned, r.cluster.Units)
		}
	}
	ctx, cancel := context.WithDeadline(ctx, r.endTime)
	defer cancel()
	return affinity.BalanceChildren(ctx, func(pid int) bool {
		return !slices.ContainsFunc(unpinned, func(node *localcluster.Node) bool { return node.PID() == pid })
	})
}
