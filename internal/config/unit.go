package config

import "time"

// Unit is the configuration of one process of a storage unit.
type Unit struct {
	Node
	// UnitName names the logical unit. The two replicas of a mirrored unit share it. A free slot has
	// no UnitName, TargetName and Size. An assignment or an erasure by the leader overrides all three.
	UnitName string `toml:"unit,omitempty"`
	// TargetName is the iSCSI target name, also shared by both replicas.
	TargetName string `toml:"target_name,omitempty"`
	// Size is the capacity of the logical unit.
	Size Size `toml:"size,omitempty"`
	// DiskDirectory is the mount point of the file system of DataDirectory. If it is set, the
	// process stores nothing while that directory lacks the marker file that the leader has had created.
	DiskDirectory string `toml:"disk_directory,omitempty"`

	ISCSIAddress   string `toml:"iscsi_address"`
	ControlAddress string `toml:"control_address"`
	MirrorAddress  string `toml:"mirror_address"`

	// StoreEngine is the engine of a new store. Empty selects "in-place" on tmpfs and "ring" elsewhere.
	StoreEngine string `toml:"store_engine,omitempty"`
	// StoreSpareRatio bounds the obsolete data of the log engine, or the log of the ring, per byte of live data. 0 selects the default.
	StoreSpareRatio float64 `toml:"store_spare_ratio,omitempty"`
	// StoreSpaceLimit makes the store size its log as if its file system had only that size. 0 selects the real size.
	StoreSpaceLimit Size `toml:"store_space_limit,omitempty"`
	// LayerCacheSize bounds the cached maps of snapshots and clones. 0 selects the default.
	LayerCacheSize Size `toml:"layer_cache_size,omitempty"`
	// MirrorCleartext, set on both replicas, uses TLS only to authenticate the mirror
	// stream. That saves some of the units' CPU time.
	// It is off because the stream is then as open to reading and tampering as
	// iSCSI is; turn it on for a private link. See journal/decisions/mirroring.md.
	MirrorCleartext bool `toml:"mirror_cleartext,omitempty"`
	// SwitchoverTimeout is how long a replica of a synchronized pair works on after SIGTERM, until the leader has left it out. 0 selects the default.
	SwitchoverTimeout Duration `toml:"switchover_timeout,omitempty"`
	// ResyncRate is the data per second that a resynchronization of the mirror copies or compares.
	ResyncRate Size `toml:"resync_rate"`
	// ScrubInterval is the time between two verifications of all stored data.
	ScrubInterval Duration `toml:"scrub_interval"`
	// ScrubRate is the data per second that a scrub reads.
	ScrubRate Size `toml:"scrub_rate"`
	// FaultResidueSize simulates a used disk if FaultInjection is set: a new
	// unit starts with recognizable data in every MiB below this offset.
	FaultResidueSize Size `toml:"fault_residue_size,omitempty"`

	// Standalone makes the unit a plain SPC-4 disk outside any cluster, with no
	// credentials, runtime directory, control address or mirror address.
	Standalone bool `toml:"-"`
}

// NewUnit returns the default unit configuration.
func NewUnit() Unit {
	return Unit{ResyncRate: 512 * MiB, ScrubInterval: Duration{24 * time.Hour}, ScrubRate: 32 * MiB}
}

// Validate implements File.
func (u *Unit) Validate(v *Validator) {
	if !u.Standalone {
		u.Node.Validate(v)
		v.CheckAddress("control_address", u.ControlAddress)
		v.CheckAddress("mirror_address", u.MirrorAddress)
	}
	v.CheckAddress("iscsi_address", u.ISCSIAddress)
	v.Require(u.ResyncRate >= MiB, "resync_rate = %q is too low; use at least 1MiB", u.ResyncRate)
	v.Require(u.ScrubRate >= MiB, "scrub_rate = %q is too low; use at least 1MiB", u.ScrubRate)
	v.Require(u.SwitchoverTimeout.Duration >= 0, "switchover_timeout must not be negative")
	v.Require(u.ScrubInterval.Duration > 0, "scrub_interval must be positive")
	if u.DiskDirectory != "" {
		v.ResolvePath("disk_directory", &u.DiskDirectory)
	}
	if !u.Standalone && u.UnitName == "" && u.TargetName == "" && u.Size == 0 {
		return // A free slot.
	}
	if !u.Standalone {
		v.CheckName("unit", u.UnitName)
	}
	v.Require(u.TargetName != "", "target_name is missing; set it to an iSCSI qualified name")
	v.CheckUnitSize("size", u.Size)
}
