package client_test

import (
	"errors"
	"slices"
	"testing"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/fencefs/fencefs/client"
	"github.com/fencefs/fencefs/internal/admin"
	"github.com/fencefs/fencefs/internal/require"
	"github.com/fencefs/fencefs/internal/testcluster"
)

var (
	firstData  = newRandomBytes(1, blockSize)
	secondData = newRandomBytes(2, blockSize)
	thirdData  = newRandomBytes(3, blockSize)

	imageOptions  = client.CreateOptions{Size: 1 << 30}
	sharedOptions = client.CreateOptions{Size: 1 << 30, Shared: true}
)

func TestOwnership(t *testing.T) {
	runOnCluster(t, preventFences, map[string]func(*testing.T, *testcluster.Cluster){
		"DisjointWriters":        testDisjointWriters,
		"InterleavedWriters":     testInterleavedWriters,
		"ConflictRecallsOverlap": testConflictRecallsOverlap,
		"ReaderRecallsNothing":   testReaderRecallsNothing,
		"HandoffRevokesOthers":   testHandoffRevokesOtherAttachments,
		"NamedOwnerStaysRevoked": testNamedOwnerStaysRevoked,
		"HeldMediatedWrites":     testHeldMediatedWrites,
		"PinnedImage":            testPinnedImage,
	})
}

func TestFencing(t *testing.T) {
	runOnCluster(t, nil, map[string]func(*testing.T, *testcluster.Cluster){
		"IgnoredRecallIsPreempted":   testIgnoredRecallIsPreempted,
		"TakeoverFromPausedHost":     testTakeoverFromPausedHost,
		"FencedHostReadsNoStaleHole": testFencedHostReadsNoStaleHole,
	})
}

// testHeldMediatedWrites checks that a read, a sync, a fence and a recall each save the overwrites that wait for the server.
func testHeldMediatedWrites(t *testing.T, cluster *testcluster.Cluster) {
	host := startHost(t, cluster, client.Config{DisableDirectIO: true, HoldTimeout: time.Hour})
	file := host.openFile(host.createFile(imageOptions))
	file.save(0, firstData)
	for index, save := range []func(data []byte){
		func(data []byte) { file.requireData(0, data) },
		func([]byte) { file.sync() },
		func([]byte) { host.fence(); file.sync() },
		func([]byte) {
			startHost(t, cluster, client.Config{}).openDestination(file.Name()).save(blockSize, secondData)
		},
	} {
		data, sentBytes := newRandomBytes(byte(10+index), blockSize), host.Statistics().MediatedWriteBytes
		if file.write(0, data); host.Statistics().MediatedWriteBytes != sentBytes {
			t.Errorf("write %d was sent at once, expected it to be held", index)
		}
		save(data)
		startHost(t, cluster, client.Config{}).openFile(file.Name()).requireData(0, data)
	}
	require.ErrorIs(t, file.tryWrite(0, thirdData), client.ErrOwnershipLost)
}

func testDisjointWriters(t *testing.T, cluster *testcluster.Cluster) {
	const partSize, chunkSize = 8 * mebibyte, 64 << 10
	hosts := []*testHost{startHost(t, cluster, client.Config{}), startHost(t, cluster, client.Config{})}
	writeConcurrently(t, hosts, newRandomBytes(1, 2*partSize), chunkSize, func(index int) int { return index * chunkSize / partSize })
	for _, host := range hosts {
		if statistics := host.Statistics(); statistics.RecallCount > 0 || statistics.MediatedWriteBytes > 0 {
			t.Errorf("disjoint writers interfered: %+v", statistics)
		}
	}
}

// testInterleavedWriters has hosts compete for the same sectors, so that every
// write is a read-modify-write between two recalls.
func testInterleavedWriters(t *testing.T, cluster *testcluster.Cluster) {
	const recordSize = 100
	hosts := []*testHost{startHost(t, cluster, client.Config{DisableDirectIO: true})}
	for range 3 {
		host := startHost(t, cluster, client.Config{})
		hosts = append(hosts, host, host) // Two Files on each.
	}
	writeConcurrently(t, hosts, newRandomBytes(1, 210*recordSize), recordSize, func(index int) int { return index % len(hosts) })
}

// writeConcurrently writes a new file in chunks, each from the host that getHostIndex selects, and verifies it.
func writeConcurrently(t *testing.T, hosts []*testHost, contents []byte, chunkSize int, getHostIndex func(chunkIndex int) int) {
	name := hosts[0].createFile(client.CreateOptions{Shared: true})
	var writers errgroup.Group
	for hostIndex, host := range hosts {
		file := host.openFile(name)
		writers.Go(func() (err error) {
			for offset := 0; offset < len(contents) && err == nil; offset += chunkSize {
				if getHostIndex(offset/chunkSize) == hostIndex {
					err = file.tryWrite(int64(offset), contents[offset:][:chunkSize])
				}
			}
			return errors.Join(err, file.Sync(newContext(t)))
		})
	}
	require.NoError(t, writers.Wait())
	startHost(t, hosts[0].cluster, client.Config{}).openFile(name).requireData(0, contents)
}

func testConflictRecallsOverlap(t *testing.T, cluster *testcluster.Cluster) {
	holder, other := startHost(t, cluster, client.Config{}), startHost(t, cluster, client.Config{})
	file := holder.openFile(holder.createFile(sharedOptions))
	file.write(0, slices.Concat(firstData, firstData))
	file.write(512*mebibyte, firstData)
	other.openFile(file.Name()).save(blockSize, secondData)
	if statistics := holder.Statistics(); statistics.RecallCount == 0 || statistics.RejoinCount > 0 {
		t.Errorf("expected a recall and no fence: %+v", statistics)
	}
	file.requireData(0, slices.Concat(firstData, secondData))

	holder.serverGate.Hold() // The rest of the layout works without the server.
	file.save(512*mebibyte, thirdData)
}

func testReaderRecallsNothing(t *testing.T, cluster *testcluster.Cluster) {
	writer, reader := startHost(t, cluster, client.Config{}), startHost(t, cluster, client.Config{})
	written := writer.openFile(writer.createFile(imageOptions))
	read := reader.openReadOnly(written.Name())
	read.requireData(0, make([]byte, blockSize)) // Caches a hole, which the write has to recall.
	for _, data := range [][]byte{firstData, secondData} {
		written.save(0, data)
		read.requireData(0, data)
	}
	if writer.Statistics().RecallCount > 0 || reader.Statistics().MediatedReadBytes != 2*blockSize {
		t.Errorf("writer: %+v, reader: %+v", writer.Statistics(), reader.Statistics())
	}
}

func testIgnoredRecallIsPreempted(t *testing.T, cluster *testcluster.Cluster) {
	holder := startHost(t, cluster, client.Config{})
	file := holder.openFile(holder.createFile(sharedOptions))
	file.save(0, firstData)
	holder.serverGate.Hold()
	successor := startHost(t, cluster, client.Config{}).openFile(file.Name())
	successor.save(0, secondData)

	// The holder has received nothing from the servers, so only the unit can stop it.
	waitForWrite := file.startWrite(0, thirdData)
	testcluster.WaitUntil(t, "the unit refuses the key", func() bool { return holder.Statistics().RejoinCount > 0 })
	successor.requireData(0, secondData)

	holder.serverGate.Release()
	require.ErrorIs(t, waitForWrite(), client.ErrOutcomeUnknown)
	file.sync()
	successor.requireData(0, secondData)
	file.requireData(0, secondData)
}

func testHandoffRevokesOtherAttachments(t *testing.T, cluster *testcluster.Cluster) {
	source := startHost(t, cluster, client.Config{})
	for _, destination := range []*testHost{source, startHost(t, cluster, client.Config{}), startHost(t, cluster, client.Config{DisableDirectIO: true})} {
		idle := source.openFile(source.createFile(imageOptions))
		idle.requireData(0, make([]byte, blockSize))
		old := source.openFile(idle.Name())
		old.write(0, firstData)
		require.ErrorIs(t, idle.tryRead(), client.ErrOwnershipLost)
		current := destination.openDestination(old.Name())
		old.write(blockSize, firstData) // Opening took nothing.

		current.save(0, secondData)
		for _, revoked := range []testFile{old, idle} {
			require.ErrorIs(t, revoked.Sync(newContext(t)), client.ErrOwnershipLost)
			require.ErrorIs(t, revoked.tryWrite(0, thirdData), client.ErrOwnershipLost)
			require.ErrorIs(t, revoked.Discard(newContext(t), 0, imageOptions.Size), client.ErrOwnershipLost)
			require.ErrorIs(t, revoked.Truncate(newContext(t), 2*imageOptions.Size), client.ErrOwnershipLost)
		}
		old.requireData(0, secondData) // It has yielded.
		current.requireData(0, slices.Concat(secondData, firstData))

		source.openDestination(old.Name()).save(0, thirdData) // Migrating back is a new attachment.
		require.ErrorIs(t, current.tryWrite(0, firstData), client.ErrOwnershipLost)
	}
}

func testTakeoverFromPausedHost(t *testing.T, cluster *testcluster.Cluster) {
	paused := startHost(t, cluster, client.Config{HoldTimeout: -1})
	moved, kept := paused.openFile(paused.createFile(imageOptions)), paused.openFile(paused.createFile(imageOptions))
	moved.save(0, firstData)
	kept.write(0, firstData) // Its extent stays uncommitted.
	paused.isolate()
	moved.write(0, secondData)
	successor := startHost(t, cluster, client.Config{}).openFile(moved.Name())
	successor.save(0, thirdData)

	paused.reconnect()
	require.ErrorIs(t, moved.Sync(newContext(t)), client.ErrOwnershipLost)
	kept.sync()
	successor.requireData(0, thirdData)
	startHost(t, cluster, client.Config{}).openFile(kept.Name()).requireData(0, firstData)
}

func testFencedHostReadsNoStaleHole(t *testing.T, cluster *testcluster.Cluster) {
	paused := startHost(t, cluster, client.Config{})
	file := paused.openReadOnly(paused.createFile(imageOptions))
	data := make([]byte, blockSize)
	file.requireData(0, data)
	paused.isolate()
	startHost(t, cluster, client.Config{}).openFile(file.Name()).save(0, firstData)

	waitForRead := file.start(client.Request{Operation: client.OperationRead, Data: data})
	paused.reconnect()
	require.NoError(t, waitForRead())
	requireEqualBytes(t, 0, data, firstData)
}

func testNamedOwnerStaysRevoked(t *testing.T, cluster *testcluster.Cluster) {
	host, ctx := startHost(t, cluster, client.Config{}), newContext(t)
	file := host.openFileAs(host.createFile(imageOptions), "vm")
	if again := host.openFileAs(file.Name(), "vm"); again.File != file.File {
		t.Error("a second Open by the same owner returned another File")
	}
	require.NoError(t, file.Close(ctx))
	file.save(0, firstData)
	require.NoError(t, file.Close(ctx))
	host.openFileAs(file.Name(), "reader").requireData(0, firstData) // That takes nothing from the closed Owner.
	file = host.openFileAs(file.Name(), "vm")
	file.save(0, firstData)
	require.NoError(t, file.Close(ctx))
	successor := startHost(t, cluster, client.Config{}).openFile(file.Name())
	successor.save(0, secondData)
	require.NoError(t, successor.Close(ctx))

	_, err := host.Open(ctx, file.Name(), client.OpenOptions{Owner: "vm"})
	require.ErrorIs(t, err, client.ErrOwnershipLost)
	require.NoError(t, host.Detach(ctx, file.Name(), "vm"))
	host.openFileAs(file.Name(), "vm").save(0, thirdData)
}

func testPinnedImage(t *testing.T, cluster *testcluster.Cluster) {
	holder := startHost(t, cluster, client.Config{})
	file := holder.openFile(holder.createFile(imageOptions))
	file.save(0, firstData)
	testcluster.CallAdmin(cluster, admin.PinImage, admin.PinImageRequest{Name: file.Name(), IsPinned: true})
	other := startHost(t, cluster, client.Config{})
	require.ErrorIs(t, other.openFile(file.Name()).tryWrite(0, secondData), client.ErrPinned)
	_, err := other.Open(newContext(t), file.Name(), client.OpenOptions{Incoming: true})
	require.ErrorIs(t, err, client.ErrPinned)
	file.save(0, thirdData)
}
