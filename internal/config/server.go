package config

import (
	"net/netip"
	"slices"
	"strings"
	"time"

	"github.com/fencefs/fencefs/internal/nfs/companion"
)

const minRecallTimeout = 2 * companion.HeartbeatInterval

// Server is the configuration of a metadata server.
type Server struct {
	Node
	// NFSAddress, RaftAddress and AdminAddress are listen addresses. Other
	// nodes dial the addresses in Peers.
	NFSAddress   string `toml:"nfs_address"`
	RaftAddress  string `toml:"raft_address"`
	AdminAddress string `toml:"admin_address"`
	// SecretFile holds the secret from which the servers derive CHAP secrets.
	SecretFile string `toml:"secret_file"`

	// LeaseTime is the NFS lease.
	LeaseTime Duration `toml:"lease_time"`
	// RecallTimeout is how long a host may be silent while a recall waits for it.
	RecallTimeout Duration `toml:"recall_timeout"`
	// IdleFenceTimeout is how long a host may be silent while nothing waits for it.
	IdleFenceTimeout Duration `toml:"idle_fence_timeout"`

	// Peers lists every server, this one included. It and the fields below
	// seed a new cluster; afterwards the replicated state is authoritative,
	// except for the new address of a node that answers there.
	Peers      []Peer        `toml:"peer"`
	Units      []LogicalUnit `toml:"unit,omitempty"`
	StockHosts []StockHost   `toml:"stock_host,omitempty"`
	Machines   []Machine     `toml:"machine,omitempty"`
	Healing    Healing       `toml:"healing,omitempty"`
}

// Peer holds the addresses at which other nodes reach a server.
type Peer struct {
	Name         string `toml:"name" json:"name"`
	NFSAddress   string `toml:"nfs_address" json:"nfs_address"`
	RaftAddress  string `toml:"raft_address" json:"raft_address"`
	AdminAddress string `toml:"admin_address" json:"admin_address"`
}

// LogicalUnit describes a unit to the servers. The first replica starts as the primary.
type LogicalUnit struct {
	Name       string        `toml:"name" json:"name"`
	TargetName string        `toml:"target_name" json:"target_name"`
	Replicas   []UnitReplica `toml:"replica" json:"replicas"`
}

// UnitReplica holds the addresses at which other nodes reach one process of a unit.
type UnitReplica struct {
	Name           string `toml:"name" json:"name"`
	ISCSIAddress   string `toml:"iscsi_address" json:"iscsi_address"`
	ControlAddress string `toml:"control_address" json:"control_address"`
	MirrorAddress  string `toml:"mirror_address" json:"mirror_address"`
}

// StockHost is an NFS client without a certificate, identified by its source address.
type StockHost struct {
	Name     string         `toml:"name" json:"name"`
	Networks []netip.Prefix `toml:"networks" json:"networks"`
	// InitiatorName is its iSCSI name. Without one, its I/O goes through the server.
	InitiatorName string `toml:"initiator_name,omitempty" json:"initiator_name,omitempty"`
}

// NewServer returns the default server configuration.
func NewServer() Server {
	return Server{
		LeaseTime:        Duration{10 * time.Second},
		RecallTimeout:    Duration{2 * time.Second},
		IdleFenceTimeout: Duration{2 * time.Minute},
	}
}

// ListUnitProcesses returns the replicas of Units and the slots of Machines. Healing may have made any of them a replica of any unit.
func (s *Server) ListUnitProcesses() (processes []UnitReplica) {
	for _, unit := range s.Units {
		processes = append(processes, unit.Replicas...)
	}
	for _, machine := range s.Machines {
		for _, slot := range machine.Slots {
			if !slices.Contains(processes, slot.UnitReplica) {
				processes = append(processes, slot.UnitReplica)
			}
		}
	}
	return processes
}

// Validate implements File.
func (s *Server) Validate(v *Validator) {
	s.Node.Validate(v)
	v.CheckAddress("nfs_address", s.NFSAddress)
	v.CheckAddress("raft_address", s.RaftAddress)
	v.CheckAddress("admin_address", s.AdminAddress)
	v.ResolvePath("secret_file", &s.SecretFile)
	v.Require(s.RecallTimeout.Duration >= minRecallTimeout,
		"recall_timeout = %v would fence live hosts between two heartbeats; use at least %v", s.RecallTimeout, minRecallTimeout)
	v.Require(s.RecallTimeout.Duration <= s.LeaseTime.Duration && s.LeaseTime.Duration <= s.IdleFenceTimeout.Duration,
		"the timeouts are out of order; keep recall_timeout (%v) <= lease_time (%v) <= idle_fence_timeout (%v)",
		s.RecallTimeout, s.LeaseTime, s.IdleFenceTimeout)

	isPeer := map[string]bool{}
	for _, peer := range s.Peers {
		peer.Validate(v)
		v.Require(!isPeer[peer.Name], "peer %q is listed twice; remove one entry", peer.Name)
		isPeer[peer.Name] = true
	}
	v.Require(isPeer[s.Name], "no [[peer]] is named %q; list this server among its peers", s.Name)
	for _, unit := range s.Units {
		unit.Validate(v)
	}
	for _, machine := range s.Machines {
		machine.Validate(v)
	}
	s.Healing.Validate(v)
	hostsByInitiator := map[string]string{}
	for _, host := range s.StockHosts {
		host.Validate(v)
		initiator := strings.ToLower(host.InitiatorName)
		v.Require(initiator == "" || hostsByInitiator[initiator] == "",
			"stock hosts %q and %q share the initiator name %q; give each host its own", hostsByInitiator[initiator], host.Name, initiator)
		hostsByInitiator[initiator] = host.Name
	}
}

// Validate implements File.
func (p Peer) Validate(v *Validator) {
	v.CheckName("peer.name", p.Name)
	v.CheckAddress("peer.nfs_address", p.NFSAddress)
	v.CheckAddress("peer.raft_address", p.RaftAddress)
	v.CheckAddress("peer.admin_address", p.AdminAddress)
}

// Validate implements File.
func (u LogicalUnit) Validate(v *Validator) {
	v.CheckName("unit.name", u.Name)
	v.Require(u.TargetName != "", "unit %q has no target_name; copy it from the unit's configuration", u.Name)
	v.Require(len(u.Replicas) == 1 || len(u.Replicas) == 2, "unit %q has %d replicas; list 1 or 2", u.Name, len(u.Replicas))
	for _, replica := range u.Replicas {
		replica.Validate(v)
	}
}

// Validate implements File.
func (r UnitReplica) Validate(v *Validator) {
	v.CheckName("unit.replica.name", r.Name)
	v.CheckAddress("unit.replica.iscsi_address", r.ISCSIAddress)
	v.CheckAddress("unit.replica.control_address", r.ControlAddress)
	v.CheckAddress("unit.replica.mirror_address", r.MirrorAddress)
}

// Validate implements File.
func (h StockHost) Validate(v *Validator) {
	v.CheckName("stock_host.name", h.Name)
	v.CheckNotAdministrator(h.Name)
	v.Require(!IsReservedInitiatorName(h.InitiatorName),
		"initiator name %q starts with %q, which fencefs uses itself; give the host's own name", h.InitiatorName, ReservedInitiatorPrefix)
	const maxNameLength = 223 // RFC 7143 §4.2.7.1
	v.Require(len(h.InitiatorName) <= maxNameLength, "the initiator name of stock host %q has %d bytes, expected at most %d", h.Name, len(h.InitiatorName), maxNameLength)
	for _, network := range h.Networks {
		v.Require(network.IsValid(), "stock host %q has an empty network", h.Name)
	}
	v.Require(len(h.Networks) > 0, `stock host %q has no networks; list its addresses, such as ["192.0.2.7/32"]`, h.Name)
}

// ReservedInitiatorPrefix starts the iSCSI names of the servers and of hosts with a certificate.
const ReservedInitiatorPrefix = "iqn.2027-01.io.fencefs:"

// IsReservedInitiatorName reports whether a stock host must not use name. iSCSI names ignore case (RFC 3722).
func IsReservedInitiatorName(name string) bool {
	return strings.HasPrefix(strings.ToLower(name), ReservedInitiatorPrefix)
}
