package tunnel

import (
	"context"
	"crypto/tls"
	"errors"
	"io"
	"net"
	"sync"
	"time"

	"github.com/fencefs/fencefs/internal/nfs"
	"github.com/fencefs/fencefs/internal/oncrpc"
	"github.com/fencefs/fencefs/internal/wait"
)

const (
	// relayDelay is how long the direct attempt runs alone (as in RFC 8305 §5).
	relayDelay = 250 * time.Millisecond
	// rejectionPeriod is how long direct attempts must be rejected before each try of the
	// relays. A rejection usually comes from a stopped process, and seldom from a firewall.
	rejectionPeriod = time.Second
	// A tunnel is closed, so that its user dials again, once the direct path has
	// passed repairProbeCount probes in a row. A flapping link thus stays unused.
	repairProbeInterval = time.Second
	repairProbeCount    = 10
)

// Dialer connects directly if it can, and otherwise through a relay.
type Dialer struct {
	DialDirect DialFunc
	// TLS authenticates the relays, and this node to them.
	TLS *tls.Config
	// ListRelays returns the NFS addresses of the servers that may reach destination.
	ListRelays func(destination string) []string

	// rejectionTimes maps a destination to the start of its current rejectionPeriod.
	rejectionTimes sync.Map
}

type dialResult struct {
	conn net.Conn
	err  error
}

// DialContext implements DialFunc. Its error is that of the direct attempt.
func (d *Dialer) DialContext(ctx context.Context, network, destination string) (net.Conn, error) {
	attempts, cancel := context.WithCancel(ctx)
	defer cancel()
	directAttempt, endDirectAttempt := context.WithCancel(attempts)
	relayed := make(chan net.Conn, 1)
	relayTimer := time.AfterFunc(relayDelay, func() {
		conn := d.dialRelays(attempts, destination)
		for conn == nil && wait.Sleep(directAttempt, relayDelay) { // The relays can change meanwhile.
			conn = d.dialRelays(attempts, destination)
		}
		if conn != nil {
			cancel()
		}
		relayed <- conn
	})
	direct, err := d.DialDirect(directAttempt, network, destination)
	endDirectAttempt()
	if err == nil {
		d.rejectionTimes.Delete(destination)
		cancel()
	}
	var tunnel net.Conn
	wasPrompt := relayTimer.Stop()
	if !wasPrompt {
		tunnel = <-relayed
	} else if err != nil {
		tunnel = d.dialAfterRejection(ctx, destination)
	}
	switch {
	case tunnel == nil:
		return direct, err
	case err == nil:
		tunnel.Close()
		return direct, nil
	default:
		return tunnel, nil
	}
}

func (d *Dialer) dialAfterRejection(ctx context.Context, destination string) net.Conn {
	startTime, _ := d.rejectionTimes.LoadOrStore(destination, time.Now())
	if time.Since(startTime.(time.Time)) < rejectionPeriod {
		return nil
	}
	tunnel := d.dialRelays(ctx, destination)
	if tunnel == nil {
		d.rejectionTimes.Delete(destination)
	}
	return tunnel
}

// dialRelays tries all relays at once, and returns the first tunnel or nil.
func (d *Dialer) dialRelays(ctx context.Context, destination string) (first net.Conn) {
	ctx, cancel := context.WithTimeout(ctx, 2*connectTimeout)
	defer cancel()
	relays, results := d.ListRelays(destination), make(chan dialResult)
	for _, relay := range relays {
		go func() {
			conn, err := d.openTunnel(ctx, relay, destination)
			results <- dialResult{conn, err}
		}()
	}
	for range relays {
		switch result := <-results; {
		case result.err != nil:
		case first == nil:
			first = result.conn
			cancel()
		default:
			result.conn.Close()
		}
	}
	return first
}

func (d *Dialer) openTunnel(ctx context.Context, relay, destination string) (net.Conn, error) {
	socket, err := d.DialDirect(ctx, "tcp", relay)
	if err != nil {
		return nil, err
	}
	keepOpen := context.AfterFunc(ctx, func() { socket.Close() })
	config := d.TLS.Clone()
	config.ServerName = ServerName
	stream, err := oncrpc.StartTLS(ctx, socket, nfs.ProgramNumber, nfs.ProgramVersion, config)
	if err == nil {
		_, err = stream.Write(encodeRequest(destination))
	}
	if err == nil {
		_, err = io.ReadFull(stream, make([]byte, len(connectedReply)))
	}
	isOpen := keepOpen()
	if err != nil || !isOpen {
		return nil, errors.Join(err, ctx.Err(), socket.Close())
	}
	lifetime, cancel := context.WithCancel(context.WithoutCancel(ctx))
	tunnel := &tunnelConn{stream, socket, cancel}
	go d.closeAfterRepair(lifetime, tunnel, destination)
	return tunnel, nil
}

func (d *Dialer) closeAfterRepair(ctx context.Context, tunnel net.Conn, destination string) {
	defer tunnel.Close()
	for successCount := 0; successCount < repairProbeCount && wait.Sleep(ctx, repairProbeInterval); {
		probeContext, cancel := context.WithTimeout(ctx, repairProbeInterval/2)
		conn, err := d.DialDirect(probeContext, "tcp", destination)
		cancel()
		if err != nil {
			successCount = 0
			continue
		}
		conn.Close()
		successCount++
	}
}

// tunnelConn is the dialer's end of a tunnel.
type tunnelConn struct {
	net.Conn
	socket      net.Conn
	stopProbing context.CancelFunc
}

// Close omits the TLS close_notify alert, whose write can block.
func (c *tunnelConn) Close() error {
	c.stopProbing()
	return c.socket.Close()
}
