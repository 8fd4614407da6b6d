// Package guest decides whether a QEMU process may use a disk, over NBD or vhost-user (safety rule 8). It has no I/O and no clock.
//
// Memory that comes from another process has a view of each disk. A live migration keeps that view current,
// because its source is a member of the image. Saved memory is admitted only on exact evidence:
//
//	Disk                 Evidence
//	any                  the operator's permission, or the role "incoming"
//	any                  libvirt loads the managed save that was recorded at the guest's end, and the disk is unchanged
//	writable vhost-user  its rings have the fingerprint of the last stop, which any later take has erased
//	shared or read-only  it is the recorded file, and the guest has a writable disk, which must pass by itself
//
// The caller opens a disk in three steps: Decide, the open that the Verdict prescribes, and Admit.
// Each vhost-user disk then passes each start of its rings to Access.CheckRings. docs/ownership.md has the rule for users.
package guest

import (
	"slices"

	"github.com/fencefs/fencefs/internal/base"
)

// Phase tells where the memory of a QEMU comes from. Phases are stored: never renumber them.
//
//	Undetermined ─┬─> Migrating ──> Restoring      a disk has a source; a disk has had a guest, but has no source
//	              └───────────────> Restoring
//	any of these, or Announced ──> Loaded ──> Running
type Phase uint8

// The phases.
const (
	// Running has booted, has written a disk, or has started the rings of a writable one.
	Running Phase = iota
	// Loaded has opened every disk that its memory has a view of. A further disk is hot-plugged.
	Loaded
	// Announced is the destination of a migration, as libvirt's hook has reported.
	Announced
	// Undetermined waits on a channel that may carry a migration or saved memory.
	Undetermined
	// Migrating has joined a live source.
	Migrating
	// Restoring loads saved memory.
	Restoring
)

// Channel is the kind of a QEMU's -incoming.
type Channel uint8

// The channels.
const (
	ChannelNone   Channel = iota
	ChannelLive           // A socket, or defer.
	ChannelStream         // file:, exec: or fd:.
)

// StartKind is what libvirt's hook has reported about the start of a QEMU. Kinds are stored: never renumber them.
type StartKind uint8

// The kinds of start.
const (
	StartUnreported StartKind = iota
	StartBoot
	StartMigration
	StartRestore
)

// Guest is the state of one QEMU process. The zero value is one that has booted.
// Its methods return a new state, and share no slice that they modify.
type Guest struct {
	// ID is the value of -uuid, or empty.
	ID    string    `json:"id,omitempty"`
	Phase Phase     `json:"phase,omitempty"`
	Start StartKind `json:"start,omitempty"`
	// SavedDisks are those of the managed save that libvirt loads, or nil.
	SavedDisks []Disk `json:"saved_disks,omitempty"`
	Disks      []Disk `json:"disks,omitempty"`
}

// View tells whether a guest's memory matched a disk at its open. Views are stored: never renumber them.
type View uint8

// The views.
const (
	ViewUnverified View = iota // Its rings have not passed, or the guest is refused.
	ViewPending                // It is current unless the guest, which is Undetermined, turns out to be Restoring.
	ViewCurrent
	ViewDependent // A shared disk serves only reads until a writable disk of the same memory has passed.
)

// Disk is the view that a guest's memory has of one disk.
type Disk struct {
	base.GuestDisk
	View View `json:"view"`
	// History is the cluster's, because a restore may issue the other values again.
	History uint64 `json:"history"`
	// Generation is that at the open of Attachment, which has joined Source unless that is 0.
	Generation base.Generation   `json:"generation"`
	Attachment base.AttachmentID `json:"attachment,omitempty"`
	Source     base.AttachmentID `json:"source,omitempty"`
}

func (d Disk) isInDoubt() bool { return d.View != ViewCurrent || d.Identity.File == 0 }

func (d Disk) isWritableAndCurrent() bool { return d.IsWritable && d.View == ViewCurrent }

// GetView returns the view of the shared or read-only disk with the given name.
func (g Guest) GetView(name string) View {
	disk, _ := findDisk(g.Disks, base.GuestDisk{Name: name})
	return disk.View
}

// GetMigrationSource returns the attachment that the writable disk with the given name has joined in a migration of libvirt.
// It is 0 once the guest is known to have run here.
func (g Guest) GetMigrationSource(name string) base.AttachmentID {
	if g.Start != StartMigration || g.Phase == Running {
		return 0
	}
	disk, _ := findDisk(g.Disks, base.GuestDisk{Name: name, IsWritable: true})
	return disk.Source
}

// New returns the state of a QEMU that has opened no disk.
func New(id string, channel Channel, domain Domain) Guest {
	g := Guest{ID: id, Phase: Restoring, Start: domain.Start.Kind}
	switch {
	case channel == ChannelNone:
		g.Phase = Running
	case g.Start == StartRestore && domain.Start.SaveDigest != "" && domain.Start.SaveDigest == domain.ManagedSave.Digest:
		g.SavedDisks = domain.ManagedSave.Disks
	case channel == ChannelLive && g.Start == StartMigration:
		g.Phase = Announced
	case channel == ChannelLive && g.Start == StartUnreported:
		g.Phase = Undetermined
	}
	return g
}

// IsLoading reports whether the memory of g may have a view of the next disk that it opens.
func (g Guest) IsLoading() bool { return g.Phase != Running && g.Phase != Loaded }

// FinishLoading follows libvirt's report that QEMU has started, or the end of the source of a guest that is Migrating.
func (g Guest) FinishLoading() Guest {
	if g.IsLoading() {
		g = g.enterPhase(Loaded)
	}
	return g
}

// RecordRun precedes the guest's first write, and the first start of the rings of a writable disk.
func (g Guest) RecordRun() Guest { return g.enterPhase(Running) }

// enterPhase settles the pending views. A guest that has one cannot enter Restoring.
func (g Guest) enterPhase(phase Phase) Guest {
	g.Phase = phase
	return g.settleViews(ViewPending)
}

func (g Guest) settleViews(view View) Guest {
	g.Disks = slices.Clone(g.Disks)
	for index, disk := range g.Disks {
		if disk.View == view {
			g.Disks[index].View = ViewCurrent
		}
	}
	return g
}

// RecordAccess follows each change of the Access of the writable disk with the given name.
func (g Guest) RecordAccess(name string, access Access) Guest {
	if disk, found := findDisk(g.Disks, base.GuestDisk{Name: name, IsWritable: true}); found {
		if disk.View == ViewUnverified && access == Verified {
			g = g.settleViews(ViewDependent)
		}
		disk.View = access.getView()
		g = g.storeDisk(disk)
	}
	return g
}

// Resume adds a disk that an earlier agent has admitted, unless its view is recorded.
func (g Guest) Resume(request Request, image Image, access Access) Guest {
	disk := newDisk(request, image)
	if disk.View = access.getView(); g.Phase == Undetermined {
		disk.View = min(disk.View, ViewPending)
	}
	if recorded, _ := findDisk(g.Disks, disk.GuestDisk); recorded.Identity.File == 0 {
		g = g.storeDisk(disk)
	}
	return g
}

func (g Guest) storeDisk(disk Disk) Guest {
	isSuperseded := func(other Disk) bool { return other.IsSameDisk(disk.GuestDisk) || other.IsReplacedBy(disk.GuestDisk) }
	g.Disks = append(slices.DeleteFunc(slices.Clone(g.Disks), isSuperseded), disk)
	return g
}

func findDisk(disks []Disk, expected base.GuestDisk) (Disk, bool) {
	index := slices.IndexFunc(disks, func(disk Disk) bool { return disk.IsSameDisk(expected) })
	if index < 0 {
		return Disk{}, false
	}
	return disks[index], true
}

// ListRecordedDisks returns the disks that the servers should record for g. It is empty while g may
// load saved memory, because a record would then be the evidence for the next attempt of the same memory.
func (g Guest) ListRecordedDisks() (disks []base.GuestDisk) {
	if g.ID == "" || g.Phase == Undetermined || g.Phase == Restoring || slices.ContainsFunc(g.Disks, Disk.isInDoubt) {
		return nil
	}
	for _, disk := range g.Disks[:min(len(g.Disks), base.MaxGuestDiskCount)] {
		disks = append(disks, disk.GuestDisk)
	}
	return disks
}
