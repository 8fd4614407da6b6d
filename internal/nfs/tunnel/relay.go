package tunnel

import (
	"context"
	"fmt"
	"io"
	"log/slog"
	"net"
	"slices"
	"strings"
	"sync"
	"time"

	"github.com/fencefs/fencefs/internal/oncrpc"
	"github.com/fencefs/fencefs/internal/pki"
)

// connectTimeout bounds the wait for a request and the dial of its destination.
const connectTimeout = time.Second

// Relay is a server's side of tunnels.
type Relay struct {
	// DialDestination fails unless peer may reach destination through this server.
	DialDestination func(ctx context.Context, peer pki.Identity, destination string) (net.Conn, error)
	Logger          *slog.Logger

	// warningsByStream describes each open tunnel.
	warningsByStream sync.Map
}

// ListWarnings describes the paths that r relays.
func (r *Relay) ListWarnings() (warnings []string) {
	for _, warning := range r.warningsByStream.Range {
		warnings = append(warnings, warning.(string))
	}
	slices.Sort(warnings)
	return slices.Compact(warnings)
}

// Serve relays stream, on which peer has authenticated, until either end closes or ctx ends. The caller then closes stream.
func (r *Relay) Serve(ctx context.Context, stream net.Conn, peer pki.Identity) error {
	conn, destination, err := r.connect(ctx, stream, peer)
	if err != nil {
		return fmt.Errorf("tunnel of %v: %w", peer, err)
	}
	defer conn.Close()
	r.Logger.Warn("relaying for a node that cannot reach its destination", "peer", peer.Name, "destination", destination)
	r.warningsByStream.Store(stream, fmt.Sprintf("it relays for %s, which cannot reach %s", peer.Name, destination))
	defer r.warningsByStream.Delete(stream)

	// The ends recover from any failure by dialing again.
	ctx, endTunnel := context.WithCancelCause(ctx)
	go func() { endTunnel(forwardRequests(conn, stream, peer)) }()
	go func() {
		_, err := io.Copy(stream, io.MultiReader(strings.NewReader(connectedReply), conn))
		endTunnel(err)
	}()
	<-ctx.Done()
	return nil
}

func (r *Relay) connect(ctx context.Context, stream net.Conn, peer pki.Identity) (conn net.Conn, destination string, err error) {
	ctx, cancel := context.WithTimeout(ctx, connectTimeout)
	defer cancel()
	defer context.AfterFunc(ctx, func() { stream.Close() })()
	destination, err = readRequest(stream)
	if err == nil {
		conn, err = r.DialDestination(ctx, peer, destination)
	}
	return conn, destination, err
}

// forwardRequests lets a host send only TLS. The leader identifies a cleartext client by its address, which is the relay's.
func forwardRequests(destination io.Writer, source io.Reader, peer pki.Identity) (err error) {
	if peer.Role != pki.RoleServer {
		err = oncrpc.ForwardTLSProbe(destination, source)
	}
	if err == nil {
		_, err = io.Copy(destination, source)
	}
	return err
}
