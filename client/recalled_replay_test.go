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

// The host answers the recall of block 0 only after its replay, which also needs blocks 2 and 4.
func TestReplayPassesARequestThatWaitsForItsLayout(t *testing.T) {
	t.Parallel()
	cluster := testcluster.Start(t, testcluster.Options{ServerCount: 1, UnitCount: 1, ConfigureServer: preventFences})
	host, reader := startHost(t, cluster, client.Config{}), startHost(t, cluster, client.Config{})
	file := host.openFile(host.createFile(sharedOptions))
	other := startHost(t, cluster, client.Config{DisableDirectIO: true}).openFile(file.Name())
	readerFile := reader.openReadOnly(file.Name())
	waitForReason := func(expected string) {
		testcluster.WaitUntil(t, expected, func() bool {
			reasons := testcluster.CallAdmin(cluster, admin.GetImage, admin.NameRequest{Name: file.Name()}).WaitingFor
			return strings.Contains(strings.Join(reasons, "\n"), expected)
		})
	}
	file.write(0, slices.Repeat(thirdData, 5))
	host.isolate()
	waits := []func() error{file.startWrite(0, firstData), file.startWrite(2*blockSize, firstData), file.startWrite(4*blockSize, firstData)}
	host.fence()
	readerFile.requireData(2*blockSize, thirdData) // Its layout delays the regrant of block 2.
	reader.isolate()
	host.reconnect()
	waitForReason("host " + reader.name + " has not returned")
	waitForOther := other.startWrite(0, secondData)
	waitForReason("host " + host.name + " has not returned")
	reader.reconnect()

	for _, wait := range append(waits, waitForOther) {
		require.NoError(t, wait())
	}
	other.requireData(0, slices.Concat(secondData, thirdData, firstData, thirdData, firstData))
}
