package agent

import (
	"context"
	"strings"
	"time"

	"golang.org/x/sys/unix"

	"github.com/fencefs/fencefs/internal/agent/qemuargs"
)

// NBD reports a size only in the handshake, so the agent ends the connections of a grown image whose clients are known to reconnect.

// HandleTransmission implements nbd.TransmissionObserver.
func (c *connection) HandleTransmission(size int64) {
	c.reportedSize.Store(&size)
	if a := c.opened; a != nil && c.isSizeOutdated(a) {
		sendSignal(a.sizeRequests)
	}
}

func (c *connection) isSizeOutdated(a *attachment) bool {
	reported, fetched := c.reportedSize.Load(), a.fetchedSize.Load()
	return reported != nil && fetched != nil && *reported < *fetched
}

// followSize makes the NBD clients of a learn its image's size until ctx ends.
func (a *attachment) followSize(ctx context.Context) {
	for {
		select {
		case <-ctx.Done():
			return
		case <-a.sizeRequests:
		case <-time.After(sizePollInterval):
		}
		a.disconnectOutdatedClients(ctx, func(c *connection) bool {
			// QEMU closes a disconnected read-only node without a reconnection, so the agent would miss its end.
			return !a.file.Load().IsReadOnly() && c.hasReconnectDelay(a.key.Image) && !a.mayHaveHotPluggedNode()
		})
	}
}

// disconnectOutdatedClients returns the number of connections that it has ended. To the agent, each looks closed by its client.
func (a *attachment) disconnectOutdatedClients(ctx context.Context, canReconnect func(*connection) bool) (count int) {
	var candidates []*connection
	for _, c := range a.listConnections() {
		if c.reportedSize.Load() != nil && c.isOpen() && canReconnect(c) {
			candidates = append(candidates, c)
		}
	}
	if len(candidates) > 0 {
		a.fetchProperties(ctx)
	}
	for _, c := range candidates {
		if c.isSizeOutdated(a) && (c.socket == nil || !c.socket.isDetached()) && ctx.Err() == nil {
			a.table.logger.Info("making an NBD client reconnect, to learn the new size", "image", a.key.Image, "pid", a.key.Peer.PID)
			_ = c.conn.Control(func(descriptor uintptr) { _ = unix.Shutdown(int(descriptor), unix.SHUT_RDWR) }) // It fails only if the connection has ended.
			count++
		}
	}
	return count
}

// hasReconnectDelay reports whether the client's command line has this export, and gives each use of it a reconnect-delay.
func (c *connection) hasReconnectDelay(image string) (hasDelay bool) {
	commandLine, _ := readCommandLine(c.peer.PID) // It is empty once the client exits.
	socketPath := c.conn.LocalAddr().String()
	for _, export := range qemuargs.ListExports(strings.Split(commandLine, "\x00")) {
		isOfSocket := export.SocketPath == socketPath || export.SocketPath == "/var"+socketPath
		if isOfSocket && (c.socket != nil || NewSocket(export.Name, false).Image == image) {
			if hasDelay = export.HasReconnectDelay; !hasDelay {
				break
			}
		}
	}
	return hasDelay
}
