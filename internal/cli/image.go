package cli

import (
	"cmp"
	"context"
	"fmt"
	"strings"
	"time"

	"github.com/spf13/cobra"

	"github.com/fencefs/fencefs/internal/admin"
	"github.com/fencefs/fencefs/internal/base"
	"github.com/fencefs/fencefs/internal/config"
	"github.com/fencefs/fencefs/internal/wait"
)

func newImageCommand() *cobra.Command {
	parent := newParentCommand("image", "Create, inspect, copy, clone and move images",
		newImageCreateCommand(), newImageListCommand(), newImageImportCommand(), newImageImportDiffCommand(), newImageCloneCommand())
	for _, command := range []*cobra.Command{
		newImageInfoCommand(), newImageResizeCommand(), newImageRenameCommand(), newImageDeleteCommand(),
		newImageExportCommand(), newImageMoveCommand(), newImageRelocateCommand(), newImagePinCommand(), newImageUnpinCommand(),
		newImageLimitCommand(), newImageAllowRestoreCommand(), newImageChildrenCommand(), newImageUsageCommand(), newImageFlattenCommand(), newImageDiffCommand(), newImageExportDiffCommand(),
	} {
		command.ValidArgsFunction = completeImageName
		parent.AddCommand(command)
	}
	return parent
}

func addSizeFlag(command *cobra.Command) *config.Size {
	size := new(config.Size)
	command.Flags().VarP(size, "size", "s", "image size, such as 40GiB (required)")
	requireFlag(command, "size")
	return size
}

func addSectorSizeFlag(command *cobra.Command, sectorSize *uint32) {
	command.Flags().Uint32Var(sectorSize, "sector-size", 0, "logical block size that a vhost-user guest sees, 512 or 4096 (default 512)")
}

func addForceFlag(command *cobra.Command) *bool {
	return command.Flags().Bool("force", false, "proceed although the image is attached; its guest gets I/O errors")
}

func newImageCreateCommand() *cobra.Command {
	command := &cobra.Command{
		Use:     "create NAME",
		Short:   "Create a thin image",
		Long:    "The image reads as zeros, and takes space only where it is written.",
		Example: "  fencefs image create vm1 --size 40GiB",
	}
	size := addSizeFlag(command)
	var request admin.CreateImageRequest
	flags := command.Flags()
	flags.BoolVar(&request.IsShared, "shared", false, "create an ordinary file, which several hosts may write at once")
	flags.BoolVar(&request.IsPinned, "pinned", false, "pin the image to the first host that writes it")
	flags.BoolVar(&request.IsStriped, "striped", false, "spread the image over all units, for a load that saturates one")
	flags.Var((*config.Size)(&request.ExtentSizeBytes), "extent-size", "allocation granularity, a power of two (default 4MiB)")
	addSectorSizeFlag(command, &request.SectorSizeBytes)
	return newChangeCommand(command, admin.CreateImage, func(arguments []string) admin.CreateImageRequest {
		request.Name, request.SizeBytes = arguments[0], uint64(*size)
		return request
	})
}

func newImageListCommand() *cobra.Command {
	command := &cobra.Command{Use: "list", Aliases: []string{"ls"}, Short: "List the images"}
	return newQueryCommand(command, newFetcher(admin.ListImages), func(t *table, images []admin.Image) {
		t.addRow("IMAGE", "SIZE", "ALLOCATED", "HOME UNIT", "HOLDER", "PINNED TO")
		for _, image := range images {
			t.addRow(image.Name, formatBytes(image.SizeBytes), formatBytes(image.AllocatedBytes), image.HomeUnit, describeHolder(image), describePin(image))
		}
	})
}

func describeHolder(image admin.Image) string {
	if image.IsShared {
		return "(shared)"
	}
	return image.Holder
}

func describePin(image admin.Image) string {
	if image.IsPinned {
		return cmp.Or(image.Host, "(first writer)")
	}
	return ""
}

func newImageInfoCommand() *cobra.Command {
	command := &cobra.Command{Use: "info NAME", Short: "Show who holds an image and what it is waiting for"}
	return newQueryCommand(command, func(ctx context.Context, s *session) (admin.ImageDetails, error) {
		return admin.GetImage.Call(ctx, s.client, buildNameRequest(s.arguments))
	}, printImageDetails)
}

func printImageDetails(t *table, image admin.ImageDetails) {
	t.addRow("Name:", image.Name)
	t.addRow("Size:", fmt.Sprintf("%s (%d bytes)", formatBytes(image.SizeBytes), image.SizeBytes))
	t.addRow("Allocated:", formatBytes(image.AllocatedBytes))
	if image.IsClone {
		t.addRow("Clone of:", cmp.Or(image.Parent, deletedParentText))
	}
	t.addRow("Snapshots:", image.SnapshotCount)
	t.addRow("Home unit:", image.HomeUnit)
	t.addRow("Units:", strings.Join(image.Units, ", "))
	t.addRow("Holder:", describeHolder(image.Image))
	t.addRow("Pinned to:", describePin(image.Image))
	t.addRow("Sector size:", image.SectorSizeBytes)
	addLimitRows(t, image.Limits)
	for _, attachment := range image.Attachments {
		t.addRow("Attachment:", fmt.Sprintf("%d on %s (%s)", attachment.ID, attachment.Host, attachment.State))
	}
	for _, layout := range image.Layouts {
		for _, r := range layout.WriteRanges {
			t.addRow("Layout:", layout.Host+" writes "+describeRange(r, image.SizeBytes))
		}
		for _, r := range layout.ReadRanges {
			t.addRow("Layout:", layout.Host+" reads "+describeRange(r, image.SizeBytes))
		}
	}
	t.addRow("Waiting for:", strings.Join(image.WaitingFor, "; "))
}

func describeRange(r base.FileRange, fileSize uint64) string {
	if r.Start == 0 && r.Length() >= fileSize {
		return "the whole file"
	}
	return fmt.Sprintf("bytes [%d, %d)", r.Start, r.End)
}

func newImageResizeCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "resize NAME",
		Short: "Change the size of an image",
		Long:  "An image can grow while it is attached. It can shrink only while it is not, or with --force.",
	}
	size := addSizeFlag(command)
	allowShrink := command.Flags().Bool("allow-shrink", false, "discard data beyond a smaller size (implied by --force)")
	force := addForceFlag(command)
	return newChangeCommand(command, admin.ResizeImage, func(arguments []string) admin.ResizeImageRequest {
		return admin.ResizeImageRequest{Name: arguments[0], SizeBytes: uint64(*size), AllowShrink: *allowShrink || *force, Force: *force}
	})
}

func newImageRenameCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "rename NAME NEW_NAME",
		Short: "Rename an image",
		Long:  "The image must not be attached, because a guest reconnects to its image by name.",
	}
	force := addForceFlag(command)
	return newChangeCommand(command, admin.RenameImage, func(arguments []string) admin.RenameImageRequest {
		return admin.RenameImageRequest{Name: arguments[0], NewName: arguments[1], Force: *force}
	})
}

func newImageDeleteCommand() *cobra.Command {
	command := &cobra.Command{Use: "delete NAME", Aliases: []string{"rm"}, Short: "Delete an image that is not attached"}
	command.Long = "An image counts as attached until its holder has closed it, even if that host is down or cut off."
	force := addForceFlag(command)
	return newChangeCommand(command, admin.DeleteImage, func(arguments []string) admin.DeleteImageRequest {
		return admin.DeleteImageRequest{Name: arguments[0], Force: *force}
	})
}

func newImageMoveCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "move NAME",
		Short: "Transfer an image to another host",
		Long: `The holder saves its writes and yields, or is fenced. No guest that has the image
open on another host can write it again. A pinned image stays pinned, to HOST.

Live migration of an image that is not pinned needs no command.

After a failed migration, a move to the source's host gives the image back to the
source. That needs --force unless the destination has ended without a write. It
corrupts the disk if the destination ran the guest: the source would then write
from an outdated view.`,
		Example: "  fencefs image move vm1 --to host1",
	}
	host := command.Flags().String("to", "", "destination `HOST` (required)")
	requireFlag(command, "to")
	force := command.Flags().Bool("force", false, "give the image back to a migration source although its destination has written or not ended")
	return newChangeCommand(command, admin.MoveImage, func(arguments []string) admin.MoveImageRequest {
		return admin.MoveImageRequest{Name: arguments[0], Host: *host, Force: *force}
	})
}

func newImageRelocateCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "relocate NAME",
		Short: "Move an image's data to another unit",
		Long: `Use it to take a busy image off an overloaded unit; 'fencefs top' shows both. The
guest keeps running, and pauses for the copy of each 32 MiB. After an interrupt the
image is intact on both units, and the same command continues.`,
		Example: "  fencefs image relocate vm1 --to unit3",
	}
	unit := command.Flags().String("to", "", "destination `UNIT` (required)")
	requireFlag(command, "to")
	return newAdminCommand(command, func(ctx context.Context, s *session) error {
		return relocateImage(ctx, s, "relocating", admin.RelocateImageRequest{Name: s.arguments[0], Unit: *unit})
	})
}

func newImageFlattenCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "flatten NAME",
		Short: "Give a clone its own copy of its template's data",
		Long: `The clone then no longer depends on its template. The guest keeps running, and pauses
for the copy of each 32 MiB. After an interrupt the same command continues.

A clone that has snapshots keeps them, and moves to a unit that its template does not use.`,
		Example: "  fencefs image flatten vm1 --to unit3",
	}
	unit := command.Flags().String("to", "", "also move the image to `UNIT`")
	return newAdminCommand(command, func(ctx context.Context, s *session) error {
		return relocateImage(ctx, s, "flattening", admin.RelocateImageRequest{Name: s.arguments[0], Unit: *unit, Flatten: true})
	})
}

func relocateImage(ctx context.Context, s *session, activity string, request admin.RelocateImageRequest) error {
	progress := newProgressBar(s.stderr, activity+" "+request.Name)
	defer progress.finish()
	for initialBytes := uint64(0); ; {
		startTime := time.Now()
		batch, err := admin.RelocateImage.Call(ctx, s.client, request)
		if err != nil || batch.RemainingBytes == 0 {
			return err
		}
		initialBytes = max(initialBytes, batch.RemainingBytes)
		progress.update(int64(initialBytes-batch.RemainingBytes), int64(initialBytes))
		wait.Sleep(ctx, time.Since(startTime)) // The guest runs half of the time.
	}
}

func newImagePinCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "pin NAME",
		Short: "Let only one host write an image",
		Long: `Other hosts can open the image only for reading, even while its host is silent, and
it cannot be migrated. Only 'fencefs image move' transfers a pinned image.

The image is pinned to the host that wrote it or received it last, or else to the
first host that writes it.`,
	}
	return newChangeCommand(command, admin.PinImage, func(arguments []string) admin.PinImageRequest {
		return admin.PinImageRequest{Name: arguments[0], IsPinned: true}
	})
}

func newImageUnpinCommand() *cobra.Command {
	command := &cobra.Command{Use: "unpin NAME", Short: "Let any host take an image"}
	return newChangeCommand(command, admin.PinImage, func(arguments []string) admin.PinImageRequest {
		return admin.PinImageRequest{Name: arguments[0]}
	})
}
