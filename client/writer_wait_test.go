package client_test

import (
	"strings"
	"testing"

	"github.com/fencefs/fencefs/client"
	"github.com/fencefs/fencefs/internal/server/units"
	"github.com/fencefs/fencefs/internal/testcluster"
)

// A write of the archive to the old disk would make the right disk look old too.
func TestOldDiskThatWaitsForItsWriterReceivesNoArchive(t *testing.T) {
	t.Parallel()
	environment := []string{units.ArchiveVariable + "=1", units.WriterWaitVariable + "=1"}
	cluster := testcluster.Start(t, testcluster.Options{ServerCount: 1, UnitCount: 1, ConfigureServer: preventFences, Environment: environment})
	host := startHost(t, cluster, client.Config{})
	file := host.openFile(host.createFile(imageOptions))
	file.save(0, firstData)
	saveAfterDiskCopy(t, cluster, cluster.Units[0], file)
	host.isolate()
	cluster.RestartWithDisks(rebootOnOtherDisk, cluster.Units...)
	cluster.StartNode(cluster.Servers[0])
	testcluster.WaitUntil(t, "the unit waits for the host", func() bool {
		output, _ := cluster.TryCLI("recover")
		return strings.Contains(output, "which wrote to it")
	})

	host.serverGate.Release()
	waitForQuarantine(t, cluster)
	host.reconnect()
	cluster.RestartWithDisks(rebootOnOtherDisk, cluster.Units...)
	cluster.RequireHealthy()
	file.requireData(0, secondData)
}
