package admin

import (
	"log/slog"

	"github.com/fencefs/fencefs/internal/base"
	"github.com/fencefs/fencefs/internal/config"
)

// NameRequest selects an image, host, unit, replica or server.
type NameRequest struct {
	Name string `json:"name"`
}

// CreateImageRequest creates a thin image.
type CreateImageRequest struct {
	Name      string `json:"name"`
	SizeBytes uint64 `json:"size_bytes"`
	// IsShared makes an ordinary file, whose disjoint ranges several hosts may write at once.
	IsShared bool `json:"shared"`
	IsPinned bool `json:"pinned"`
	// IsStriped spreads the image over all units.
	IsStriped bool `json:"striped"`
	// ExtentSizeBytes is the allocation granularity; 0 is the default.
	ExtentSizeBytes uint64 `json:"extent_size_bytes,omitempty"`
	// SectorSizeBytes is the logical block size that a vhost-user guest sees: 512, which 0 also means, or 4096.
	SectorSizeBytes uint32 `json:"sector_size_bytes,omitempty"`
	// Verifier, unless 0, lets a repetition of this request succeed, as long as the image exists. An idempotency key makes it unnecessary.
	Verifier uint64 `json:"verifier,omitempty"`
}

// Validate implements config.File.
func (r CreateImageRequest) Validate(v *config.Validator) {
	checkImageName(v, r.Name)
	if !r.IsShared {
		checkImageSize(v, r.SizeBytes)
	}
	sectorSize := r.SectorSizeBytes
	v.Require(sectorSize == 0 || sectorSize == base.SectorSize || sectorSize == base.BlockSize, "sector size is %d, expected %d or %d", sectorSize, base.SectorSize, base.BlockSize)
}

func checkImageName(v *config.Validator, name string) {
	err := base.CheckImageName(name)
	v.Require(err == nil, "%w", err)
}

func checkImageSize(v *config.Validator, size uint64) {
	v.Require(size > 0 && size%base.SectorSize == 0,
		"image size %d bytes is not a positive multiple of %d; give a size with a suffix, such as 40GiB", size, base.SectorSize)
}

// DeleteImageRequest deletes an image.
type DeleteImageRequest struct {
	Name string `json:"name"`
	// Force revokes the image's attachments instead of being refused.
	Force bool `json:"force,omitempty"`
}

// ResizeImageRequest changes an image's size.
type ResizeImageRequest struct {
	Name        string `json:"name"`
	SizeBytes   uint64 `json:"size_bytes"`
	AllowShrink bool   `json:"allow_shrink"`
	// Force lets a permitted shrink revoke the image's attachments.
	Force bool `json:"force,omitempty"`
}

// Validate implements config.File.
func (r ResizeImageRequest) Validate(v *config.Validator) { checkImageSize(v, r.SizeBytes) }

// RenameImageRequest renames an image.
type RenameImageRequest struct {
	Name    string `json:"name"`
	NewName string `json:"new_name"`
	// Overwrite replaces an image called NewName, unless it is attached.
	Overwrite bool `json:"overwrite"`
	// Force revokes the attachments of both images instead of being refused.
	Force bool `json:"force,omitempty"`
	// CompletesImport is set by 'image import-diff' once it has saved all of a stream that ends without a snapshot.
	CompletesImport bool `json:"completes_import,omitempty"`
}

// Validate implements config.File.
func (r RenameImageRequest) Validate(v *config.Validator) { checkImageName(v, r.NewName) }

// MoveImageRequest takes an image from its holder and assigns it to Host.
type MoveImageRequest struct {
	Name string `json:"name"`
	Host string `json:"host"`
	// Force gives the image back to a migration source on Host although its destination has not ended.
	Force bool `json:"force,omitempty"`
}

// Validate implements config.File.
func (r MoveImageRequest) Validate(v *config.Validator) { v.CheckNotAdministrator(r.Host) }

// RelocateImageRequest makes Unit the home of an image and of all its extents.
type RelocateImageRequest struct {
	Name string `json:"name"`
	Unit string `json:"unit,omitempty"`
	// Flatten also copies the extents that a clone inherits. Unit may then be empty.
	Flatten bool `json:"flatten,omitempty"`
}

// LimitImageRequest changes the given limits of an image, which have the names of libvirt's <iotune>. 0 removes one.
type LimitImageRequest struct {
	Name   string            `json:"name"`
	Limits map[string]uint64 `json:"limits"`
}

// PinImageRequest pins or unpins an image.
type PinImageRequest struct {
	Name     string `json:"name"`
	IsPinned bool   `json:"pinned"`
}

// RemoveHostRequest fences a host and revokes its credentials.
type RemoveHostRequest struct {
	Name string `json:"name"`
	// AllowUnknown revokes the credentials of a host that has never connected.
	AllowUnknown bool `json:"allow_unknown"`
}

// Validate implements config.File.
func (r RemoveHostRequest) Validate(v *config.Validator) {
	v.CheckNotAdministrator(r.Name)
	if r.AllowUnknown { // It records the name.
		v.CheckName("host name", r.Name)
	}
}

// AddExternalUnitRequest adds a logical unit of a third-party iSCSI target.
type AddExternalUnitRequest struct {
	Name string `json:"name"`
	// URL has the form iscsi://[USER%SECRET@]HOST[:PORT]/TARGET/LUN.
	URL string `json:"url"`
	// Overwrite accepts a device that holds data.
	Overwrite bool `json:"overwrite"`
}

// LogValue implements slog.LogValuer. It omits URL, which can contain a secret.
func (r AddExternalUnitRequest) LogValue() slog.Value { return slog.StringValue(r.Name) }

// DrainUnitRequest starts or cancels moving a unit's extents to the other units.
type DrainUnitRequest struct {
	Name   string `json:"name"`
	Cancel bool   `json:"cancel"`
	// Flatten gives each clone that depends on the unit its own extents.
	Flatten bool `json:"flatten,omitempty"`
}

// AddUnitReplicaRequest adds a mirror to a unit.
type AddUnitReplicaRequest struct {
	Unit    string             `json:"unit"`
	Replica config.UnitReplica `json:"replica"`
}

// Validate implements config.File.
func (r AddUnitReplicaRequest) Validate(v *config.Validator) { r.Replica.Validate(v) }
