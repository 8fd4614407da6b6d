package config

import "log/slog"

// Node holds the keys that every daemon's configuration has.
type Node struct {
	// Name is the node's name, which its certificate must carry.
	Name string `toml:"name"`
	// DataDirectory holds the node's durable state.
	DataDirectory string `toml:"data_directory"`
	// RuntimeDirectory holds state that must survive a process restart but not a reboot.
	RuntimeDirectory string `toml:"runtime_directory"`
	// CredentialsFile holds the node's private key, its certificate and the trusted authorities.
	CredentialsFile string `toml:"credentials_file"`
	// MetricsAddress serves metrics and health over plain HTTP. Empty disables them.
	MetricsAddress string `toml:"metrics_address"`
	// LogLevel is debug, info, warn or error.
	LogLevel slog.Level `toml:"log_level"`
	// LogJSON selects JSON log records instead of key=value records.
	LogJSON bool `toml:"log_json,omitempty"`
	// FaultInjection exposes unauthenticated fault controls and profiles at
	// MetricsAddress. They can destroy data, so only tests and benchmarks set it.
	FaultInjection bool `toml:"fault_injection,omitempty"`
}

// Validate implements File.
func (n *Node) Validate(v *Validator) {
	v.CheckName("name", n.Name)
	v.ResolvePath("data_directory", &n.DataDirectory)
	v.ResolvePath("runtime_directory", &n.RuntimeDirectory)
	v.ResolvePath("credentials_file", &n.CredentialsFile)
	v.Require(n.DataDirectory != n.RuntimeDirectory,
		"runtime_directory equals data_directory; put it on a memory file system such as /run")
	if n.MetricsAddress != "" {
		v.CheckAddress("metrics_address", n.MetricsAddress)
	}
}
