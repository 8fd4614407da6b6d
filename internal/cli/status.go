package cli

import (
	"context"
	"fmt"
	"time"

	"github.com/spf13/cobra"

	"github.com/fencefs/fencefs/internal/admin"
)

func newStatusCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "status",
		Short: "Show the health of the cluster",
		Long: `The cluster is healthy when every server and unit replica is up and caught up,
no server has a full disk, and no unit has fewer copies than declared.
The command fails only if no leader answers.`,
	}
	return newQueryCommand(command, fetchStatus, printStatus)
}

func printStatus(t *table, status admin.Status) {
	health := "degraded"
	if status.IsHealthy {
		health = "healthy"
	}
	t.addRow("Health:", health)
	for _, warning := range status.Warnings {
		t.addRow("Warning:", warning)
	}
	t.addRow("Leader:", fmt.Sprintf("%s (term %d)", status.Leader, status.Term))
	t.addRow("Cluster version:", status.ClusterVersion)
	t.addRow("History:", status.History)
	t.addRow("Allocated:", formatSpace(status.Space))
	t.addRow("Provisioned:", formatBytes(status.ProvisionedBytes))
	t.addRow("Images:", status.ImageCount)
	t.addRow("Hosts:", status.HostCount)
	t.addRow("Pending fences:", status.PendingFenceCount)
	if healing := status.Healing; healing.State != "" {
		t.addRow("Healing:", fmt.Sprintf("%s (timeout %gs, free slots: %d)", healing.State, healing.TimeoutSeconds, healing.FreeSlotCount))
	}
	t.addRow()
	printServers(t, status.Servers)
	t.addRow()
	printUnits(t, status.Units)
}

func newAcknowledgeCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "acknowledge NAME",
		Short: "End the warning that a node joined with an empty disk, or that a unit has one copy",
		Long: `A server or unit replica with an empty data directory rejoins by itself, and
'fencefs status' warns of it. Check that the node's disk is mounted, so that it
has not filled the root file system instead, and then run this command.

After 'fencefs unit remove-replica', the cluster is degraded until the unit has a
second replica again. To keep it unmirrored instead, give the unit's name.`,
	}
	return newChangeCommand(command, admin.AcknowledgeDisk, buildNameRequest)
}

func newEventsCommand() *cobra.Command {
	command := &cobra.Command{Use: "events", Short: "Show recent fences, takeovers and failovers, oldest first"}
	return newQueryCommand(command, newFetcher(admin.ListEvents), func(t *table, events []admin.Event) {
		t.addRow("TIME", "KIND", "SUBJECT", "DURATION", "CAUSE")
		for _, event := range events {
			t.addRow(event.Time.Local().Format(time.DateTime), event.Kind, event.Subject, formatSeconds(event.DurationSeconds), event.Cause)
		}
	})
}

func newCheckCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "check",
		Short: "Check the metadata against itself and the units",
		Long: `Finds leaked or doubly owned extents, keys that a unit has registered but the
cluster does not consider live, and layers of snapshots and clones that differ between
the metadata and a unit. It changes nothing, can run under load, and exits with 0 if the
cluster is consistent.`,
	}
	isDeep := command.Flags().Bool("deep", false, "also read the map pages of all layers, and verify that each of their blocks has one owner")
	useJSON := addJSONFlag(command)
	return newAdminCommand(command, func(ctx context.Context, s *session) error {
		endpoint := admin.CheckCluster
		if *isDeep {
			endpoint = admin.CheckClusterDeeply
		}
		report, err := endpoint.Call(ctx, s.client, admin.Empty{})
		if err != nil {
			return err
		}
		if err := writeResult(s.stdout, report, *useJSON, printCheckReport); err != nil || report.IsConsistent {
			return err
		}
		return fmt.Errorf("the check failed (problem count: %d)", len(report.Problems))
	})
}

func printCheckReport(t *table, report admin.CheckReport) {
	for _, problem := range report.Problems {
		t.addRow(problem)
	}
	if report.IsConsistent {
		t.addRow("The metadata and the units are consistent.")
	}
}
