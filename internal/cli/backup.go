package cli

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"os"
	"path/filepath"

	"github.com/spf13/cobra"

	"github.com/fencefs/fencefs/internal/config"
	"github.com/fencefs/fencefs/internal/daemon"
	"github.com/fencefs/fencefs/internal/pki"
	"github.com/fencefs/fencefs/internal/server"
)

func newBackupCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "backup FILE",
		Short: "Save a snapshot of the metadata",
		Long: `The backup holds the namespace and the extent maps, not the images' data. It is
for the loss of a majority of the servers' disks while the units survive: see
'fencefs server restore --help'.`,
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

func newServerRestoreCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "restore BACKUP",
		Short: "Rebuild the metadata from a backup",
		Long: `Stop every server and empty its data directory. With the units running, run this
once, with one server's configuration. Copy the file that it writes into the data
directories of the other servers, and start them all.

Every host is fenced, and every guest must be restarted. Images and extents created
after the backup are lost. Blocks that have been reused since then read as zeros,
never as another image's data, and the command names the images affected.`,
		Example: "  fencefs server restore metadata.backup --config /etc/fencefs/server0/config.toml",
	}
	lostUnits := command.Flags().StringSlice("lost-unit", nil, "restore without the unit `NAME`, whose blocks then read as zeros; repeatable")
	restoreBackup := func(ctx context.Context, settings config.Server, node *daemon.Node) error {
		backup, err := os.Open(command.Flags().Arg(0))
		if err != nil {
			return err
		}
		damagedPaths, err := server.Restore(ctx, settings, node, backup, *lostUnits)
		if err := errors.Join(err, backup.Close()); err != nil {
			return fmt.Errorf("restore %s: %w", backup.Name(), err)
		}
		for _, path := range damagedPaths {
			fmt.Fprintf(command.OutOrStdout(), "%q has blocks that now read as zeros.\n", path)
		}
		fmt.Fprintf(command.OutOrStdout(), "Copy %s into the empty data directory of every other server, then start all servers.\n",
			filepath.Join(settings.DataDirectory, server.RestoreFileName))
		return nil
	}
	settings := config.NewServer()
	return newDaemonCommand(command, &settings, func() error {
		settings.MetricsAddress, settings.FaultInjection = "", false
		// An interrupt is a normal end for a daemon, but a failure here.
		return cmp.Or(runDaemon(command, pki.RoleServer, settings.Node, settings, restoreBackup), context.Cause(command.Context()))
	})
}
