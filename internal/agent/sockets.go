package agent

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync"

	"github.com/fencefs/fencefs/internal/admin"
)

// socketTable holds the sockets that serve one image each. They outlast a restart of the agent, but not a reboot.
type socketTable struct {
	server    *server
	directory SocketDirectory
	records   store[socketRecord]

	mutex  sync.Mutex
	byPath map[string]*imageSocket
	// pending has the requests of the running attach calls, which a detach cancels.
	pending map[*Socket]context.CancelCauseFunc
}

func newSocketTable(server *server, directory SocketDirectory, dataDirectory string) *socketTable {
	return &socketTable{
		server: server, directory: directory, byPath: map[string]*imageSocket{}, pending: map[*Socket]context.CancelCauseFunc{},
		records: store[socketRecord]{filepath.Join(dataDirectory, "sockets")},
	}
}

// restore listens on the sockets of the previous agent. A socket that fails does not stop the others.
func (t *socketTable) restore() error {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	records, failures, err := t.records.list()
	for _, record := range records {
		if isCurrentBoot(record.BootID) {
			failures = append(failures, t.listenLocked(record))
		} else {
			failures = append(failures, t.records.remove(record.Path))
		}
	}
	if failure := errors.Join(failures...); failure != nil {
		t.server.logger.Error("cannot restore a socket; run 'fencefs agent attach' again", "error", failure)
	}
	return err
}

func (t *socketTable) listenLocked(record socketRecord) error {
	err := t.directory.createParents(record.Path)
	if err != nil {
		return err
	}
	listener, err := listenUnix(record.Path, record.getMode())
	if err != nil {
		return err
	}
	socket := &imageSocket{Socket: record.Socket, imageID: record.ImageID, table: t, listener: listener, record: record}
	t.byPath[record.Path] = socket
	t.server.serveSocket(listener, socket)
	return nil
}

// attach creates socket, and returns its path. If a running process is refused at the
// default path, it adds a second socket at which none is, and returns the path of that.
// It creates nothing once ctx has ended, or a detach has selected socket.
func (t *socketTable) attach(ctx context.Context, socket Socket) (path string, err error) {
	ctx, removePending := t.addPending(ctx, socket)
	defer removePending()
	hasDefaultPath := socket.Path == ""
	err = t.directory.resolvePath(&socket)
	if err != nil {
		return "", err
	}
	imageID, err := t.server.attachments.cluster.LookUpID(ctx, socket.Image)
	if err != nil {
		return "", cmp.Or(context.Cause(ctx), explainMissingImage(socket.Image, err))
	}
	for _, a := range t.server.attachments.listUsersOfOtherImage(socket.Path, imageID) {
		a.recordUnpluggedNodes()
	}
	err = t.createSocket(ctx, socket, imageID)
	if err != nil || !hasDefaultPath {
		return socket.Path, err
	}
	for generation := firstGeneration; ; generation++ {
		socket.Path = t.directory.getPath(&socket, socket.Domain, generation)
		err = t.lockForAttach(socket.Path) // An attachment that it ends may make the path stale.
		if err != nil {
			return "", err
		}
		t.mutex.Unlock()
		stalePaths, err := t.server.attachments.records.listStalePaths()
		switch {
		case err != nil:
			return "", err
		case slices.Contains(stalePaths, socket.Path), len(t.server.attachments.listUsersOfOtherImage(socket.Path, imageID)) > 0:
		case generation == firstGeneration:
			return socket.Path, nil
		default:
			return socket.Path, t.createSocket(ctx, socket, imageID)
		}
	}
}

func (t *socketTable) addPending(ctx context.Context, socket Socket) (_ context.Context, remove func()) {
	ctx, cancel := context.WithCancelCause(ctx)
	t.mutex.Lock()
	defer t.mutex.Unlock()
	t.pending[&socket] = cancel
	return ctx, func() {
		cancel(nil)
		t.mutex.Lock()
		defer t.mutex.Unlock()
		delete(t.pending, &socket)
	}
}

// createSocket creates socket, or replaces it if it differs.
func (t *socketTable) createSocket(ctx context.Context, socket Socket, imageID uint64) (err error) {
	if socket.Protocol == ProtocolVhostUser && strings.Contains(socket.Image, admin.SnapshotSeparator) {
		if _, isSnapshot, err := t.server.attachments.cluster.ListSnapshots(ctx, socket.Image); err != nil {
			return cmp.Or(context.Cause(ctx), explainMissingImage(socket.Image, err))
		} else if isSnapshot {
			socket.Role = RoleReadOnly // resolveName does the same for each NBD connection.
		}
	}
	record := socketRecord{Socket: socket, ImageID: imageID}
	record.BootID, _ = getBootID()
	err = t.lockForAttach(socket.Path)
	if err != nil {
		return err
	}
	defer t.mutex.Unlock()
	existing, runningUser := t.byPath[socket.Path], t.server.attachments.findRunningAttachment(socket.Path)
	switch {
	case ctx.Err() != nil:
		return context.Cause(ctx)
	case existing == nil && len(t.byPath) >= t.server.limits.socketCount:
		return fmt.Errorf("the agent has reached its limit of %d sockets; run 'fencefs agent detach' for unused ones", t.server.limits.socketCount)
	case existing == nil:
	case existing.record.satisfies(record) && !existing.record.hasDomainExited():
		return nil
	case existing.Domain == "" && socket.Domain != "" && runningUser != nil: // The domain's release would remove the socket.
		return fmt.Errorf("socket %s is in use by pid %d", socket.Path, runningUser.key.Peer.PID)
	case existing.record.isUsedByOtherDomain(socket.Domain):
		return fmt.Errorf("socket %s is in use by domain %s", socket.Path, existing.Domain)
	default:
		err = t.removeLocked(existing)
	}
	if err == nil {
		err = t.records.save(record)
	}
	if err == nil {
		err = t.listenLocked(record)
	}
	if err != nil {
		return errors.Join(err, t.records.remove(record.Path))
	}
	t.server.logger.Info("created a socket", "image", socket.Image, "path", socket.Path)
	return nil
}

// findRunningAttachment returns an attachment at socketPath whose process runs, or nil.
func (t *attachmentTable) findRunningAttachment(socketPath string) *attachment {
	for _, a := range t.listAttachments() {
		if a.key.SocketPath == socketPath && !a.key.Peer.hasExited() {
			return a
		}
	}
	return nil
}

// listUsersOfOtherImage returns the attachments that running processes have at socketPath to an earlier image of its name.
func (t *attachmentTable) listUsersOfOtherImage(socketPath string, imageID uint64) []*attachment {
	return slices.DeleteFunc(t.listAttachments(), func(a *attachment) bool {
		return a.key.SocketPath != socketPath || a.imageID == imageID || a.key.Peer.hasExited()
	})
}

func (r socketRecord) hasDomainExited() bool {
	return r.DomainProcess != nil && r.DomainProcess.hasExited()
}

// satisfies reports whether requested repeats the request that created r.
func (r socketRecord) satisfies(requested socketRecord) bool {
	return r.Image == requested.Image && r.ImageID == requested.ImageID && r.Role == requested.Role &&
		r.Protocol == requested.Protocol && r.Domain == requested.Domain &&
		(requested.UserID == nil || r.UserID != nil && *r.UserID == *requested.UserID)
}

// DetachResult describes the sockets that a detach has removed.
type DetachResult struct {
	SocketCount int
	// ConnectionCount is the number of their connections. These continue, but cannot be made again.
	ConnectionCount int
}

// detach removes the sockets for which isSelected returns true.
func (t *socketTable) detach(isSelected func(Socket) bool) (result DetachResult, err error) {
	var removed []*imageSocket
	t.mutex.Lock()
	for socket, cancel := range t.pending {
		if isSelected(*socket) {
			cancel(fmt.Errorf("image %q was detached before its socket was created", socket.Image))
		}
	}
	for _, socket := range t.byPath {
		if isSelected(socket.Socket) {
			removed, err = append(removed, socket), errors.Join(err, t.removeLocked(socket))
		}
	}
	t.mutex.Unlock()
	for _, socket := range removed {
		err = errors.Join(err, t.endDetached(socket.Path))
		result.SocketCount++
		result.ConnectionCount += int(socket.connectionCount.Load())
	}
	return result, err
}

func (t *socketTable) removeLocked(socket *imageSocket) error {
	err := t.records.remove(socket.Path)
	if err != nil {
		return err
	}
	delete(t.byPath, socket.Path)
	closeListener(socket.listener)
	t.server.logger.Info("removed a socket", "image", socket.Image, "path", socket.Path)
	return t.directory.removeSocket(socket.Path)
}

func (t *socketTable) countSockets() int {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	return len(t.byPath)
}

func (t *socketTable) isAttached(path string) bool {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	return t.isAttachedLocked(path)
}

// isAttachedLocked is also true for a socket that could not be restored, so that its guest resumes after a repair.
func (t *socketTable) isAttachedLocked(path string) bool {
	_, err := os.Stat(t.records.getPath(path))
	return t.byPath[path] != nil || !errors.Is(err, fs.ErrNotExist)
}

// findSocket returns the socket at path, or nil.
func (t *socketTable) findSocket(path string) *imageSocket {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	return t.byPath[path]
}
