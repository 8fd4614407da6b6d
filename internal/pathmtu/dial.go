// Package pathmtu opens TCP connections that work on a path which silently drops
// large packets (RFC 2923 §2.1). Logins and pings cross such a path and data does
// not, so no failure detector above TCP acts on it.
//
// A dial first has one full-size segment echoed by the peer's listener. If only
// smaller segments return, it clamps the MSS, which limits both directions. If none
// do, it fails, and the caller treats the path as cut.
package pathmtu

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"net"
	"sync"
	"syscall"
	"time"

	"golang.org/x/sys/unix"
)

// recheckInterval is the time between probes of a limited path.
const recheckInterval = 5 * time.Second

// ErrBlackHole is the error of a dial whose path carries no burst of data with any segment size.
var ErrBlackHole = errors.New("the path drops large packets")

// limitedPaths maps an address to its segment limit, or to 0 after ErrBlackHole.
// Like the kernel's path MTU cache, it describes the machine.
var limitedPaths sync.Map

type skipProbeKey struct{}

// WithoutProbe returns a context in which Dial sends no probe, for a peer that is no fencefs node.
func WithoutProbe(ctx context.Context) context.Context {
	return context.WithValue(ctx, skipProbeKey{}, true)
}

// Dial connects like net.Dialer.DialContext, with segments that reach address.
func Dial(ctx context.Context, network, address string) (net.Conn, error) {
	if limit, isLimited := limitedPaths.Load(address); isLimited && limit != 0 {
		return dialWithLimit(ctx, network, address, limit.(int))
	}
	conn, limit, err := dialAndProbe(ctx, network, address)
	if limit == 0 && !errors.Is(err, ErrBlackHole) {
		return conn, err
	}
	_, wasKnown := limitedPaths.LoadOrStore(address, limit)
	if !wasKnown {
		slog.Warn("a network path drops large packets", "address", address, "usable_segment_bytes", limit)
		go forgetAfterRepair(network, address)
	}
	if err != nil {
		return nil, fmt.Errorf("dial %s: %w", address, err)
	}
	return dialWithLimit(ctx, network, address, limit)
}

func forgetAfterRepair(network, address string) {
	defer limitedPaths.Delete(address)
	for {
		go sendReport(network, address)
		time.Sleep(recheckInterval)
		ctx, cancel := context.WithTimeout(context.Background(), maxProbeDuration)
		conn, limit, err := dialAndProbe(ctx, network, address)
		cancel()
		if conn != nil {
			conn.Close()
		}
		if limit == 0 && !errors.Is(err, ErrBlackHole) {
			return
		}
		limitedPaths.Store(address, limit)
	}
}

// dialAndProbe returns either a connection with full-size segments, or the limit that its path needs.
func dialAndProbe(ctx context.Context, network, address string) (conn net.Conn, limit int, err error) {
	conn, err = dialWithLimit(ctx, network, address, 0)
	socket, isTCP := conn.(*net.TCPConn)
	if !isTCP || ctx.Value(skipProbeKey{}) != nil {
		return conn, 0, err
	}
	var info *unix.TCPInfo
	err = controlConn(socket, func(descriptor int) (err error) {
		info, err = unix.GetsockoptTCPInfo(descriptor, unix.IPPROTO_TCP, unix.TCP_INFO)
		return err
	})
	if err != nil {
		return nil, 0, errors.Join(err, conn.Close())
	}
	if info.Snd_mss <= maxProbeBytes {
		limit, err = findSegmentLimit(ctx, conn.RemoteAddr().String(), int(info.Snd_mss), time.Duration(info.Rtt)*time.Microsecond)
	}
	if limit == 0 && err == nil {
		err = ctx.Err() // A cancelled probe proves nothing.
	}
	if limit != 0 || err != nil {
		conn.Close()
		return nil, limit, err
	}
	return conn, 0, nil
}

// dialWithLimit leaves the segment size to the kernel if segmentLimit is 0.
func dialWithLimit(ctx context.Context, network, address string, segmentLimit int) (net.Conn, error) {
	var dialer net.Dialer
	if segmentLimit != 0 {
		dialer.Control = func(_, _ string, raw syscall.RawConn) error {
			return controlSocket(raw, func(descriptor int) error {
				return unix.SetsockoptInt(descriptor, unix.IPPROTO_TCP, unix.TCP_MAXSEG, segmentLimit)
			})
		}
	}
	return dialer.DialContext(ctx, network, address)
}

// SetDeliveryTimeout makes conn fail once sent data stays unacknowledged for timeout (RFC 5482).
// A protocol needs it if the peer's keepalives do not depend on that data.
func SetDeliveryTimeout(conn syscall.Conn, timeout time.Duration) error {
	return controlConn(conn, func(descriptor int) error {
		return unix.SetsockoptInt(descriptor, unix.IPPROTO_TCP, unix.TCP_USER_TIMEOUT, int(timeout.Milliseconds()))
	})
}

func controlConn(conn syscall.Conn, action func(descriptor int) error) error {
	raw, err := conn.SyscallConn()
	if err != nil {
		return err
	}
	return controlSocket(raw, action)
}

func controlSocket(raw syscall.RawConn, action func(descriptor int) error) error {
	var actionError error
	err := raw.Control(func(descriptor uintptr) { actionError = action(int(descriptor)) })
	return errors.Join(err, actionError)
}
