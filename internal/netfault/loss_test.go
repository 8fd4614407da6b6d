package netfault

import (
	"context"
	"errors"
	"io"
	"net"
	"net/http"
	"net/http/httptest"
	"os"
	"testing"
	"time"

	"github.com/fencefs/fencefs/internal/require"
)

// These tests are not parallel, because the loss affects every connection of the process.

func newTCPPair(t *testing.T) (dialed, accepted net.Conn) {
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	require.NoError(t, err)
	defer listener.Close()
	dialed, err = net.Dial("tcp", listener.Addr().String())
	require.NoError(t, err)
	t.Cleanup(func() { dialed.Close() })
	accepted, err = listener.Accept()
	require.NoError(t, err)
	t.Cleanup(func() { accepted.Close() })
	return dialed, accepted
}

func startTotalLoss(t *testing.T) (endLoss func()) {
	var loss PacketLoss
	sendRequest := func(method string) {
		response := httptest.NewRecorder()
		ctx := context.WithValue(t.Context(), http.LocalAddrContextKey, new(net.TCPAddr))
		loss.ServeHTTP(response, httptest.NewRequestWithContext(ctx, method, "/?percent=100", nil))
		if response.Code != http.StatusOK {
			t.Fatalf("%s: %s", method, response.Body)
		}
	}
	endLoss = func() { sendRequest(http.MethodDelete) }
	t.Cleanup(endLoss)
	sendRequest(http.MethodPut)
	return endLoss
}

func TestLostPacketIsRetransmittedAfterTheLossEnds(t *testing.T) {
	sender, receiver := newTCPPair(t)
	endLoss := startTotalLoss(t)
	_, err := sender.Write([]byte{1})
	require.NoError(t, errors.Join(err, receiver.SetReadDeadline(time.Now().Add(300*time.Millisecond))))
	_, lossErr := receiver.Read(make([]byte, 1))
	endLoss()
	if !os.IsTimeout(lossErr) {
		t.Fatalf("expected a timeout during the loss, got %v", lossErr)
	}
	require.NoError(t, receiver.SetReadDeadline(time.Now().Add(time.Minute)))
	_, err = io.ReadFull(receiver, make([]byte, 1))
	require.NoError(t, err)
}

func TestSocketClosedDuringTheLossDeliversItsData(t *testing.T) {
	sender, receiver := newTCPPair(t)
	endLoss := startTotalLoss(t)
	// A full send buffer exceeds the congestion window, so the closed socket needs acknowledgements.
	require.NoError(t, sender.SetWriteDeadline(time.Now().Add(100*time.Millisecond)))
	sentCount, _ := sender.Write(make([]byte, 16<<20))
	require.NoError(t, sender.Close())
	endLoss()
	require.NoError(t, receiver.SetReadDeadline(time.Now().Add(30*time.Second)))
	received, err := io.ReadAll(receiver)
	if err != nil || len(received) != sentCount {
		t.Fatalf("received %d bytes and the error %v, expected %d bytes and EOF", len(received), err, sentCount)
	}
}
