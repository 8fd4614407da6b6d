package agent_test

import (
	"bytes"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/fencefs/fencefs/internal/admin"
	"github.com/fencefs/fencefs/internal/config"
	"github.com/fencefs/fencefs/internal/require"
	"github.com/fencefs/fencefs/internal/testcluster"
	"github.com/fencefs/fencefs/internal/top"
	"github.com/fencefs/fencefs/internal/vhostuser/frontend"
	"github.com/fencefs/fencefs/internal/virtio"
)

// At the lowest limit, a write of 16 MiB delays the next one by minutes, which is beyond every timeout of this test.
func TestLimitFollowsTheImageAndDelaysNoFlushOrRingStop(t *testing.T) {
	cluster := startCluster(t, 64*config.MiB)
	data := bytes.Repeat([]byte("data"), 1024)
	submitThrottledWrite := func(device *frontend.Device, hostIndex int) (result <-chan error) {
		testcluster.WaitUntil(t, "a write has been delayed", func() bool {
			require.NoError(t, <-submitVhostRequest(device, virtio.BlockWrite, 0, data))
			families, err := top.ScrapeMetrics(t.Context(), strings.TrimPrefix(cluster.Agents[hostIndex].BaseURL, "http://"))
			require.NoError(t, err)
			return families["fencefs_agent_image_throttled_seconds_total"] != nil
		})
		for offset := int64(0); offset < 16<<20; offset += 1 << 18 {
			result = submitVhostRequest(device, virtio.BlockWrite, offset, bytes.Repeat(data, 64))
		}
		requireWaiting(t, result)
		return result
	}
	source := dialVhostDevice(t, attachVhostSocket(cluster, cluster.Agents[0]))
	cluster.RunCLI("image", "limit", imageName, "--write-bytes-sec=64KiB", "--read-iops-sec=1000")
	write := submitThrottledWrite(source, 0)
	require.NoError(t, <-submitVhostRequest(source, virtio.BlockFlush, 0, nil))
	requireVhostData(t, source, 0, data)
	require.NoError(t, source.StopRing(t.Context()))
	require.NoError(t, <-write)
	require.NoError(t, source.Close(t.Context()))
	cluster.RunCLI("agent", "detach", imageName, "--config", cluster.Agents[0].ConfigPath)

	destination := dialVhostDevice(t, attachVhostSocket(cluster, cluster.Agents[1]))
	write = submitThrottledWrite(destination, 1)
	cluster.RunCLI("image", "limit", imageName, "--write-bytes-sec=0")
	require.NoError(t, <-write)
	require.NoError(t, destination.Close(t.Context()))
	if info := cluster.RunCLI("image", "info", imageName); !strings.Contains(info, "read-iops-sec 1000") || strings.Contains(info, "bytes-sec") {
		t.Errorf("image info is %q, expected only the limit of reads", info)
	}
	_, err := cluster.TryCLI("image", "limit", imageName, "--total-bytes-sec=200")
	requireErrorText(t, err, "total_bytes_sec is 200")
}

func TestGuestSeesTheSectorSizeOfItsImage(t *testing.T) {
	const blockSizeOffset = 0x14 + 20 // blk_size (virtio 1.2, section 5.2.4) in the legacy configuration space.
	s := &guestScenario{startCluster(t, 64*config.MiB), t, "raw"}
	path := filepath.Join(t.TempDir(), "disk.raw")
	require.NoError(t, os.WriteFile(path, make([]byte, 1<<20), 0o600))
	_, err := s.TryCLI("image", "import", path, "other", "--sector-size=1024")
	requireErrorText(t, err, "sector size is 1024")
	s.RunCLI("image", "import", path, imageName, "--overwrite", "--sector-size=4096")
	s.RunCLI("image", "limit", imageName, "--total-iops-sec=5000")
	s.RunCLI("image", "import", path, imageName, "--overwrite")
	if image := testcluster.CallAdmin(s.Cluster, admin.GetImage, admin.NameRequest{Name: imageName}); image.SectorSizeBytes != 4096 || image.Limits["total_iops_sec"] != 5000 {
		t.Errorf("the replacement is %+v, expected the sector size and the limit of the replaced image", image.Image)
	}
	guest := startMachine(t, s.describeVhostMachine(0))
	testcluster.WaitUntil(t, "the firmware has mapped the disk", func() bool {
		match := diskPortPattern.FindStringSubmatch(guest.executeMonitorCommand("info pci")) // QEMU 11 prints no address until then.
		return match != nil && match[1] != "0xffffffffffffffff"
	})
	if sectorSize := guest.readDiskRegister("i /w", diskPortPattern, blockSizeOffset); sectorSize != 4096 {
		t.Errorf("the guest reads a sector size of %d, expected 4096", sectorSize)
	}
}
