package cli

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"os"
	"path/filepath"
	"regexp"
	"slices"
	"strings"

	"github.com/spf13/cobra"

	"github.com/fencefs/fencefs/internal/admin"
	"github.com/fencefs/fencefs/internal/config"
	"github.com/fencefs/fencefs/internal/daemon"
	"github.com/fencefs/fencefs/internal/pki"
	"github.com/fencefs/fencefs/internal/server"
	"github.com/fencefs/fencefs/internal/server/restore"
	"github.com/fencefs/fencefs/internal/server/restore/survey"
)

func newBackupCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "backup FILE",
		Short: "Save a snapshot of the metadata",
		Long: `The backup holds the namespace and the extent maps, not the images' data. A restore
needs it only if no unit has the metadata archive: see 'fencefs server restore --help'.`,
	}
	overwrite := command.Flags().Bool("overwrite", false, "replace FILE if it exists")
	serverName := command.Flags().String("server", "", "save what the server `NAME` has, which may be behind; it needs no leader")
	return newAdminCommand(command, func(ctx context.Context, s *session) error {
		output, err := createOutputFile(s.arguments[0], *overwrite)
		if err != nil {
			return err
		}
		defer output.Discard()
		err = downloadBackup(ctx, s.client, *serverName, output)
		if err != nil {
			return err
		}
		err = output.Commit()
		if err == nil && *serverName != "" && hasLeader(s.client.ListServerReports(ctx)) { // Otherwise that server tells the next one.
			if _, err := admin.ProtectBackup.Call(ctx, s.client, admin.Empty{}); err != nil {
				fmt.Fprintf(s.stderr, "The backup is saved, but may expire within a day, because no leader has recorded it: %v\n", err)
			}
		}
		return err
	})
}

func downloadBackup(ctx context.Context, client *admin.Client, serverName string, output io.Writer) error {
	if serverName == "" {
		return client.DownloadBackup(ctx, output)
	}
	for _, report := range client.ListServerReports(ctx) {
		if report.Name == serverName {
			return client.DownloadServerBackup(ctx, report, output)
		}
	}
	return fmt.Errorf("no server that answers is called %q", serverName)
}

func newServerRestoreCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "restore [BACKUP]",
		Short: "Rebuild the metadata from the archive on the units",
		Long: `Use it only if 'fencefs recover' advises it. Stop every server and empty its data
directory. With the units running, run this once, with one server's configuration.
Then start all servers.

It replays the archive, and uses the newest replica of each unit. If it
would lose data that a disk may still hold, it changes nothing, and names the images
and the flag that accepts the loss.

Every host is fenced, and every guest must be restarted. BACKUP is needed only if no
unit has an archive. Images and extents created after it are then lost. Blocks that
have been freed since read as zeros, and the command names the images affected.`,
		Example: "  fencefs server restore --config /etc/fencefs/server0/config.toml",
	}
	var options restore.Options
	command.Flags().StringSliceVar(&options.LostUnits, "lost-unit", nil, "if the unit `NAME` is unusable, remove it; its blocks then read as zeros; repeatable")
	command.Flags().StringSliceVar(&options.LostReplicas, "lost-replica", nil, "use the mirror of the replica `NAME`, although NAME may be newer; repeatable")
	command.Flags().StringSliceVar(&options.OldReplicas, "old-replica", nil, "if its unit has no current copy, use the replica `NAME`, although it lacks saved writes; repeatable")
	command.Flags().BoolVar(&options.AcceptsDataLoss, "accept-data-loss", false, "accept the other losses that the command has named")
	command.Flags().BoolVar(&options.DiscardsLaterChanges, "discard-later-changes", false, "restore BACKUP although the archive is newer, or a unit has later data; blocks reused since read as zeros")
	unitURLs := command.Flags().StringArray("unit-url", nil, "`NAME=URL` of a third-party unit that no readable metadata has, or has with another secret; repeatable")
	restoreBackup := func(ctx context.Context, settings config.Server, node *daemon.Node) error {
		var backup io.Reader
		subject := "from the archive"
		if command.Flags().NArg() > 0 {
			file, err := os.Open(command.Flags().Arg(0))
			if err != nil {
				return err
			}
			defer io.ReadCloser(file).Close()
			backup, subject = file, file.Name()
		}
		plan, err := server.Restore(ctx, settings, node, backup, options)
		if err != nil {
			return fmt.Errorf("restore %s: %w", subject, err)
		}
		printRestorePlan(command.OutOrStdout(), plan)
		fmt.Fprintf(command.OutOrStdout(), "Wrote %s. Start all servers, the others with empty data directories, and restart the guests.\n",
			filepath.Join(settings.DataDirectory, server.RestoreFileName))
		return nil
	}
	settings := config.NewServer()
	return newDaemonCommand(command, &settings, func() (err error) {
		options.UnitURLs, err = parseUnitURLFlags(*unitURLs)
		if err != nil {
			return err
		}
		settings.MetricsAddress, settings.FaultInjection = "", false
		// An interrupt is a normal end for a daemon, but a failure here.
		return cmp.Or(runDaemon(command, pki.RoleServer, settings.Node, settings, restoreBackup), context.Cause(command.Context()))
	})
}

// unitURLSeparator is a comma between two pairs of one flag. Any other can belong to a secret.
var unitURLSeparator = regexp.MustCompile(`,([^,=]+=iscsi://)`)

func parseUnitURLFlags(values []string) (map[string]string, error) {
	urlsByName := map[string]string{}
	for _, value := range values {
		for pair := range strings.SplitSeq(unitURLSeparator.ReplaceAllString(value, "\x00$1"), "\x00") {
			name, address, found := strings.Cut(pair, "=iscsi://")
			if !found { // The value may contain a secret, so the message does not repeat it.
				return nil, errors.New("--unit-url must have the form NAME=iscsi://[USER%SECRET@]HOST[:PORT]/TARGET/LUN")
			}
			urlsByName[name] = "iscsi://" + address
		}
	}
	return urlsByName, nil
}

func printRestorePlan(output io.Writer, plan survey.Plan) {
	for _, note := range plan.Notes {
		fmt.Fprintln(output, note)
	}
	for _, path := range plan.FollowedPaths {
		if !slices.Contains(plan.UncertainPaths, path) {
			fmt.Fprintf(output, "%q was relocated after the backup, and keeps its data.\n", path)
		}
	}
	for _, path := range plan.ClearedPaths {
		fmt.Fprintf(output, "%q has blocks that now read as zeros.\n", path)
	}
	for _, name := range plan.RemovedHosts {
		fmt.Fprintf(output, "Host %s was removed after the backup, and stays removed.\n", name)
	}
	for _, name := range plan.MediatedHosts {
		fmt.Fprintf(output, "Host %s may have cached layouts, so its I/O goes through the server until 'host remove', 'host add' and a new iSCSI login.\n", name)
	}
	for _, risk := range plan.Risks {
		if len(risk.Paths) == 0 {
			fmt.Fprintf(output, "The last changes may be lost: %s.\n", risk.Cause)
		} else {
			fmt.Fprintf(output, "Images %q may have lost data: %s.\n", risk.Paths, risk.Cause)
		}
	}
}
