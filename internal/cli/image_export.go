package cli

import (
	"context"
	"fmt"
	"io"
	"os"
	"time"

	"github.com/spf13/cobra"
	"golang.org/x/sync/errgroup"

	"github.com/fencefs/fencefs/client"
	"github.com/fencefs/fencefs/internal/admin"
	"github.com/fencefs/fencefs/internal/transfer"
	"github.com/fencefs/fencefs/internal/wait"
)

// changePollInterval bounds how long an export continues after a write has invalidated it.
const changePollInterval = time.Second

func newImageExportCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "export NAME FILE",
		Short: "Copy an image or a snapshot to a sparse raw file",
		Long: `FILE appears only when it is a complete copy of one state of the image. The holder
saves its writes and keeps the image. If it writes during the export, the export
fails: export a snapshot, as IMAGE@SNAP, or stop the guest first.

FILE can be - for standard output. Only the exit status then tells that the copy is complete.`,
		Example: "  fencefs image export vm1 vm1.raw",
	}
	overwrite := command.Flags().Bool("overwrite", false, "replace FILE if it exists")
	allowWrites := command.Flags().Bool("allow-writes", false, "accept a copy whose parts are from different times")
	return newAdminCommand(command, func(ctx context.Context, s *session) error {
		return s.writeOutput(s.arguments[1], *overwrite, func(output io.Writer, file *os.File) error {
			export := func(ctx context.Context, _ admin.ImageVersion) error {
				return s.exportImage(ctx, s.arguments[0], output, file)
			}
			if *allowWrites {
				return export(ctx, admin.ImageVersion{})
			}
			return s.runWhileUnchanged(ctx, s.arguments[0], "stop or freeze its guest, export a snapshot, or pass --allow-writes for an inconsistent copy", export)
		})
	})
}

// runWhileUnchanged calls run, and fails if the image is written before run has returned. remedy completes that error.
func (s *session) runWhileUnchanged(ctx context.Context, name, remedy string, run func(context.Context, admin.ImageVersion) error) error {
	initial, err := admin.WatchImage.Call(ctx, s.client, admin.NameRequest{Name: name})
	if err != nil {
		return err
	}
	if initial.IsSnapshot {
		return run(ctx, initial)
	}
	group, ctx := errgroup.WithContext(ctx)
	running, markFinished := context.WithCancel(ctx)
	defer markFinished()
	group.Go(func() (err error) {
		if err = run(ctx, initial); err == nil {
			markFinished()
		}
		return err
	})
	group.Go(func() error {
		for isFinal := false; !isFinal; {
			isFinal = !wait.Sleep(running, changePollInterval)
			if current, err := admin.WatchImage.Call(ctx, s.client, admin.NameRequest{Name: name}); err != nil {
				return err
			} else if current != initial {
				return fmt.Errorf("image %q was written during the export; %s", name, remedy)
			}
		}
		return nil
	})
	return group.Wait()
}

func (s *session) exportImage(ctx context.Context, name string, output io.Writer, file *os.File) error {
	return s.runWithClient(ctx, "", func(connection *client.Client) error {
		image, err := connection.Open(ctx, name, client.OpenOptions{ReadOnly: true})
		if err != nil {
			return err
		}
		progress := newProgressBar(s.stderr, "exporting "+name)
		defer progress.finish()
		if file == nil {
			return transfer.ExportStream(ctx, output, image, progress.update)
		}
		return transfer.Export(ctx, file, image, progress.update)
	})
}
