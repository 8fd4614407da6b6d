package daemon

import (
	"errors"
	"io"
	"net"
	"net/http"
	"os"
	"testing"
	"testing/synctest"
	"time"

	"github.com/fencefs/fencefs/internal/require"
)

// testTimeout is shorter than the timeouts after which a node closes a connection anyway.
const testTimeout = 8 * time.Second

func dialAndSend(t *testing.T, address, text string) net.Conn {
	t.Helper()
	conn, err := net.DialTimeout("tcp", address, testTimeout)
	require.NoError(t, err)
	t.Cleanup(func() { conn.Close() })
	_, err = io.WriteString(conn, text)
	require.NoError(t, err)
	return conn
}

func requireClosedByPeer(t *testing.T, conn net.Conn) {
	t.Helper()
	_ = conn.SetReadDeadline(time.Now().Add(testTimeout)) // It fails on a closed pipe.
	_, err := io.ReadAll(conn)
	if errors.Is(err, os.ErrDeadlineExceeded) {
		t.Fatal("the connection is still open")
	}
}

func TestSilentConnectionsAreNeverAcceptedAndAreBounded(t *testing.T) {
	listener, err := Listen("address", "127.0.0.1:0")
	require.NoError(t, err)
	defer time.AfterFunc(time.Minute, func() { listener.Close() }).Stop()
	address := listener.Addr().String()
	oldest := dialAndSend(t, address, "")
	for range maxSilentConnections {
		dialAndSend(t, address, "")
	}
	requireClosedByPeer(t, oldest)

	require.NoError(t, dialAndSend(t, address, "request").Close())
	accepted, err := listener.Accept()
	require.NoError(t, err)
	defer accepted.Close()
	require.NoError(t, accepted.SetDeadline(time.Now().Add(testTimeout)))
	received, err := io.ReadAll(accepted)
	if string(received) != "request" {
		t.Errorf("the accepted connection brought %q and error %v", received, err)
	}
	require.NoError(t, listener.Close())
	_, err = listener.Accept()
	require.ErrorIs(t, err, net.ErrClosed)
}

func TestUnfinishedRequestsLockNobodyOut(t *testing.T) {
	for name, prefix := range map[string]string{
		"header": "GET /healthz HTTP/1.1\r\n",
		"body":   "GET /healthz HTTP/1.1\r\nHost: node\r\nContent-Length: 9\r\n\r\n",
	} {
		t.Run(name, func(t *testing.T) {
			node := openTestNode(t)
			for range maxHTTPConnections + 64 {
				dialAndSend(t, node.MetricsAddress, prefix)
			}
			client := http.Client{Timeout: testTimeout, Transport: &http.Transport{DisableKeepAlives: true}}
			response, err := client.Get("http://" + node.MetricsAddress + "/healthz")
			require.NoError(t, err)
			require.NoError(t, response.Body.Close())
		})
	}
}

func TestConnectionLimiterClosesTheLeastAdvancedConnection(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		reportState := newConnectionLimiter(3)
		connect := func(state http.ConnState) net.Conn {
			serverEnd, clientEnd := net.Pipe()
			reportState(serverEnd, http.StateNew)
			if state != http.StateNew {
				reportState(serverEnd, state)
			}
			return clientEnd
		}
		connect(http.StateClosed)
		active, idle, unauthenticated := connect(http.StateActive), connect(http.StateIdle), connect(http.StateNew)
		time.Sleep(evictionGraceTime)
		for _, victim := range []net.Conn{unauthenticated, idle, active} {
			require.NoError(t, victim.SetDeadline(time.Time{})) // It fails on a closed pipe.
			connect(http.StateNew)                              // It has had no time to advance, so it is not the next victim.
			requireClosedByPeer(t, victim)
		}
	})
}
