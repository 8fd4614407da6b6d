package agent

import (
	"context"
	"errors"
	"fmt"
	"io/fs"
	"slices"
	"time"

	"github.com/fencefs/fencefs/internal/wait"
)

// unplugTimeout bounds a detach's wait for the last requests of a connection that its process has closed.
const unplugTimeout = 5 * time.Second

// staleClientRecord marks a running process whose attachment has ended with its socket, although the agent has not seen
// it close the image. It may still have the device, and reconnect with an outdated view. Neither protocol tells that from
// a new device, so the process is refused at that socket path (safety rule 8), and attach offers it another one.
type staleClientRecord struct{ attachmentKey }

// checkStaleClient fails if key has a staleClientRecord, even an unreadable one.
func (r attachmentRecords) checkStaleClient(key attachmentKey) error {
	_, err := r.staleClients.load(key.getStoreKey())
	if errors.Is(err, fs.ErrNotExist) {
		return nil
	}
	return errors.Join(fmt.Errorf("socket %s was detached while pid %d may have had image %q open, so it cannot reconnect; "+
		"for a new disk, use the path that 'fencefs agent attach' prints", key.SocketPath, key.Peer.PID, key.Image), err)
}

// listStalePaths returns the socket paths at which a running process is refused, and removes the records of other processes.
func (r attachmentRecords) listStalePaths() (paths []string, err error) {
	clients, _, err := r.staleClients.list()
	for _, client := range clients {
		if client.Peer.hasExited() {
			_ = r.staleClients.remove(client.getStoreKey()) // A record that stays only occupies space.
		} else {
			paths = append(paths, client.SocketPath)
		}
	}
	return paths, err
}

// endIfDetachedLocked ends a if it has neither a connection nor a socket. Both are known after any restart of the agent.
func (a *attachment) endIfDetachedLocked(sockets *socketTable) error {
	if a.phase != phaseActive || len(a.listConnections()) > 0 || sockets.isAttached(a.key.SocketPath) {
		return nil
	}
	if !a.record.IsUnplugged {
		err := a.table.records.staleClients.save(staleClientRecord{a.key})
		if err != nil {
			return fmt.Errorf("end the attachment of pid %d to image %q: %w", a.key.Peer.PID, a.key.Image, err)
		}
	}
	a.removeConnectionLocked(nil, true)
	return nil
}

// listDisconnected returns the attachments of running processes at socketPath that have no open connection.
func (t *attachmentTable) listDisconnected(socketPath string) []*attachment {
	return slices.DeleteFunc(t.listAttachments(), func(a *attachment) bool {
		return a.key.SocketPath != socketPath || slices.ContainsFunc(a.listConnections(), (*connection).isOpen) || a.key.Peer.hasExited()
	})
}

// endDetached ends the disconnected attachments at path, unless it has a socket. After unplugTimeout, it leaves one
// that still has requests to the end of its connection.
func (t *socketTable) endDetached(path string) (err error) {
	ctx, cancel := context.WithTimeout(t.server.ctx, unplugTimeout)
	defer cancel()
	for _, a := range t.server.attachments.listDisconnected(path) {
		for ctx.Err() == nil && len(a.listConnections()) > 0 {
			wait.Sleep(ctx, hangUpPollInterval)
		}
		a.mutex.Lock()
		err = errors.Join(err, a.endIfDetachedLocked(t))
		a.mutex.Unlock()
	}
	return errors.Join(err, context.Cause(t.server.ctx))
}

// finishDetaches ends the attachments whose socket was detached under the previous agent.
func (t *socketTable) finishDetaches() {
	for _, a := range t.server.attachments.listAttachments() {
		if path := a.key.SocketPath; path != "" && !t.isAttached(path) {
			go func() { a.logFailure("cannot finish a detach", ignoreIfDone(t.server.ctx, t.endDetached(path))) }()
		}
	}
}

// lockForAttach locks t.mutex once a new socket at path would inherit no disconnected attachment.
func (t *socketTable) lockForAttach(path string) error {
	for {
		t.mutex.Lock()
		if t.isAttachedLocked(path) || len(t.server.attachments.listDisconnected(path)) == 0 {
			return nil
		}
		t.mutex.Unlock()
		err := t.endDetached(path)
		if err != nil {
			return err
		}
	}
}
