// Package agent exports the images of a cluster over NBD and vhost-user-blk on Unix sockets.
package agent

import (
	"context"
	"errors"
	"fmt"
	"net"
	"path/filepath"
	"time"

	"github.com/fencefs/fencefs/client"
	"github.com/fencefs/fencefs/internal/config"
	"github.com/fencefs/fencefs/internal/daemon"
	"github.com/fencefs/fencefs/internal/netfault"
	"github.com/fencefs/fencefs/internal/pki"
	"github.com/fencefs/fencefs/internal/rawsocket"
)

// shutdownTimeout bounds the final sync. What it misses stays in the retention directory.
const shutdownTimeout = 2 * time.Second

// ErrSecondMachine means that the agent has not started because another machine runs under its name.
var ErrSecondMachine = errors.New("this machine is refused")

// Run serves guests until ctx ends. It leaves the attachments of running guests
// in force, so that the next agent on the same directories resumes them.
func Run(ctx context.Context, settings config.Agent, node *daemon.Node) error {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	limits, limitsError := computeLimits()
	_, bootError := getBootID()
	if err := errors.Join(limitsError, bootError); err != nil {
		return err
	}
	records := newAttachmentRecords(node.DataDirectory, node.RuntimeDirectory)
	err := updateHostRecord(node.DataDirectory, records, node.Logger)
	if err != nil {
		return err
	}
	clientConfig := newClientConfig(settings, node)
	trackServers(ctx, &clientConfig, node.DataDirectory, node.Logger)
	err = errors.Join(records.markLostWrites(clientConfig.RetentionDirectory), records.discardDamagedLogs(clientConfig.RetentionDirectory, node.Logger))
	if err != nil {
		return err
	}
	attachments, err := loadAttachmentTable(ctx, records, loadGuestTable(node), limits, node.Logger)
	if err != nil {
		return err
	}

	// The sockets exist before the cluster answers, so that clients wait instead of failing.
	server := newServer(ctx, attachments, limits, node.Logger)
	sockets, err := server.listen(settings, node)
	if err == nil {
		clientConfig.IsOwnerLive, clientConfig.GetOwnerActivity = attachments.isOwnerLive, attachments.getOwnerActivity
		clientConfig.OnFileChange = attachments.handleImageChange
		err = joinCluster(ctx, clientConfig, attachments)
	}
	if err == nil {
		err = attachments.clearSyncMarker()
	}
	if err != nil {
		err = ignoreIfDone(ctx, err)
		cancel()
		server.wait()
		return err
	}
	registerMetrics(node.Registry, server, sockets)
	node.SetReadinessCheck(func(context.Context) error { return errors.Join(attachments.cluster.Err(), records.checkWritable()) })
	node.Logger.Info("exporting images", "nbd_socket", settings.NBDSocket)
	sockets.finishDetaches()
	server.startAccepting()
	server.goroutines.Go(func() { attachments.watchStalls(ctx) })
	server.goroutines.Go(func() { attachments.reportIOPeriodically(ctx) })
	<-ctx.Done()
	server.wait()
	attachments.reportLastIO()
	attachments.suspend()
	return nil
}

// joinCluster connects attachments to the cluster and resumes them. While another
// machine answers under this host's name, only an agent with running guests keeps trying.
func joinCluster(ctx context.Context, settings client.Config, attachments *attachmentTable) error {
	for {
		cluster, err := client.Dial(ctx, settings)
		switch {
		case err == nil:
			attachments.resume(cluster)
			return nil
		case !errors.Is(err, client.ErrHostInUse):
			return fmt.Errorf("connect to servers %v: %w", settings.Servers, err)
		case attachments.hasRunningPeer():
			settings.Logger.Error("guests wait until the other machine's agent stops", "error", err)
		default:
			// The records were copied from the other machine, whose guests they describe.
			return errors.Join(fmt.Errorf("%w: %w", ErrSecondMachine, err), attachments.records.discardOtherBoots())
		}
	}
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
		DialUnit:           newLoopDialer(unitGate),
		Logger:             node.Logger,
	}
}

// newLoopDialer puts the sessions to the units on the event loop that serves the guests.
func newLoopDialer(gate *netfault.Gate) netfault.DialFunc {
	return func(ctx context.Context, network, address string) (net.Conn, error) {
		conn, err := gate.DialContext(ctx, network, address)
		if err != nil {
			return nil, err
		}
		socket := rawsocket.New(conn)
		socket.MoveToLoop()
		return socket, nil
	}
}
