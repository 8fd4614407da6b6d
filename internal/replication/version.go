package replication

import "github.com/fencefs/fencefs/internal/base"

// GetSupportedVersion returns the highest cluster version of the process that last
// connected as member. It is the first version for a member that has not connected.
func (n *Node) GetSupportedVersion(member Member) base.ClusterVersion {
	return n.transport.getGreeting(member).SupportedVersion.OrFirst()
}

// GetDiskID returns the disk of the process that last connected as member, or 0.
func (n *Node) GetDiskID(member Member) base.DiskID { return n.transport.getGreeting(member).DiskID }

func (t *transport) getGreeting(member Member) hello {
	if member.Name == t.self.Name {
		return t.newGreeting(Message{}, 0)
	}
	t.mutex.Lock()
	defer t.mutex.Unlock()
	return t.addPeer(member).greeting
}
