package adminapi

import (
	"cmp"
	"context"
	"fmt"
	"slices"
	"strings"

	"github.com/fencefs/fencefs/internal/admin"
	"github.com/fencefs/fencefs/internal/metadata"
	"github.com/fencefs/fencefs/internal/pki"
	"github.com/fencefs/fencefs/internal/replication"
	"github.com/fencefs/fencefs/internal/server/units"
)

const poolWarningPercent = 80

// FullDiskWarning is the only warning that a server publishes which makes the cluster unhealthy.
const FullDiskWarning = "its disk is full, so it will stop; free space on the file system of its data directory"

func (l leader) getStatus(ctx context.Context, _ admin.Empty) (admin.Status, error) {
	status := l.summarizeCluster()
	if status.IsHealthy {
		problems := l.Units.ListUnnoticedFailures(ctx, l.state.ListUnits())
		status.IsHealthy, status.Warnings = len(problems) == 0, append(status.Warnings, problems...)
	}
	for _, image := range l.scanImages {
		status.ImageCount++
		status.ProvisionedBytes += image.Size
	}
	for _, host := range l.state.ListHosts() {
		if !host.Removed && host.Name != pki.AdminIdentity.Name {
			status.HostCount++
		}
	}
	return status, nil
}

// summarizeCluster returns the status without the counts that take a scan.
func (l leader) summarizeCluster() admin.Status {
	status := admin.Status{
		Leader:            l.name,
		Term:              l.Term(),
		ClusterVersion:    l.state.GetClusterVersion(),
		History:           l.state.GetHistory().ID,
		IsBootstrapped:    l.state.IsBootstrapped(),
		Space:             describeSpace(l.state.GetPoolSpace()),
		PendingFenceCount: l.state.GetStatistics().PendingFenceCount,
		Servers:           l.describeServers(),
		Units:             convertSlice(l.state.ListUnits(), l.describeUnit),
	}
	slices.SortFunc(status.Units, func(a, b admin.Unit) int { // Shorter first puts unit2 before unit10.
		return cmp.Or(cmp.Compare(len(a.Name), len(b.Name)), cmp.Compare(a.Name, b.Name))
	})
	status.Warnings = listHealthProblems(status)
	if !status.IsBootstrapped {
		status.Warnings = append(status.Warnings, "not every configured unit has joined yet; start the missing ones, or see the leader's log")
	}
	status.Warnings = append(status.Warnings, l.listRecoveryWarnings()...)
	status.IsHealthy = len(status.Warnings) == 0 && !slices.ContainsFunc(l.raft.Status().Members, l.hasFullDisk)
	if !status.IsHealthy { // Each wait starts with a node that is down.
		status.Warnings = append(status.Warnings, l.listStallWarnings()...)
	}
	healing, healingWarnings := l.Healer.Summarize(l.state)
	status.Healing, status.Warnings = healing, append(status.Warnings, healingWarnings...)
	status.Warnings = append(status.Warnings, l.listIdentityWarnings()...)
	status.Warnings = append(status.Warnings, l.listVersionWarnings()...)
	status.Warnings = append(status.Warnings, l.listUsageWarnings()...)
	status.Warnings = append(status.Warnings, l.Units.ListArchiveWarnings()...)
	status.Warnings = append(status.Warnings, listSlowDiskWarnings(status.Units)...)
	status.Warnings = append(status.Warnings, l.Units.ListDiskWarnings()...)
	status.Warnings = append(status.Warnings, l.listPathWarnings()...)
	status.Warnings = append(status.Warnings, listConversionWarnings(status.Units, l.state.GetClusterVersion())...)
	if status.UsedPercent() >= poolWarningPercent {
		status.Warnings = append(status.Warnings, fmt.Sprintf("the pool is %.0f%% full; add a unit, or delete or trim images", status.UsedPercent()))
	}
	status.Warnings = append(status.Warnings, l.listFullUnitWarnings()...)
	return status
}

// listFullUnitWarnings names the units whose first overwrites can fail although other units have space.
func (l leader) listFullUnitWarnings() (warnings []string) {
	for _, unit := range l.state.ListUnits() {
		if l.state.LacksLayerHeadroom(unit.ID) {
			const format = "unit %s has snapshots or clones and is %.0f%% full; at 100%% their overwrites fail, so delete snapshots there, or move a clone with 'fencefs image flatten NAME --to UNIT', or another image with 'fencefs image relocate NAME --to UNIT'"
			warnings = append(warnings, fmt.Sprintf(format, unit.Name, describeSpace(l.state.GetUnitSpace(unit.ID)).UsedPercent()))
		}
	}
	return warnings
}

// listStallWarnings names the waits that affect the files of healthy units.
func (l leader) listStallWarnings() (warnings []string) {
	if l.Units.AwaitsWitnesses() {
		warnings = append(warnings, "opens, first writes and changes of names wait: "+units.WitnessWaitReason)
	}
	if l.state.IsFreeSpaceOutOfService() {
		warnings = append(warnings, "first writes wait: the pool's only free space is on units that are out of service; start one, add a unit, or delete or trim images")
	}
	return warnings
}

func (l leader) hasFullDisk(member replication.MemberStatus) bool {
	return slices.Contains(l.raft.GetWarnings(member.Member), FullDiskWarning)
}

// listPathWarnings describes the network paths that are relayed or drop large packets, and the servers' full disks.
func (l leader) listPathWarnings() (warnings []string) {
	addWarnings := func(node string, details []string) {
		for _, detail := range details {
			warnings = append(warnings, joinDetail(node, detail))
		}
	}
	for _, member := range l.raft.Status().Members {
		if member.IsCaughtUp {
			addWarnings("server "+member.Name, l.raft.GetWarnings(member.Member))
		}
	}
	for _, unit := range l.state.ListUnits() {
		for _, replica := range unit.Replicas {
			if status := l.Units.GetReplicaStatus(unit.ID, replica.Name); status != nil {
				addWarnings("replica "+replica.Name, status.PathWarnings)
			}
		}
	}
	return warnings
}

func listHealthProblems(status admin.Status) []string {
	problems := []string{}
	for _, server := range status.Servers {
		if !server.IsCaughtUp {
			problems = append(problems, fmt.Sprintf("server %s is down or behind", server.Name))
		}
	}
	for _, unit := range status.Units {
		if unit.State != admin.UnitInService {
			problems = append(problems, joinDetail(fmt.Sprintf("unit %s is %s", unit.Name, unit.State), unit.Reason))
		}
		if unit.IsMissingReplica {
			problems = append(problems, fmt.Sprintf("unit %[1]s has one copy; run 'fencefs unit add-replica', or 'fencefs acknowledge %[1]s' to keep it unmirrored", unit.Name))
		}
		for _, replica := range unit.Replicas {
			switch {
			case !replica.IsUp:
				problems = append(problems, fmt.Sprintf("replica %s is down", replica.Name))
			case replica.IsDiskHung:
				problems = append(problems, fmt.Sprintf("the disk of replica %s hangs", replica.Name))
			case replica.IsOnProbation:
				problems = append(problems, fmt.Sprintf("replica %s stays out of sync until its disk is fast again", replica.Name))
			case !replica.IsInSync:
				problems = append(problems, fmt.Sprintf("replica %s is resynchronizing", replica.Name))
			}
		}
	}
	return problems
}

func joinDetail(summary, detail string) string {
	return strings.Trim(summary+": "+detail, ": ")
}

func (l leader) listEvents(_ context.Context, request admin.ListEventsRequest) ([]admin.Event, error) {
	events := filterItems(l.state.ListEvents(request.AfterSequence), request.Limit, func(event metadata.Event) bool {
		return (request.Kind == "" || string(event.Kind) == request.Kind) && (request.Subject == "" || event.Subject == request.Subject)
	})
	return convertSlice(events, func(event metadata.Event) admin.Event {
		return admin.Event{
			Sequence:        event.Sequence,
			Time:            event.Time.Time(),
			Kind:            string(event.Kind),
			Subject:         event.Subject,
			Cause:           joinDetail(event.Cause, event.Detail),
			DurationSeconds: event.Duration.Seconds(),
		}
	}), nil
}

func (l leader) checkCluster(ctx context.Context, _ admin.Empty) (admin.CheckReport, error) {
	problems := append([]string{}, l.state.Check()...)
	problems = append(problems, l.Units.CheckUnits(ctx)...)
	problems = append(problems, l.CheckLayerTables()...)
	return admin.CheckReport{IsConsistent: len(problems) == 0, Problems: problems}, nil
}

func (l leader) checkClusterDeeply(ctx context.Context, request admin.Empty) (admin.CheckReport, error) {
	report, err := l.checkCluster(ctx, request)
	report.Problems = append(report.Problems, l.CheckLayerPools()...)
	report.IsConsistent = len(report.Problems) == 0
	return report, err
}
