package config

// Admin is the configuration with which administration commands find a cluster.
type Admin struct {
	// CredentialsFile holds a certificate with the admin role.
	CredentialsFile string `toml:"credentials_file"`
	// AdminAddresses lists the admin API addresses of the servers.
	AdminAddresses []string `toml:"admin_addresses"`
	// NFSAddresses lists their NFS addresses, for image import and export.
	NFSAddresses []string `toml:"nfs_addresses"`
	// MetricsTargets lists the metrics address of every node, for 'fencefs top'.
	MetricsTargets []string `toml:"metrics_targets,multiline"`
}

// Validate implements File.
func (a *Admin) Validate(v *Validator) {
	v.ResolvePath("credentials_file", &a.CredentialsFile)
	v.CheckAddresses("admin_addresses", a.AdminAddresses)
	v.CheckAddresses("nfs_addresses", a.NFSAddresses)
}
