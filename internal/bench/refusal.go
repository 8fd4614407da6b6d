package bench

import (
	"fmt"
	"slices"
	"time"

	"github.com/fencefs/fencefs/internal/bench/host"
	"github.com/fencefs/fencefs/internal/bench/nodefault"
)

// getClientName returns the name by which the servers know a host.
func (r *runner) getClientName(hostIndex int) string {
	if r.UseAgents && r.cluster != nil {
		return r.cluster.Agents[hostIndex].Name
	}
	return getHostName(hostIndex)
}

// hasMemberFault reports whether a host that has claimed open as a guest, or its link to the leader, has had a fault since startTime.
func (r *runner) hasMemberFault(claimed *image, startTime time.Time) bool {
	names := []string{nodefault.LeaderLinks, r.getClientName(claimed.owner.HostIndex)}
	for _, predecessor := range claimed.predecessors {
		names = append(names, r.getClientName(predecessor.HostIndex))
	}
	return r.faults.HasFaultSince(startTime, names...)
}

// checkRefusal fails if a destination that began to open at startTime was refused without a cause. A
// source's fault can make it silent, a unit's can delay its sync, and the destination's own closes its connection.
func (r *runner) checkRefusal(claimed *image, destination host.Attachment, startTime time.Time) error {
	names := []string{r.getClientName(destination.HostIndex)}
	if r.cluster != nil {
		for _, unit := range slices.Concat(r.cluster.Units, r.cluster.Spares) {
			names = append(names, unit.Name)
		}
	}
	if r.hasMemberFault(claimed, startTime) || r.faults.HasFaultSince(startTime, names...) {
		return nil
	}
	return fmt.Errorf("%s was refused image %s, although neither it, nor the source %s, nor a unit had a fault",
		getHostName(destination.HostIndex), claimed.Name, getHostName(claimed.owner.HostIndex))
}
