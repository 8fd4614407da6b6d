package faults

import (
	"io"
	"net"
	"testing"
	"time"

	"github.com/fencefs/fencefs/internal/bench"
	"github.com/fencefs/fencefs/internal/config"
	"github.com/fencefs/fencefs/internal/require"
)

const controlDelay = 100 * time.Millisecond

type delayedReader struct{ io.Reader }

func (r delayedReader) Read(buffer []byte) (int, error) {
	defer time.Sleep(controlDelay)
	return r.Reader.Read(buffer)
}

// startDelayingProxy returns an address that forwards to target, and delays what it sends there by controlDelay.
func startDelayingProxy(t *testing.T, target string) string {
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	require.NoError(t, err)
	t.Cleanup(func() { listener.Close() })
	forward := func(accepted net.Conn) {
		defer accepted.Close()
		dialed, err := net.Dial("tcp", target)
		if err != nil {
			return
		}
		go func() {
			defer dialed.Close()
			_, _ = io.Copy(dialed, delayedReader{accepted})
		}()
		_, _ = io.Copy(accepted, dialed)
	}
	go func() {
		for accepted, err := listener.Accept(); err == nil; accepted, err = listener.Accept() {
			go forward(accepted)
		}
	}()
	return listener.Addr().String()
}

// The leader measures the latency of the first unit through a proxy, and so moves images off it.
func TestLoadBalancingUnderRandomFaults(t *testing.T) {
	t.Parallel()
	for name, options := range map[string]bench.Options{"client": {}, "mirrored-nbd": {UnitReplicaCount: 2, UseAgents: true}} {
		t.Run(name, func(t *testing.T) {
			proxies := map[string]string{}
			options.BalanceLatency = controlDelay / 4
			options.ConfigureServer = func(server *config.Server) {
				for index := range server.Units[0].Replicas {
					replica := &server.Units[0].Replicas[index]
					if proxies[replica.Name] == "" {
						proxies[replica.Name] = startDelayingProxy(t, replica.ControlAddress)
					}
					replica.ControlAddress = proxies[replica.Name]
				}
			}
			w := loadSmallWorkload(t, "random-faults", "duration_s=40", "units=3", "images=24", "working_set_regions=1", "allocations_per_minute=0",
				`operations=[{"op": "write", "size_bytes": 65536, "weight": 1}, {"op": "read", "size_bytes": 65536, "weight": 1}]`)
			w.AddRandomFaults(3, options.UnitReplicaCount > 1, options.UseAgents)
			if runLoadedWorkload(t, options, w).BalanceMoveCount == 0 {
				t.Fatal("no image moved")
			}
		})
	}
}
