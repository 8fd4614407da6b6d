package netfault

import (
	"context"
	"errors"
	"io"
	"net"
	"net/http/httptest"
	"os"
	"testing"
	"time"

	"github.com/fencefs/fencefs/internal/require"
)

// connectThrough returns the two ends of a TCP connection; the first passes through gate.
func connectThrough(t *testing.T, gate *Gate) (gated, peer net.Conn) {
	t.Helper()
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	require.NoError(t, err)
	defer listener.Close()
	gated, err = gate.DialContext(t.Context(), "tcp", listener.Addr().String())
	require.NoError(t, err)
	peer, err = listener.Accept()
	require.NoError(t, err)
	t.Cleanup(func() { gated.Close(); peer.Close() })
	return gated, peer
}

func writeText(t *testing.T, conn net.Conn, text string) {
	t.Helper()
	_, err := io.WriteString(conn, text)
	require.NoError(t, err)
}

func requireReadTimeout(t *testing.T, conn net.Conn) {
	t.Helper()
	require.NoError(t, conn.SetReadDeadline(time.Now().Add(20*time.Millisecond)))
	if count, err := conn.Read(make([]byte, 16)); !errors.Is(err, os.ErrDeadlineExceeded) {
		t.Fatalf("Read returned %d, %v; expected a timeout", count, err)
	}
	require.NoError(t, conn.SetReadDeadline(time.Time{}))
}

func requireRemainingText(t *testing.T, conn net.Conn, expected string) {
	t.Helper()
	if actual, err := io.ReadAll(conn); err != nil || string(actual) != expected {
		t.Fatalf("ReadAll returned %q, %v; expected %q", actual, err, expected)
	}
}

func TestBytesAndCloseArriveAfterRelease(t *testing.T) {
	var gate Gate
	gated, peer := connectThrough(t, &gate)
	gate.Hold()
	writeText(t, gated, "first ")
	writeText(t, gated, "second")
	require.NoError(t, gated.Close())
	if _, err := gated.Read(make([]byte, 1)); !errors.Is(err, net.ErrClosed) {
		t.Fatalf("Read after Close returned %v, expected net.ErrClosed", err)
	}
	requireReadTimeout(t, peer)
	gate.Release()
	requireRemainingText(t, peer, "first second")
}

func TestIncomingBytesAndCloseAreHeld(t *testing.T) {
	var gate Gate
	gated, peer := connectThrough(t, &gate)
	gate.Hold()
	writeText(t, peer, "reply")
	peer.Close()
	requireReadTimeout(t, gated)
	requireReadTimeout(t, gated)
	gate.Release()
	requireRemainingText(t, gated, "reply")
}

func TestWriteBlocksWhenSendBufferIsFull(t *testing.T) {
	var gate Gate
	gated, _ := connectThrough(t, &gate)
	gate.Hold()
	defer gate.Release()
	writeText(t, gated, string(make([]byte, sendBufferSize)))
	require.NoError(t, gated.SetWriteDeadline(time.Now().Add(20*time.Millisecond)))
	if _, err := gated.Write([]byte{1}); !errors.Is(err, os.ErrDeadlineExceeded) {
		t.Fatalf("Write returned %v, expected a timeout", err)
	}
}

func TestRemoteHoldBlocksDial(t *testing.T) {
	var gate Gate
	server := httptest.NewServer(&gate)
	defer server.Close()
	require.NoError(t, SetHeld(t.Context(), server.URL, true))
	ctx, cancel := context.WithTimeout(t.Context(), 20*time.Millisecond)
	defer cancel()
	if _, err := gate.DialContext(ctx, "tcp", server.Listener.Addr().String()); !errors.Is(err, context.DeadlineExceeded) {
		t.Fatalf("DialContext returned %v, expected a timeout", err)
	}
	require.NoError(t, SetHeld(t.Context(), server.URL, false))
	if gate.IsHeld() {
		t.Fatal("the gate is still held after DELETE")
	}
}

func TestNilGateReturnsRawConnection(t *testing.T) {
	conn, _ := connectThrough(t, nil)
	if _, ok := conn.(*net.TCPConn); !ok {
		t.Fatalf("DialContext returned %T, expected *net.TCPConn", conn)
	}
}
