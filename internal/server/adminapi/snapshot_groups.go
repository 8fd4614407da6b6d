package adminapi

import (
	"context"
	"net/http"
	"slices"
	"strings"

	"github.com/fencefs/fencefs/internal/admin"
	"github.com/fencefs/fencefs/internal/base"
	"github.com/fencefs/fencefs/internal/metadata"
)

// planSnapshots puts the images of a guest in one group. It omits the images that have the snapshot.
func (l leader) planSnapshots(_ context.Context, request admin.NameRequest) ([]admin.CreateSnapshotsRequest, error) {
	if err := admin.CheckSnapshotName("IMAGE", request.Name); err != nil {
		return nil, newError(http.StatusBadRequest, "%v", err)
	}
	groups, indexesByGuest := []admin.CreateSnapshotsRequest{}, map[string]int{}
	for name, file := range l.scanImages {
		_, hasSnapshot := l.state.FindSnapshot(metadata.SnapshotSpec{Image: file.ID, Name: request.Name})
		if !file.IsImage || hasSnapshot || strings.HasPrefix(name, admin.ImportPrefix) {
			continue
		}
		guestID := l.state.FindGuestID(file.ID)
		if _, hasGroup := indexesByGuest[guestID]; !hasGroup || guestID == "" {
			indexesByGuest[guestID], groups = len(groups), append(groups, admin.CreateSnapshotsRequest{})
		}
		group := &groups[indexesByGuest[guestID]]
		group.Names, group.ImageIDs = append(group.Names, admin.JoinSnapshotName(name, request.Name)), append(group.ImageIDs, file.ID)
	}
	return groups, nil
}

// createPlannedSnapshots repeats an attempt whose group has changed meanwhile, as when its guest starts.
func (l leader) createPlannedSnapshots(ctx context.Context, request admin.CreateSnapshotsRequest) (err error) {
	_, name := admin.SplitSnapshotName(request.Names[0])
	for previous := []metadata.SnapshotSpec(nil); ; {
		specs, finishedImages := l.listMissingSnapshots(request.ImageIDs, name)
		if len(specs) == 0 {
			return l.CompleteRepeatedChange(ctx, finishedImages)
		}
		if slices.Equal(specs, previous) {
			return err
		}
		if err = l.CreateSnapshots(ctx, specs, encodeVerifier(request.Verifier)); err == nil {
			return nil
		}
		previous = specs
	}
}

// listMissingSnapshots examines the planned images that still exist, and the other disks of their guests.
func (l leader) listMissingSnapshots(planned []base.FileID, name string) (specs []metadata.SnapshotSpec, finishedImages []base.FileID) {
	l.View(func(state *metadata.State) {
		for _, id := range state.ListGuestImages(planned) {
			spec := metadata.SnapshotSpec{Image: id, Name: name, IncludesGuest: state.GetClusterVersion() >= base.ClusterVersion8}
			if _, found := state.FindSnapshot(spec); found {
				finishedImages = append(finishedImages, id)
			} else if _, err := state.GetFile(id); err == nil {
				specs = append(specs, spec)
			}
		}
	})
	return specs, finishedImages
}
