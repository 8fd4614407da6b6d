package companion

import (
	"context"

	"github.com/fencefs/fencefs/internal/base"
)

// The procedure numbers of companion.x for saved memory.
const (
	procedureGetEvidence = iota + 70
	procedureRecordGuestDisks
	procedureUseRestorePermission
)

// EncodeGuestDisks converts disks for the wire.
func EncodeGuestDisks(disks []base.GuestDisk) (encoded []GuestDisk) {
	for _, disk := range disks {
		encoded = append(encoded, GuestDisk{[]byte(disk.Name), disk.IsWritable, uint64(disk.Identity.File), disk.Identity.ResetStamp})
	}
	return encoded
}

// DecodeGuestDisks is the inverse of EncodeGuestDisks.
func DecodeGuestDisks(encoded []GuestDisk) (disks []base.GuestDisk) {
	for _, disk := range encoded {
		identity := base.DiskIdentity{File: base.FileID(disk.File), ResetStamp: disk.ResetStamp}
		disks = append(disks, base.GuestDisk{Name: string(disk.Name), IsWritable: disk.IsWritable, Identity: identity})
	}
	return disks
}

// NewEvidenceResult is the reply to GET_EVIDENCE.
func NewEvidenceResult(status Status, e base.ImageEvidence) *EvidenceResult {
	return &EvidenceResult{
		Status: status, ResetStamp: e.Identity.ResetStamp, Generation: e.Generation.Number, Writer: uint64(e.Generation.Writer),
		IsShared: e.IsShared, IsOpen: e.IsOpen, HasHadGuest: e.HasHadGuest, Attachment: uint64(e.Attachment), Source: uint64(e.Source),
		HasLiveMember: e.HasLiveMember, Fingerprint: e.Fingerprint, IsRestoreAllowed: e.IsRestoreAllowed, GuestDisks: EncodeGuestDisks(e.GuestDisks),
	}
}

// GetEvidence returns the facts from which a client decides whether saved memory is current.
func (c Client) GetEvidence(ctx context.Context, arguments EvidenceArguments) (base.ImageEvidence, error) {
	var r EvidenceResult
	err := c.call(ctx, procedureGetEvidence, &arguments, &r, &r.Status)
	return base.ImageEvidence{
		Identity:   base.DiskIdentity{File: base.FileID(arguments.File), ResetStamp: r.ResetStamp},
		Generation: base.Generation{Number: r.Generation, Writer: base.AttachmentID(r.Writer)},
		IsShared:   r.IsShared, IsOpen: r.IsOpen, HasHadGuest: r.HasHadGuest, Attachment: base.AttachmentID(r.Attachment), Source: base.AttachmentID(r.Source),
		HasLiveMember: r.HasLiveMember, Fingerprint: r.Fingerprint, IsRestoreAllowed: r.IsRestoreAllowed, GuestDisks: DecodeGuestDisks(r.GuestDisks),
	}, err
}

// RecordGuestDisks reports the disks of one process of a guest. It does nothing before cluster version 7.
func (c Client) RecordGuestDisks(ctx context.Context, client base.ClientID, guestID string, disks []base.GuestDisk) error {
	return c.callForStatus(ctx, procedureRecordGuestDisks, &GuestDisksArguments{uint64(client), []byte(guestID), EncodeGuestDisks(disks)})
}

// UseRestorePermission fails with ERR_NO_HANDOFF unless the operator allows a restore on file, or owner has used that permission.
func (c Client) UseRestorePermission(ctx context.Context, client base.ClientID, file base.FileID, owner []byte) error {
	return c.callForStatus(ctx, procedureUseRestorePermission, &AttachArguments{uint64(client), uint64(file), owner})
}
