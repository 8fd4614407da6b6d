package client_test

import (
	"net/url"
	"slices"
	"testing"

	"github.com/fencefs/fencefs/client"
	"github.com/fencefs/fencefs/internal/admin"
	"github.com/fencefs/fencefs/internal/require"
	"github.com/fencefs/fencefs/internal/testcluster"
	"github.com/fencefs/fencefs/internal/top"
)

// fragmentedExtentCount extents, and the holes between them, need two replies of a prefetch.
const fragmentedExtentCount = 3000

// createFragmentedImage returns the name of an image whose even blocks hold firstData, and whose odd blocks are holes.
func createFragmentedImage(host *testHost, extentCount int64) string {
	name := newName("image")
	testcluster.CallAdmin(host.cluster, admin.CreateImage,
		admin.CreateImageRequest{Name: name, SizeBytes: uint64(2 * extentCount * blockSize), ExtentSizeBytes: blockSize})
	file := host.openFile(name)
	var waits []func() error
	for index := range extentCount {
		// Scattered, so that a reply serves no other write.
		waits = append(waits, file.start(newWrite(2*(index*521%extentCount)*blockSize, firstData)))
	}
	for _, wait := range waits {
		require.NoError(host.t, wait())
	}
	require.NoError(host.t, file.Close(newContext(host.t)))
	return name
}

func getGrantCount(t *testing.T, cluster *testcluster.Cluster) int {
	metricsURL, err := url.Parse(cluster.GetLeader().MetricsURL)
	require.NoError(t, err)
	families, err := top.ScrapeMetrics(newContext(t), metricsURL.Host)
	require.NoError(t, err)
	return int(families["fencefs_server_layout_grants_total"].GetMetric()[0].GetCounter().GetValue())
}

func TestMapIsPrefetchedUnderOneGrantAndSurvivesTheFirstWrite(t *testing.T) {
	cluster := startOneUnit(t)
	host := startHost(t, cluster, client.Config{})
	name := createFragmentedImage(host, fragmentedExtentCount)
	expected := slices.Repeat(slices.Concat(firstData, make([]byte, blockSize)), fragmentedExtentCount)

	file, grantCount := host.openFile(name), getGrantCount(t, cluster)
	file.requireData(2000*blockSize, firstData)
	testcluster.WaitUntil(t, "the map is cached", func() bool { return client.IsMapCached(file.File) })
	if count := getGrantCount(t, cluster) - grantCount; count != 1 {
		t.Errorf("the map took %d grants, expected 1", count)
	}

	file.write(0, secondData)
	host.serverGate.Hold()
	file.save(int64(len(expected))-2*blockSize, thirdData)
	copy(expected, secondData)
	copy(expected[len(expected)-2*blockSize:], thirdData)
	file.requireData(0, expected)
	host.serverGate.Release()
	require.NoError(t, file.Close(newContext(t)))
	host.openFile(name).requireData(0, expected)
}

// The take of a former holder commits its orphans, which its read layout has listed as holes.
func TestHolesOfAReadLayoutDoNotHideResumedExtents(t *testing.T) {
	cluster := startOneUnit(t)
	host := startHost(t, cluster, client.Config{Instance: "agent", HoldTimeout: -1})
	name := host.createFile(imageOptions)
	file := host.openFileAs(name, "vm")
	file.write(0, firstData)
	file.requireData(0, firstData)
	host.crash()
	host.connect()

	file = host.openFileAs(name, "vm")
	file.requireData(0, make([]byte, blockSize))
	require.NoError(t, file.WriteZeroes(newContext(t), 0, blockSize))
	require.NoError(t, file.Close(newContext(t)))
	host.openReadOnly(name).requireData(0, make([]byte, blockSize))
}
