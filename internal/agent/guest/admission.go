package guest

import (
	"fmt"
	"slices"

	"github.com/fencefs/fencefs/internal/base"
)

// Request is the open of one disk.
type Request struct {
	Name string
	// IsReadOnly and IsDeclared mean that the export has the role "readonly", and the role "incoming".
	IsReadOnly, IsDeclared bool
	// IsVhostUser is the protocol. HasVhostDevice means that QEMU's command line has a vhost-user disk.
	IsVhostUser, HasVhostDevice bool
}

// Image is the evidence about the image of a Request. Its Identity is zero if the leader is too old to give any.
type Image struct {
	base.ImageEvidence
	History uint64
}

// Verdict is the ground on which a disk is opened.
type Verdict uint8

// The verdicts.
const (
	// OpenFresh is for memory without a view of the disk.
	OpenFresh Verdict = iota
	// OpenDeclared is for the role "incoming".
	OpenDeclared
	// OpenJoining is for a live migration. It is pending for a shared or read-only disk of a guest that is Undetermined.
	OpenJoining
	// OpenPermitted uses up the operator's permission.
	OpenPermitted
	// OpenManagedSave is for the recorded managed save.
	OpenManagedSave
	// OpenByRings leaves the decision to the first start of the rings.
	OpenByRings
	// OpenByIdentity leaves the decision to the guest's writable disks.
	OpenByIdentity
)

func newDisk(request Request, image Image) Disk {
	disk := Disk{GuestDisk: base.GuestDisk{Name: request.Name, IsWritable: !request.IsReadOnly && !image.IsShared, Identity: image.Identity}, History: image.History}
	disk.Generation, disk.Attachment, disk.Source = image.Generation, image.Attachment, image.Source
	return disk
}

// isCurrent reports whether image is as the guest that had view d has left it.
func (d Disk) isCurrent(image Image) bool {
	if d.isInDoubt() || d.Identity != image.Identity || d.History != image.History {
		return false
	}
	// The source of a migration may make its first write after the destination's open.
	isSourceWrite := d.Source != 0 && image.Generation.Writer == d.Source && image.Generation.Number <= d.Generation.Number+1
	return !d.IsWritable || d.Attachment != 0 && (image.Generation == d.Generation || image.Generation.Writer == d.Attachment || isSourceWrite)
}

// Decide returns the ground on which g may open a disk, or the reason why it may not.
func (g Guest) Decide(request Request, image Image) (Verdict, error) {
	disk := newDisk(request, image).GuestDisk
	_, isReopened := findDisk(g.Disks, disk)
	recordedIndex := slices.IndexFunc(image.GuestDisks, disk.IsSameDisk)
	isRecorded := recordedIndex >= 0 && image.GuestDisks[recordedIndex] == disk
	isReplaced := recordedIndex >= 0 && !isRecorded
	saved, _ := findDisk(g.SavedDisks, disk)
	mayMigrate := g.Phase == Undetermined || g.Phase == Migrating

	switch {
	case request.IsDeclared:
		return OpenDeclared, nil
	case !g.IsLoading(), !disk.IsWritable && isReopened: // The latter is a change of media.
		return OpenFresh, nil
	case g.Phase == Announced, g.Phase == Migrating && !disk.IsWritable:
		return OpenJoining, nil
	case disk.IsWritable && mayMigrate && image.HasLiveMember && g.ID == "":
		return 0, fmt.Errorf("image %q is in use; give both QEMUs of a migration the same -uuid, or use the export name %q", disk.Name, disk.Name+"//incoming")
	case disk.IsWritable && mayMigrate && image.HasLiveMember:
		return OpenJoining, nil
	case disk.IsWritable && mayMigrate && !image.HasHadGuest && !isReplaced && (!request.IsVhostUser || !request.HasVhostDevice):
		return OpenFresh, nil // The target of a storage migration, or a hot-plugged disk.
	case image.IsRestoreAllowed:
		return OpenPermitted, nil
	case disk.IsWritable && image.HasLiveMember && disk.Identity.File != 0 && (!request.IsVhostUser || g.Start != StartUnreported):
		return 0, newRefusal(disk, image, "is in use")
	case saved.isCurrent(image):
		return OpenManagedSave, nil
	case isReplaced, !disk.IsWritable && g.SavedDisks != nil: // A later run may have recorded another file without a write.
		return 0, newRefusal(disk, image, "has been replaced or shrunk, or its data restored, since this guest had it")
	case !saved.isInDoubt() && disk.Identity.File != 0: // The rings would refuse it only after libvirt has deleted the save.
		return 0, newRefusal(disk, image, "has been written, replaced or shrunk since this guest's memory was saved")
	case !disk.IsWritable && isRecorded && slices.ContainsFunc(image.GuestDisks, isWritable):
		return OpenByIdentity, nil
	case !disk.IsWritable && mayMigrate && (image.IsOpen || g.ID != "" && !isRecorded && request.IsReadOnly):
		return OpenJoining, nil
	case disk.IsWritable && request.IsVhostUser && (isRecorded || len(image.GuestDisks) == 0) && (image.HasLiveMember || isIdentifying(image.Fingerprint)):
		return OpenByRings, nil
	case mayMigrate:
		return 0, newRefusal(disk, image, "has no live source of a migration, so this QEMU may load outdated memory")
	}
	return 0, newRefusal(disk, image, "may have changed since this guest's memory was saved")
}

func isWritable(disk base.GuestDisk) bool { return disk.IsWritable }

// newRefusal names the guest's other writable disks too, because a start that one of them refuses uses up the permissions of those before it.
func newRefusal(disk base.GuestDisk, image Image, cause string) error {
	command, exportName := fmt.Sprintf("'fencefs image allow-restore %s'", disk.Name), disk.Name+"//incoming"
	for _, other := range image.GuestDisks {
		if other.IsWritable && other.Name != disk.Name {
			command += fmt.Sprintf(", also for %q", other.Name)
		}
	}
	if !disk.IsWritable && !image.IsShared {
		exportName = disk.Name + "//readonlyincoming"
	}
	return fmt.Errorf("image %q %s; boot the guest afresh or, if its memory matches the disks, run %s; "+
		"a live or storage migration can use the export name %q", disk.Name, cause, command, exportName)
}

// Admit follows the open of a disk on the ground of verdict. It decides again, because the image may have changed before that open.
// image has been read since, and its HasLiveMember means that the open has met one. After an error the caller closes the disk.
func (g Guest) Admit(request Request, verdict Verdict, image Image) (Guest, Access, error) {
	disk := newDisk(request, image)
	confirmed, err := g.Decide(request, image)
	if err == nil && confirmed == OpenByRings && (verdict == OpenFresh || verdict == OpenPermitted) { // Those opens require no handoff.
		err = newRefusal(disk.GuestDisk, image, "has changed during its open")
	}
	if err != nil {
		return g, Refused, err
	}
	access := Inherited
	isJoined := disk.IsWritable && image.HasLiveMember && (confirmed == OpenJoining || confirmed == OpenDeclared)
	isSaved := disk.IsWritable && (confirmed == OpenPermitted || confirmed == OpenManagedSave || confirmed == OpenByRings)
	switch {
	case confirmed == OpenByRings, confirmed == OpenJoining && disk.IsWritable && request.IsVhostUser && !isJoined:
		access = Unverified
	case !request.IsVhostUser, confirmed == OpenFresh && g.Phase == Running:
		access = Verified
	}
	switch {
	case isSaved:
		if index := slices.IndexFunc(g.Disks, func(other Disk) bool { return !other.IsWritable && !other.IsVerified }); index >= 0 {
			return g, Refused, newRefusal(g.Disks[index].GuestDisk, Image{}, "is not recorded as a disk of this guest")
		}
		g = g.enterPhase(Restoring)
	case isJoined && g.Phase == Undetermined:
		g = g.enterPhase(Migrating)
	}
	disk.IsVerified = access.isVerified() && (confirmed != OpenJoining || g.Phase != Undetermined)
	if earlier, found := findDisk(g.Disks, disk.GuestDisk); found && !disk.IsWritable && earlier.Identity == disk.Identity {
		disk.IsVerified = earlier.IsVerified
	}
	return g.storeDisk(disk), access, nil
}
