package cli

import (
	"context"

	"github.com/spf13/cobra"
)

func newBackupCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "backup FILE",
		Short: "Save a snapshot of the metadata",
		Long: `The backup holds the namespace and the extent maps, not the images' data. It is
for the loss of a majority of the servers' disks while the units survive.`,
	}
	overwrite := command.Flags().Bool("overwrite", false, "replace FILE if it exists")
	return newAdminCommand(command, func(ctx context.Context, s *session) error {
		output, err := createOutputFile(s.arguments[0], *overwrite)
		if err != nil {
			return err
		}
		defer output.Discard()
		if err := s.client.DownloadBackup(ctx, output); err != nil {
			return err
		}
		return output.Commit()
	})
}
