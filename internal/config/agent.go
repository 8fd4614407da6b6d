package config

import "slices"

// Agent is the configuration of the NBD agent on a hypervisor host.
type Agent struct {
	Node
	// Servers lists the NFS addresses of the metadata servers.
	Servers []string `toml:"servers"`
	// NBDSocket is the Unix socket on which every image is exported.
	NBDSocket string `toml:"nbd_socket"`
	// NBDSocketAccess says who besides root may connect to NBDSocket.
	NBDSocketAccess SocketAccess `toml:"nbd_socket_access,omitempty"`
}

// SocketAccess is a value of nbd_socket_access.
type SocketAccess string

// The values of nbd_socket_access.
const (
	// SocketAccessDefault is SocketAccessGroup on a host that has run release 0.2.0 or earlier, and otherwise SocketAccessUser.
	SocketAccessDefault SocketAccess = ""
	// SocketAccessUser admits the agent's user.
	SocketAccessUser SocketAccess = "user"
	// SocketAccessGroup also admits the agent's group.
	SocketAccessGroup SocketAccess = "group"
)

// NewAgent returns the default agent configuration.
func NewAgent() Agent { return Agent{} }

// Validate implements File.
func (a *Agent) Validate(v *Validator) {
	a.Node.Validate(v)
	v.CheckAddresses("servers", a.Servers)
	v.ResolveSocketPath("nbd_socket", &a.NBDSocket)
	v.Require(slices.Contains([]SocketAccess{SocketAccessDefault, SocketAccessUser, SocketAccessGroup}, a.NBDSocketAccess),
		`nbd_socket_access = %q is invalid; use "user" or "group"`, a.NBDSocketAccess)
}
