package config

// Unit is the configuration of one process of a storage unit.
type Unit struct {
	Node
	// UnitName names the logical unit. The two replicas of a mirrored unit share it.
	UnitName string `toml:"unit"`
	// TargetName is the iSCSI target name, also shared by both replicas.
	TargetName string `toml:"target_name"`
	// Size is the capacity of the logical unit.
	Size Size `toml:"size"`

	ISCSIAddress   string `toml:"iscsi_address"`
	ControlAddress string `toml:"control_address"`
	MirrorAddress  string `toml:"mirror_address"`

	// Standalone makes the unit a plain SPC-4 disk outside any cluster, with no
	// credentials, runtime directory, control address or mirror address.
	Standalone bool `toml:"-"`
}

// NewUnit returns the default unit configuration.
func NewUnit() Unit { return Unit{} }

// Validate implements File.
func (u *Unit) Validate(v *Validator) {
	if !u.Standalone {
		u.Node.Validate(v)
		v.CheckName("unit", u.UnitName)
		v.CheckAddress("control_address", u.ControlAddress)
		v.CheckAddress("mirror_address", u.MirrorAddress)
	}
	v.CheckAddress("iscsi_address", u.ISCSIAddress)
	v.Require(u.TargetName != "", "target_name is missing; set it to an iSCSI qualified name")
	v.CheckUnitSize("size", u.Size)
}
