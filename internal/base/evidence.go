package base

// MaxGuestDiskCount bounds the disks that the servers record for one guest.
const MaxGuestDiskCount = 256

// Generation identifies the content of an image. It changes at the first write of each
// attachment, and at each rollback, shrink and restore. Compare it only within one DiskIdentity.
type Generation struct {
	Number uint64 `json:"number"`
	// Writer is the attachment that has started the generation, or 0 for the operator.
	Writer AttachmentID `json:"writer"`
}

// DiskIdentity is what a guest's memory depends on even if others may write the disk.
type DiskIdentity struct {
	File FileID `json:"file"`
	// ResetStamp changes at each rollback, shrink and restore of File.
	ResetStamp uint64 `json:"reset_stamp"`
}

// GuestDisk is one disk of a guest.
type GuestDisk struct {
	Name string `json:"name"`
	// IsWritable means that the guest is the disk's only writer. It is false for a shared disk.
	IsWritable bool         `json:"is_writable"`
	Identity   DiskIdentity `json:"identity"`
}

// IsSameDisk reports whether d and other are one disk of a guest, whatever file their name denotes.
func (d GuestDisk) IsSameDisk(other GuestDisk) bool {
	return d.Name == other.Name && d.IsWritable == other.IsWritable
}

// IsReplacedBy reports whether the name of d denotes other data in other, in whatever role.
func (d GuestDisk) IsReplacedBy(other GuestDisk) bool {
	return d.Name == other.Name && d.Identity != other.Identity
}

// FormatGuestOwner returns the owner about which the leader asks a host to learn whether a guest runs there with a shared file.
func FormatGuestOwner(guestID string) string { return "guest " + guestID }

// ImageEvidence is what the servers know about an image, for one owner and one guest (safety rule 8).
type ImageEvidence struct {
	Identity   DiskIdentity
	Generation Generation
	IsShared   bool
	// IsOpen means that another owner has the image open.
	IsOpen      bool
	HasHadGuest bool
	// Attachment is that of the owner, or 0 unless it holds the image or may take it.
	Attachment AttachmentID
	// Source is the newest other member, or 0.
	Source AttachmentID
	// HasLiveMember means that the members were asked, and one is live. For a shared file it means that a live process of the guest has it open.
	HasLiveMember bool
	// Fingerprint is that of the guest's rings, if it was the last holder and has ended in order. Otherwise it is 0.
	Fingerprint uint64
	// IsRestoreAllowed means that 'image allow-restore' is in force.
	IsRestoreAllowed bool
	// GuestDisks are the recorded disks of the guest.
	GuestDisks []GuestDisk
}
