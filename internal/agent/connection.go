package agent

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io/fs"
	"net"
	"strings"
	"sync/atomic"
	"unicode/utf8"

	"golang.org/x/sys/unix"

	"github.com/fencefs/fencefs/client"
	"github.com/fencefs/fencefs/internal/admin"
	"github.com/fencefs/fencefs/internal/base"
	"github.com/fencefs/fencefs/internal/nbd"
	"github.com/fencefs/fencefs/internal/rawsocket"
)

const (
	// tagSeparator divides an export name into image and tag. No path contains it.
	tagSeparator = "//"
	maxTagLength = 64
)

// connection is one NBD client. It implements nbd.Exports.
type connection struct {
	server *server
	conn   *rawsocket.Conn
	socket *imageSocket // Nil on the socket of all images.
	peer   peer
	opened *attachment
	// hasSibling means that the attachment has another connection, or has had one since the client closed this one.
	hasSibling atomic.Bool
	// reportedSize is the size that an NBD client knows. It is nil during the handshake.
	reportedSize atomic.Pointer[int64]
	drainState
	// overwrittenRanges were modified by siblings during the drain. It is guarded by attachment.submitMutex.
	overwrittenRanges []base.FileRange
	// isAdopted means that the keeper has held this connection since the previous agent.
	isAdopted bool
	// guard is nil unless the connection has one. heldGuard is its state under the previous agent.
	guard     *mirrorGuard
	heldGuard guardProgress
	// nodeSocket is qemuNode.Socket for an NBD connection of a system QEMU. It is constant once the export is open.
	nodeSocket unixSocketID
}

// admitConnection checks the peer of conn against socket, which may be nil, and the limits.
// After a success the caller must call releaseSlots.
func (s *server) admitConnection(conn *net.UnixConn, socket *imageSocket) (c *connection, err error) {
	c = &connection{server: s, conn: rawsocket.New(conn), socket: socket, drainState: newDrainState()}
	err = takeSlot(&s.connectionCount, s.limits.connectionCount, "the agent")
	if err == nil {
		c.peer, err = identifyPeer(conn)
	}
	if err == nil && socket != nil {
		err = socket.authorize(c.peer)
	}
	if err != nil {
		s.connectionCount.Add(-1)
		return nil, err
	}
	if socket != nil { // Only its own client may use up its slots.
		err = takeSlot(&socket.connectionCount, maxSocketConnectionCount, socket.Path)
	}
	if err != nil {
		c.releaseSlots()
		return nil, err
	}
	return c, nil
}

// takeSlot increments count even if it fails.
func takeSlot(count *atomic.Int64, limit int, subject string) error {
	newCount := count.Add(1)
	if newCount > int64(limit) {
		return fmt.Errorf("%s has reached its limit of %d connections", subject, limit)
	}
	return nil
}

func (c *connection) releaseSlots() {
	c.server.connectionCount.Add(-1)
	if c.socket != nil {
		c.socket.connectionCount.Add(-1)
	}
}

// isOpen reports whether the client can still send requests.
func (c *connection) isOpen() bool { return !c.hasShutdownEvent(unix.POLLRDHUP) }

// canReceiveReplies is isOpen, but stays true after the client's shutdown(SHUT_WR).
func (c *connection) canReceiveReplies() bool { return !c.hasShutdownEvent(unix.POLLHUP) }

// hasShutdownEvent reports whether the socket has the poll event, or the agent has closed it.
func (c *connection) hasShutdownEvent(event int16) (hasEvent bool) {
	err := c.conn.Control(func(fd uintptr) { hasEvent = hasPollEvent(fd, event) })
	return err != nil || hasEvent
}

func (c *connection) ListNames(ctx context.Context) ([]string, error) {
	if c.socket != nil {
		return []string{c.socket.Image}, nil
	}
	return c.server.listImages(ctx)
}

func (s *server) listImages(ctx context.Context) ([]string, error) {
	entries, err := s.attachments.cluster.ReadDirectory(ctx, "")
	var names []string
	for _, entry := range entries {
		if !entry.IsDirectory {
			names = append(names, entry.Name)
		}
	}
	return names, err
}

func (c *connection) DescribeExport(ctx context.Context, name string) (nbd.Properties, error) {
	key, err := c.resolveName(ctx, name)
	if err != nil {
		return nbd.Properties{}, err
	}
	// NBD_OPT_INFO must agree with a following NBD_OPT_GO, which would use this file.
	if a := c.server.attachments.findAttachment(key); a != nil && a.file.Load() != nil {
		return a.fetchProperties(ctx), nil
	}
	info, err := c.server.attachments.cluster.Stat(ctx, key.Image)
	if err == nil {
		err = c.checkSocketImage(ctx)
	}
	return nbd.Properties{Size: info.Size, IsReadOnly: RoleReadOnly.isDeclaredBy(key.Tag)}, explainMissingImage(key.Image, err)
}

// checkSocketImage fails if c has the socket of one image, whose name now denotes another.
func (c *connection) checkSocketImage(ctx context.Context) error {
	if c.socket == nil {
		return nil
	}
	imageID, err := c.server.attachments.cluster.LookUpID(ctx, c.socket.Image)
	return cmp.Or(err, c.socket.checkImage(imageID))
}

func (c *connection) OpenDevice(ctx context.Context, name string) (nbd.Device, error) {
	key, err := c.resolveName(ctx, name)
	if err != nil {
		return nil, err
	}
	if err := c.identifyNode(); err != nil {
		c.server.logger.Warn("cannot identify the socket of a QEMU, so a reconnection of its disk will count as a second node", "pid", c.peer.PID, "error", err)
	}
	options := newOpenOptions(c.peer, key.Tag)
	options.RequireConsistentReads = !options.ReadOnly && !options.Guest && !options.Incoming
	c.opened, err = c.server.attachments.addConnection(openRequest{key, c, options})
	if errors.Is(err, client.ErrInUse) && options.RequireConsistentReads {
		return nil, fmt.Errorf("image %q is being written, so a copy would be inconsistent; "+
			"copy a snapshot (see 'fencefs snapshot create'), stop its writer (see 'fencefs image info'), or read it anyway with the export name %q. "+
			"After a failed 'fencefs image import-diff', roll it back instead", key.Image, key.Image+tagSeparator+string(RoleReadOnly))
	}
	if errors.Is(err, client.ErrInUse) && options.ReadOnly {
		return nil, fmt.Errorf("'fencefs image import-diff' is writing image %q; wait for it or, if it has failed, roll the image back: %w", key.Image, err)
	}
	if lost := c.server.attachments.findAttachment(key); err != nil && c.peer.isSystemQEMU && lost != nil && lost.isLostBy(err) {
		lost.logFailure("cannot resume an NBD disk; its requests fail", err)
		return revokedDevice{}, nil
	}
	if err != nil {
		return nil, explainMissingImage(key.Image, err)
	}
	c.opened.drainHalfClosedConnections(c)
	device := nbdDevice{newResendGuard(newDevice(c.opened, c.server.guests.newWriteObserver(c.peer)), c), c, c.opened.fetchProperties(ctx)}
	return newMirrorGuard(ctx, device)
}

func (c *connection) parseName(name string) (attachmentKey, error) {
	image, tag, _ := strings.Cut(name, tagSeparator)
	switch {
	case !utf8.ValidString(name):
		return attachmentKey{}, fmt.Errorf("export name %.255q is not UTF-8", name)
	case len(tag) > maxTagLength:
		return attachmentKey{}, fmt.Errorf("export name has a tag of %d bytes, the limit is %d", len(tag), maxTagLength)
	case c.socket == nil && image == "":
		return attachmentKey{}, errors.New("export name is empty; use the name of an image")
	case c.socket == nil:
		return attachmentKey{Image: image, Peer: c.peer.process, Tag: tag}, nil
	case image != "" && image != c.socket.Image:
		return attachmentKey{}, fmt.Errorf("this socket serves only image %q, not %.255q", c.socket.Image, image)
	}
	return attachmentKey{Image: c.socket.Image, Peer: c.peer.process, Tag: c.socket.Role.applyTo(tag), SocketPath: c.socket.Path}, nil
}

func explainMissingImage(image string, err error) error {
	switch {
	case !errors.Is(err, fs.ErrNotExist):
		return err
	case strings.Contains(image, admin.SnapshotSeparator):
		return fmt.Errorf("snapshot %.255q does not exist; see 'fencefs snapshot list'", image)
	default:
		return fmt.Errorf("image %.255q does not exist; see 'fencefs image list'", image)
	}
}
