package cli

import (
	"context"
	"time"

	"github.com/spf13/cobra"

	"github.com/fencefs/fencefs/internal/admin"
)

func fetchImageUsages(ctx context.Context, s *session) ([]admin.ImageUsage, error) {
	return admin.MeasureImage.Call(ctx, s.client, buildNameRequest(s.arguments))
}

func newImageUsageCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "du NAME",
		Short: "Show the space that an image and each of its snapshots use",
		Long: `USED is what each has added since the snapshot before it: new extents, and the
OVERWRITTEN blocks. Deleting a snapshot frees only those that the next one has
overwritten. What a clone inherits counts for its template.`,
	}
	return newQueryCommand(command, fetchImageUsages, func(t *table, usages []admin.ImageUsage) {
		var total admin.ImageUsage
		t.addRow("NAME", "SIZE", "USED", "OVERWRITTEN")
		for _, usage := range usages {
			t.addRow(usage.Name, formatBytes(usage.SizeBytes), formatBytes(usage.UsedBytes), formatBytes(usage.OverwrittenBytes))
			total.UsedBytes, total.OverwrittenBytes = total.UsedBytes+usage.UsedBytes, total.OverwrittenBytes+usage.OverwrittenBytes
		}
		t.addRow("(total)", "", formatBytes(total.UsedBytes), formatBytes(total.OverwrittenBytes))
	})
}

// snapshotUsageTimeout bounds how long a unit that hangs delays the list of snapshots.
const snapshotUsageTimeout = 5 * time.Second

// measuredSnapshot has no UsedBytes if a unit of its image does not answer.
type measuredSnapshot struct {
	admin.Snapshot
	UsedBytes *uint64 `json:"used_bytes,omitempty"`
}

func fetchMeasuredSnapshots(ctx context.Context, s *session) ([]measuredSnapshot, error) {
	snapshots, err := fetchSnapshots(ctx, s)
	if err != nil {
		return nil, err
	}
	ctx, cancel := context.WithTimeout(ctx, snapshotUsageTimeout)
	defer cancel()
	usages, _ := fetchImageUsages(ctx, s) // 'image du' names the failure.
	usedBytesByName := map[string]*uint64{}
	for _, usage := range usages {
		usedBytesByName[usage.Name] = &usage.UsedBytes
	}
	measured := []measuredSnapshot{}
	for _, snapshot := range snapshots {
		measured = append(measured, measuredSnapshot{snapshot, usedBytesByName[admin.JoinSnapshotName(s.arguments[0], snapshot.Name)]})
	}
	return measured, nil
}
