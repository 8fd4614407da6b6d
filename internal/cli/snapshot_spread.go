package cli

import (
	"context"

	"github.com/spf13/cobra"

	"github.com/fencefs/fencefs/internal/admin"
)

func newSnapshotSpreadCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "spread IMAGE@SNAP",
		Short: "Copy a snapshot to every other unit, so that its later clones use them all",
		Long: `Each copy is an image named IMAGE.SNAP.UNIT, and takes the snapshot's space. Repeat
the command after an interrupt, or for a unit that was down or is new.`,
	}
	return newAdminCommand(command, func(ctx context.Context, s *session) error {
		for {
			if progress, err := admin.SpreadSnapshot.Call(ctx, s.client, admin.NameRequest{Name: s.arguments[0]}); err != nil || progress.IsDone {
				return err
			}
		}
	})
}
