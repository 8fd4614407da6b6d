package replication_test

import (
	"fmt"
	"io"
	"math/rand/v2"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/fencefs/fencefs/internal/base"
	"github.com/fencefs/fencefs/internal/replication"
)

// fixedSizeState is a state machine that ignores commands and has snapshots of a given size.
type fixedSizeState int64

func (fixedSizeState) Apply(commands ...[]byte) []any { return make([]any, len(commands)) }
func (s fixedSizeState) Snapshot() io.WriterTo        { return s }

func (s fixedSizeState) WriteTo(writer io.Writer) (int64, error) {
	return io.CopyN(writer, rand.NewChaCha8([32]byte{}), int64(s))
}

func (fixedSizeState) Restore(snapshot io.Reader) error {
	_, err := io.Copy(io.Discard, snapshot)
	return err
}

func startBenchmarkCluster(b *testing.B, state fixedSizeState) *cluster {
	c := newCluster(b, 3)
	for _, s := range c.servers {
		s.config.Logger, s.config.SnapshotLogBytes, s.config.RetainedEntryCount = nil, 0, 0
		c.checkError(c.startServer(s, state))
	}
	c.bootstrap()
	c.waitForConvergence(nil)
	return c
}

func BenchmarkRequests(b *testing.B) {
	_, leader := startBenchmarkCluster(b, 0).waitForLeader()
	command := make([]byte, 128)
	measure := func(name string, request func() error) {
		for _, callerCount := range []int{1, 256} {
			b.Run(fmt.Sprintf("%s/callers=%d", name, callerCount), func(b *testing.B) {
				var group sync.WaitGroup
				var startedCount atomic.Int64
				for range callerCount {
					group.Go(func() {
						for startedCount.Add(1) <= int64(b.N) && !b.Failed() {
							if err := request(); err != nil {
								b.Error(err)
							}
						}
					})
				}
				group.Wait()
			})
		}
	}
	measure("Propose", func() error { _, err := leader.StartProposal(b.Context(), command)(); return err })
	measure("ReadIndex", func() error { return leader.ReadIndex(b.Context()) })
}

// BenchmarkFailover measures the time until a new leader. Run it with -benchtime=20x.
func BenchmarkFailover(b *testing.B) {
	c := startBenchmarkCluster(b, 0)
	measure := func(name string, injectFault, removeFault func(*server)) {
		b.Run(name, func(b *testing.B) {
			var milliseconds []float64
			for b.Loop() {
				oldServer, oldLeader := c.waitForLeader()
				start := time.Now()
				injectFault(oldServer)
				c.waitUntil("a new leader is elected", func() bool {
					_, leader := c.findLeader()
					return leader != nil && leader.Term() > oldLeader.Term()
				})
				milliseconds = append(milliseconds, time.Since(start).Seconds()*1000)
				removeFault(oldServer)
				c.waitForConvergence(nil)
			}
			slices.Sort(milliseconds)
			b.ReportMetric(milliseconds[len(milliseconds)/2], "median-ms")
			b.ReportMetric(slices.Max(milliseconds), "max-ms")
		})
	}
	measure("stopped", func(s *server) { s.stop() }, func(s *server) { c.checkError(c.startServer(s, fixedSizeState(0))) })
	measure("partitioned", func(s *server) { s.gate.Hold() }, func(s *server) { s.gate.Release() })
}

// BenchmarkSnapshotTransfer measures how long a wiped follower takes to vote again.
func BenchmarkSnapshotTransfer(b *testing.B) {
	const state = fixedSizeState(2 << 30)
	c := startBenchmarkCluster(b, state)
	b.SetBytes(int64(state))
	for b.Loop() {
		follower := c.selectFollower()
		follower.stop()
		c.removeDirectories(follower.config.DataDirectory)
		c.checkError(c.startServer(follower, state))
		c.waitUntil("the follower votes", func() bool { return follower.node.Status().Role == replication.RoleFollower })
	}
}

func (fixedSizeState) GetClusterVersion() base.ClusterVersion { return base.NewestClusterVersion }

func (fixedSizeState) ListMarkWindows() map[base.UnitID]base.MarkWindow { return nil }
