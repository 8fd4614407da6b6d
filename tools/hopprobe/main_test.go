package main

import (
	"net"
	"os"
	"path/filepath"
	"testing"
	"time"

	"github.com/fencefs/fencefs/internal/require"
)

func startServer(t *testing.T, secondaryAddress string) (address, filePath string) {
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	require.NoError(t, err)
	t.Cleanup(func() { listener.Close() })
	filePath = filepath.Join(t.TempDir(), "log")
	go func() { _ = serveRequests(listener, filePath, secondaryAddress) }()
	return listener.Addr().String(), filePath
}

func TestBothReplicasStoreEveryCountedRequest(t *testing.T) {
	secondary, secondaryPath := startServer(t, "")
	primary, primaryPath := startServer(t, secondary)
	settings := loadSettings{connectionCount: 2, queueDepth: 2, writesPerSecond: 800, duration: time.Second}
	results, err := runLoad([]string{primary}, settings)
	require.NoError(t, err)
	for _, path := range []string{primaryPath, secondaryPath} {
		info, err := os.Stat(path)
		require.NoError(t, err)
		if countedSize := int64(results["all"].WritesPerSecond) * requestSize / writesPerRequest; info.Size() < max(countedSize, requestSize) {
			t.Errorf("%s has %d bytes, expected a request and the %d counted bytes", path, info.Size(), countedSize)
		}
	}
}
