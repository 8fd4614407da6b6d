package client_test

import (
	"slices"
	"testing"
	"time"

	"github.com/fencefs/fencefs/client"
	"github.com/fencefs/fencefs/internal/admin"
	"github.com/fencefs/fencefs/internal/metadata"
	"github.com/fencefs/fencefs/internal/require"
	"github.com/fencefs/fencefs/internal/testcluster"
)

func TestZeroingThroughTheServerKeepsItsExtents(t *testing.T) {
	const size = 40 * mebibyte
	cluster, data := startOneUnit(t), newRandomBytes(1, size)
	for _, isMediated := range []bool{false, true} {
		host := startHost(t, cluster, client.Config{DisableDirectIO: isMediated, HoldTimeout: time.Hour})
		file := host.openFile(host.createFile(client.CreateOptions{Size: size}))
		file.save(0, data)
		require.NoError(t, file.Discard(newContext(t), 4*mebibyte, 4*mebibyte))
		require.NoError(t, file.WriteZeroes(newContext(t), 512, size-1024))
		host.fence()
		file.sync()
		requireAllocatedBytes(t, cluster, file.Name(), size-4*mebibyte)
		file.requireData(0, slices.Concat(data[:512], make([]byte, size-1024), data[size-512:]))
	}
}

func TestDeferredDiscardDoesNotBlockOverwritesWithoutAServer(t *testing.T) {
	const offset, size = 32 * mebibyte, 4 * mebibyte
	cluster := startOneUnit(t)
	host := startHost(t, cluster, client.Config{})
	file := host.openFile(host.createFile(client.CreateOptions{Size: 64 * mebibyte}))
	for range 3 { // The third discard is deferred.
		file.save(offset, newRandomBytes(1, size))
		require.NoError(t, file.Discard(newContext(t), offset, size))
	}
	file.save(0, firstData)

	host.serverGate.Hold()
	testcluster.WaitUntil(t, "the deferred range is due", func() bool {
		file.save(0, secondData)
		return client.IsDeallocating(file.File)
	})
	file.save(512, thirdData[:100])
	file.requireData(offset, make([]byte, size))
	waitForWrite := file.start(client.Request{Operation: client.OperationWrite, Offset: offset, Data: firstData})
	host.serverGate.Release()
	require.NoError(t, waitForWrite())
	file.sync()
	startHost(t, cluster, client.Config{}).openFile(file.Name()).requireData(offset, slices.Concat(firstData, make([]byte, size-blockSize)))
}

func TestFencedWritesKeepTheirSpaceInAFullPool(t *testing.T) {
	t.Parallel()
	const offset = 32 * mebibyte
	cluster := testcluster.Start(t, testcluster.Options{ServerCount: 1, UnitCount: 1, UnitSize: 64 * mebibyte, ConfigureServer: preventFences})
	host, other := startRetainingHost(t, cluster), startHost(t, cluster, client.Config{})
	files := []testFile{host.openFileAs(host.createFile(imageOptions), "vm"), host.openFileAs(host.createFile(sharedOptions), "vm")}
	for _, file := range files {
		file.write(offset, firstData)
	}
	filler, fillerSize := other.openFile(other.createFile(imageOptions)), int64(0)
	fillPool := func() {
		for _, stepSize := range []int64{4 * mebibyte, 64 * blockSize, blockSize} {
			for filler.Allocate(newContext(t), fillerSize, stepSize) == nil {
				fillerSize += stepSize
			}
		}
	}
	fillPool()
	host.crash()
	host.fence()
	fillPool()

	host.connect()
	for _, file := range files {
		host.openFileAs(file.Name(), "vm").sync()
		other.openFile(file.Name()).requireData(offset, firstData)
	}
	cluster.RunCLI("check")
}

func TestNothingIsAllocatedDuringADeallocation(t *testing.T) {
	cluster := startOneUnit(t)
	for _, operation := range []client.Operation{client.OperationWrite, client.OperationAllocate} {
		host, done := startHost(t, cluster, client.Config{}), make(chan struct{})
		file := host.openFile(host.createFile(imageOptions))
		file.save(0, firstData)
		client.SimulateDeallocation(file.File, done)
		result := make(chan error, 1)
		file.Submit(&client.Request{
			Operation: operation, Offset: 64 * mebibyte, Length: blockSize, Data: firstData,
			OnComplete: func(_ *client.Request, err error) { result <- err },
		})
		time.Sleep(300 * time.Millisecond)
		if len(result) > 0 {
			t.Errorf("%v got an extent that the deallocation could still free", operation)
		}
		close(done)
		require.NoError(t, <-result)
	}
}

func TestAdjacentDiscardsFreeTheExtentsOfAnAgedImage(t *testing.T) {
	const cutCount, cutInterval = metadata.MaxUnalignedExtentsPerImage, mebibyte * 5 / 4
	const start, size = cutCount * cutInterval, 32 * mebibyte
	cluster := startOneUnit(t)
	host := startHost(t, cluster, client.Config{})
	file := host.openFile(host.createFile(imageOptions))
	getAllocatedBytes := func() uint64 {
		return testcluster.CallAdmin(cluster, admin.GetImage, admin.NameRequest{Name: file.Name()}).AllocatedBytes
	}
	require.NoError(t, file.Allocate(newContext(t), 0, start+size))
	for index := range int64(cutCount) {
		require.NoError(t, file.Discard(newContext(t), index*cutInterval+blockSize, mebibyte))
	}
	allocatedBytes := getAllocatedBytes()
	file.save(start+mebibyte, firstData)
	require.NoError(t, file.Discard(newContext(t), start+mebibyte, mebibyte))
	file.requireData(start+mebibyte, make([]byte, blockSize))
	requireAllocatedBytes(t, cluster, file.Name(), allocatedBytes)

	var waits []func() error
	for offset := int64(start); offset < start+size; offset += 3 * mebibyte / 4 {
		waits = append(waits, file.start(newDiscard(offset, 3*mebibyte/4)))
	}
	for _, wait := range waits {
		require.NoError(t, wait())
	}
	requireAllocatedBytes(t, cluster, file.Name(), allocatedBytes-size)
}
