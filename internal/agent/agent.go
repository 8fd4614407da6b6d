// Package agent exports every image of a cluster over NBD on a Unix socket.
package agent

import (
	"context"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"log/slog"
	"net"
	"os"
	"path/filepath"
	"sync"
	"syscall"
	"time"

	"golang.org/x/sync/semaphore"

	"github.com/fencefs/fencefs/client"
	"github.com/fencefs/fencefs/internal/config"
	"github.com/fencefs/fencefs/internal/daemon"
	"github.com/fencefs/fencefs/internal/nbd"
	"github.com/fencefs/fencefs/internal/netfault"
	"github.com/fencefs/fencefs/internal/pki"
)

const (
	maxConnectionCount = 4096
	// shutdownTimeout bounds the final sync. What it misses stays in the retention directory.
	shutdownTimeout = 2 * time.Second
)

// Run serves NBD until ctx ends. It leaves the attachments of running guests
// in force, so that the next agent on the same directories resumes them.
func Run(ctx context.Context, settings config.Agent, node *daemon.Node) error {
	listener, err := listenUnix(ctx, settings.NBDSocket)
	if err != nil {
		return err
	}
	defer listener.Close()
	records, clientConfig := recordDirectory(filepath.Join(node.DataDirectory, "attachments")), newClientConfig(settings, node)
	if err := records.markLostWrites(clientConfig.RetentionDirectory); err != nil {
		return err
	}
	cluster, err := client.Dial(ctx, clientConfig)
	if err != nil {
		return ignoreIfDone(ctx, fmt.Errorf("connect to servers %v: %w", settings.Servers, err))
	}
	attachments, err := openAttachmentTable(ctx, cluster, records, node.Logger)
	if err != nil {
		return err
	}
	defer attachments.suspend()
	registerMetrics(node.Registry, cluster, attachments)
	node.SetReadinessCheck(func(context.Context) error { return cluster.Err() })
	node.Logger.Info("exporting images", "nbd_socket", settings.NBDSocket)
	return ignoreIfDone(ctx, serveConnections(ctx, listener, attachments, node.Logger))
}

func ignoreIfDone(ctx context.Context, err error) error {
	select {
	case <-ctx.Done():
		return nil
	default:
		return err
	}
}

func newClientConfig(settings config.Agent, node *daemon.Node) client.Config {
	var serverGate, unitGate *netfault.Gate
	if node.FaultInjection {
		serverGate, unitGate = new(netfault.Gate), new(netfault.Gate)
		node.Mux.Handle("/faults/servers", serverGate)
		node.Mux.Handle("/faults/units", unitGate)
	}
	return client.Config{
		Servers:            settings.Servers,
		TLS:                node.Credentials.NewClientConfig(pki.RoleServer, ""),
		Instance:           "agent",
		RetentionDirectory: filepath.Join(node.RuntimeDirectory, "retained"),
		DialServer:         serverGate.DialContext,
		DialUnit:           unitGate.DialContext,
		Logger:             node.Logger,
	}
}

// listenUnix creates a socket for the agent's user and group, replacing the
// one that a killed agent left behind.
func listenUnix(ctx context.Context, path string) (net.Listener, error) {
	if info, err := os.Lstat(path); err == nil && info.Mode().Type() == fs.ModeSocket {
		if conn, err := net.Dial("unix", path); err == nil {
			conn.Close()
			return nil, fmt.Errorf("nbd_socket %q is in use; stop the other process or choose another path", path)
		}
		if err := os.Remove(path); err != nil {
			return nil, err
		}
	}
	listenConfig := net.ListenConfig{Control: func(_, _ string, socket syscall.RawConn) (err error) {
		// Linux gives the file the socket's mode, so it is never open to other users.
		controlErr := socket.Control(func(fd uintptr) { err = syscall.Fchmod(int(fd), 0o600) })
		return errors.Join(controlErr, err)
	}}
	listener, err := listenConfig.Listen(ctx, "unix", path)
	if err != nil {
		return nil, fmt.Errorf("nbd_socket: %w; choose an unused path in a writable directory", err)
	}
	if err := os.Chmod(path, 0o660); err != nil {
		listener.Close()
		return nil, err
	}
	return listener, nil
}

func serveConnections(ctx context.Context, listener net.Listener, attachments *attachmentTable, logger *slog.Logger) error {
	var connections sync.WaitGroup
	defer connections.Wait()
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	context.AfterFunc(ctx, func() { listener.Close() })

	capacity := semaphore.NewWeighted(maxConnectionCount)
	for {
		conn, err := listener.Accept()
		if err != nil {
			return err
		}
		if !capacity.TryAcquire(1) {
			logger.Warn("refused an NBD connection over the limit", "limit", maxConnectionCount)
			conn.Close()
			continue
		}
		connections.Go(func() {
			defer capacity.Release(1)
			if err := ignoreIfDone(ctx, serveConnection(ctx, conn, attachments)); err != nil && !errors.Is(err, io.EOF) {
				logger.Warn("NBD connection failed", "error", err)
			}
		})
	}
}

func serveConnection(ctx context.Context, conn net.Conn, attachments *attachmentTable) error {
	peer, err := identifyPeer(conn.(*net.UnixConn))
	if err != nil {
		conn.Close()
		return err
	}
	exports := &exports{attachments: attachments, peer: peer}
	err = nbd.Serve(ctx, conn, exports)
	if exports.opened != nil && ctx.Err() == nil {
		exports.opened.removeConnection(err == nil)
	}
	return err
}
