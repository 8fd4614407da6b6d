package units

import (
	"context"
	"crypto/tls"
	"net"
	"net/http"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/fencefs/fencefs/internal/metadata"
)

func TestUnansweredDialOfAControlPortEnds(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var pendingCount atomic.Int32
		config := Config{
			NewTLSConfig: func(string) *tls.Config { return &tls.Config{} },
			Dial: func(ctx context.Context, _, _ string) (net.Conn, error) {
				pendingCount.Add(1)
				defer pendingCount.Add(-1)
				select {
				case <-ctx.Done():
				case <-t.Context().Done():
				}
				return nil, context.DeadlineExceeded
			},
		}
		request, _ := http.NewRequestWithContext(t.Context(), http.MethodGet, "https://127.0.0.1:1/", nil) // The URL is valid.
		response, err := config.NewControlClient(1, metadata.Replica{}).HTTP.Do(request)
		if err == nil {
			response.Body.Close()
			t.Fatal("the request succeeded without a connection")
		}
		time.Sleep(time.Second)
		if count := pendingCount.Load(); count != 0 {
			t.Errorf("%d dials are pending after the request has failed, expected 0", count)
		}
	})
}
