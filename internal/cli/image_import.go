package cli

import (
	"bufio"
	"bytes"
	"cmp"
	"context"
	"crypto/rand"
	"crypto/sha256"
	"errors"
	"fmt"
	"io"
	"math"
	"path/filepath"
	"strings"

	"github.com/spf13/cobra"

	"github.com/fencefs/fencefs/client"
	"github.com/fencefs/fencefs/internal/admin"
	"github.com/fencefs/fencefs/internal/config"
	"github.com/fencefs/fencefs/internal/transfer"
)

type importOptions struct {
	isRaw, overwrite bool
	force            *bool
	expectedSize     config.Size
	sectorSize       uint32
}

func newImageImportCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "import FILE NAME",
		Short: "Create an image from a raw file, a block device or a pipe",
		Long: `Holes and zeros take no space. The image gets its name only when all of it is
saved, so an interrupted import leaves any existing image as it was. So does an
import whose FILE is written meanwhile: FILE is read twice to find that out.

FILE can be - for standard input. A pipe does not tell whether its writer has
failed, so pass --size, or check that writer's exit status.

A qcow2, VMDK, compressed or archive file is refused, with the step that converts it.`,
		Example: "  fencefs image import debian.raw vm1\n  rbd export vm2 - | fencefs image import - vm2",
	}
	var options importOptions
	command.Flags().BoolVar(&options.isRaw, "raw", false, "copy FILE byte for byte, whatever its format")
	command.Flags().BoolVar(&options.overwrite, "overwrite", false, "replace the image NAME, unless it is attached")
	command.Flags().VarP(&options.expectedSize, "size", "s", "fail unless FILE has exactly this size")
	options.force = addForceFlag(command)
	addSectorSizeFlag(command, &options.sectorSize)
	return newAdminCommand(command, func(ctx context.Context, s *session) error {
		if s.arguments[0] == standardStream {
			return s.importStream(ctx, s.arguments[1], options)
		}
		source, err := transfer.OpenSource(s.arguments[0])
		if err != nil {
			return err
		}
		return errors.Join(s.importFile(ctx, source, s.arguments[1], options), source.Close())
	})
}

func (s *session) importFile(ctx context.Context, source *transfer.Source, name string, options importOptions) error {
	err := cmp.Or(options.checkLength(source.Name(), source.Size), checkFormat(source, source.Size, source.Name(), name, options.isRaw))
	if err != nil {
		return err
	}
	return s.importImage(ctx, name, source.Size, options, func(image *client.File, reportProgress transfer.ProgressFunc) error {
		return transfer.Import(ctx, image, source, reportProgress)
	})
}

func (s *session) importStream(ctx context.Context, name string, options importOptions) error {
	const headerBytes = 4096
	input, err := openInput(ctx, standardStream)
	if err != nil {
		return err
	}
	defer input.Close()
	source := bufio.NewReaderSize(input, headerBytes)
	header, err := source.Peek(headerBytes)
	if errors.Is(err, io.EOF) {
		err = options.checkLength(standardStream, int64(len(header)))
	}
	if err := cmp.Or(err, checkFormat(bytes.NewReader(header), math.MaxInt64, standardStream, name, options.isRaw)); err != nil {
		return err
	}
	return s.importImage(ctx, name, int64(len(header)), options, func(image *client.File, reportProgress transfer.ProgressFunc) error {
		length, err := transfer.ImportStream(ctx, image, source, reportProgress)
		if err != nil {
			return err
		}
		// Some formats have only a trailer.
		return cmp.Or(options.checkLength(standardStream, length), checkFormat(image, length, standardStream, name, options.isRaw))
	})
}

func (o importOptions) checkLength(path string, length int64) error {
	switch {
	case length == 0:
		return fmt.Errorf("%q is empty; use 'fencefs image create' for an empty image", path)
	case o.expectedSize != 0 && length != int64(o.expectedSize):
		return fmt.Errorf("%q has %d bytes, but --size is %d bytes", path, length, o.expectedSize)
	default:
		return nil
	}
}

// getImportInstance is the same for every import to name. Dialing with it ends
// the session of a killed import, whose temporary image can then be deleted.
func getImportInstance(name string) string {
	return fmt.Sprintf("%s%.8x-", admin.ImportPrefix, sha256.Sum256([]byte(name)))
}

// importImage calls fill with a temporary image for byteCount bytes, and renames that.
func (s *session) importImage(ctx context.Context, name string, byteCount int64, options importOptions, fill func(*client.File, transfer.ProgressFunc) error) (err error) {
	rename := admin.RenameImageRequest{NewName: name, Overwrite: options.overwrite, Force: options.force != nil && *options.force}
	err = config.Validate(rename, "")
	if err != nil {
		return err
	}
	instance := getImportInstance(name)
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
		_, err = admin.CreateImage.Call(ctx, s.client, admin.CreateImageRequest{
			Name: rename.Name, SizeBytes: uint64(transfer.GetImageSize(byteCount)), IsShared: isShared, SectorSizeBytes: options.sectorSize,
		})
		if err != nil {
			return err
		}
		image, err := connection.Open(ctx, rename.Name, client.OpenOptions{})
		if err != nil {
			return err
		}
		progress := newProgressBar(s.stderr, "importing "+name)
		defer progress.finish()
		return fill(image, progress.update)
	})
	if errors.Is(err, client.ErrNoSpace) {
		return fmt.Errorf("import %q: %w; add a unit, or delete or trim images", name, client.ErrNoSpace)
	} else if err != nil {
		return err
	}
	_, err = admin.RenameImage.Call(ctx, s.client, rename)
	return err
}

// checkFormat refuses a source whose bytes are not those of a disk.
func checkFormat(source io.ReaderAt, size int64, path, name string, isRaw bool) error {
	const alternative = "or pass --raw to copy its bytes"
	switch format, isWrapped := transfer.DetectFormat(source, size); {
	case isRaw || !isWrapped:
		return nil
	case format.Kind == transfer.KindCompressed:
		return fmt.Errorf("%q is compressed with %s; decompress it first, %s", path, format.Name, alternative)
	case format.Kind == transfer.KindArchive:
		return fmt.Errorf("%q is a %s file; extract the disk from it first, %s", path, format.Name, alternative)
	case path == standardStream:
		return fmt.Errorf("%q is a %s file, not a raw disk; save it and convert it with qemu-img, %s", path, format.Name, alternative)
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
	nameErr := admin.CheckNewImageName(name)
	images, err := admin.ListImages.Call(ctx, s.client, admin.ListImagesRequest{})
	for _, image := range images {
		switch {
		case image.Name == name && len(image.AttachedHosts) > 0 && !rename.Force:
			return false, fmt.Errorf("image %q is attached on host %q; stop its guest and pass --overwrite, or also --force, or choose another name", name, image.AttachedHosts[0])
		case image.Name == name && !rename.Overwrite:
			return false, fmt.Errorf("image %q already exists; pass --overwrite to replace it", name)
		case image.Name == name:
			isShared, nameErr = image.IsShared, s.checkNoSnapshots(ctx, name)
		case strings.HasPrefix(image.Name, temporaryPrefix):
			s.discardImage(ctx, image.Name)
		}
	}
	return isShared, cmp.Or(err, nameErr)
}

// checkNoSnapshots ignores a failed listing, because the rename checks again.
func (s *session) checkNoSnapshots(ctx context.Context, name string) error {
	if snapshots, _ := admin.ListSnapshots.Call(ctx, s.client, admin.ListSnapshotsRequest{Name: name}); len(snapshots) > 0 {
		return fmt.Errorf("image %q has snapshots; delete them first with 'fencefs snapshot purge', or choose another name", name)
	}
	return nil
}

// discardImage deletes a temporary image if it can. Otherwise the next import to the same name does.
func (s *session) discardImage(ctx context.Context, name string) {
	ctx, cancel := context.WithTimeout(context.WithoutCancel(ctx), cleanupTimeout)
	defer cancel()
	_, _ = admin.DeleteImage.Call(ctx, s.client, admin.DeleteImageRequest{Name: name, Force: true})
}
