package client_test

import (
	"math"
	"slices"
	"testing"
	"time"

	"github.com/fencefs/fencefs/client"
	"github.com/fencefs/fencefs/internal/iscsi"
	"github.com/fencefs/fencefs/internal/require"
	"github.com/fencefs/fencefs/internal/scsi"
	"github.com/fencefs/fencefs/internal/testcluster"
)

func TestOrdering(t *testing.T) {
	runOnCluster(t, preventFences, map[string]func(*testing.T, *testcluster.Cluster){
		"OverlappingWritesAreOrdered":       testOverlappingWritesAreOrdered,
		"ReadIsRepeatedAfterAFailedWrite":   testReadIsRepeatedAfterAFailedWrite,
		"ReadPrecedesLaterMutations":        testReadPrecedesLaterMutations,
		"DiscardRunEndsWithTheLayout":       testDiscardRunEndsWithTheLayout,
		"BufferedZeroingKeepsItsOldExtents": testBufferedZeroingKeepsItsOldExtents,
	})
}

func testOverlappingWritesAreOrdered(t *testing.T, cluster *testcluster.Cluster) {
	host, tap := startTappedHost(t, cluster, client.Config{HoldTimeout: time.Hour})
	file := host.openFile(host.createFile(imageOptions))
	file.save(0, firstData)
	file.write(0, firstData)
	file.write(blockSize, secondData)
	file.save(512, thirdData[:512])
	var areOrdered []bool
	for _, header := range tap.listCommands(scsi.OpWrite16) {
		areOrdered = append(areOrdered, header.Flags()&iscsi.AttributeOrdered != 0)
	}
	if expected := []bool{false, false, false, true}; !slices.Equal(areOrdered, expected) {
		t.Errorf("the writes' ORDERED attributes are %v, expected %v", areOrdered, expected)
	}
}

func testReadIsRepeatedAfterAFailedWrite(t *testing.T, cluster *testcluster.Cluster) {
	host, tap := startTappedHost(t, cluster, client.Config{HoldTimeout: time.Hour})
	file := host.openFile(host.createFile(imageOptions))
	file.save(0, firstData)
	tap.interceptNext(scsi.OpWrite16, func(header *iscsi.Header) { *header.CDB() = scsi.NewWrite(math.MaxUint32, blockSize/512) })
	file.write(0, secondData)
	file.requireData(0, secondData) // The unit fails the write, and answers the read behind it with firstData.
}

// A zeroing of a hole has no command and no link. With the extents of a later grant it could need both.
func testBufferedZeroingKeepsItsOldExtents(t *testing.T, cluster *testcluster.Cluster) {
	host, tap := startTappedHost(t, cluster, client.Config{HoldTimeout: time.Hour})
	file := host.openFile(host.createFile(imageOptions))
	require.NoError(t, file.WriteZeroes(newContext(t), 0, 2*blockSize))
	file.save(blockSize, firstData)
	if count := len(tap.listCommands(scsi.OpWriteSame16)); count != 0 {
		t.Errorf("the zeroing of a hole sent %d commands, expected 0", count)
	}
	file.requireData(0, slices.Concat(make([]byte, blockSize), firstData))
}

func testReadPrecedesLaterMutations(t *testing.T, cluster *testcluster.Cluster) {
	for _, isMediated := range []bool{false, true} {
		host := startHost(t, cluster, client.Config{DisableDirectIO: isMediated})
		file := host.openFile(host.createFile(imageOptions))
		for _, mutation := range []client.Request{newWrite(0, secondData), newDiscard(0, blockSize)} {
			file.save(0, firstData)
			file.save(0, firstData) // It caches the extent that a mediated first write has allocated.

			host.isolate()
			read := client.Request{Operation: client.OperationRead, Data: make([]byte, blockSize)}
			waitForRead := file.start(read)
			waitForMutation, isComplete := file.startTracked(mutation)
			waitForSync := file.start(client.Request{Operation: client.OperationSync})
			if isComplete.Load() {
				t.Errorf("the %v passed a read of its block (mediated: %v)", mutation.Operation, isMediated)
			}
			host.dropConnections() // The read has to be repeated.
			host.reconnect()
			for _, wait := range []func() error{waitForRead, waitForMutation, waitForSync} {
				require.NoError(t, wait())
			}
			requireEqualBytes(t, 0, read.Data, firstData)
		}
	}
}

func testDiscardRunEndsWithTheLayout(t *testing.T, cluster *testcluster.Cluster) {
	const half = mebibyte / 2
	for _, config := range []client.Config{{}, {DisableDirectIO: true, HoldTimeout: -1}} { // The second holds no layout.
		host := startHost(t, cluster, config)
		source := host.openFile(host.createFile(imageOptions))
		source.save(0, firstData)
		require.NoError(t, source.Discard(newContext(t), 0, half))
		destination := startHost(t, cluster, client.Config{}).openDestination(source.Name())
		destination.save(0, secondData)
		require.NoError(t, destination.Close(newContext(t)))
		cluster.RunCLI("image", "move", source.Name(), "--to", host.name, "--force")

		require.NoError(t, source.Discard(newContext(t), half, 4*mebibyte))
		source.requireData(0, secondData)
	}
}
