package cli

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"net/http"
	"strings"
	"sync/atomic"
	"time"

	"github.com/spf13/cobra"
	"golang.org/x/sync/errgroup"
	"golang.org/x/time/rate"

	"github.com/fencefs/fencefs/internal/admin"
)

const (
	// snapshotRate is the images per second of 'snapshot create --all'. It spreads the recalls and the first overwrites.
	snapshotRate = 20
	// maxConcurrentSnapshots lets other groups pass those that wait for a fence or a unit.
	maxConcurrentSnapshots = 16
)

func newSnapshotCommand() *cobra.Command {
	parent := newParentCommand("snapshot", "Create, list, delete and roll back snapshots of images",
		newSnapshotCreateCommand(), newSnapshotDeleteCommand(), newSnapshotRenameCommand(), newSnapshotRollbackCommand(), newSnapshotSpreadCommand())
	parent.Aliases = []string{"snap"}
	for _, command := range []*cobra.Command{newSnapshotListCommand(), newSnapshotPurgeCommand()} {
		command.ValidArgsFunction = completeImageName
		parent.AddCommand(command)
	}
	return parent
}

func newSnapshotCreateCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "create IMAGE@SNAP...",
		Short: "Take a snapshot of an image, or of a group at one moment",
		Long: `The guest keeps running. The snapshot is what its disks would hold after a power
loss, with every write that had completed.

With --all, the one argument is only SNAP. Every image that is not shared gets that
snapshot, at 20 images a second, and the disks of each running guest with a -uuid
are one group. A repetition continues with the images that still lack it.`,
		Example: "  fencefs snapshot create vm1@before-upgrade vm1-data@before-upgrade\n  fencefs snapshot create --all 2027-01-10",
	}
	isAll := command.Flags().Bool("all", false, "take a snapshot of every image")
	return newAdminCommand(command, func(ctx context.Context, s *session) error {
		switch {
		case !*isAll:
			return s.createSnapshots(ctx, admin.CreateSnapshotsRequest{Names: s.arguments})
		case len(s.arguments) > 1:
			return newUsageError(command, fmt.Errorf("unexpected argument %q; --all takes one snapshot name", s.arguments[1]))
		default:
			return s.createAllSnapshots(ctx, s.arguments[0])
		}
	})
}

func (s *session) createSnapshots(ctx context.Context, request admin.CreateSnapshotsRequest) error {
	request.Verifier = rand.Uint64()
	_, err := admin.CreateSnapshots.Call(ctx, s.client, request)
	return err
}

func isNotFound(err error) bool {
	refusal, isRefusal := errors.AsType[*admin.Error](err)
	return isRefusal && refusal.StatusCode == http.StatusNotFound
}

// createAllSnapshots reports each group that fails, and continues with the others.
func (s *session) createAllSnapshots(ctx context.Context, name string) error {
	groups, err := admin.PlanSnapshots.Call(ctx, s.client, admin.NameRequest{Name: name})
	if err != nil {
		return err
	}
	limiter := rate.NewLimiter(snapshotRate, snapshotRate)
	var workers errgroup.Group
	var failureCount atomic.Int64
	workers.SetLimit(maxConcurrentSnapshots)
	for _, group := range groups {
		if limiter.WaitN(ctx, min(len(group.Names), snapshotRate)) != nil {
			break
		}
		workers.Go(func() error {
			if err := s.createSnapshots(ctx, group); err != nil && ctx.Err() == nil {
				failureCount.Add(1)
				fmt.Fprintf(s.stderr, "cannot create %q: %v\n", group.Names, err)
			}
			return nil
		})
	}
	_ = workers.Wait() // No worker returns an error.
	if count := failureCount.Load(); count > 0 {
		return fmt.Errorf("%d of %d groups of images did not get snapshot %q; repeat the command for those", count, len(groups), name)
	}
	return context.Cause(ctx)
}

func fetchSnapshots(ctx context.Context, s *session) ([]admin.Snapshot, error) {
	return admin.ListSnapshots.Call(ctx, s.client, admin.ListSnapshotsRequest{Name: s.arguments[0]})
}

func newSnapshotListCommand() *cobra.Command {
	command := &cobra.Command{Use: "list IMAGE", Aliases: []string{"ls"}, Short: "List the snapshots of an image, oldest first"}
	return newQueryCommand(command, fetchMeasuredSnapshots, func(t *table, snapshots []measuredSnapshot) {
		t.addRow("SNAPSHOT", "SIZE", "USED", "CREATED", "CLONES")
		for _, snapshot := range snapshots {
			usedText := "unknown"
			if snapshot.UsedBytes != nil {
				usedText = formatBytes(*snapshot.UsedBytes)
			}
			t.addRow(snapshot.Name, formatBytes(snapshot.SizeBytes), usedText, snapshot.CreateTime.Format(time.RFC3339), snapshot.CloneCount)
		}
	})
}

func addReaderForceFlag(command *cobra.Command) *bool {
	return command.Flags().Bool("force", false, "delete a snapshot although it is open; its reader gets I/O errors")
}

func newSnapshotPurgeCommand() *cobra.Command {
	command := &cobra.Command{
		Use:     "purge IMAGE",
		Short:   "Delete all snapshots of an image, or all but the newest",
		Long:    "It deletes the oldest first, and stops at one that is open.",
		Example: "  fencefs snapshot purge --keep 7 vm1",
	}
	keptCount := command.Flags().Uint("keep", 0, "keep the newest `N` snapshots")
	force := addReaderForceFlag(command)
	return newAdminCommand(command, func(ctx context.Context, s *session) error {
		snapshots, err := fetchSnapshots(ctx, s)
		if err != nil {
			return err
		}
		for _, snapshot := range snapshots[:uint(len(snapshots))-min(uint(len(snapshots)), *keptCount)] {
			request := admin.SnapshotRequest{Name: admin.JoinSnapshotName(s.arguments[0], snapshot.Name), Force: *force}
			if _, err := admin.DeleteSnapshot.Call(ctx, s.client, request); err != nil && !isNotFound(err) {
				return err
			}
		}
		return nil
	})
}

func newSnapshotDeleteCommand() *cobra.Command {
	command := &cobra.Command{
		Use: "delete IMAGE@SNAP", Aliases: []string{"rm"}, Short: "Delete a snapshot",
		Long: "Its clones keep their data. The space that only it holds is freed in the background.",
	}
	force := addReaderForceFlag(command)
	return newChangeCommand(command, admin.DeleteSnapshot, func(arguments []string) admin.SnapshotRequest {
		return admin.SnapshotRequest{Name: arguments[0], Force: *force}
	})
}

func newSnapshotRenameCommand() *cobra.Command {
	command := &cobra.Command{Use: "rename IMAGE@SNAP NEW_NAME", Short: "Rename a snapshot that is not open", Example: "  fencefs snapshot rename vm1@new current"}
	return newChangeCommand(command, admin.RenameSnapshot, func(arguments []string) admin.RenameSnapshotRequest {
		image, _ := admin.SplitSnapshotName(arguments[0])
		return admin.RenameSnapshotRequest{Name: arguments[0], NewName: strings.TrimPrefix(arguments[1], admin.JoinSnapshotName(image, ""))}
	})
}

func newSnapshotRollbackCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "rollback IMAGE@SNAP",
		Short: "Give an image the data of one of its snapshots",
		Long: `The image's present data is lost, unless another snapshot has it. Later snapshots
stay. So does the image's size: what lies beyond the snapshot reads as zeros.`,
	}
	force := addForceFlag(command)
	return newChangeCommand(command, admin.RollBackImage, func(arguments []string) admin.SnapshotRequest {
		return admin.SnapshotRequest{Name: arguments[0], Force: *force}
	})
}

func newImageCloneCommand() *cobra.Command {
	command := &cobra.Command{
		Use:     "clone IMAGE@SNAP NAME...",
		Short:   "Create images from a snapshot, without copying",
		Long:    "A clone takes space only where it is written. Its snapshot and that image can be deleted at any time.",
		Example: "  fencefs image clone debian@v1 vm1 vm2",
	}
	return newChangeCommand(command, admin.CloneSnapshot, func(arguments []string) admin.CloneSnapshotRequest {
		return admin.CloneSnapshotRequest{Name: arguments[0], CloneNames: arguments[1:], Verifier: rand.Uint64()}
	})
}

func newImageChildrenCommand() *cobra.Command {
	command := &cobra.Command{Use: "children NAME", Short: "List the clones of an image, or of one snapshot as IMAGE@SNAP"}
	return newQueryCommand(command, func(ctx context.Context, s *session) ([]admin.Image, error) {
		return admin.ListClones.Call(ctx, s.client, admin.ListClonesRequest{Name: s.arguments[0]})
	}, func(t *table, clones []admin.Image) {
		t.addRow("IMAGE", "SIZE", "PARENT")
		for _, clone := range clones {
			t.addRow(clone.Name, formatBytes(clone.SizeBytes), cmp.Or(clone.Parent, deletedParentText))
		}
	})
}

const deletedParentText = "(deleted snapshot)"
