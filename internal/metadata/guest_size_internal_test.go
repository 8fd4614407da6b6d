package metadata

import (
	"testing"

	"github.com/fencefs/fencefs/internal/base"
)

// The holder of attachment 2 records no size, like an agent of an earlier release.
func TestGuestSizeIsInheritedOnlyByTheNextHolder(t *testing.T) {
	for _, role := range []Role{RoleDestination, RoleCandidate} {
		ownership := Ownership{Image: Image{GuestSize: 4096}, Attachments: []Attachment{{ID: 1, Role: RoleHolder}}}
		for index, expectedSize := range []uint64{4096, 0} {
			id := base.AttachmentID(index + 2)
			ownership.Attachments = append(ownership.Attachments, Attachment{ID: id, Role: role})
			sizeBeforeTake := ownership.GetInheritedGuestSize(id)
			ownership.takeForWrite(id)
			if size := ownership.GetInheritedGuestSize(id); size != expectedSize || sizeBeforeTake != expectedSize {
				t.Errorf("%v %d inherits size %d before its take and %d after it, expected %d", role, id, sizeBeforeTake, size, expectedSize)
			}
		}
	}
}
