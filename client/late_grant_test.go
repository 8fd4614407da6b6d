package client_test

import (
	"slices"
	"strings"
	"testing"

	"github.com/fencefs/fencefs/client"
	"github.com/fencefs/fencefs/internal/admin"
	"github.com/fencefs/fencefs/internal/require"
	"github.com/fencefs/fencefs/internal/testcluster"
)

// A layout under the next key would hide that another host has written the block since the fence.
func TestQueuedLayoutRequestDoesNotRepeatAnInterruptedWrite(t *testing.T) {
	t.Parallel()
	cluster := testcluster.Start(t, testcluster.Options{ServerCount: 1, UnitCount: 1, ConfigureServer: preventFences})
	host, holder := startHost(t, cluster, client.Config{}), startHost(t, cluster, client.Config{})
	file := host.openFile(host.createFile(sharedOptions))
	blocker := startHost(t, cluster, client.Config{DisableDirectIO: true}).openFile(file.Name())
	other := startHost(t, cluster, client.Config{DisableDirectIO: true}).openFile(file.Name())
	waitForQueueLength := func(expected int) {
		testcluster.WaitUntil(t, "the request is queued", func() bool {
			reasons := testcluster.CallAdmin(cluster, admin.GetImage, admin.NameRequest{Name: file.Name()}).WaitingFor
			return strings.Count(strings.Join(reasons, "\n"), "is blocked") == expected
		})
	}
	holder.openFile(file.Name()).write(2*blockSize, thirdData)
	file.write(blockSize, thirdData)

	holder.isolate()
	waitForBlocker := blocker.startWrite(2*blockSize, thirdData)
	waitForQueueLength(1)
	waitForOther := other.startWrite(blockSize, slices.Concat(secondData, secondData))
	waitForQueueLength(2)
	host.unitGate.Hold()
	waitForInterrupted, waitForQueued := file.startWrite(blockSize, firstData), file.startWrite(512, firstData)
	waitForQueueLength(3)
	host.fence()
	host.unitGate.Release()
	host.openFile(host.createFile(sharedOptions)).write(0, firstData) // It needs the next key.
	holder.reconnect()

	for _, wait := range []func() error{waitForBlocker, waitForOther, waitForQueued} {
		require.NoError(t, wait())
	}
	other.requireData(512, slices.Concat(firstData, secondData[512:]))
	require.ErrorIs(t, waitForInterrupted(), client.ErrOutcomeUnknown)
}
