package metadata

import (
	"fmt"

	"github.com/fencefs/fencefs/internal/base"
)

// Host is a machine that runs clients. A native host is recorded at its first
// contact, under the name in its certificate.
type Host struct {
	Name string
	// Stock is a host that was added for a standard NFS client, or whose first contact came from one.
	Stock         bool
	Addresses     []string
	InitiatorName string // The iSCSI name of a stock host.
	// SecretGeneration is an input to the host's CHAP secret. Removal advances it.
	SecretGeneration uint64
	// Removed is a tombstone: the host's credentials are refused.
	Removed     bool
	ClientCount int
	// InitiatorOwner is the stock client that last got a device.
	InitiatorOwner ownerID `since:"3"`
	// SecretHistory is an input to the CHAP secret of a host that was added to a restored cluster. The
	// replaced history may have had that host too, whose iSCSI session and cached layouts must not revive.
	SecretHistory base.HistoryID `since:"4"`
	// AwaitedOwners had a client before a restore, and have not presented its flush receipts since.
	AwaitedOwners []ownerDigest `since:"8"`
	// KeepsSharedSecret leaves the host one CHAP secret for all units, as before cluster version 8, until it confirms a client while
	// it has no other. A new secret would end the sessions of its running clients, which can fetch it only from a server.
	KeepsSharedSecret bool `since:"8"`
}

func (s *State) keepSharedSecrets() {
	for _, host := range s.hosts.Values() {
		if host.ClientCount > 0 {
			host.KeepsSharedSecret = true
			s.hosts.Set(host.Name, host)
		}
	}
}

// endSharedSecret follows the confirmation of a client of the named host.
func (s *State) endSharedSecret(name string) {
	if host, _ := s.hosts.Get(name); host.KeepsSharedSecret && host.ClientCount == 1 {
		host.KeepsSharedSecret = false
		s.hosts.Set(name, host)
	}
}

// IsOperatorDefined reports whether the operator added h, with its addresses or
// its initiator name. Any other host is known only by its certificate, and may
// run native clients whatever its first contact was.
func (h Host) IsOperatorDefined() bool {
	return h.Stock && (len(h.Addresses) > 0 || h.InitiatorName != "")
}

// AreCertificatesRevoked reports whether h has ever been removed. Adding it again readmits only its addresses.
func (h Host) AreCertificatesRevoked() bool { return h.SecretGeneration > 0 }

// GetHost returns the host with the given name, even a removed one.
func (s *State) GetHost(name string) (Host, error) {
	host, found := s.hosts.Get(name)
	if !found {
		return host, fmt.Errorf("host %q: %w", name, ErrNotFound)
	}
	return host, nil
}

// ListHosts returns every host, removed ones included, ordered by name.
func (s *State) ListHosts() []Host { return s.hosts.Values() }

// PutHost adds a host, changes it, or readmits a removed one.
type PutHost struct {
	Name          string
	Stock         bool
	Addresses     []string
	InitiatorName string
}

func (c PutHost) apply(s *State) (Host, error) {
	host, _ := s.hosts.Get(c.Name)
	isNewLogin := c.InitiatorName != "" && (host.InitiatorName == "" || host.Removed)
	if isNewLogin && len(s.last.History.Predecessors) > 0 && s.GetClusterVersion() >= base.ClusterVersion4 {
		host.SecretHistory = s.last.History.ID
	}
	host.Name, host.Stock, host.Addresses, host.InitiatorName, host.Removed = c.Name, c.Stock, c.Addresses, c.InitiatorName, false
	s.hosts.Set(c.Name, host)
	return host, CheckName(c.Name)
}

// FenceHost begins a fence for every client of a host, and returns their keys.
type FenceHost struct {
	Name  string
	Cause string
}

func (c FenceHost) apply(s *State) (keys []base.Key, err error) {
	for _, client := range s.ListKeyHolders() {
		if client.Host == c.Name {
			keys = append(keys, client.Key)
			s.fenceClient(client.ID, c.Cause)
		}
	}
	_, err = s.GetHost(c.Name)
	return keys, err
}

// RemoveHost fences and deletes the clients of a host, and refuses new ones.
type RemoveHost struct {
	Name string
}

func (c RemoveHost) apply(s *State) (None, error) {
	for _, client := range s.ListClients() {
		if client.Host == c.Name {
			s.deleteClient(client.ID, "host removed")
		}
	}
	host, err := s.GetHost(c.Name)
	if err != nil {
		return None{}, err
	}
	s.limitLostOpens(c.Name, 0)
	host.Removed, host.InitiatorOwner = true, ""
	host.SecretGeneration++
	s.hosts.Set(c.Name, host)
	s.queueHostRemovals(HostRemoval{c.Name, host.SecretGeneration})
	s.logEvent(Event{Kind: EventHost, Subject: c.Name, Cause: "removed"})
	return None{}, nil
}

func (s *State) checkHostActive(name string) error {
	host, err := s.GetHost(name)
	if host.Removed {
		return fmt.Errorf("%w: %s", ErrHostRemoved, name)
	}
	return err
}

func (s *State) adjustClientCount(name string, delta int) int {
	host, _ := s.hosts.Get(name)
	host.ClientCount += delta
	s.hosts.Set(name, host)
	return host.ClientCount
}
