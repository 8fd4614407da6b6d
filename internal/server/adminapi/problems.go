package adminapi

import (
	"fmt"
	"slices"
	"strings"
	"time"

	"github.com/fencefs/fencefs/internal/admin"
	"github.com/fencefs/fencefs/internal/metadata"
)

const (
	fileSystemWarningPercent = 90
	// overdueTime is the age from which a pending fence, or the silence of a host, is a problem.
	overdueTime = 3 * time.Second
)

// listReplicaProblems returns what keeps the replicas of unit from being healthy.
func listReplicaProblems(unit admin.Unit) (problems []string) {
	var copies []string
	for _, replica := range unit.Replicas {
		if replica.Disk.Problem != "" {
			problems = append(problems, fmt.Sprintf("the disk of %s is %s", replica.Name, replica.Disk.Problem))
		}
		switch {
		case !replica.IsUp:
			problems = append(problems, fmt.Sprintf("replica %s is down", replica.Name))
		case replica.EvictionSeconds > 0:
			problems = append(problems, fmt.Sprintf("replica %s is evicted until its disk has been healthy for another %.0f s", replica.Name, replica.EvictionSeconds))
		case !replica.IsInSync:
			problems = append(problems, fmt.Sprintf("replica %s is resynchronizing", replica.Name))
		default:
			copies = append(copies, replica.Name)
		}
	}
	if len(copies) == 1 && len(unit.Replicas) > 1 {
		problems = append(problems, fmt.Sprintf("unit %s has a single current copy, on %s", unit.Name, copies[0]))
	}
	return problems
}

func listFileSystemWarnings(units []admin.Unit) (warnings []string) {
	for _, unit := range units {
		for _, replica := range unit.Replicas {
			if disk := replica.Disk; disk.UsedPercent() >= fileSystemWarningPercent {
				warnings = append(warnings, fmt.Sprintf("the file system of %s is %.0f%% full; enlarge it, or relocate or trim images of unit %s",
					replica.Name, disk.UsedPercent(), unit.Name))
			}
		}
	}
	return warnings
}

// listOverdueFences has one line per unit that delays fences.
func (l leader) listOverdueFences() (problems []string) {
	fences := slices.DeleteFunc(l.state.ListFences(), func(fence metadata.Fence) bool {
		return fence.LayoutCount == 0 || time.Since(fence.StartTime.Time()) < overdueTime
	})
	for _, unit := range l.state.ListUnits() {
		var hosts []string
		for _, fence := range fences {
			if slices.Contains(fence.PendingUnits, unit.ID) {
				hosts = append(hosts, fence.Host)
			}
		}
		if len(hosts) > 0 {
			problems = append(problems, joinDetail(fmt.Sprintf("the fence of %s waits for unit %s", joinNames(hosts), unit.Name), l.Units.DescribeStall(unit.ID)))
		}
	}
	return problems
}

// listSilentHosts names the hosts that hold layouts and have stopped renewing their leases.
func (l leader) listSilentHosts() (hosts []string) {
	for _, client := range l.state.ListKeyHolders() {
		timeout := overdueTime
		if client.Stock {
			timeout = l.LeaseTime()
		}
		if l.GetSilenceTime(client.ID) > timeout && len(l.state.ListKeyLayouts(client.Key)) > 0 {
			hosts = append(hosts, client.Host)
		}
	}
	return hosts
}

func describeSilentHosts(hosts []string) []string {
	if len(hosts) == 0 {
		return nil
	}
	return []string{fmt.Sprintf("the agent or client on %s is silent, but still holds files; it is fenced once another host needs them", joinNames(hosts))}
}

func joinNames(names []string) string {
	const maxCount = 5
	names = slices.Compact(slices.Sorted(slices.Values(names)))
	if len(names) > maxCount {
		return fmt.Sprintf("%s and %d others", strings.Join(names[:maxCount], ", "), len(names)-maxCount)
	}
	return strings.Join(names, ", ")
}

// describeDisk adds to described what replica reports of its disk.
func (l leader) describeDisk(unit metadata.Unit, replica metadata.Replica, described *admin.UnitReplica) {
	if status := l.Units.GetReplicaStatus(unit.ID, replica.Name); status != nil {
		described.EvictionSeconds = l.Units.GetEvictionTime(unit, replica).Seconds()
		described.Disk = admin.Disk{
			Condition: status.Disk.GetCondition(), Problem: status.Disk.DescribeProblem(), LatencySeconds: status.Disk.MedianLatency.Seconds(),
			StoreBytes: status.AllocatedBytes, SizeBytes: status.Disk.SizeBytes, AvailableBytes: status.Disk.AvailableBytes,
		}
	}
}
