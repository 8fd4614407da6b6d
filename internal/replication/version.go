package replication

import "github.com/fencefs/fencefs/internal/base"

// GetSupportedVersion returns the highest cluster version of the process that last
// connected as member. It is the first version for a member that has not connected.
func (n *Node) GetSupportedVersion(member Member) base.ClusterVersion {
	t := n.transport
	if member.Name == t.self.Name {
		return base.NewestClusterVersion
	}
	t.mutex.Lock()
	defer t.mutex.Unlock()
	return t.addPeer(member).supportedVersion.OrFirst()
}
