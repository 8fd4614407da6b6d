package metadata

import "slices"

const maxRemovedServerCount = 64

// It returns None only because Command requires a result.
var _ Command[None] = RecordServerRemoval{}

// RemovedServer identifies a machine that may still run under the name of a later server.
type RemovedServer struct {
	Name, RaftAddress string
}

// RecordServerRemoval precedes the removal of Server from the Raft membership, which keeps no trace of it.
type RecordServerRemoval struct {
	Server RemovedServer
}

func (c RecordServerRemoval) apply(s *State) (None, error) {
	if !slices.Contains(s.last.RemovedServers, c.Server) {
		servers := append(slices.Clip(s.last.RemovedServers), c.Server)
		s.last.RemovedServers = servers[max(0, len(servers)-maxRemovedServerCount):]
	}
	return None{}, nil
}

// ListRemovedAddresses returns the Raft addresses of the removed servers with the given name.
func (s *State) ListRemovedAddresses(name string) (addresses []string) {
	for _, server := range s.last.RemovedServers {
		if server.Name == name {
			addresses = append(addresses, server.RaftAddress)
		}
	}
	return addresses
}
