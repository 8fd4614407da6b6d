package adminapi

import (
	"cmp"
	"context"
	"encoding/binary"
	"errors"
	"fmt"
	"net/http"
	"slices"
	"strings"

	"github.com/fencefs/fencefs/internal/admin"
	"github.com/fencefs/fencefs/internal/base"
	"github.com/fencefs/fencefs/internal/metadata"
	"github.com/fencefs/fencefs/internal/server/coordinator"
)

func addSnapshotEndpoints(r router) {
	addQuery(r, admin.ListSnapshots, leader.listSnapshots)
	addQuery(r, admin.PlanSnapshots, leader.planSnapshots)
	addQuery(r, admin.ListClones, leader.listClones)
	addQuery(r, admin.MeasureImage, leader.measureImage)
	addKeyedChange(r, admin.CreateSnapshots, leader.createSnapshots, func(request admin.CreateSnapshotsRequest) []string { return request.Names })
	addKeyedChange(r, admin.DeleteSnapshot, leader.deleteSnapshot, nil)
	addKeyedChange(r, admin.RenameSnapshot, leader.renameSnapshot, nil)
	addKeyedChange(r, admin.RollBackImage, leader.rollBackImage, func(request admin.SnapshotRequest) []string { return []string{request.Name} })
	addKeyedChange(r, admin.CloneSnapshot, leader.cloneSnapshot, func(request admin.CloneSnapshotRequest) []string { return request.CloneNames })
}

// encodeVerifier returns nil for 0.
func encodeVerifier(value uint64) *metadata.Verifier {
	if value == 0 {
		return nil
	}
	return (*metadata.Verifier)(binary.BigEndian.AppendUint64(nil, value))
}

// lookupImageOrSnapshot prefers an image whose name contains the separator.
func (l leader) lookupImageOrSnapshot(name string) (metadata.File, error) {
	file, err := l.state.Lookup(metadata.RootID, name)
	if errors.Is(err, metadata.ErrNotFound) || err == nil && file.Type != metadata.TypeRegular {
		if _, snapshot := admin.SplitSnapshotName(name); snapshot != "" {
			return l.lookupSnapshot(name)
		}
		return file, admin.NewNotFoundError("image", name)
	}
	return file, err
}

func (l leader) lookupSnapshot(name string) (metadata.File, error) {
	imageName, snapshotName := admin.SplitSnapshotName(name)
	if snapshotName == "" {
		return metadata.File{}, newError(http.StatusBadRequest, "%q names no snapshot; use IMAGE@SNAP", name)
	}
	image, err := l.lookupImage(imageName)
	if err != nil {
		return image, err
	}
	file, isFound := l.state.FindSnapshot(metadata.SnapshotSpec{Image: image.ID, Name: snapshotName})
	if !isFound {
		return file, admin.NewNotFoundError("snapshot", name)
	}
	return file, nil
}

// checkNewImageName accepts the name of an existing image, which the change replaces or reports.
func (l leader) checkNewImageName(name string) error {
	if _, err := l.lookupImage(name); err == nil {
		return nil
	}
	if err := admin.CheckNewImageName(name); err != nil {
		return newError(http.StatusBadRequest, "%v", err)
	}
	return nil
}

func (l leader) listSnapshots(_ context.Context, request admin.ListSnapshotsRequest) ([]admin.Snapshot, error) {
	image, err := l.lookupImage(request.Name)
	if err != nil {
		return nil, err
	}
	snapshots := filterItems(l.state.ListSnapshots(image.ID), request.Limit, func(snapshot metadata.Snapshot) bool {
		return uint64(snapshot.ID) > request.AfterID && strings.HasPrefix(snapshot.Name, request.Prefix)
	})
	return convertSlice(snapshots, func(snapshot metadata.Snapshot) admin.Snapshot {
		return admin.Snapshot{
			Name: snapshot.Name, ID: snapshot.ID, SizeBytes: snapshot.Size, CreateTime: snapshot.CreateTime.Time().UTC(),
			CloneCount: len(l.state.ListClones(snapshot.ID)), ContentID: snapshot.Layering.ContentID,
		}
	}), nil
}

func (l leader) measureImage(_ context.Context, request admin.NameRequest) ([]admin.ImageUsage, error) {
	image, err := l.lookupImage(request.Name)
	if err != nil {
		return nil, err
	}
	poolBytes, err := l.MeasureLayers(l.state.GetLayer(image.Layering.Layer).ListUnits())
	return convertSlice(l.state.ListFileUsages(image, poolBytes), func(usage metadata.FileUsage) admin.ImageUsage {
		name := request.Name
		if usage.File.IsSnapshot() {
			name = admin.JoinSnapshotName(name, usage.File.Layering.SnapshotName)
		}
		return admin.ImageUsage{Name: name, SizeBytes: usage.File.Size, UsedBytes: usage.ExtentBytes + usage.PoolBytes, OverwrittenBytes: usage.PoolBytes}
	}), err
}

func (l leader) createSnapshots(ctx context.Context, request admin.CreateSnapshotsRequest) error {
	if len(request.ImageIDs) > 0 {
		return l.createPlannedSnapshots(ctx, request)
	}
	var specs []metadata.SnapshotSpec
	for _, name := range request.Names {
		imageName, snapshotName := admin.SplitSnapshotName(name)
		image, err := l.lookupImage(imageName)
		switch {
		case err != nil:
			return err
		case !image.IsImage:
			return newError(http.StatusConflict, "image %q is shared, and only an image with a single writer can have snapshots", imageName)
		case slices.ContainsFunc(specs, func(spec metadata.SnapshotSpec) bool { return spec.Image == image.ID }):
			return newError(http.StatusBadRequest, "image %q is in the group twice", imageName)
		}
		specs = append(specs, metadata.SnapshotSpec{Image: image.ID, Name: snapshotName, ContentID: request.ContentID, Writer: request.Writer})
	}
	return l.CreateSnapshots(ctx, specs, encodeVerifier(request.Verifier))
}

func (l leader) deleteSnapshot(ctx context.Context, request admin.SnapshotRequest) error {
	snapshot, err := l.lookupSnapshot(request.Name)
	if err == nil {
		err = l.retryWhileInUse(ctx, snapshot.ID, func() error { return l.DeleteSnapshot(ctx, snapshot.ID, request.Force) })
	}
	if errors.Is(err, metadata.ErrInUse) {
		return fmt.Errorf("%w; stop its reader first, or pass --force", err)
	}
	return err
}

func (l leader) renameSnapshot(ctx context.Context, request admin.RenameSnapshotRequest) error {
	snapshot, err := l.lookupSnapshot(request.Name)
	if err != nil {
		return err
	}
	return l.retryWhileInUse(ctx, snapshot.ID, func() error { return l.RenameSnapshot(ctx, snapshot.ID, request.NewName) })
}

func (l leader) rollBackImage(ctx context.Context, request admin.SnapshotRequest) error {
	snapshot, err := l.lookupSnapshot(request.Name)
	if err != nil {
		return err
	}
	rollBack := func() error { return l.RollBack(ctx, snapshot.ID, request.Force) }
	if request.Force { // The rollback revokes the attachments itself, so a refused one ends no guest.
		return rollBack()
	}
	imageName, _ := admin.SplitSnapshotName(request.Name)
	l.releaseKilledImport(ctx, l.state.GetLayer(snapshot.Layering.Layer).File)
	return l.changeUnusedImage(ctx, imageName, false, rollBack)
}

// releaseKilledImport ends the attachment of an 'image import-diff' whose lease has ended. Unlike an agent, it never returns to say so.
func (l leader) releaseKilledImport(ctx context.Context, image base.FileID) {
	for _, member := range l.GetOwnership(image).ListAttachments(metadata.Role.IsMember) {
		if member.IsImport() && (member.Client == 0 || l.ExpireLapsedClient(member.Client)) {
			// After a failure the member stays, and the rollback reports it.
			_, _ = coordinator.ProposeExclusive(ctx, l.Coordinator, "release", image, metadata.ReleaseAttachment{File: image, Attachment: member.ID})
		}
	}
}

func (l leader) cloneSnapshot(ctx context.Context, request admin.CloneSnapshotRequest) error {
	snapshot, err := l.lookupSnapshot(request.Name)
	if err != nil {
		return err
	}
	var specs []metadata.CloneSpec
	for _, name := range request.CloneNames {
		if err := l.checkNewImageName(name); err != nil {
			return err
		}
		specs = append(specs, metadata.CloneSpec{Name: name, Verifier: encodeVerifier(request.Verifier)})
	}
	return l.CloneSnapshot(ctx, snapshot.ID, specs)
}

func (l leader) listClones(_ context.Context, request admin.ListClonesRequest) ([]admin.Image, error) {
	file, err := l.lookupImageOrSnapshot(request.Name)
	if err != nil {
		return nil, err
	}
	clones := convertSlice(l.state.ListClones(file.ID), func(clone metadata.File) admin.Image { return l.describeImage(clone.Image.Name, clone) })
	slices.SortFunc(clones, func(a, b admin.Image) int { return cmp.Compare(a.Name, b.Name) })
	return filterItems(clones, request.Limit, func(clone admin.Image) bool { return isInPage(request.Page, clone.Name) }), nil
}

// getParentName returns "" unless file is a clone of a snapshot that still exists.
func (l leader) getParentName(file metadata.File) string {
	parent, isFound := l.state.FindCloneParent(file)
	if !isFound {
		return ""
	}
	image, _ := l.state.GetFile(parent.ImageID)
	return admin.JoinSnapshotName(image.Image.Name, parent.Name)
}
