package client_test

import (
	"slices"
	"testing"
	"time"

	"github.com/fencefs/fencefs/client"
	"github.com/fencefs/fencefs/internal/admin"
	"github.com/fencefs/fencefs/internal/localcluster"
	"github.com/fencefs/fencefs/internal/require"
	"github.com/fencefs/fencefs/internal/testcluster"
)

func TestUnsyncedWritesOutlastAQuarantine(t *testing.T) {
	cluster := startOneUnit(t)
	var files []testFile
	var restartedHost *testHost
	for _, options := range []client.CreateOptions{imageOptions, sharedOptions, imageOptions, sharedOptions} {
		if len(files)%2 == 0 {
			restartedHost = startHost(t, cluster, client.Config{Instance: "agent", RetentionDirectory: t.TempDir(), HoldTimeout: time.Hour})
		}
		file := restartedHost.openFileAs(restartedHost.createFile(options), "vm")
		file.save(0, firstData)
		file.write(blockSize, secondData)
		files = append(files, file)
	}

	cluster.RestartWithDisks((*localcluster.Node).HideDisk, cluster.Units...)
	testcluster.WaitUntil(t, "the unit is quarantined", func() bool {
		return testcluster.CallAdmin(cluster, admin.GetStatus, admin.Empty{}).Units[0].State == admin.UnitQuarantined
	})
	restartedHost.crash()
	restartedHost.connect()
	files[2] = restartedHost.openFileAs(files[2].Name(), "vm")
	for _, file := range files[:3] {
		require.ErrorIs(t, file.Sync(newContext(t)), client.ErrWriteRejected)
	}

	cluster.RestartWithDisks((*localcluster.Node).RevealDisk, cluster.Units...)
	cluster.RequireHealthy()
	files[3] = restartedHost.openFileAs(files[3].Name(), "vm")
	reader := startHost(t, cluster, client.Config{})
	for _, file := range files {
		file.save(2*blockSize, thirdData)
		reader.openReadOnly(file.Name()).requireData(0, slices.Concat(firstData, secondData, thirdData))
	}
}
