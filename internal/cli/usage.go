package cli

import (
	"github.com/spf13/cobra"

	"github.com/fencefs/fencefs/internal/admin"
)

func newUsageCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "usage",
		Short: "Show the space and the cumulative I/O of each image",
		Long: `SNAPSHOTS is the space of overwrites since a snapshot or cloning, which comes on
top of ALLOCATED. The counters cover all I/O through agents since the image was
created, on every host, up to the last 10 s.`,
	}
	return newQueryCommand(command, newFetcher(admin.ListUsage), func(t *table, usages []admin.Usage) {
		t.addRow("IMAGE", "PROVISIONED", "ALLOCATED", "SNAPSHOTS", "READS", "READ", "WRITES", "WRITTEN", "DISCARDS", "FLUSHES")
		for _, usage := range usages {
			snapshotSpace := "(unknown)"
			if usage.SnapshotBytes != nil {
				snapshotSpace = formatBytes(*usage.SnapshotBytes)
			}
			t.addRow(usage.Name, formatBytes(usage.ProvisionedBytes), formatBytes(usage.AllocatedBytes), snapshotSpace,
				usage.ReadCount, formatBytes(usage.ReadBytes), usage.WriteCount, formatBytes(usage.WriteBytes), usage.DiscardCount, usage.FlushCount)
		}
	})
}
