package config

// Agent is the configuration of the NBD agent on a hypervisor host.
type Agent struct {
	Node
	// Servers lists the NFS addresses of the metadata servers.
	Servers []string `toml:"servers"`
	// NBDSocket is the Unix socket on which every image is exported.
	NBDSocket string `toml:"nbd_socket"`
	// NBDSocketAccess can only be "user", which is the default: root and the agent's user may connect to NBDSocket.
	NBDSocketAccess string `toml:"nbd_socket_access,omitempty"`
}

// NewAgent returns the default agent configuration.
func NewAgent() Agent { return Agent{} }

// Validate implements File.
func (a *Agent) Validate(v *Validator) {
	a.Node.Validate(v)
	v.CheckAddresses("servers", a.Servers)
	v.ResolveSocketPath("nbd_socket", &a.NBDSocket)
	v.Require(a.NBDSocketAccess == "" || a.NBDSocketAccess == "user",
		"nbd_socket_access = %q is not supported; give each guest its own socket with 'fencefs agent attach', and remove the setting", a.NBDSocketAccess)
}
