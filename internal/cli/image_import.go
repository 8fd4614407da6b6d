package cli

import (
	"cmp"
	"context"
	"crypto/rand"
	"crypto/sha256"
	"errors"
	"fmt"
	"path/filepath"
	"strings"

	"github.com/spf13/cobra"

	"github.com/fencefs/fencefs/client"
	"github.com/fencefs/fencefs/internal/admin"
	"github.com/fencefs/fencefs/internal/base"
	"github.com/fencefs/fencefs/internal/config"
	"github.com/fencefs/fencefs/internal/transfer"
)

type importOptions struct {
	isRaw, overwrite bool
	force            *bool
}

func newImageImportCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "import FILE NAME",
		Short: "Create an image from a raw file or block device",
		Long: `Holes and zeros take no space. The image gets its name only when all of it is
saved, so an interrupted import leaves any existing image as it was. So does an
import whose FILE is written meanwhile: FILE is read twice to find that out.

A qcow2, VMDK, compressed or archive file is refused, with the step that converts it.`,
		Example: "  fencefs image import debian.raw vm1",
	}
	var options importOptions
	command.Flags().BoolVar(&options.isRaw, "raw", false, "copy FILE byte for byte, whatever its format")
	command.Flags().BoolVar(&options.overwrite, "overwrite", false, "replace the image NAME, unless it is attached")
	options.force = addForceFlag(command)
	return newAdminCommand(command, func(ctx context.Context, s *session) error {
		source, err := transfer.OpenSource(s.arguments[0])
		if err != nil {
			return err
		}
		return errors.Join(s.importImage(ctx, source, s.arguments[1], options), source.Close())
	})
}

// importImage fills a temporary image and renames it.
func (s *session) importImage(ctx context.Context, source *transfer.Source, name string, options importOptions) (err error) {
	rename := admin.RenameImageRequest{NewName: name, Overwrite: options.overwrite, Force: *options.force}
	err = cmp.Or(checkSource(source, name, options.isRaw), config.Validate(rename, ""))
	if err != nil {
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
		isShared, err := s.prepareImport(ctx, rename, instance)
		if err != nil {
			return err
		}
		size := (source.Size + base.SectorSize - 1) / base.SectorSize * base.SectorSize // Guests address whole sectors.
		err = connection.Create(ctx, rename.Name, client.CreateOptions{Size: size, Shared: isShared})
		if err != nil {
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
	_, err = admin.RenameImage.Call(ctx, s.client, rename)
	return err
}

// checkSource refuses a source whose bytes are not those of a disk.
func checkSource(source *transfer.Source, name string, isRaw bool) error {
	const alternative = "or pass --raw to copy its bytes"
	path := source.Name()
	switch format, isWrapped := transfer.DetectFormat(source, source.Size); {
	case source.Size == 0:
		return fmt.Errorf("%q is empty; use 'fencefs image create' for an empty image", path)
	case isRaw || !isWrapped:
		return nil
	case format.Kind == transfer.KindCompressed:
		return fmt.Errorf("%q is compressed with %s; decompress it first, %s", path, format.Name, alternative)
	case format.Kind == transfer.KindArchive:
		return fmt.Errorf("%q is a %s file; extract the disk from it first, %s", path, format.Name, alternative)
	default:
		return fmt.Errorf("%q is a %s file, not a raw disk; pass --raw to copy its bytes, or import the result of: qemu-img convert -f %[2]s -O raw %s %s",
			path, format.Name, quoteQEMUPath(path), quoteQEMUPath(name+".raw"))
	}
}

// quoteQEMUPath keeps qemu-img from reading path as an option or as a protocol prefix.
func quoteQEMUPath(path string) string {
	if !filepath.IsAbs(path) {
		path = "./" + path
	}
	return quoteForShell(path)
}

// prepareImport deletes what killed imports left, and fails before any data is
// copied if the final rename would be refused. It reports whether the replaced image is shared.
func (s *session) prepareImport(ctx context.Context, rename admin.RenameImageRequest, temporaryPrefix string) (isShared bool, err error) {
	name := rename.NewName
	images, err := admin.ListImages.Call(ctx, s.client, admin.Empty{})
	for _, image := range images {
		switch {
		case image.Name == name && len(image.AttachedHosts) > 0 && !rename.Force:
			return false, fmt.Errorf("image %q is attached on host %q; stop its guest and pass --overwrite, or also --force, or choose another name", name, image.AttachedHosts[0])
		case image.Name == name && !rename.Overwrite:
			return false, fmt.Errorf("image %q already exists; pass --overwrite to replace it", name)
		case image.Name == name:
			isShared = image.IsShared
		case strings.HasPrefix(image.Name, temporaryPrefix):
			s.discardImage(ctx, image.Name)
		}
	}
	return isShared, err
}

// discardImage deletes a temporary image if it can. Otherwise the next import to the same name does.
func (s *session) discardImage(ctx context.Context, name string) {
	ctx, cancel := context.WithTimeout(context.WithoutCancel(ctx), cleanupTimeout)
	defer cancel()
	_, _ = admin.DeleteImage.Call(ctx, s.client, admin.DeleteImageRequest{Name: name, Force: true})
}
