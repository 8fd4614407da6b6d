package cli

import (
	"cmp"
	"context"
	"crypto/rand"
	"crypto/sha256"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"os"
	"strings"
	"sync"
	"time"

	"github.com/spf13/cobra"
	"golang.org/x/sync/errgroup"

	"github.com/fencefs/fencefs/client"
	"github.com/fencefs/fencefs/internal/admin"
	"github.com/fencefs/fencefs/internal/config"
	"github.com/fencefs/fencefs/internal/pki"
	"github.com/fencefs/fencefs/internal/transfer"
	"github.com/fencefs/fencefs/internal/wait"
)

// cleanupTimeout bounds the work that follows an interrupt.
const cleanupTimeout = 10 * time.Second

// changePollInterval bounds how long an export continues after a write has invalidated it.
const changePollInterval = time.Second

type importOptions struct{ isRaw, overwrite bool }

func newImageImportCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "import FILE NAME",
		Short: "Create an image from a raw file or block device",
		Long: `Holes and zeros take no space. The image gets its name only when all of it is
saved, so an interrupted import leaves any existing image as it was. So does an
import whose FILE is written meanwhile.

A qcow2, VMDK or compressed file is refused, with the command that converts it.`,
		Example: "  fencefs image import debian.raw vm1",
	}
	var options importOptions
	command.Flags().BoolVar(&options.isRaw, "raw", false, "copy FILE byte for byte, whatever its format")
	command.Flags().BoolVar(&options.overwrite, "overwrite", false, "replace the image NAME, unless it is attached")
	return newAdminCommand(command, func(ctx context.Context, s *session) error {
		source, err := os.Open(s.arguments[0])
		if err != nil {
			return err
		}
		return errors.Join(s.importImage(ctx, source, s.arguments[1], options), source.Close())
	})
}

// importImage fills a temporary image and renames it.
func (s *session) importImage(ctx context.Context, source *os.File, name string, options importOptions) (err error) {
	rename := admin.RenameImageRequest{NewName: name, Overwrite: options.overwrite}
	initial, err := source.Stat()
	if err != nil {
		return err
	}
	size, err := inspectSource(source, initial.Mode(), name, options.isRaw)
	if err = cmp.Or(err, config.Validate(rename, "")); err != nil {
		return err
	}
	// The instance is the same for every import to name. Dialing with it ends
	// the session of a killed import, whose temporary image can then be deleted.
	instance := fmt.Sprintf(".import-%.8x-", sha256.Sum256([]byte(name)))
	rename.Name = instance + rand.Text()[:8]
	defer func() {
		if err != nil {
			s.discardImage(ctx, rename.Name)
		}
	}()
	err = s.runWithClient(ctx, instance, func(connection *client.Client) error {
		if err := s.prepareImport(ctx, name, instance, options.overwrite); err != nil {
			return err
		}
		if err := connection.Create(ctx, rename.Name, client.CreateOptions{Size: size}); err != nil {
			return err
		}
		image, err := connection.Open(ctx, rename.Name, client.OpenOptions{})
		if err != nil {
			return err
		}
		progress := newProgressBar(s.stderr, "importing "+name)
		defer progress.finish()
		return transfer.Import(ctx, image, source, progress.update)
	})
	if errors.Is(err, client.ErrNoSpace) {
		return fmt.Errorf("import %q: %w; add a unit, or delete or trim images", name, client.ErrNoSpace)
	} else if err != nil {
		return err
	}
	if err := checkUnmodified(source, initial); err != nil {
		return err
	}
	_, err = admin.RenameImage.Call(ctx, s.client, rename)
	return err
}

// checkUnmodified fails if a running guest or an unfinished download has written source since initial.
func checkUnmodified(source *os.File, initial fs.FileInfo) error {
	current, err := source.Stat()
	if err == nil && (current.Size() != initial.Size() || !current.ModTime().Equal(initial.ModTime())) {
		return fmt.Errorf("%s was written during the import; stop its writer, or import a copy", source.Name())
	}
	return err
}

func inspectSource(source *os.File, mode fs.FileMode, name string, isRaw bool) (size int64, err error) {
	if isBlockDevice := mode.Type() == fs.ModeDevice; !mode.IsRegular() && !isBlockDevice {
		return 0, fmt.Errorf("%s is neither a regular file nor a block device", source.Name())
	}
	if size, err = source.Seek(0, io.SeekEnd); err != nil {
		return 0, err
	}
	switch format, isWrapped := transfer.DetectFormat(source, size); {
	case size == 0:
		return 0, fmt.Errorf("%s is empty; use 'fencefs image create' for an empty image", source.Name())
	case isRaw || !isWrapped:
		return size, nil
	case format.IsCompression:
		return 0, fmt.Errorf("%s is compressed with %s; decompress it first, or pass --raw to copy its bytes", source.Name(), format.Name)
	default:
		return 0, fmt.Errorf("%[1]s is a %[2]s file, not a raw disk; import the result of 'qemu-img convert -f %[2]s -O raw %[1]s %[3]s.raw', or pass --raw to copy its bytes",
			source.Name(), format.Name, name)
	}
}

// prepareImport deletes what killed imports left, and fails before any data is
// copied if the final rename would be refused.
func (s *session) prepareImport(ctx context.Context, name, temporaryPrefix string, overwrite bool) error {
	images, err := admin.ListImages.Call(ctx, s.client, admin.Empty{})
	for _, image := range images {
		switch {
		case image.Name == name && len(image.AttachedHosts) > 0:
			return fmt.Errorf("image %q is attached on host %q; stop its guest and pass --overwrite, or choose another name", name, image.AttachedHosts[0])
		case image.Name == name && !overwrite:
			return fmt.Errorf("image %q already exists; pass --overwrite to replace it", name)
		case strings.HasPrefix(image.Name, temporaryPrefix):
			s.discardImage(ctx, image.Name)
		}
	}
	return err
}

// discardImage deletes a temporary image if it can. Otherwise the next import to the same name does.
func (s *session) discardImage(ctx context.Context, name string) {
	ctx, cancel := context.WithTimeout(context.WithoutCancel(ctx), cleanupTimeout)
	defer cancel()
	_, _ = admin.DeleteImage.Call(ctx, s.client, admin.NameRequest{Name: name})
}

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
		export := func(ctx context.Context) error { return s.exportImage(ctx, s.arguments[0], output.File) }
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

// runWithClient calls run with a data client that has the administrator's
// identity. An interrupt closes the client, which fails I/O that an outage blocks.
func (s *session) runWithClient(ctx context.Context, instance string, run func(*client.Client) error) error {
	credentials, err := pki.LoadCredentials(s.config.CredentialsFile)
	if err != nil {
		return err
	}
	// Dial waits out an outage, whereas the admin API reports one.
	if _, err := fetchStatus(ctx, s); err != nil {
		return err
	}
	connection, err := client.Dial(ctx, client.Config{
		Servers:  s.config.NFSAddresses,
		TLS:      credentials.NewClientConfig(pki.RoleServer, ""),
		Instance: instance,
	})
	if err != nil {
		return err
	}
	closeClient := sync.OnceValue(func() error {
		ctx, cancel := context.WithTimeout(context.WithoutCancel(ctx), cleanupTimeout)
		defer cancel()
		return connection.Close(ctx)
	})
	defer context.AfterFunc(ctx, func() { _ = closeClient() })()
	return cmp.Or(run(connection), closeClient())
}
