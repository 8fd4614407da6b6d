package pathmtu

import (
	"bytes"
	"context"
	"io"
	"net"
	"slices"
	"time"
)

const (
	// ProbeMarker is the first byte of a probe. No TLS, RPC, iSCSI or HTTP stream starts with it.
	ProbeMarker = 0xfe
	// maxProbeBytes exceeds a jumbo frame. Only loopback has larger segments, and it is not probed.
	maxProbeBytes = 16 << 10
	// echoTimeout, added to some round trips, covers one retransmission.
	echoTimeout      = 250 * time.Millisecond
	maxProbeDuration = 5 * time.Second
)

// fallbackSegmentSizes fit the minimum MTUs of IPv6 (RFC 8200 §5) and IPv4 (RFC 791 §3.1).
var fallbackSegmentSizes = []int{1200, 512}

// ServeProbe echoes a connection that starts with ProbeMarker, and closes it.
func ServeProbe(conn net.Conn) {
	defer conn.Close()
	_ = conn.SetDeadline(time.Now().Add(maxProbeDuration))
	var prefix bytes.Buffer
	_, _ = io.CopyN(conn, io.TeeReader(conn, &prefix), 2) // The prober judges the outcome.
	if bytes.Equal(prefix.Bytes(), []byte{ProbeMarker, reportByte}) {
		recordReport(conn.RemoteAddr())
	}
	_, _ = io.CopyN(conn, conn, maxProbeBytes-1)
}

// findSegmentLimit returns the segment size that reaches address if full-size segments do not, ErrBlackHole if
// none does, and otherwise 0. The full-size probe stays open meanwhile, so a peer that was only slow yields 0.
func findSegmentLimit(ctx context.Context, address string, fullSize int, roundTripTime time.Duration) (int, error) {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	timeout := echoTimeout + 4*roundTripTime
	probes := []*probe{startProbe(ctx, address, 0, fullSize)}
	probes[0].waitForEnd(timeout)
	for _, size := range fallbackSegmentSizes {
		if !areStalled(probes) {
			return 0, nil
		}
		reduced := startProbe(ctx, address, size, fullSize)
		if reduced.waitForEnd(timeout) && reduced.err == nil && !probes[0].waitForEnd(timeout/4) {
			return size, nil
		}
		probes = append(probes, reduced)
	}
	if areStalled(probes) {
		return 0, ErrBlackHole
	}
	return 0, nil
}

// areStalled reports whether the peer has answered every probe, and the first still waits for its payload.
func areStalled(probes []*probe) bool {
	return !isClosed(probes[0].ended) && !slices.ContainsFunc(probes, func(p *probe) bool { return !isClosed(p.markerEchoed) })
}

// probe is one connection that has the marker echoed, and then a payload.
type probe struct {
	markerEchoed, ended chan struct{}
	err                 error // Valid once ended is closed.
}

func startProbe(ctx context.Context, address string, segmentLimit, payloadSize int) *probe {
	p := &probe{markerEchoed: make(chan struct{}), ended: make(chan struct{})}
	go func() {
		defer close(p.ended)
		p.err = p.run(ctx, address, segmentLimit, payloadSize)
	}()
	return p
}

func (p *probe) run(ctx context.Context, address string, segmentLimit, payloadSize int) error {
	conn, err := dialWithLimit(ctx, "tcp", address, segmentLimit)
	if err != nil {
		return err
	}
	context.AfterFunc(ctx, func() { conn.Close() })
	err = exchangeEcho(conn, []byte{ProbeMarker})
	if err != nil {
		return err
	}
	close(p.markerEchoed)
	return exchangeEcho(conn, make([]byte, payloadSize))
}

func (p *probe) waitForEnd(timeout time.Duration) bool {
	select {
	case <-p.ended:
	case <-time.After(timeout):
	}
	return isClosed(p.ended)
}

func exchangeEcho(conn net.Conn, payload []byte) error {
	_, err := conn.Write(payload)
	if err == nil {
		_, err = io.ReadFull(conn, payload)
	}
	return err
}

func isClosed(channel <-chan struct{}) bool {
	select {
	case <-channel:
		return true
	default:
		return false
	}
}
