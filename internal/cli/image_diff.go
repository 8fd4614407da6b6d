package cli

import (
	"context"
	"errors"
	"fmt"
	"io"
	"os"
	"slices"

	"github.com/spf13/cobra"

	"github.com/fencefs/fencefs/client"
	"github.com/fencefs/fencefs/internal/admin"
	"github.com/fencefs/fencefs/internal/base"
	"github.com/fencefs/fencefs/internal/transfer"
)

// difference is two open states of an image. older is nil for zeros.
type difference struct {
	header       transfer.DiffHeader
	newer, older *client.File
}

// changedRange is one row of 'image diff'.
type changedRange struct {
	Offset int64 `json:"offset"`
	Length int64 `json:"length"`
	// IsZero is set for some of the ranges that now read as zeros.
	IsZero bool `json:"zero"`
}

func addFromSnapshotFlag(command *cobra.Command) *string {
	return command.Flags().String("from-snap", "", "compare with snapshot `SNAP` of the same image, instead of with zeros")
}

// runWithDifference calls run with a snapshot or an image, and fails if that is written meanwhile.
func (s *session) runWithDifference(ctx context.Context, name, fromSnapshot string, run func(context.Context, difference) error) error {
	return s.runWhileUnchanged(ctx, name, "stop its guest, or use a snapshot", func(ctx context.Context, version admin.ImageVersion) error {
		imageName, d := name, difference{header: transfer.DiffHeader{FromSnapshot: fromSnapshot}}
		if version.IsSnapshot {
			imageName, d.header.ToSnapshot = admin.SplitSnapshotName(name)
		}
		snapshots, err := admin.ListSnapshots.Call(ctx, s.client, admin.ListSnapshotsRequest{Name: imageName})
		if err != nil {
			return err
		}
		image, err := admin.GetImage.Call(ctx, s.client, admin.NameRequest{Name: imageName})
		if err != nil {
			return err
		}
		if image.SectorSizeBytes != base.SectorSize {
			d.header.SectorSize = image.SectorSizeBytes
		}
		if index := slices.IndexFunc(snapshots, func(snapshot admin.Snapshot) bool { return snapshot.ID == version.ID }); index >= 0 {
			d.header.ToID = snapshots[index].ContentID
		}
		return s.runWithClient(ctx, "", func(connection *client.Client) (err error) {
			if d.older, d.header.FromID, err = openSnapshot(ctx, connection, imageName, fromSnapshot, snapshots); err != nil {
				return err
			}
			if d.newer, err = connection.Open(ctx, name, client.OpenOptions{ReadOnly: true, ExpectedID: uint64(version.ID)}); err != nil {
				return err
			}
			d.header.Size = d.newer.Size()
			return run(ctx, d)
		})
	})
}

// openSnapshot opens one of snapshots, and no later one of the same name. It returns nil for an empty snapshotName.
func openSnapshot(ctx context.Context, connection *client.Client, imageName, snapshotName string, snapshots []admin.Snapshot) (file *client.File, _ base.ContentID, err error) {
	if snapshotName == "" {
		return file, 0, nil
	}
	if err := admin.CheckSnapshotName(imageName, snapshotName); err != nil {
		return nil, 0, err
	}
	name := admin.JoinSnapshotName(imageName, snapshotName)
	index := slices.IndexFunc(snapshots, func(snapshot admin.Snapshot) bool { return snapshot.Name == snapshotName })
	if index < 0 {
		return nil, 0, admin.NewNotFoundError("snapshot", name)
	}
	file, err = connection.Open(ctx, name, client.OpenOptions{ReadOnly: true, ExpectedID: uint64(snapshots[index].ID)})
	return file, snapshots[index].ContentID, err
}

func newImageDiffCommand() *cobra.Command {
	command := &cobra.Command{
		Use:     "diff IMAGE@SNAP",
		Short:   "List the ranges that have changed since an earlier snapshot",
		Long:    "It reads no data. Without @SNAP it compares the image itself, which must not be written meanwhile.",
		Example: "  fencefs image diff --from-snap monday vm1@tuesday",
	}
	fromSnapshot := addFromSnapshotFlag(command)
	return newQueryCommand(command, func(ctx context.Context, s *session) ([]changedRange, error) {
		ranges := []changedRange{}
		err := s.runWithDifference(ctx, s.arguments[0], *fromSnapshot, func(ctx context.Context, d difference) error {
			return transfer.VisitChanges(ctx, d.newer, d.older, func(changes []client.Region, _ int64) error {
				for _, change := range changes {
					ranges = appendChangedRange(ranges, changedRange{change.Offset, change.Length, change.IsHole})
				}
				return nil
			})
		})
		return ranges, err
	}, func(t *table, ranges []changedRange) {
		t.addRow("OFFSET", "LENGTH", "TYPE")
		for _, r := range ranges {
			t.addRow(r.Offset, r.Length, map[bool]string{false: "data", true: "zero"}[r.IsZero])
		}
	})
}

func appendChangedRange(ranges []changedRange, next changedRange) []changedRange {
	if last := len(ranges) - 1; last >= 0 && ranges[last].IsZero == next.IsZero && ranges[last].Offset+ranges[last].Length == next.Offset {
		ranges[last].Length += next.Length
		return ranges
	}
	return append(ranges, next)
}

func newImageExportDiffCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "export-diff IMAGE@SNAP FILE",
		Short: "Write the changes since an earlier snapshot as a stream",
		Long: `The format is 'rbd diff v1', which 'image import-diff' and Ceph's rbd read. Without
--from-snap the stream has all data. FILE can be - for standard output.`,
		Example: "  fencefs image export-diff --from-snap monday vm1@tuesday vm1-tuesday.diff",
	}
	fromSnapshot := addFromSnapshotFlag(command)
	overwrite := command.Flags().Bool("overwrite", false, "replace FILE if it exists")
	return newAdminCommand(command, func(ctx context.Context, s *session) error {
		progress := newProgressBar(s.stderr, "exporting "+s.arguments[0])
		defer progress.finish()
		return s.writeOutput(s.arguments[1], *overwrite, func(output io.Writer, _ *os.File) error {
			err := s.runWithDifference(ctx, s.arguments[0], *fromSnapshot, func(ctx context.Context, d difference) (err error) {
				if d.older != nil && d.header.FromID == 0 { // It was taken before cluster version 8.
					if d.header.FromID, err = transfer.ComputeContentID(ctx, d.older); err != nil {
						return err
					}
				}
				return transfer.ExportDiff(ctx, output, d.header, d.newer, d.older, progress.update)
			})
			if err != nil {
				return err
			}
			return transfer.FinishDiff(output) // Only now is the image known to have stayed unchanged.
		})
	})
}

func newImageImportDiffCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "import-diff FILE IMAGE",
		Short: "Apply a stream of 'image export-diff' or 'rbd export-diff' to an image",
		Long: `IMAGE must not be in use, and must equal the snapshot that the stream starts from.
A stream without one creates IMAGE, or fills one that is all zeros. The snapshot that
the stream ends with is created once all data is saved. FILE can be - for standard input.

After a failure, roll IMAGE back to the first snapshot and repeat the command.`,
		Example: "  rbd export-diff --from-snap a vm1@b - | fencefs image import-diff - vm1",
	}
	trustsBase := command.Flags().Bool("trust-base", false, "accept a first snapshot that no stream of the same source has created, such as that of a full copy")
	return newAdminCommand(command, func(ctx context.Context, s *session) error {
		input, err := openInput(ctx, s.arguments[0])
		if err != nil {
			return err
		}
		defer input.Close()
		stream, err := transfer.NewDiffReader(input)
		if err != nil {
			return err
		}
		return diffImport{s, stream, s.arguments[1], *trustsBase}.run(ctx)
	})
}

// diffImport is one execution of 'image import-diff'.
type diffImport struct {
	*session
	stream     *transfer.DiffReader
	name       string
	trustsBase bool
}

func (d diffImport) run(ctx context.Context) error {
	toSnapshot := d.stream.ToSnapshot
	if toSnapshot != "" {
		if err := admin.CheckSnapshotName(d.name, toSnapshot); err != nil {
			return fmt.Errorf("the stream ends with a snapshot that cannot be created: %w", err)
		}
	}
	snapshots, err := admin.ListSnapshots.Call(ctx, d.client, admin.ListSnapshotsRequest{Name: d.name})
	switch {
	case isNotFound(err) && d.stream.FromSnapshot == "":
		return d.createImage(ctx)
	case err != nil:
		return err
	case slices.ContainsFunc(snapshots, func(snapshot admin.Snapshot) bool { return snapshot.Name == toSnapshot }):
		return fmt.Errorf("snapshot %q already exists, and the stream ends with it", admin.JoinSnapshotName(d.name, toSnapshot))
	}
	err = d.runWithClient(ctx, getImportInstance(d.name), func(connection *client.Client) error { return d.updateImage(ctx, connection, snapshots) })
	completesImport := err == nil && toSnapshot == "" && len(snapshots) > 0 // Otherwise its snapshot has completed it.
	if releaseError := d.releaseImage(ctx, completesImport); releaseError != nil && completesImport {
		return fmt.Errorf("image %q got all data of the stream, but its readers may be refused until its next write: %w", d.name, releaseError)
	}
	return err
}

func (d diffImport) createImage(ctx context.Context) error {
	if d.stream.Size == 0 {
		return errors.New("the stream describes an image of 0 bytes")
	}
	var writer base.AttachmentID
	err := d.importImage(ctx, d.name, d.stream.Size, importOptions{sectorSize: d.stream.SectorSize}, func(image *client.File, reportProgress transfer.ProgressFunc) (err error) {
		if writer, err = d.takeImage(ctx, image, image.Size()); err != nil {
			return err
		}
		return transfer.ImportDiff(ctx, image, d.stream, reportProgress)
	})
	if err != nil {
		return err
	}
	return d.createSnapshot(ctx, writer)
}

// updateImage holds the image from the comparison to the snapshot, so that nobody else writes it in between.
func (d diffImport) updateImage(ctx context.Context, connection *client.Client, snapshots []admin.Snapshot) error {
	older, olderID, err := openSnapshot(ctx, connection, d.name, d.stream.FromSnapshot, snapshots)
	if err != nil {
		return fmt.Errorf("the stream starts from snapshot %q: %w", d.stream.FromSnapshot, err)
	}
	if d.stream.FromID.IsOfData() && older != nil && !d.trustsBase {
		if olderID, err = transfer.ComputeContentID(ctx, older); err != nil {
			return err
		}
	}
	if d.stream.FromID != 0 && d.stream.FromID != olderID && !d.trustsBase {
		return fmt.Errorf("the stream starts from another snapshot named %q: its content id is %s, and that of image %q is %s; export from a snapshot that both have, or pass --trust-base if the two are equal",
			d.stream.FromSnapshot, d.stream.FromID, d.name, olderID)
	}
	if err := d.checkSectorSize(ctx); err != nil {
		return err
	}
	if err := d.renameToOwnName(ctx, false); err != nil {
		return err
	}
	image, err := connection.Open(ctx, d.name, client.OpenOptions{Exclusive: true, RequireWritable: true})
	if err != nil {
		return err
	}
	size := transfer.GetImageSize(d.stream.Size)
	switch err := transfer.CheckEqual(ctx, image, older); {
	case !image.HasAttachment():
		return fmt.Errorf("image %q is shared, so other hosts could write it during the import", d.name)
	case size < image.Size():
		return fmt.Errorf("image %q has %d bytes, and the stream would shrink it to %d; import a full stream into a new image", d.name, image.Size(), size)
	case errors.Is(err, transfer.ErrDifferent) && older == nil:
		return fmt.Errorf("image %q has data, and the stream starts from no snapshot; import it into a new image", d.name)
	case errors.Is(err, transfer.ErrDifferent):
		return fmt.Errorf("image %q differs from snapshot %q, which the stream starts from; to discard its changes, %s", d.name, d.stream.FromSnapshot, d.describeUndo())
	case err != nil:
		return err
	}
	writer, err := d.takeImage(ctx, image, size)
	if errors.Is(err, client.ErrInUse) {
		return fmt.Errorf("another user has opened image %q, and the import has changed nothing: %w", d.name, err)
	} else if err == nil {
		progress := newProgressBar(d.stderr, "importing "+d.name)
		err = transfer.ImportDiff(ctx, image, d.stream, progress.update)
		progress.finish()
	}
	if err != nil {
		return fmt.Errorf("%w; image %q may have a part of the stream, so %s", err, d.name, d.describeUndo())
	}
	return d.createSnapshot(ctx, writer)
}

// checkSectorSize accepts a stream without a sector size, which Ceph and release 0.4.0 write for any image.
func (d diffImport) checkSectorSize(ctx context.Context) error {
	image, err := admin.GetImage.Call(ctx, d.client, admin.NameRequest{Name: d.name})
	if err == nil && d.stream.SectorSize != 0 && d.stream.SectorSize != image.SectorSizeBytes {
		return fmt.Errorf("image %q has sectors of %d bytes, and the stream's source has %d; import a full stream into a new image, or a full copy with --sector-size=%[3]d",
			d.name, image.SectorSizeBytes, d.stream.SectorSize)
	}
	return err
}

// takeImage gives image the size, and returns its attachment. If it finds another one, the writes and the sync that follow fail.
func (d diffImport) takeImage(ctx context.Context, image *client.File, size int64) (writer base.AttachmentID, err error) {
	if err := image.Truncate(ctx, size); err != nil { // It also takes the image, unless another attachment has since the Open.
		return 0, err
	}
	details, err := admin.GetImage.Call(ctx, d.client, admin.NameRequest{Name: image.Name()})
	if err != nil {
		return 0, err
	}
	index := slices.IndexFunc(details.Attachments, func(attachment admin.Attachment) bool { return attachment.State == "writer" })
	if index < 0 {
		return 0, client.ErrOwnershipLost
	}
	return details.Attachments[index].ID, nil
}

func (d diffImport) describeUndo() string {
	if d.stream.FromSnapshot == "" {
		return "delete it"
	}
	return "run: fencefs snapshot rollback " + quoteForShell(admin.JoinSnapshotName(d.name, d.stream.FromSnapshot))
}

func (d diffImport) createSnapshot(ctx context.Context, writer base.AttachmentID) error {
	if d.stream.ToSnapshot == "" {
		return nil
	}
	request := admin.CreateSnapshotsRequest{Names: []string{admin.JoinSnapshotName(d.name, d.stream.ToSnapshot)}}
	status, err := admin.GetStatus.Call(ctx, d.client, admin.Empty{})
	if status.ClusterVersion >= base.ClusterVersion8 {
		request.ContentID, request.Writer = d.stream.ToID, writer
	}
	if err == nil {
		err = d.createSnapshots(ctx, request)
	}
	if err != nil {
		return fmt.Errorf("image %q got all data of the stream, but not its snapshot %q: %w", d.name, d.stream.ToSnapshot, err)
	}
	return nil
}

// renameToOwnName fails if the image is in use, and otherwise ends its assignment to the administrator.
func (d diffImport) renameToOwnName(ctx context.Context, completesImport bool) error {
	_, err := admin.RenameImage.Call(ctx, d.client, admin.RenameImageRequest{Name: d.name, NewName: d.name, CompletesImport: completesImport})
	return err
}

// releaseImage has no effect if a guest has opened the image since, and then the guest's host has it.
func (d diffImport) releaseImage(ctx context.Context, completesImport bool) error {
	ctx, cancel := context.WithTimeout(context.WithoutCancel(ctx), cleanupTimeout)
	defer cancel()
	if completesImport {
		status, err := admin.GetStatus.Call(ctx, d.client, admin.Empty{})
		if err != nil {
			return err
		}
		completesImport = status.ClusterVersion >= base.ClusterVersion8
	}
	return d.renameToOwnName(ctx, completesImport)
}
