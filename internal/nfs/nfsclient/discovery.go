package nfsclient

import (
	"context"
	"crypto/x509"
	"errors"
	"fmt"
	"maps"
	"net"
	"slices"
	"time"

	"golang.org/x/time/rate"

	"github.com/fencefs/fencefs/internal/nfs"
	"github.com/fencefs/fencefs/internal/nfs/companion"
	"github.com/fencefs/fencefs/internal/oncrpc"
	"github.com/fencefs/fencefs/internal/rawsocket"
	"github.com/fencefs/fencefs/internal/wait"
)

const (
	// probeTimeout bounds one attempt to connect to a server and ask whether it leads.
	probeTimeout = 5 * time.Second
	// The time between attempts on one server doubles from minProbeInterval to
	// maxProbeInterval. Otherwise a thousand searching clients delay the election.
	minProbeInterval = 100 * time.Millisecond
	maxProbeInterval = companion.HeartbeatInterval
	// certificateRetryInterval is the time between attempts on a server after a certificate error.
	certificateRetryInterval = 2 * time.Second
)

// searchResult is how the polling of one server ended.
type searchResult struct {
	address   string
	transport *oncrpc.Conn
	err       error
}

// findLeader polls all servers at once, including those that it learns of meanwhile, and
// returns a transport to the first that leads. It fails when ctx ends, or when
// the TLS handshake fails with every server.
func (c *Connection) findLeader(ctx context.Context) (leader *oncrpc.Conn, err error) {
	searching, stopSearching := context.WithCancel(ctx)
	defer stopSearching()
	results, isPolled := make(chan searchResult), map[string]bool{}
	errorsByAddress := map[string]error{}
	ticker, logLimiter := time.NewTicker(certificateRetryInterval), rate.Sometimes{Interval: time.Minute}
	defer ticker.Stop()
	for resultCount := 0; ; {
		for _, address := range c.servers.list() {
			if !isPolled[address] && leader == nil {
				isPolled[address] = true
				go func() {
					transport, err := c.waitForLeadership(searching, address)
					results <- searchResult{address, transport, err}
				}()
			}
		}
		if resultCount == len(isPolled) {
			break
		}
		var result searchResult
		select {
		case <-c.servers.changed:
			continue
		case <-ticker.C:
			if searching.Err() == nil {
				logLimiter.Do(func() {
					c.config.Logger.Warn("waiting for a leader", "servers", slices.Sorted(maps.Keys(isPolled)), "errors", fmt.Sprint(errorsByAddress))
				})
				// Either certificate may have been renewed, so those servers are polled again.
				maps.DeleteFunc(isPolled, func(address string, _ bool) bool { return errorsByAddress[address] != nil })
				resultCount -= len(errorsByAddress)
				clear(errorsByAddress)
			}
			continue
		case result = <-results:
			resultCount++
		}
		switch {
		case result.err != nil:
			errorsByAddress[result.address] = fmt.Errorf("server %s: %w", result.address, result.err)
		case leader == nil:
			c.config.Logger.Info("connected to the leader", "address", result.address)
			leader = result.transport
			stopSearching()
		default:
			result.transport.Close()
		}
	}
	if leader == nil {
		err = errors.Join(slices.Collect(maps.Values(errorsByAddress))...)
		return nil, fmt.Errorf("find the leader: %w", errors.Join(context.Cause(ctx), err))
	}
	return leader, nil
}

// waitForLeadership returns a transport to address once that server leads.
func (c *Connection) waitForLeadership(ctx context.Context, address string) (transport *oncrpc.Conn, err error) {
	if c.waitWhileLeaderIsReachable(ctx, address); ctx.Err() != nil {
		return nil, context.Cause(ctx)
	}
	for probeInterval := minProbeInterval; ; probeInterval = min(2*probeInterval, maxProbeInterval) {
		if transport, err = c.probeServer(ctx, address, transport); err == nil {
			return transport, nil
		}
		wait.Sleep(ctx, probeInterval)
		isFinal := ctx.Err() != nil || isCertificateError(err)
		if transport != nil && (isFinal || !errors.Is(err, companion.ERR_NOT_LEADER) && !errors.Is(err, ErrOtherHistory)) {
			transport.Close()
			transport = nil
		}
		if isFinal {
			return nil, err
		}
	}
}

// probeServer connects unless transport is set, and checks that the server leads this client's cluster.
func (c *Connection) probeServer(ctx context.Context, address string, transport *oncrpc.Conn) (*oncrpc.Conn, error) {
	ctx, cancel := context.WithTimeout(ctx, probeTimeout)
	defer cancel()
	if transport == nil {
		socket, err := c.dialer.DialContext(ctx, "tcp", address)
		if err != nil {
			return nil, err
		}
		raw := rawsocket.New(socket)
		if socket, err = oncrpc.StartTLS(ctx, raw, nfs.ProgramNumber, nfs.ProgramVersion, c.config.TLS); err != nil {
			return nil, err
		}
		transport = oncrpc.NewConn(socket, oncrpc.Program{
			Number: nfs.CallbackProgramNumber, Version: nfs.CallbackProgramVersion, Handle: c.handleCallback,
		}, c.newUsageProgram())
		c.dialedServers.Store(address, dialedServer{transport, raw})
	}
	server := newCompanionClient(transport.Call)
	err := server.DeclareVersion(ctx)
	if err == nil || errors.Is(err, oncrpc.ErrProcedureUnavailable) { // Release 0.3.0 lacks it, and serves every client.
		err = c.checkLeadership(ctx, server)
	}
	if follower, isFollower := errors.AsType[notLeaderError](err); isFollower {
		c.servers.recordFollower(address, follower.leaderAddress)
	}
	return transport, err
}

// notLeaderError is the answer of a follower.
type notLeaderError struct{ leaderAddress string }

func (e notLeaderError) Error() string { return e.Unwrap().Error() }
func (notLeaderError) Unwrap() error   { return companion.ERR_NOT_LEADER }

func (c *Connection) checkLeadership(ctx context.Context, server companion.Client) error {
	result, err := server.GetLeader(ctx)
	if err == nil && result.IsLeader {
		err = c.checkClusterVersion(ctx, server)
	}
	if err == nil && result.IsLeader {
		_, err = c.checkHistory(ctx, server)
	}
	if err != nil {
		return err
	}
	if c.servers.learn(result); !result.IsLeader {
		return notLeaderError{result.LeaderAddress}
	}
	return nil
}

// isCertificateError reports whether either side refused the other's certificate.
func isCertificateError(err error) bool {
	_, isUntrusted := errors.AsType[x509.UnknownAuthorityError](err)
	_, isInvalid := errors.AsType[x509.CertificateInvalidError](err)
	operationError, ok := errors.AsType[*net.OpError](err)
	return isUntrusted || isInvalid || ok && operationError.Op == "remote error" // A TLS alert.
}
