package client_test

import (
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/fencefs/fencefs/client"
	"github.com/fencefs/fencefs/internal/localcluster"
	"github.com/fencefs/fencefs/internal/require"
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
	idleHost := startHost(t, cluster, client.Config{})
	idle := idleHost.openFile(idleHost.createFile(sharedOptions))
	idle.save(0, firstData)
	require.NoError(t, idle.Close(newContext(t)))

	cluster.RestartWithDisks((*localcluster.Node).HideDisk, cluster.Units...)
	waitForQuarantine(t, cluster)
	restartedHost.crash()
	restartedHost.connect()
	var opening sync.WaitGroup
	opening.Go(func() { files[2] = restartedHost.openFileAs(files[2].Name(), "vm") })
	var waits []func() error
	var hasDiskReturned atomic.Bool
	requireDisk := func(request *client.Request, err error) {
		if !hasDiskReturned.Load() {
			t.Errorf("%v completed during the quarantine, with error %v", request.Operation, err)
		}
	}
	waits = append(waits, files[0].start(client.Request{Operation: client.OperationSync, OnComplete: requireDisk}),
		files[1].start(client.Request{Operation: client.OperationWrite, Offset: blockSize, Data: secondData, OnComplete: requireDisk}))
	reader, data := startHost(t, cluster, client.Config{}), make([]byte, blockSize)
	waits = append(waits, reader.openReadOnly(idle.Name()).start(client.Request{Operation: client.OperationRead, Data: data, OnComplete: requireDisk}))
	time.Sleep(time.Second) // The requests reach the server.
	hasDiskReturned.Store(true)

	cluster.RestartWithDisks((*localcluster.Node).RevealDisk, cluster.Units...)
	cluster.RequireHealthy()
	opening.Wait()
	files[3] = restartedHost.openFileAs(files[3].Name(), "vm")
	for _, wait := range waits {
		require.NoError(t, wait())
	}
	requireEqualBytes(t, 0, data, firstData)
	for _, file := range files {
		file.save(2*blockSize, thirdData)
		reader.openReadOnly(file.Name()).requireData(0, slices.Concat(firstData, secondData, thirdData))
	}
}
