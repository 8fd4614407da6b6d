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

// It is not parallel, because the loss affects every connection of the process.
func TestLostPacketIsRetransmittedAfterTheLossEnds(t *testing.T) {
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	require.NoError(t, err)
	defer listener.Close()
	sender, err := net.Dial("tcp", listener.Addr().String())
	require.NoError(t, err)
	defer sender.Close()
	receiver, err := listener.Accept()
	require.NoError(t, err)
	defer receiver.Close()

	var loss PacketLoss
	sendRequest := func(method string) {
		response := httptest.NewRecorder()
		ctx := context.WithValue(t.Context(), http.LocalAddrContextKey, new(net.TCPAddr))
		loss.ServeHTTP(response, httptest.NewRequestWithContext(ctx, method, "/?percent=100", nil))
		if response.Code != http.StatusOK {
			t.Fatalf("%s: %s", method, response.Body)
		}
	}
	sendRequest(http.MethodPut)
	_, err = sender.Write([]byte{1})
	require.NoError(t, errors.Join(err, receiver.SetReadDeadline(time.Now().Add(300*time.Millisecond))))
	_, lossErr := receiver.Read(make([]byte, 1))
	sendRequest(http.MethodDelete)
	if !os.IsTimeout(lossErr) {
		t.Fatalf("expected a timeout during the loss, got %v", lossErr)
	}
	require.NoError(t, receiver.SetReadDeadline(time.Now().Add(time.Minute)))
	_, err = io.ReadFull(receiver, make([]byte, 1))
	require.NoError(t, err)
}
