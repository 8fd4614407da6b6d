package cli

import (
	"context"
	"fmt"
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
		Short: "Copy an image to a sparse raw file",
		Long: `FILE appears only when it is a complete copy of one state of the image. The holder
saves its writes and keeps the image. If it writes during the export, the export
fails: stop or freeze the guest first.`,
		Example: "  fencefs image export vm1 vm1.raw",
	}
	overwrite := command.Flags().Bool("overwrite", false, "replace FILE if it exists")
	allowWrites := command.Flags().Bool("allow-writes", false, "accept a copy whose parts are from different times")
	return newAdminCommand(command, func(ctx context.Context, s *session) error {
		output, err := createOutputFile(s.arguments[1], *overwrite)
		if err != nil {
			return err
		}
		defer output.Discard()
		export := func(ctx context.Context) error { return s.exportImage(ctx, s.arguments[0], output.File.File) }
		if *allowWrites {
			err = export(ctx)
		} else {
			err = s.runWhileUnchanged(ctx, s.arguments[0], export)
		}
		if err != nil {
			return err
		}
		return output.Commit()
	})
}

// runWhileUnchanged calls run, and fails if the image is written before run has returned.
func (s *session) runWhileUnchanged(ctx context.Context, name string, run func(context.Context) error) error {
	initial, err := admin.WatchImage.Call(ctx, s.client, admin.NameRequest{Name: name})
	if err != nil {
		return err
	}
	group, ctx := errgroup.WithContext(ctx)
	running, markFinished := context.WithCancel(ctx)
	defer markFinished()
	group.Go(func() (err error) {
		if err = run(ctx); err == nil {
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
				return fmt.Errorf("image %q was written during the export; stop or freeze its guest, or pass --allow-writes for an inconsistent copy", name)
			}
		}
		return nil
	})
	return group.Wait()
}

func (s *session) exportImage(ctx context.Context, name string, destination *os.File) error {
	return s.runWithClient(ctx, "", func(connection *client.Client) error {
		image, err := connection.Open(ctx, name, client.OpenOptions{ReadOnly: true})
		if err != nil {
			return err
		}
		progress := newProgressBar(s.stderr, "exporting "+name)
		defer progress.finish()
		return transfer.Export(ctx, destination, image, progress.update)
	})
}
