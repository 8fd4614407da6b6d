package cli

import (
	"context"
	"time"

	"github.com/spf13/cobra"

	"github.com/fencefs/fencefs/internal/admin"
)

func newImageAllowRestoreCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "allow-restore NAME",
		Short: "Admit the next restore of saved memory, once",
		Long: `The agents admit a guest's saved memory only if they can prove that it matches the
image. This command replaces that proof for the next restore, unless the image is
written first. It prints who wrote the image last, and when.

Memory that was saved before that write corrupts the image.`,
		Example: "  fencefs image allow-restore vm1 && virsh restore vm1.save",
	}
	return newQueryCommand(command, func(ctx context.Context, s *session) (admin.LastChange, error) {
		return admin.AllowRestore.Call(ctx, s.client, buildNameRequest(s.arguments))
	}, printLastChange)
}

func printLastChange(t *table, change admin.LastChange) {
	switch {
	case change.Origin != "":
		endTime := "it is still attached"
		if !change.EndTime.IsZero() {
			endTime = change.EndTime.Local().Format(time.RFC3339)
		}
		t.addRow("Last written by:", change.Origin)
		t.addRow("From:", change.StartTime.Local().Format(time.RFC3339))
		t.addRow("Until:", endTime)
	case !change.IsShared:
		t.addRow("Last written by:", "unknown: no writer has begun since the image was created or the cluster upgraded")
	}
	if change.IsShared {
		t.addRow("The writers of a shared image are not recorded.")
	}
	t.addRow("The next restore of saved memory is admitted.")
}
