// Package scale measures a cluster of real processes whose metadata is large.
package scale

import (
	"bytes"
	"context"
	"errors"
	"flag"
	"fmt"
	"math/rand/v2"
	"os"
	"regexp"
	"slices"
	"testing"
	"time"

	"github.com/fencefs/fencefs/client"
	"github.com/fencefs/fencefs/internal/base"
	"github.com/fencefs/fencefs/internal/netfault"
	"github.com/fencefs/fencefs/internal/testcluster"
)

var (
	binaryPath  = flag.String("binary", "", "fencefs executable (default: build one)")
	unitCount   = flag.Int("units", 64, "number of units")
	imageCount  = flag.Int("images", 20_000, "number of images")
	extentCount = flag.Int("extents", 50_000_000, "number of extents; each server needs about 150 bytes of memory per extent")
)

const (
	agedImageName = "aged"
	agedImageSize = 2 << 40
	handoffCount  = 400
	repeatCount   = 3
)

// scaleCluster is a populated cluster, and the guest that uses its aged image.
type scaleCluster struct {
	*testcluster.Cluster
	b      *testing.B
	random *rand.Rand
	writer *client.File
	gate   netfault.Gate    // Carries all traffic of the host that falls silent.
	saved  map[int64][]byte // By offset in the aged image.
}

// BenchmarkScale runs once and logs its measurements.
func BenchmarkScale(b *testing.B) {
	c := &scaleCluster{
		Cluster: testcluster.Start(b, testcluster.Options{Binary: *binaryPath, UnitCount: *unitCount, UnitSize: agedImageSize}),
		b:       b, random: rand.New(rand.NewPCG(1, 0)), saved: make(map[int64][]byte),
	}
	c.logDuration("populate", c.populate)
	c.logMemory()
	c.logDuration("image list", func() { c.RunCLI("image", "list") })
	hosts := []*client.Client{c.dialHost("host0", nil), c.dialHost("host1", nil), c.dialHost("silent", &c.gate)}
	c.measureHandoffs(hosts[:2])
	for range repeatCount {
		c.writer = c.openAgedImage(hosts[2])
		c.saveBlock()
		c.writer = c.openAgedImage(hosts[1])
		c.gate.Hold()
		c.logDuration("takeover from a silent host", c.saveBlock)
		c.gate.Release()

		c.logDuration("fence and takeover", func() {
			c.RunCLI("host", "fence", "host1")
			c.writer = c.openAgedImage(hosts[0])
			c.saveBlock()
		})
		c.writer = c.openAgedImage(hosts[1])
		c.saveBlock()

		leader := c.GetLeader()
		c.require(leader.Pause()) // A silent leader is slower to replace than one whose sockets close.
		c.logDuration("failover until a handoff succeeds", func() {
			c.writer = c.openAgedImage(hosts[1])
			c.saveBlock()
		})
		leader.Kill()
		c.logDuration("server restart until healthy", func() {
			c.StartNode(leader)
			c.RequireHealthy()
		})
	}
	leader := c.GetLeader()
	leader.Kill()
	c.require(leader.Wipe())
	c.logDuration("empty server until healthy", func() {
		c.StartNode(leader)
		c.RequireHealthy()
	})
	c.logDuration("check", func() { c.RunCLI("check") })
	c.logMemory()
	c.verifySavedBlocks(c.openAgedImage(hosts[0]))
}

func (c *scaleCluster) measureHandoffs(hosts []*client.Client) {
	var durations []time.Duration
	for index := range handoffCount {
		source := c.writer
		c.writer = c.openAgedImage(hosts[index%len(hosts)])
		startTime := time.Now()
		c.saveBlock()
		durations = append(durations, time.Since(startTime))
		if source != nil {
			c.require(source.Close(c.b.Context()))
		}
	}
	slices.Sort(durations)
	c.b.Logf("handoff: p50 %s, p99 %s, max %s", durations[handoffCount/2], durations[handoffCount*99/100], durations[handoffCount-1])
}

func (c *scaleCluster) dialHost(name string, gate *netfault.Gate) *client.Client {
	host, err := client.Dial(c.b.Context(), client.Config{
		Servers: c.AdminConfig.NFSAddresses, TLS: c.NewHostTLSConfig(name), DialServer: gate.DialContext, DialUnit: gate.DialContext,
	})
	c.require(err)
	c.b.Cleanup(func() {
		ctx, cancel := context.WithTimeout(context.Background(), testcluster.Timeout)
		defer cancel()
		c.require(host.Close(ctx))
	})
	return host
}

func (c *scaleCluster) openAgedImage(host *client.Client) *client.File {
	file, err := host.Open(c.b.Context(), agedImageName, client.OpenOptions{})
	c.require(err)
	return file
}

func (c *scaleCluster) saveBlock() {
	offset := c.random.Int64N(agedImageSize/base.BlockSize) * base.BlockSize
	c.saved[offset] = bytes.Repeat(fmt.Appendf(nil, "%016x", c.random.Uint64()), base.BlockSize/16)
	_, err := c.writer.WriteAt(c.saved[offset], offset)
	c.require(errors.Join(err, c.writer.Sync(c.b.Context())))
}

func (c *scaleCluster) verifySavedBlocks(reader *client.File) {
	actual := make([]byte, base.BlockSize)
	for offset, expected := range c.saved {
		if _, err := reader.ReadAt(actual, offset); err != nil || !bytes.Equal(actual, expected) {
			c.b.Fatalf("read at offset %d returned wrong data or error %v", offset, err)
		}
	}
}

func (c *scaleCluster) logDuration(name string, operation func()) {
	startTime := time.Now()
	operation()
	c.b.Logf("%s: %s", name, time.Since(startTime).Round(time.Millisecond))
}

var residentSizePattern = regexp.MustCompile(`Vm(HWM|RSS):.*`)

func (c *scaleCluster) logMemory() {
	for _, server := range c.Servers {
		status, err := os.ReadFile(fmt.Sprintf("/proc/%d/status", server.PID()))
		c.require(err)
		c.b.Logf("%s: %s", server.Name, residentSizePattern.FindAll(status, -1))
	}
}

func (c *scaleCluster) require(err error) {
	c.b.Helper()
	if err != nil {
		c.b.Fatal(err)
	}
}
