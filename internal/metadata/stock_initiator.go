package metadata

import (
	"fmt"

	"github.com/fencefs/fencefs/internal/base"
)

// Linux has a client for each minor version and network namespace, but one nexus per unit, and
// a nexus has one key. If two clients registered theirs, the first would continue under the
// second's, and no fence would stop it. So only one of a host's clients gets devices (safety rule 14).

// ReserveInitiator makes Client, a stock client, the one that may register a key for its host.
type ReserveInitiator struct {
	Client base.ClientID
}

func (c ReserveInitiator) apply(s *State) (None, error) { //nolint:unparam // Command requires this signature.
	client, err := s.GetClient(c.Client)
	if err != nil {
		return None{}, err
	}
	if s.isInitiatorTaken(client) {
		return None{}, fmt.Errorf("device for a second client of host %q: %w", client.Host, ErrNotFound)
	}
	s.setInitiatorOwner(client)
	return None{}, nil
}

// HasReservedInitiator reports whether ReserveInitiator would change nothing.
func (s *State) HasReservedInitiator(client Client) bool {
	host, _ := s.hosts.Get(client.Host)
	return host.InitiatorOwner == client.getOwnerID()
}

func (s *State) setInitiatorOwner(client Client) {
	host, _ := s.hosts.Get(client.Host)
	host.InitiatorOwner = client.getOwnerID()
	s.hosts.Set(host.Name, host)
}

// isInitiatorTaken reports whether another client of the same host has a registered key, or may have kept layouts beyond a fence.
func (s *State) isInitiatorTaken(client Client) bool {
	host, _ := s.hosts.Get(client.Host)
	owner, _ := s.clientOwners.Get(host.InitiatorOwner)
	holder, _ := s.clients.Get(owner.Confirmed)
	return !s.HasReservedInitiator(client) && (host.InitiatorOwner == unknownOwnerID || holder.Key != 0 || owner.FencedVerifier != nil)
}

// assignInitiatorOwners reserves the initiators that are in use at the upgrade to cluster version 3.
func (s *State) assignInitiatorOwners() {
	for _, client := range s.ListKeyHolders() {
		if client.Stock && s.layoutsByKey.HasGroup(client.Key) {
			s.setInitiatorOwner(client)
		}
	}
}

// unknownOwnerID is the InitiatorOwner of a host whose layouts a restore has forgotten. No client has it, and only RemoveHost clears it.
const unknownOwnerID ownerID = "unknown"

// blockInitiators follows the fences of a restore: any client may have got layouts after the backup. It skips
// the initiators that a fenced client still holds, and returns the names of the other hosts.
func (s *State) blockInitiators() (names []string) {
	for _, host := range s.hosts.Values() {
		owner, _ := s.clientOwners.Get(host.InitiatorOwner)
		if s.GetClusterVersion() >= base.ClusterVersion4 && host.InitiatorName != "" && !host.Removed && owner.FencedVerifier == nil {
			host.InitiatorOwner = unknownOwnerID
			s.hosts.Set(host.Name, host)
			names = append(names, host.Name)
		}
	}
	return names
}
