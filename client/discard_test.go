package client_test

import (
	"testing"

	"github.com/fencefs/fencefs/client"
	"github.com/fencefs/fencefs/internal/require"
)

func TestDelayedDeallocationErasesNoLaterWrite(t *testing.T) {
	cluster := startOneUnit(t)
	host := startHost(t, cluster, client.Config{})
	source := host.openFile(host.createFile(imageOptions))
	source.save(0, firstData)
	client.FreeAsDeferredRange(source.File, 4*mebibyte)
	requireAllocatedBytes(t, cluster, source.Name(), 0)
	destination := startHost(t, cluster, client.Config{}).openDestination(source.Name())
	destination.save(0, secondData)
	require.NoError(t, destination.Close(newContext(t)))
	cluster.RunCLI("image", "move", source.Name(), "--to", host.name)
	client.FreeAsDeferredRange(source.File, 4*mebibyte) // As if it had been queued before the recall.
	source.save(8*mebibyte, firstData)
	source.requireData(0, secondData)
}
