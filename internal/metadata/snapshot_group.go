package metadata

import (
	"fmt"
	"slices"

	"github.com/fencefs/fencefs/internal/base"
)

// The snapshots that 'snapshot create --all' takes of a running guest show a state that its disks once had. Those that
// lack one get it together, and each other disk must still equal its own.

// FindGuestID returns the GuestID of the guest that uses an image, or "".
func (s *State) FindGuestID(image base.FileID) string {
	for _, attachment := range s.ListAttachments(image) {
		if attachment.IsInUse() && attachment.GuestID != "" {
			return attachment.GuestID
		}
	}
	return ""
}

// ListGuestImages returns images and the other disks of their running guests, in ascending order.
func (s *State) ListGuestImages(images []base.FileID) []base.FileID {
	guestIDs, disks := map[string]bool{}, slices.Clone(images)
	for _, image := range images {
		if guestID := s.FindGuestID(image); guestID != "" {
			guestIDs[guestID] = true
		}
	}
	if len(guestIDs) > 0 {
		for row := range s.attachments.All() {
			if guestIDs[row.Value.GuestID] && row.Value.IsInUse() {
				disks = append(disks, row.Group)
			}
		}
	}
	slices.Sort(disks)
	return slices.Compact(disks)
}

// checkGuestGroup implements SnapshotSpec.IncludesGuest.
func (s *State) checkGuestGroup(specs []SnapshotSpec) error {
	var images []base.FileID
	for _, spec := range specs {
		if spec.IncludesGuest {
			images = append(images, spec.Image)
		}
	}
	for _, id := range s.ListGuestImages(images) {
		disk, _ := s.files.Get(id)
		switch snapshot, found := s.FindSnapshot(SnapshotSpec{Image: id, Name: specs[0].Name}); {
		case slices.Contains(images, id):
		case !found:
			return fmt.Errorf("%w: the group lacks image %q, which its guest has opened", ErrInvalid, disk.Image.Name)
		case snapshot.Layering.ImageChange != disk.Change:
			return fmt.Errorf("%w: the guest's disk %q has changed since its snapshot %q, which would not match the new ones; delete that snapshot first",
				ErrInvalid, disk.Image.Name, snapshot.Image.Name)
		}
	}
	return nil
}
