package admin

import (
	"fmt"
	"strings"
	"time"

	"github.com/fencefs/fencefs/internal/base"
	"github.com/fencefs/fencefs/internal/config"
)

// The operations on snapshots. A request names a snapshot as IMAGE@SNAP.
var (
	// CreateSnapshots takes the snapshots of a group of images at one moment. Each name is IMAGE@SNAP.
	CreateSnapshots = newEndpoint[CreateSnapshotsRequest, Empty]("/v1/snapshot/create", Keyed)
	// ListSnapshots returns the snapshots of an image, oldest first.
	ListSnapshots = newEndpoint[ListSnapshotsRequest, []Snapshot]("/v1/snapshot/list", ReadOnly)
	// PlanSnapshots returns the groups that give every image a snapshot with a name, which has no IMAGE@.
	PlanSnapshots = newEndpoint[NameRequest, []CreateSnapshotsRequest]("/v1/snapshot/plan", ReadOnly)
	// DeleteSnapshot deletes IMAGE@SNAP. Its clones stay.
	DeleteSnapshot = newEndpoint[SnapshotRequest, Empty]("/v1/snapshot/delete", Keyed)
	// RenameSnapshot renames IMAGE@SNAP.
	RenameSnapshot = newEndpoint[RenameSnapshotRequest, Empty]("/v1/snapshot/rename", Keyed)
	// RollBackImage gives an image the content of its snapshot IMAGE@SNAP.
	RollBackImage = newEndpoint[SnapshotRequest, Empty]("/v1/snapshot/rollback", Keyed)
	// CloneSnapshot creates images that share the content of IMAGE@SNAP.
	CloneSnapshot = newEndpoint[CloneSnapshotRequest, Empty]("/v1/image/clone", Keyed)
	// SpreadSnapshot takes one step towards a copy on every unit. Repeat it until it is done.
	SpreadSnapshot = newEndpoint[NameRequest, SpreadProgress]("/v1/snapshot/spread", Idempotent)
	// ListClones returns the direct clones of a snapshot, or of any snapshot that an image has had.
	ListClones = newEndpoint[ListClonesRequest, []Image]("/v1/image/children", ReadOnly)
)

const (
	// SnapshotSeparator divides IMAGE@SNAP. No snapshot has it in its name, and no new image.
	SnapshotSeparator = "@"
	// ImportPrefix begins the name of the temporary image of an import.
	ImportPrefix = base.ImportPrefix
)

// SplitSnapshotName divides IMAGE@SNAP. Without a separator, snapshot is empty.
func SplitSnapshotName(name string) (image, snapshot string) {
	if index := strings.LastIndex(name, SnapshotSeparator); index >= 0 {
		return name[:index], name[index+len(SnapshotSeparator):]
	}
	return name, ""
}

// JoinSnapshotName is the inverse of SplitSnapshotName.
func JoinSnapshotName(image, snapshot string) string { return image + SnapshotSeparator + snapshot }

// CheckSnapshotName validates the name of a new snapshot of image.
func CheckSnapshotName(image, name string) error {
	if name == "" || strings.Contains(name, SnapshotSeparator) {
		return fmt.Errorf("snapshot name %q is empty or contains %q", name, SnapshotSeparator)
	}
	return base.CheckImageName(JoinSnapshotName(image, name))
}

// CheckNewImageName refuses a name that looks like a snapshot's. Earlier releases allowed it, so an existing image can keep one.
func CheckNewImageName(name string) error {
	if strings.Contains(name, SnapshotSeparator) {
		return fmt.Errorf("image name %q contains %q, which is reserved for snapshots; choose another name", name, SnapshotSeparator)
	}
	return nil
}

// CreateSnapshotsRequest takes the snapshots of a group of images at one moment.
type CreateSnapshotsRequest struct {
	Names []string `json:"names"`
	// ImageIDs is set by PlanSnapshots, and selects the images even if they have been renamed. The group then
	// includes the other disks of their running guests, and omits the images that are deleted or have the snapshot.
	ImageIDs []base.FileID `json:"image_ids,omitempty"`
	// ContentID is that of the snapshot which a single new one equals.
	ContentID base.ContentID `json:"content_id,omitempty"`
	// Writer, unless 0, is the attachment that must have written a single image last.
	Writer base.AttachmentID `json:"writer,omitempty"`
	// Verifier is as in CreateImageRequest.
	Verifier uint64 `json:"verifier,omitempty"`
}

// Validate implements config.File.
func (r CreateSnapshotsRequest) Validate(v *config.Validator) {
	v.Require(len(r.Names) > 0, "names is empty")
	v.Require(r.ContentID == 0 && r.Writer == 0 || len(r.Names) == 1, "content_id and writer need one name, not %d", len(r.Names))
	v.Require(len(r.ImageIDs) == 0 || len(r.ImageIDs) == len(r.Names) && r.ContentID == 0 && r.Writer == 0, "image_ids needs one id for each name, and excludes content_id and writer")
	for _, name := range r.Names {
		_, snapshot := SplitSnapshotName(name)
		v.Require(snapshot != "", "%q names no snapshot; use IMAGE@SNAP", name)
		checkImageName(v, name)
	}
}

// SnapshotRequest deletes a snapshot, or rolls its image back.
type SnapshotRequest struct {
	Name string `json:"name"`
	// Force ends the users of the snapshot or of the image instead of being refused.
	Force bool `json:"force,omitempty"`
}

// RenameSnapshotRequest renames a snapshot. NewName has no IMAGE@.
type RenameSnapshotRequest struct {
	Name    string `json:"name"`
	NewName string `json:"new_name"`
}

// SpreadProgress is the state of a snapshot's copies after one step.
type SpreadProgress struct {
	IsDone bool `json:"done"`
	// Unit receives the current copy, which lacks RemainingBytes.
	Unit           string `json:"unit,omitempty"`
	RemainingBytes uint64 `json:"remaining_bytes"`
}

// CloneSnapshotRequest creates all of CloneNames, or none.
type CloneSnapshotRequest struct {
	Name       string   `json:"name"`
	CloneNames []string `json:"clone_names"`
	// Verifier is as in CreateImageRequest.
	Verifier uint64 `json:"verifier,omitempty"`
}

// Validate implements config.File.
func (r CloneSnapshotRequest) Validate(v *config.Validator) {
	v.Require(len(r.CloneNames) > 0, "clone_names is empty")
	for _, name := range r.CloneNames {
		checkImageName(v, name)
	}
}

// Snapshot is one snapshot of an image.
type Snapshot struct {
	// Name has no IMAGE@.
	Name       string      `json:"name"`
	ID         base.FileID `json:"id"`
	SizeBytes  uint64      `json:"size_bytes"`
	CreateTime time.Time   `json:"create_time"`
	CloneCount int         `json:"clone_count"`
	// ContentID is equal in a snapshot and in its imported copies.
	ContentID base.ContentID `json:"content_id"`
}
