package upgrade_test

import (
	"bytes"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/fencefs/fencefs/internal/config"
	"github.com/fencefs/fencefs/internal/require"
	"github.com/fencefs/fencefs/internal/testcluster"
	"github.com/fencefs/fencefs/internal/top"
	"github.com/fencefs/fencefs/internal/unit/store"
)

// replaceByRing starts a replica with this release and an empty ring, and waits until it is resynchronized.
func (c *cluster) replaceByRing(name string) {
	const epoch = "fencefs_unit_mirror_epoch"
	previousEpoch := c.readMetric(name, epoch)
	c.stopNode(name)
	c.wipeNode(name)
	settings, path := config.NewUnit(), c.findNode(name).ConfigPath
	require.NoError(c.t, config.Load(path, &settings))
	settings.StoreEngine = string(store.EngineRing)
	require.NoError(c.t, config.Save(path, &settings))
	c.startNode(c.CLI, name)
	c.waitForNode(name)
	// A leader of 0.3.0 reports the health of its last poll, which can predate the stop.
	testcluster.WaitUntil(c.t, name+" is in a new epoch", func() bool { return c.readMetric(name, epoch) > previousEpoch })
	c.waitForNode(name)
}

func (c *cluster) readMetric(name, metricName string) float64 {
	families, err := top.ScrapeMetrics(c.t.Context(), strings.TrimPrefix(c.findNode(name).BaseURL, "http://"))
	require.NoError(c.t, err)
	metric := families[metricName].GetMetric()[0]
	return metric.GetGauge().GetValue() + metric.GetCounter().GetValue()
}

func TestRingPairEntersRecordReplicationAtTheRiseWithoutAFullCopy(t *testing.T) {
	t.Parallel()
	const sendsRecords, copiedBytes = "fencefs_unit_mirror_sends_records", "fencefs_unit_resync_copied_bytes_total"
	binary := buildRelease(t, "0.3.0")
	c := startCluster(t, binary, t.TempDir(), "--units=1")
	cold, coldPath := bytes.Repeat([]byte("cold"), 16<<20), filepath.Join(t.TempDir(), "cold")
	require.NoError(t, os.WriteFile(coldPath, cold, 0o600))
	c.RunCLI("image", "import", coldPath, "cold")
	guest := c.startGuest("host0", "hot", 2)

	c.replaceByRing("unit0b") // The secondary of a primary of 0.3.0, and then its primary.
	c.stopNode("unit0a")
	guest.WaitForProgress()
	guest.WaitForProgress()
	c.startNode(testcluster.NewCLI(t, binary), "unit0a")
	c.waitForNode("unit0a")
	c.replaceByRing("unit0a")
	beforeRise := c.readMetric("unit0b", copiedBytes)
	if c.readMetric("unit0b", sendsRecords) != 0 {
		t.Error("the pair sends records before the rise")
	}

	for _, name := range strings.Fields("server0 server1 server2 host0 host1") {
		c.upgradeNode(name)
	}
	testcluster.WaitUntil(t, "the pair sends records", func() bool { return c.readMetric("unit0b", sendsRecords) == 1 })
	c.waitForNewestVersion()
	if copied := int(c.readMetric("unit0b", copiedBytes) - beforeRise); copied >= len(cold)/2 {
		t.Errorf("the change of protocol copied %d bytes, with %d bytes of unchanged data", copied, len(cold))
	}
	c.upgradeNode("unit0b") // The other replica serves.
	guest.VerifyAll(c.findNode("host1").NBDSocket)
	c.RunCLI("image", "export", "cold", coldPath+".exported")
	if exported, err := os.ReadFile(coldPath + ".exported"); err != nil || !bytes.Equal(exported, cold) {
		t.Errorf("the exported image differs from the imported one: %v", err)
	}
	c.RunCLI("check")
}

func TestRingPairSendsRecordsBetweenThisReleaseAnd040(t *testing.T) {
	t.Parallel()
	binary := buildRelease(t, "0.4.0")
	c := startCluster(t, binary, t.TempDir(), "--units=1", "--unit-engine=ring")
	guest := c.startGuest("host0", "vm", 1)
	for _, step := range []struct {
		restarted, primary string
		cli                testcluster.CLI
	}{{"unit0b", "unit0a", c.CLI}, {"unit0a", "unit0b", testcluster.NewCLI(t, binary)}, {"unit0b", "unit0a", c.CLI}} {
		c.stopNode(step.restarted)
		guest.WaitForProgress()
		c.startNode(step.cli, step.restarted)
		c.waitForNode(step.restarted)
		require.Equal(t, c.readMetric(step.primary, "fencefs_unit_mirror_sends_records"), 1)
		guest.WaitForProgress()
	}
	guest.VerifyAll(c.findNode("host1").NBDSocket)
	c.RunCLI("check")
}
