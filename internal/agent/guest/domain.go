package guest

// Domain is what libvirt's hook has reported about one domain on this host.
type Domain struct {
	// Announcement describes the next start.
	Announcement StartKind `json:"announcement,omitempty"`
	// Start describes the QEMU that libvirt is starting. It is zero at any other time.
	Start       Start       `json:"start,omitzero"`
	ManagedSave ManagedSave `json:"managed_save,omitzero"`
}

// Start is one start of a domain.
type Start struct {
	Kind StartKind `json:"kind"`
	// SaveDigest identifies the save that a StartRestore loads. It is empty if that is unknown.
	SaveDigest string `json:"save_digest,omitempty"`
}

// ManagedSave is the save with which a guest has ended, and the views that it then had.
type ManagedSave struct {
	Digest string `json:"digest"`
	Disks  []Disk `json:"disks"`
}

// BeginStart precedes the launch of QEMU. A start without an announcement is a boot. loadedDigest identifies the save that
// libvirt has open, if any. It overrides the announcement, which libvirt makes without a lock, perhaps for a concurrent migration.
func (d Domain) BeginStart(loadedDigest string) Domain {
	d.Start, d.Announcement = Start{max(d.Announcement, StartBoot), loadedDigest}, StartUnreported
	if loadedDigest != "" {
		d.Start.Kind = StartRestore
	}
	return d
}

// EndStart follows the launch of QEMU, its failure, or a reboot of the host.
func (d Domain) EndStart() Domain { return Domain{ManagedSave: d.ManagedSave} }

// NewSavedDomain follows the end of a guest whose memory libvirt has written to the managed save with the given digest.
func NewSavedDomain(ended Guest, digest string) Domain {
	return Domain{ManagedSave: ManagedSave{digest, ended.Disks}}
}

// Release follows every end of the domain's QEMU. digest identifies the domain's managed save, which libvirt keeps across other runs.
func (d Domain) Release(digest string) Domain {
	if digest == "" {
		return Domain{}
	}
	return d.EndStart()
}
