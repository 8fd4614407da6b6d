package agent

import (
	"context"
	"fmt"
	"slices"
	"strings"

	"github.com/fencefs/fencefs/internal/agent/guest"
	"github.com/fencefs/fencefs/internal/vhostuser"
)

// The servers know no source of a read-only or shared disk. A migration's destination therefore gets one
// only beside another vhost-user disk, whose source confirms that its agent ran at the switchover.

// admitUnattachedDisk returns the fingerprint with which the rings of such a disk may start until confirmUnattachedDisk.
func (a *attachment) admitUnattachedDisk(c *connection) (_ vhostuser.Fingerprint, err error) {
	if g := a.table.guests.getGuest(c.peer); !g.IsLoading() || g.Start != guest.StartUnreported && g.Phase == guest.Restoring {
		return vhostuser.UnknownFingerprint, nil
	}
	// QEMU connects to all its sockets at once, so the other disks may not be open yet.
	sockets := c.listWritableVhostSockets()
	for _, other := range a.listPeerAttachments() {
		switch file := other.file.Load(); {
		case file == nil || other.disk == nil:
		case file.HasAttachment():
			return vhostuser.InitialFingerprint, nil
		default:
			sockets = slices.DeleteFunc(sockets, func(socket *imageSocket) bool { return socket.Path == other.key.SocketPath })
		}
	}
	// Without a device on the command line, it is probably plugged in after a migration, and then has new rings.
	if len(sockets) == 0 && c.peer.hasVhostDisk {
		err = fmt.Errorf("image %q is read-only or shared, so no source can confirm the migrated memory of pid %d; "+
			"give the guest a writable vhost-user disk that is not shared, or use NBD", a.key.Image, a.key.Peer.PID)
	}
	return vhostuser.InitialFingerprint, err
}

// confirmUnattachedDisk precedes the first start of such a disk, which may precede that of the confirming one.
func (a *attachment) confirmUnattachedDisk(ctx context.Context) (_ vhostuser.Fingerprint, err error) {
	for _, other := range a.listPeerAttachments() {
		other.mutex.Lock() // It may be resuming.
		file := other.file.Load()
		other.mutex.Unlock()
		if file == nil || other.disk == nil || !file.HasAttachment() {
			continue
		}
		if file.IsDestination() {
			_, err = file.FetchFingerprint(ctx)
		}
		return vhostuser.UnknownFingerprint, err
	}
	return vhostuser.InitialFingerprint, nil
}

// listWritableVhostSockets returns the vhost-user sockets that are not read-only, and that the peer's command line names.
func (c *connection) listWritableVhostSockets() (sockets []*imageSocket) {
	commandLine, _ := readCommandLine(c.peer.PID) // It fails only if the peer has exited.
	t := c.socket.table
	t.mutex.Lock()
	defer t.mutex.Unlock()
	for path, socket := range t.byPath {
		if socket.Protocol == ProtocolVhostUser && socket.Role != RoleReadOnly && strings.Contains(commandLine, path) {
			sockets = append(sockets, socket)
		}
	}
	return sockets
}
