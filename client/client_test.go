package client_test

import (
	"context"
	"crypto/tls"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"math"
	"slices"
	"sync"
	"testing"
	"time"

	"github.com/fencefs/fencefs/client"
	"github.com/fencefs/fencefs/internal/admin"
	"github.com/fencefs/fencefs/internal/require"
	"github.com/fencefs/fencefs/internal/testcluster"
)

func TestAPI(t *testing.T) {
	runOnCluster(t, preventFences, map[string]func(*testing.T, *testcluster.Cluster){
		"Namespace":       testNamespace,
		"InvalidRequests": testInvalidRequests,
		"EndOfFile":       testEndOfFile,
		"ListRegions":     testListRegions,
		"SequentialRuns":  testSequentialRuns,
		"UnusedRanges":    testUnusedRanges,
		"ReusedDiscards":  testReusedDiscards,
		"FragmentedFile":  testFragmentedFile,
		"MediatedHold":    testMediatedHoldTimeout,
		"WaitingSyncs":    testWaitingSyncsShareOneCall,
		"HoldTimeout":     testHoldTimeout,
		"Cancellation":    testCancellation,
		"CloseSaves":      testCloseSaves,
		"UntrustedServer": testUntrustedServer,
	})
}

func TestDialRefusesInvalidConfig(t *testing.T) {
	servers, tlsConfig := []string{"unused"}, &tls.Config{}
	for _, config := range []client.Config{
		{TLS: tlsConfig},
		{Servers: servers},
		{Servers: servers, TLS: tlsConfig, RetentionDirectory: t.TempDir()},
		{Servers: servers, TLS: tlsConfig, MaxRetainedBytes: 1},
	} {
		if _, err := client.Dial(t.Context(), config); err == nil {
			t.Errorf("Dial accepted %+v", config)
		}
	}
}

func testUntrustedServer(t *testing.T, cluster *testcluster.Cluster) {
	otherCluster := testcluster.Open(t, testcluster.Options{})
	ctx := newContext(t)
	_, err := client.Dial(ctx, client.Config{Servers: cluster.AdminConfig.NFSAddresses, TLS: otherCluster.NewHostTLSConfig("host")})
	if err == nil || ctx.Err() != nil {
		t.Errorf("Dial with another cluster's credentials returned %v, expected an immediate error", err)
	}
}

func testNamespace(t *testing.T, cluster *testcluster.Cluster) {
	host, ctx := startHost(t, cluster, client.Config{}), newContext(t)
	require.NoError(t, host.CreateDirectory(ctx, "outer"))
	require.NoError(t, host.CreateDirectory(ctx, "outer/inner"))
	require.NoError(t, host.Create(ctx, "outer/file", client.CreateOptions{Size: 5, Shared: true}))
	require.ErrorIs(t, host.Create(ctx, "outer/file", client.CreateOptions{Shared: true}), fs.ErrExist)
	require.ErrorIs(t, host.Create(ctx, "outer/image", client.CreateOptions{Size: mebibyte}), fs.ErrInvalid)
	require.ErrorIs(t, host.Create(ctx, host.createFile(client.CreateOptions{Size: mebibyte}), client.CreateOptions{Size: mebibyte}), fs.ErrExist)

	entries, err := host.ReadDirectory(ctx, "/outer/")
	require.NoError(t, err)
	if len(entries) != 2 || entries[0] != (client.FileInfo{Name: "file", Size: 5}) || !entries[1].IsDirectory {
		t.Errorf("ReadDirectory = %+v", entries)
	}
	require.NoError(t, host.Remove(ctx, "outer/file"))
	_, err = host.Stat(ctx, "outer/file")
	require.ErrorIs(t, err, fs.ErrNotExist)
	if _, err := host.Open(ctx, "outer", client.OpenOptions{}); err == nil {
		t.Error("Open of a directory succeeded")
	}
}

func testInvalidRequests(t *testing.T, cluster *testcluster.Cluster) {
	host, ctx, data := startHost(t, cluster, client.Config{}), newContext(t), newRandomBytes(1, blockSize)
	image := host.openFile(host.createFile(client.CreateOptions{Size: mebibyte}))
	for _, offset := range []int64{-1, mebibyte - 1, math.MaxInt64} {
		require.ErrorIs(t, image.tryWrite(offset, data), client.ErrOutOfRange)
	}
	require.ErrorIs(t, image.Discard(ctx, 0, -1), client.ErrOutOfRange)
	require.ErrorIs(t, image.start(client.Request{})(), errors.ErrUnsupported)
	shared := host.openFile(host.createFile(client.CreateOptions{Shared: true}))
	require.ErrorIs(t, shared.tryWrite(math.MaxInt64-blockSize, data), client.ErrOutOfRange)

	readOnly, err := host.Open(ctx, image.Name(), client.OpenOptions{ReadOnly: true})
	require.NoError(t, err)
	require.ErrorIs(t, testFile{readOnly, t}.tryWrite(0, data), fs.ErrPermission)

	image.save(0, data)
	require.NoError(t, image.Close(ctx))
	require.ErrorIs(t, image.tryWrite(0, data), fs.ErrClosed)
	require.ErrorIs(t, image.Close(ctx), fs.ErrClosed)
	testFile{readOnly, t}.requireData(0, data)
}

func testEndOfFile(t *testing.T, cluster *testcluster.Cluster) {
	host := startHost(t, cluster, client.Config{})
	writer := host.openFile(host.createFile(client.CreateOptions{Shared: true}))
	reader := startHost(t, cluster, client.Config{}).openFile(writer.Name())
	if count, err := writer.WriteAt([]byte("data"), 3); count != 4 || err != nil {
		t.Fatalf("WriteAt = %d, %v", count, err)
	}
	writer.sync()
	for _, file := range []testFile{writer, reader} {
		contents, err := io.ReadAll(io.NewSectionReader(file, 0, mebibyte))
		require.NoError(t, err)
		requireEqualBytes(t, 0, contents, []byte("\x00\x00\x00data"))
	}
}

func testListRegions(t *testing.T, cluster *testcluster.Cluster) {
	const size, dataOffset = 16 << 40, 1 << 40
	host := startHost(t, cluster, client.Config{})
	writer := host.openFile(host.createFile(client.CreateOptions{Size: size}))
	reader := startHost(t, cluster, client.Config{}).openReadOnly(writer.Name())
	listData := func(file testFile) (dataRegions []client.Region) {
		for offset := int64(0); offset < size; {
			regions, err := file.ListRegions(newContext(t), offset, size-offset)
			require.NoError(t, err)
			last := regions[len(regions)-1]
			offset = last.Offset + last.Length
			dataRegions = append(dataRegions, slices.DeleteFunc(regions, func(region client.Region) bool { return region.IsHole })...)
		}
		return dataRegions
	}
	writer.write(dataOffset, newRandomBytes(1, blockSize))
	for _, file := range []testFile{writer, reader} {
		if regions := listData(file); len(regions) != 1 || regions[0].Offset != dataOffset || regions[0].Length > 256*mebibyte {
			t.Errorf("data regions are %+v, expected one extent at %d", regions, dataOffset)
		}
		writer.sync()
	}
	require.NoError(t, writer.Discard(newContext(t), 0, size))
	if regions := listData(writer); len(regions) > 0 {
		t.Errorf("data regions after a discard are %+v", regions)
	}
}

func testSequentialRuns(t *testing.T, cluster *testcluster.Cluster) {
	const writtenSize, requestSize = 36 * mebibyte, 256 << 10
	host, data := startHost(t, cluster, client.Config{}), newRandomBytes(1, requestSize)
	name := host.createFile(imageOptions)
	requireAllocationAfter := func(operation client.Operation, maxAllocatedBytes uint64) {
		file := host.openFile(name)
		for offset := int64(0); offset < writtenSize; offset += requestSize {
			require.NoError(t, file.start(client.Request{Operation: operation, Offset: offset, Data: data, Length: requestSize})())
		}
		require.NoError(t, file.Close(newContext(t)))
		if image := testcluster.CallAdmin(cluster, admin.GetImage, admin.NameRequest{Name: name}); image.AllocatedBytes > maxAllocatedBytes {
			t.Errorf("%d bytes are allocated after %v, expected at most %d", image.AllocatedBytes, operation, maxAllocatedBytes)
		}
	}
	requireAllocationAfter(client.OperationWrite, writtenSize*5/4)
	requireAllocationAfter(client.OperationDiscard, writtenSize/4)
}

// testUnusedRanges checks that a close frees what was allocated ahead or zeroed, except for what has been used since.
func testUnusedRanges(t *testing.T, cluster *testcluster.Cluster) {
	const writtenSize, laterOffset = 68 * mebibyte, 70 * mebibyte
	host, data := startHost(t, cluster, client.Config{}), newRandomBytes(1, mebibyte)
	name := host.createFile(client.CreateOptions{Size: 128 * mebibyte})
	file := host.openFile(name)
	for offset := int64(0); offset < writtenSize; offset += mebibyte {
		file.write(offset, data)
	}
	file.write(laterOffset, data[:blockSize])
	require.NoError(t, file.Close(newContext(t)))
	requireAllocatedBytes(t, cluster, name, writtenSize+mebibyte)

	file = host.openFile(name)
	file.requireData(writtenSize-mebibyte, data)
	file.requireData(laterOffset, data[:blockSize])
	require.NoError(t, file.WriteZeroes(newContext(t), 0, 4*mebibyte))
	require.NoError(t, file.start(client.Request{Operation: client.OperationWriteZeroes, Offset: 8 * mebibyte, Length: 16*mebibyte + blockSize, MayDeallocate: true})())
	file.write(12*mebibyte, data[:blockSize])
	require.NoError(t, file.Allocate(newContext(t), 16*mebibyte, 4*mebibyte))
	require.NoError(t, file.Close(newContext(t)))
	requireAllocatedBytes(t, cluster, name, writtenSize+mebibyte-11*mebibyte)
	file = host.openFile(name)
	file.requireData(12*mebibyte, slices.Concat(data[:blockSize], make([]byte, 12*mebibyte), data[blockSize:]))

	done := make(chan struct{})
	defer close(done)
	file.save(100*mebibyte, data) // Its LAYOUTGET names the layout.
	client.SimulateDeallocation(file.File, done)
	require.NoError(t, file.Close(newContext(t)))
	if !client.IsDeallocating(host.openFile(name).File) {
		t.Error("a later Open does not wait for a deallocation that has outlasted the close")
	}
}

// testReusedDiscards checks that an image keeps the extents that it keeps rewriting, and frees the unwritten ones in the end.
func testReusedDiscards(t *testing.T, cluster *testcluster.Cluster) {
	const size = 8 * mebibyte
	host, data := startHost(t, cluster, client.Config{}), newRandomBytes(1, size)
	requireAllocation := func(name string, expectedBytes uint64) {
		testcluster.WaitUntil(t, fmt.Sprint(expectedBytes, " bytes are allocated"), func() bool {
			return testcluster.CallAdmin(cluster, admin.GetImage, admin.NameRequest{Name: name}).AllocatedBytes == expectedBytes
		})
	}
	closed, idle := host.openFile(host.createFile(client.CreateOptions{Size: size})), host.openFile(host.createFile(client.CreateOptions{Size: size}))
	for _, file := range []testFile{idle, closed} {
		for _, allocatedBytes := range []uint64{0, 0, size} {
			file.save(0, data)
			require.NoError(t, file.Discard(newContext(t), 0, size))
			requireAllocation(file.Name(), allocatedBytes)
		}
		file.write(mebibyte, data[:blockSize])
	}
	require.NoError(t, closed.Close(newContext(t)))
	for _, file := range []testFile{closed, idle} {
		requireAllocation(file.Name(), mebibyte)
		host.openFile(file.Name()).requireData(0, slices.Concat(make([]byte, mebibyte), data[:blockSize], make([]byte, size-mebibyte-blockSize)))
	}
}

// testFragmentedFile reads and writes more extents than one layout can list.
func testFragmentedFile(t *testing.T, cluster *testcluster.Cluster) {
	host, contents := startHost(t, cluster, client.Config{DisableDirectIO: true}), newRandomBytes(1, 300*blockSize)
	file := host.openFile(host.createFile(sharedOptions))
	file.save(0, contents)
	for offset := 0; offset < len(contents); offset += 2 * blockSize {
		require.NoError(t, file.Discard(newContext(t), int64(offset), blockSize))
		clear(contents[offset:][:blockSize])
	}
	direct := startHost(t, cluster, client.Config{}).openFile(file.Name())
	direct.requireData(0, contents)
	contents = newRandomBytes(2, len(contents))
	direct.save(0, contents)
	file.requireData(0, contents)
}

func testHoldTimeout(t *testing.T, cluster *testcluster.Cluster) {
	for holdTimeout, expectedBytes := range map[time.Duration]uint64{time.Hour: 0, time.Millisecond: blockSize} {
		host := startHost(t, cluster, client.Config{HoldTimeout: holdTimeout})
		host.openFile(host.createFile(client.CreateOptions{Size: mebibyte})).write(0, make([]byte, blockSize))
		testcluster.WaitUntil(t, "a write is sent only after HoldTimeout", func() bool {
			return host.Statistics().DirectWriteBytes == expectedBytes
		})
	}
}

func testMediatedHoldTimeout(t *testing.T, cluster *testcluster.Cluster) {
	host, data := startHost(t, cluster, client.Config{DisableDirectIO: true, HoldTimeout: 20 * time.Millisecond}), newRandomBytes(1, blockSize)
	file := host.openFile(host.createFile(client.CreateOptions{Size: mebibyte}))
	file.save(0, make([]byte, blockSize))
	startTime := time.Now()
	file.write(0, data)
	testcluster.WaitUntil(t, "the held write is sent without a sync", func() bool { return host.Statistics().MediatedWriteBytes == 2*blockSize })
	if elapsed := time.Since(startTime); elapsed < 5*host.config.HoldTimeout {
		t.Errorf("the write was held for %v, expected five times HoldTimeout", elapsed)
	}
	file.requireData(0, data)
}

// The first sync saves a write or has nothing to save. The host is cut off when it completes.
func testWaitingSyncsShareOneCall(t *testing.T, cluster *testcluster.Cluster) {
	const syncCount = 8
	host, data := startHost(t, cluster, client.Config{DisableDirectIO: true, HoldTimeout: time.Hour}), newRandomBytes(1, blockSize)
	file := host.openFile(host.createFile(client.CreateOptions{Size: mebibyte}))
	file.save(0, make([]byte, blockSize))
	for _, hasWrite := range []bool{true, false} {
		if hasWrite {
			file.write(0, data)
		}
		results, isolateOnce := make(chan error, syncCount), sync.OnceFunc(host.isolate)
		var syncs []*client.Request
		for range syncCount {
			syncs = append(syncs, &client.Request{Operation: client.OperationSync, OnComplete: func(_ *client.Request, err error) {
				isolateOnce()
				results <- err
			}})
		}
		file.Submit(syncs...)
		for index := range syncCount {
			select {
			case err := <-results:
				require.NoError(t, err)
			case <-newContext(t).Done():
				host.reconnect()
				t.Fatalf("with hasWrite=%v, sync %d waits for a call of its own", hasWrite, index)
			}
		}
		host.reconnect()
	}
	file.requireData(0, data)
}

func TestAllocationCanExceedZeroedReserve(t *testing.T) {
	t.Parallel()
	const size = 20 << 30
	host := startHost(t, testcluster.Start(t, testcluster.Options{UnitSize: 2 * size}), client.Config{})
	file := host.openFile(host.createFile(client.CreateOptions{Size: size}))
	require.NoError(t, file.Allocate(newContext(t), 0, size))
	file.requireData(size-blockSize, make([]byte, blockSize))
}

func testCancellation(t *testing.T, cluster *testcluster.Cluster) {
	host, data := startHost(t, cluster, client.Config{}), newRandomBytes(1, blockSize)
	file := host.openFile(host.createFile(client.CreateOptions{Size: mebibyte}))
	file.write(0, data)
	host.isolate()
	for _, call := range []func(context.Context) error{
		file.Sync,
		func(ctx context.Context) error { return host.Remove(ctx, "missing") },
		func(ctx context.Context) error {
			_, err := file.Execute(ctx, client.Request{Operation: client.OperationRead, Data: make([]byte, blockSize)})
			return err
		},
	} {
		ctx, cancel := context.WithTimeout(t.Context(), 10*time.Millisecond)
		require.ErrorIs(t, call(ctx), context.DeadlineExceeded)
		cancel()
	}
	host.reconnect()
	file.sync()
	startHost(t, cluster, client.Config{}).openFile(file.Name()).requireData(0, data)
}

func testCloseSaves(t *testing.T, cluster *testcluster.Cluster) {
	host, data := startHost(t, cluster, client.Config{}), newRandomBytes(1, blockSize)
	file := host.openFile(host.createFile(client.CreateOptions{Size: mebibyte}))
	file.write(0, data)
	require.NoError(t, host.Close(newContext(t)))
	require.ErrorIs(t, file.tryWrite(0, data), fs.ErrClosed)
	_, err := host.Stat(newContext(t), file.Name())
	require.ErrorIs(t, err, fs.ErrClosed)
	startHost(t, cluster, client.Config{}).openFile(file.Name()).requireData(0, data)
}

func TestFullPoolLosesNothing(t *testing.T) {
	t.Parallel()
	const stride, imageSize = 64 * mebibyte, 16 << 30
	cluster := testcluster.Start(t, testcluster.Options{ServerCount: 1, UnitSize: 64 * mebibyte})
	for _, isMediated := range []bool{false, true} {
		host := startHost(t, cluster, client.Config{DisableDirectIO: isMediated})
		file := host.openFile(host.createFile(client.CreateOptions{Size: imageSize}))
		writeChunk := func(index int64) error { return file.tryWrite(index*stride, newRandomBytes(byte(index), mebibyte)) }
		const allocatedOffset = imageSize - stride
		require.NoError(t, file.Allocate(newContext(t), allocatedOffset, 8*mebibyte))
		var chunkCount int64
		for writeChunk(chunkCount) == nil {
			chunkCount++
		}
		require.ErrorIs(t, writeChunk(chunkCount), client.ErrNoSpace)
		require.NoError(t, writeChunk(0))
		require.ErrorIs(t, file.Allocate(newContext(t), allocatedOffset, stride), client.ErrNoSpace)
		file.write(allocatedOffset, newRandomBytes(0, 8*mebibyte))
		file.sync()

		require.NoError(t, file.Discard(newContext(t), 0, stride))
		require.NoError(t, writeChunk(chunkCount))
		file.requireData(0, make([]byte, blockSize))
		for index := int64(1); index <= chunkCount; index++ {
			file.requireData(index*stride, append(newRandomBytes(byte(index), mebibyte), make([]byte, blockSize)...))
		}
		require.NoError(t, file.Close(newContext(t)))
		require.NoError(t, host.Remove(newContext(t), file.Name()))
	}
}

// TestWritePathDoesNotAllocate is not parallel, because it counts the allocations of the whole process.
func TestWritePathDoesNotAllocate(t *testing.T) {
	host := startHost(t, testcluster.Start(t, testcluster.Options{ServerCount: 1, UnitCount: 1}), client.Config{})
	require.NoError(t, host.Close(newContext(t)))
	host.config.DialUnit = nil // A gated connection copies what it sends.
	host.connect()
	file := host.openFile(host.createFile(imageOptions))
	results := make(chan error, 9)
	requests := make([]*client.Request, cap(results))
	for index := range requests {
		requests[index] = &client.Request{
			Operation: client.OperationWrite, Offset: int64(index) * blockSize, Data: firstData,
			OnComplete: func(_ *client.Request, err error) { results <- err },
		}
	}
	requests[len(requests)-1].Operation = client.OperationSync
	if allocationCount := testing.AllocsPerRun(1000, func() {
		file.Submit(requests...)
		for range requests {
			if err := <-results; err != nil {
				t.Fatal(err)
			}
		}
	}); allocationCount >= float64(len(requests)-1) { // Heartbeats allocate too.
		t.Errorf("8 writes and a sync take %v allocations", allocationCount)
	}
}
