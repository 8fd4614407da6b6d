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

	"github.com/spf13/cobra"

	"github.com/fencefs/fencefs/client"
	"github.com/fencefs/fencefs/internal/admin"
	"github.com/fencefs/fencefs/internal/config"
	"github.com/fencefs/fencefs/internal/transfer"
)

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
