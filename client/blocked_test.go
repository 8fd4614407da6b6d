package client_test

import (
	"io"
	"slices"
	"sync/atomic"
	"testing"
	"time"

	"github.com/fencefs/fencefs/client"
	"github.com/fencefs/fencefs/internal/iscsi"
	"github.com/fencefs/fencefs/internal/require"
	"github.com/fencefs/fencefs/internal/scsi"
	"github.com/fencefs/fencefs/internal/testcluster"
)

func TestBlockedRequests(t *testing.T) {
	runOnCluster(t, preventFences, map[string]func(*testing.T, *testcluster.Cluster){
		"OnlyOverlapsAndSyncsWaitForTheServer":    testOnlyOverlapsAndSyncsWaitForTheServer,
		"DiscardIsNotWidenedOverABlockedWrite":    testDiscardIsNotWidenedOverABlockedWrite,
		"DeallocationWaitsForAReadOfItsBlocks":    testDeallocationWaitsForAReadOfItsBlocks,
		"DeallocationFollowsTheWritesOfItsBlocks": testDeallocationFollowsTheWritesOfItsBlocks,
		"OpenDelaysNoOtherFile":                   testOpenDelaysNoOtherFile,
		"ReadPastTheEndDelaysNoOtherFile":         testReadPastTheEndDelaysNoOtherFile,
		"PartialSyncPassesAFirstWrite":            testPartialSyncPassesAFirstWrite,
		"RecallFreesDeferredDiscards":             testRecallFreesDeferredDiscards,
	})
}

// startTracked is start that also returns whether request has completed.
func (f testFile) startTracked(request client.Request) (wait func() error, isComplete *atomic.Bool) {
	isComplete = new(atomic.Bool)
	request.OnComplete = func(*client.Request, error) { isComplete.Store(true) }
	return f.start(request), isComplete
}

func newWrite(offset int64, data []byte) client.Request {
	return client.Request{Operation: client.OperationWrite, Offset: offset, Data: data}
}

func newDiscard(offset, length int64) client.Request {
	return client.Request{Operation: client.OperationDiscard, Offset: offset, Length: length}
}

func testOnlyOverlapsAndSyncsWaitForTheServer(t *testing.T, cluster *testcluster.Cluster) {
	const holeOffset, dataOffset = 64 * mebibyte, 2 * mebibyte
	for _, head := range []client.Request{
		newWrite(holeOffset, firstData), newDiscard(dataOffset, mebibyte),
		{Operation: client.OperationAllocate, Offset: holeOffset, Length: mebibyte},
	} {
		host := startHost(t, cluster, client.Config{})
		file := host.openFile(host.createFile(imageOptions))
		file.save(dataOffset, firstData)

		host.serverGate.Hold()
		var waits []func() error
		var completions []*atomic.Bool
		read := client.Request{Operation: client.OperationRead, Offset: head.Offset, Data: make([]byte, blockSize)}
		for _, request := range []client.Request{head, newWrite(head.Offset, secondData), {Operation: client.OperationSync}, read} {
			wait, isComplete := file.startTracked(request)
			waits, completions = append(waits, wait), append(completions, isComplete)
		}
		file.write(0, firstData)
		file.write(512, thirdData[:100])
		file.requireData(0, slices.Concat(firstData[:512], thirdData[:100], firstData[612:]))
		file.requireData(32*mebibyte, make([]byte, blockSize))
		if index := slices.IndexFunc(completions, (*atomic.Bool).Load); index >= 0 {
			t.Errorf("%v: request %d completed without a server", head.Operation, index)
		}

		host.serverGate.Release()
		for _, wait := range waits {
			require.NoError(t, wait())
		}
		requireEqualBytes(t, read.Offset, read.Data, secondData)
	}
}

// The write is blocked before it can end the run of discards.
func testDiscardIsNotWidenedOverABlockedWrite(t *testing.T, cluster *testcluster.Cluster) {
	const start, half = 4 * mebibyte, mebibyte / 2
	host := startHost(t, cluster, client.Config{})
	file := host.openFile(host.createFile(imageOptions))
	file.save(start, newRandomBytes(1, mebibyte))

	host.serverGate.Hold()
	data := slices.Concat(secondData, thirdData)
	waits := []func() error{
		file.start(newWrite(start-blockSize, firstData)), file.start(newDiscard(start, half)),
		file.start(newWrite(start-blockSize, data)), file.start(newDiscard(start+half, half)),
	}
	host.serverGate.Release()
	for _, wait := range waits {
		require.NoError(t, wait())
	}
	file.requireData(start-blockSize, slices.Concat(data, make([]byte, mebibyte-blockSize)))
}

func testDeallocationWaitsForAReadOfItsBlocks(t *testing.T, cluster *testcluster.Cluster) {
	host := startHost(t, cluster, client.Config{})
	file := host.openFile(host.createFile(imageOptions))
	file.save(0, firstData)

	host.unitGate.Hold()
	read := client.Request{Operation: client.OperationRead, Data: make([]byte, blockSize)}
	waitForRead := file.start(read)
	waitForDiscard := file.start(newDiscard(0, 4*mebibyte))
	time.Sleep(300 * time.Millisecond)
	requireAllocatedBytes(t, cluster, file.Name(), 4*mebibyte)
	host.unitGate.Release()
	require.NoError(t, waitForRead())
	require.NoError(t, waitForDiscard())
	requireEqualBytes(t, 0, read.Data, firstData)
	requireAllocatedBytes(t, cluster, file.Name(), 0)
}

// Each write is still in the log, and the first one's extent is uncommitted.
func testDeallocationFollowsTheWritesOfItsBlocks(t *testing.T, cluster *testcluster.Cluster) {
	host, tap := startTappedHost(t, cluster, client.Config{HoldTimeout: time.Hour})
	file := host.openFile(host.createFile(imageOptions))
	for _, discardOffset := range []int64{mebibyte, 0} {
		file.write(0, firstData)
		var isFlushed atomic.Bool
		tap.interceptNext(scsi.OpSynchronizeCache10, func(*iscsi.Header) { isFlushed.Store(true) })
		require.NoError(t, file.Discard(newContext(t), discardOffset, mebibyte))
		if !isFlushed.Load() {
			t.Errorf("the discard at offset %d completed before the write at offset 0 was flushed", discardOffset)
		}
	}
	file.sync()
	file.requireData(0, make([]byte, 2*mebibyte))
	if count := host.Statistics().RejoinCount; count != 0 {
		t.Errorf("the client replaced its key %d times, expected 0", count)
	}
}

func testOpenDelaysNoOtherFile(t *testing.T, cluster *testcluster.Cluster) {
	host := startHost(t, cluster, client.Config{})
	file := host.openFile(host.createFile(imageOptions))
	file.save(0, firstData)
	for _, isReadOnly := range []bool{false, true} {
		host.serverGate.Hold()
		result := client.StartOpenAfterLookup(file.File, client.OpenOptions{ReadOnly: isReadOnly})
		file.save(0, secondData)
		file.requireData(0, secondData)
		host.serverGate.Release()
		require.NoError(t, <-result)
	}
}

func testReadPastTheEndDelaysNoOtherFile(t *testing.T, cluster *testcluster.Cluster) {
	host := startHost(t, cluster, client.Config{})
	file := host.openFile(host.createFile(client.CreateOptions{Size: blockSize}))
	file.save(0, firstData)
	reader := host.openReadOnly(file.Name())
	host.serverGate.Hold()
	waitForRead := reader.start(client.Request{Operation: client.OperationRead, Data: make([]byte, 2*blockSize)})
	file.save(0, secondData)
	file.requireData(0, secondData)
	host.serverGate.Release()
	require.ErrorIs(t, waitForRead(), io.EOF)
}

func testPartialSyncPassesAFirstWrite(t *testing.T, cluster *testcluster.Cluster) {
	const holeOffset = 64 * mebibyte
	host := startHost(t, cluster, client.Config{HoldTimeout: time.Hour})
	file := host.openFile(host.createFile(imageOptions))
	file.save(0, firstData)
	startFUAWrite := func(offset int64) (wait func() error) {
		file.start(newWrite(offset, secondData))
		return file.start(client.Request{Operation: client.OperationSync, IsPartial: true, Offset: offset, Length: blockSize})
	}
	host.serverGate.Hold()
	waitForFirstWrite := startFUAWrite(holeOffset)
	require.NoError(t, startFUAWrite(0)())
	reader := startHost(t, cluster, client.Config{}).openReadOnly(file.Name())
	reader.requireData(0, secondData)
	host.serverGate.Release()
	require.NoError(t, waitForFirstWrite())
	reader.requireData(holeOffset, secondData)
}

func testRecallFreesDeferredDiscards(t *testing.T, cluster *testcluster.Cluster) {
	const size = 4 * mebibyte
	host := startHost(t, cluster, client.Config{})
	source := host.openFile(host.createFile(imageOptions))
	for range 3 {
		source.save(0, firstData)
		require.NoError(t, source.Discard(newContext(t), 0, size))
	}
	startHost(t, cluster, client.Config{}).openDestination(source.Name()).requireData(0, make([]byte, blockSize))
	requireAllocatedBytes(t, cluster, source.Name(), 0)
}
