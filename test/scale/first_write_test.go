package scale

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"sync"
	"testing"
	"time"

	"github.com/fencefs/fencefs/client"
	"github.com/fencefs/fencefs/internal/config"
	"github.com/fencefs/fencefs/internal/require"
	"github.com/fencefs/fencefs/internal/testcluster"
)

// BenchmarkFirstWrite times a 4 KiB write to a new extent, and its sync, on three servers and three mirrored units.
func BenchmarkFirstWrite(b *testing.B) {
	const extentSize, extentCount = 4 << 20, 1 << 18
	for _, writerCount := range []int{1, 8} {
		b.Run(fmt.Sprint("writers=", writerCount), func(b *testing.B) {
			cluster := testcluster.Start(b, testcluster.Options{UnitCount: 3, UnitReplicaCount: 2, UnitSize: 256 * config.GiB})
			cluster.RequireHealthy()
			files := make([]*client.File, writerCount)
			for index := range files {
				name := fmt.Sprint("vm", index)
				cluster.RunCLI("image", "create", name, "--size", fmt.Sprint(extentSize*extentCount))
				connection, err := client.Dial(b.Context(), client.Config{Servers: cluster.AdminConfig.NFSAddresses, TLS: cluster.NewHostTLSConfig("host-" + name)})
				require.NoError(b, err)
				b.Cleanup(func() { _ = connection.Close(b.Context()) })
				files[index], err = connection.Open(b.Context(), name, client.OpenOptions{})
				require.NoError(b, err)
			}
			var latencies []time.Duration
			var mutex sync.Mutex
			extents, block := rand.Perm(extentCount), slices.Repeat([]byte{1}, 4096)
			for b.Loop() {
				var group sync.WaitGroup
				for _, file := range files {
					group.Go(func() {
						startTime := time.Now()
						_, err := file.WriteAt(block, int64(extents[0])*extentSize)
						if err == nil {
							err = file.Sync(b.Context())
						}
						if err != nil {
							b.Error(err)
						}
						mutex.Lock()
						defer mutex.Unlock()
						latencies = append(latencies, time.Since(startTime))
					})
				}
				group.Wait()
				extents = extents[1:]
			}
			slices.Sort(latencies)
			b.ReportMetric(float64(latencies[len(latencies)/2].Microseconds()), "p50-µs")
			b.ReportMetric(float64(latencies[len(latencies)*99/100].Microseconds()), "p99-µs")
		})
	}
}
