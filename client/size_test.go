package client_test

import (
	"io"
	"testing"

	"github.com/fencefs/fencefs/client"
	"github.com/fencefs/fencefs/internal/require"
)

func TestOpenReturnsTheSizeAfterAShrink(t *testing.T) {
	cluster := startOneUnit(t)
	host := startHost(t, cluster, client.Config{})
	name := host.openFile(host.createFile(sharedOptions)).Name()
	require.NoError(t, startHost(t, cluster, client.Config{}).openFile(name).Truncate(newContext(t), mebibyte))
	if size := host.openFile(name).Size(); size != mebibyte {
		t.Errorf("size is %d, expected %d", size, mebibyte)
	}
}

func TestAllocationPastTheEndReservesSpaceAndKeepsTheSize(t *testing.T) {
	const length = 16 * mebibyte
	cluster := startOneUnit(t)
	host, other := startHost(t, cluster, client.Config{}), startHost(t, cluster, client.Config{})
	for _, cachedSize := range []int64{length, 0} {
		file := host.openFile(host.createFile(client.CreateOptions{Size: cachedSize, Shared: true}))
		require.NoError(t, other.openFile(file.Name()).Truncate(newContext(t), 0))
		require.NoError(t, file.Allocate(newContext(t), 0, length))
		if info, err := other.Stat(newContext(t), file.Name()); err != nil || info.Size != 0 {
			t.Errorf("size is %d, error %v; expected 0", info.Size, err)
		}
		requireAllocatedBytes(t, cluster, file.Name(), length)
		cluster.RunCLI("check")
		file.save(mebibyte, firstData)
		other.openFile(file.Name()).requireData(0, append(make([]byte, mebibyte), firstData...))
	}
}

func TestGrantFromBeforeATruncationDoesNotRestoreTheSize(t *testing.T) {
	cluster := startOneUnit(t)
	host := startHost(t, cluster, client.Config{})
	file := host.openFile(host.createFile(sharedOptions))
	other := startHost(t, cluster, client.Config{}).openFile(file.Name())
	applyOlder, err := client.FetchReadLayout(file.File, 0)
	require.NoError(t, err)
	require.NoError(t, other.Truncate(newContext(t), mebibyte))
	applyNewer, err := client.FetchReadLayout(file.File, mebibyte)
	require.NoError(t, err)
	applyNewer()
	applyOlder()
	_, err = file.ReadAt(make([]byte, blockSize), mebibyte)
	require.ErrorIs(t, err, io.EOF)
}
