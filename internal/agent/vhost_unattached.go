package agent

import (
	"context"
	"fmt"
	"slices"
	"strings"

	"github.com/fencefs/fencefs/internal/vhostuser"
)

// The servers know no source of a read-only or shared disk. A migration's destination therefore gets one
// only beside another vhost-user disk, whose source confirms that its agent ran at the switchover.

// admitUnattachedDisk returns the fingerprint with which the rings of such a disk may start until confirmUnattachedDisk.
func (a *attachment) admitUnattachedDisk(c *connection) (vhostuser.Fingerprint, error) {
	if guests := c.server.guests; !guests.mayBeIncoming(c.peer) || guests.isStartedWithoutMigration(c.peer.uuid) {
		return vhostuser.UnknownFingerprint, nil
	}
	// QEMU connects to all its sockets at once, so the other disks may not be open yet.
	commandLine, err := readCommandLine(c.peer.PID)
	paths := c.socket.table.listWritableVhostPaths(commandLine)
	for _, other := range a.listPeerDisks() {
		switch file := other.file.Load(); {
		case file == nil:
		case file.HasAttachment():
			return vhostuser.InitialFingerprint, nil
		default:
			paths = slices.DeleteFunc(paths, func(path string) bool { return path == other.key.SocketPath })
		}
	}
	// Without a device on the command line, it is probably plugged in after a migration, and then has new rings.
	if err == nil && len(paths) == 0 && c.peer.hasVhostDisk {
		err = fmt.Errorf("image %q is read-only or shared, so no source can confirm the migrated memory of pid %d; "+
			"give the guest a writable vhost-user disk that is not shared, or use NBD", a.key.Image, a.key.Peer.PID)
	}
	return vhostuser.InitialFingerprint, err
}

// confirmUnattachedDisk precedes the first start of such a disk, which may precede that of the confirming one.
func (a *attachment) confirmUnattachedDisk(ctx context.Context) (_ vhostuser.Fingerprint, err error) {
	for _, other := range a.listPeerDisks() {
		other.mutex.Lock() // It may be resuming.
		file := other.file.Load()
		other.mutex.Unlock()
		if file == nil || !file.HasAttachment() {
			continue
		}
		if file.IsDestination() {
			_, err = file.FetchFingerprint(ctx)
		}
		return vhostuser.UnknownFingerprint, err
	}
	return vhostuser.InitialFingerprint, nil
}

// listPeerDisks returns the vhost-user attachments of the process of a.
func (a *attachment) listPeerDisks() []*attachment {
	return slices.DeleteFunc(a.table.listAttachments(), func(other *attachment) bool { return other.key.Peer != a.key.Peer || other.disk == nil })
}

// listWritableVhostPaths returns the vhost-user sockets that are not read-only, and that commandLine names.
func (t *socketTable) listWritableVhostPaths(commandLine string) (paths []string) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	for path, socket := range t.byPath {
		if socket.Protocol == ProtocolVhostUser && socket.Role != RoleReadOnly && strings.Contains(commandLine, path) {
			paths = append(paths, path)
		}
	}
	return paths
}
