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
	// OpenJoining is for a live migration.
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

// The causes of a refusal.
const (
	causeInUse      = "is in use"
	causeReplaced   = "has been replaced or shrunk, or its data restored, since this guest had it"
	causeWritten    = "has been written, replaced or shrunk since this guest's memory was saved"
	causeNoSource   = "has no live source of a migration, so this QEMU may load outdated memory"
	causeNoEvidence = "may have changed since this guest's memory was saved"
)

// Decide returns the ground on which g may open a disk, or the reason why it may not.
func (g Guest) Decide(request Request, image Image) (Verdict, error) {
	disk := newDisk(request, image).GuestDisk
	switch {
	case request.IsDeclared && request.IsVhostUser && g.Phase == Undetermined && disk.IsWritable && !image.HasHadGuest && !image.HasLiveMember:
		return OpenFresh, nil // No guest could have left a handoff, so it admits only new rings.
	case request.IsDeclared:
		return OpenDeclared, nil
	case !g.IsLoading():
		return OpenFresh, nil
	case !disk.IsWritable:
		return g.decideUnattached(request, disk, image)
	case g.Phase == Announced:
		return OpenJoining, nil
	}
	return g.decideWritable(request, disk, image)
}

func (g Guest) decideWritable(request Request, disk base.GuestDisk, image Image) (Verdict, error) {
	saved, _ := findDisk(g.SavedDisks, disk)
	mayMigrate, hasEvidence := g.Phase != Restoring, disk.Identity.File != 0
	isReplaced := slices.ContainsFunc(image.GuestDisks, disk.IsReplacedBy)
	isUnused := !image.HasHadGuest && !isReplaced
	isOfLastRun := slices.Contains(image.GuestDisks, disk) || len(image.GuestDisks) == 0
	switch {
	case mayMigrate && image.HasLiveMember && g.ID == "":
		return 0, fmt.Errorf("image %q is in use; give both QEMUs of a migration the same -uuid, or use the export name %q", disk.Name, disk.Name+"//incoming")
	case mayMigrate && image.HasLiveMember:
		return OpenJoining, nil
	case isUnused && g.Phase == Migrating && (!request.IsVhostUser || !request.HasVhostDevice):
		return OpenFresh, nil // Beside a disk that has a source: the target of a storage migration, or a hot-plugged disk.
	case image.IsRestoreAllowed:
		return OpenPermitted, nil
	case image.HasLiveMember && hasEvidence && (!request.IsVhostUser || g.Start != StartUnreported):
		return 0, newRefusal(disk, image, causeInUse)
	case saved.isCurrent(image):
		return OpenManagedSave, nil
	case isReplaced:
		return 0, newRefusal(disk, image, causeReplaced)
	case !saved.isInDoubt() && hasEvidence: // The rings would refuse it only after libvirt has deleted the save.
		return 0, newRefusal(disk, image, causeWritten)
	case request.IsVhostUser && isOfLastRun && (image.HasLiveMember || isIdentifying(image.Fingerprint)):
		return OpenByRings, nil
	case mayMigrate:
		return 0, newRefusal(disk, image, causeNoSource)
	}
	return 0, newRefusal(disk, image, causeNoEvidence)
}

// decideUnattached is for a shared or read-only disk. No write ends its permission, so a restore uses that up even if it has evidence.
func (g Guest) decideUnattached(request Request, disk base.GuestDisk, image Image) (Verdict, error) {
	saved, isSaved := findDisk(g.SavedDisks, disk)
	if !isSaved && request.IsReadOnly { // An external snapshot has made it a backing image, which must be as the guest has left it.
		saved, _ = findDisk(g.SavedDisks, base.GuestDisk{Name: disk.Name, IsWritable: true})
	}
	_, isReopened := findDisk(g.Disks, disk)
	isRecorded := slices.Contains(image.GuestDisks, disk)
	// A later run without a write may have recorded another file than a managed save has.
	isReplaced := g.SavedDisks != nil || slices.ContainsFunc(image.GuestDisks, disk.IsReplacedBy)
	// The source of a shared disk is a live process with the guest's ID.
	isJoining := g.Phase == Announced || g.Phase == Migrating || g.Phase == Undetermined && image.HasLiveMember
	switch {
	case isReopened: // A change of media.
		return OpenFresh, nil
	case isJoining && !isReplaced:
		return OpenJoining, nil
	case image.IsRestoreAllowed:
		return OpenPermitted, nil
	case saved.isCurrent(image):
		return OpenManagedSave, nil
	case isRecorded && !isReplaced && slices.ContainsFunc(image.GuestDisks, func(other base.GuestDisk) bool { return other.IsWritable }):
		return OpenByIdentity, nil
	case isReplaced:
		return 0, newRefusal(disk, image, causeReplaced)
	case g.Phase == Restoring:
		return 0, newRefusal(disk, image, causeNoEvidence)
	case request.IsReadOnly && (image.IsOpen || g.ID != "" && !isRecorded): // The latter may be hot-plugged.
		return OpenJoining, nil
	}
	return 0, newRefusal(disk, image, causeNoSource)
}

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
		"a migration or a hot plug can use the export name %q, or the socket of 'fencefs agent attach --incoming'", disk.Name, cause, command, exportName)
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
	switch index := slices.IndexFunc(g.Disks, func(other Disk) bool { return other.View == ViewPending }); {
	case isSaved && index >= 0:
		return g, Refused, newRefusal(g.Disks[index].GuestDisk, Image{}, causeNoEvidence)
	case isSaved:
		g = g.enterPhase(Restoring)
	case isJoined && g.Phase == Undetermined:
		g = g.enterPhase(Migrating)
	}
	disk.View = access.getView()
	if earlier, found := findDisk(g.Disks, disk.GuestDisk); found && !disk.IsWritable && earlier.Identity == disk.Identity {
		disk.View = earlier.View
	} else if g.Phase == Undetermined && (confirmed == OpenJoining || confirmed == OpenFresh) {
		disk.View = ViewPending
	} else if confirmed == OpenByIdentity && !request.IsReadOnly && !slices.ContainsFunc(g.Disks, Disk.isWritableAndCurrent) {
		disk.View = ViewDependent
	}
	if g.IsLoading() && disk.isWritableAndCurrent() {
		g = g.settleViews(ViewDependent)
	}
	return g.storeDisk(disk), access, nil
}
