package client_test

import (
	"bytes"
	"fmt"
	"io"
	"math"
	"slices"
	"testing"

	"github.com/fencefs/fencefs/client"
	"github.com/fencefs/fencefs/internal/require"
)

func TestListingEndsAtAnotherHostsTruncation(t *testing.T) {
	cluster := startOneUnit(t)
	host := startHost(t, cluster, client.Config{})
	file := host.openFile(host.createFile(sharedOptions))
	file.save(0, firstData)
	other := startHost(t, cluster, client.Config{DisableDirectIO: true}).openFile(file.Name())
	require.NoError(t, file.Truncate(newContext(t), 1000))
	for offset, expected := range map[int64][]client.Region{0: {{Length: 1000}}, mebibyte: nil} {
		if regions, err := other.ListRegions(newContext(t), offset, mebibyte); err != nil || !slices.Equal(regions, expected) {
			t.Errorf("regions from %d are %v, error %v; expected %v", offset, regions, err, expected)
		}
	}
}

func TestReadAtTheEndPrecedesALaterAppend(t *testing.T) {
	cluster := startOneUnit(t)
	host := startHost(t, cluster, client.Config{})
	file := host.openFile(host.createFile(sharedOptions))
	other := startHost(t, cluster, client.Config{DisableDirectIO: true}).openFile(file.Name())
	for range 50 {
		require.NoError(t, file.Truncate(newContext(t), blockSize))
		var waits []func() error
		for range 200 {
			waits = append(waits, other.start(client.Request{Operation: client.OperationRead, Offset: blockSize, Data: make([]byte, 64<<10)}))
		}
		other.write(mebibyte, firstData)
		for _, wait := range waits {
			require.ErrorIs(t, wait(), io.EOF)
		}
	}
}

func TestManyFilesWriteOneFile(t *testing.T) {
	cluster := startOneUnit(t)
	host := startHost(t, cluster, client.Config{Instance: "service", RetentionDirectory: t.TempDir()})
	name, files := host.createFile(sharedOptions), make([]testFile, 40)
	for index := range files {
		files[index] = host.openFileAs(name, fmt.Sprintf("%0250d", index))
	}
	var expected []byte
	for index, file := range slices.Repeat(files, 2) {
		data := bytes.Repeat([]byte{byte(index)}, blockSize)
		file.write(int64(len(expected)), data)
		expected = append(expected, data...)
	}
	host.crash()
	host.connect()
	for index := range files {
		host.openWithOptions(name, client.OpenOptions{Owner: fmt.Sprintf("%0250d", index), ResumeWrites: true}).requireData(0, expected)
	}
}

func TestDiscardFreesAnAllocationPastTheEnd(t *testing.T) {
	cluster := startOneUnit(t)
	host := startHost(t, cluster, client.Config{})
	file := host.openFile(host.createFile(client.CreateOptions{Shared: true}))
	for _, length := range []int64{16 * mebibyte, math.MaxInt64 - 1000} {
		file.write(0, firstData[:2000])
		require.NoError(t, file.Allocate(newContext(t), 0, 16*mebibyte))
		require.NoError(t, file.Discard(newContext(t), 1000, length))
		requireAllocatedBytes(t, cluster, file.Name(), blockSize)
		file.requireData(0, slices.Concat(firstData[:1000], make([]byte, 1000)))
		require.ErrorIs(t, file.tryRead(), io.EOF)
	}
}
