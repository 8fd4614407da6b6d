package client_test

import (
	"testing"
	"time"

	"github.com/fencefs/fencefs/client"
	"github.com/fencefs/fencefs/internal/admin"
	"github.com/fencefs/fencefs/internal/require"
	"github.com/fencefs/fencefs/internal/testcluster"
)

func TestDelayedDeallocationErasesNoLaterWrite(t *testing.T) {
	cluster := startOneUnit(t)
	host := startHost(t, cluster, client.Config{})
	source := host.openFile(host.createFile(imageOptions))
	source.save(0, firstData)
	client.FreeAsDeferredRange(source.File, 4*mebibyte)
	requireAllocatedBytes(t, cluster, source.Name(), 0)
	overwriteAndMoveBack(t, host, source.Name())
	client.FreeAsDeferredRange(source.File, 4*mebibyte) // As if it had been queued before the recall.
	source.save(8*mebibyte, firstData)
	source.requireData(0, secondData)
}

// overwriteAndMoveBack lets another host save secondData at offset 0 of an image, and then moves that to host.
func overwriteAndMoveBack(t *testing.T, host *testHost, name string) {
	destination := startHost(t, host.cluster, client.Config{}).openDestination(name)
	destination.save(0, secondData)
	require.NoError(t, destination.Close(newContext(t)))
	host.cluster.RunCLI("image", "move", name, "--to", host.name, "--force")
}

func TestWidenedDiscardFreesOnlyItsOwnRangeAfterAFence(t *testing.T) {
	host, done := startHost(t, startOneUnit(t), client.Config{}), make(chan struct{})
	source := host.openFile(host.createFile(imageOptions))
	source.save(0, firstData)
	require.NoError(t, source.start(client.Request{Operation: client.OperationDiscard, Length: mebibyte / 2})())
	source.sync()
	client.SimulateDeallocation(source.File, done) // It delays the next discard, which is widened to offset 0.
	waitForDiscard := source.start(client.Request{Operation: client.OperationDiscard, Offset: mebibyte / 2, Length: 4 * mebibyte})
	host.fence()
	host.openFile(host.createFile(imageOptions)).save(0, firstData) // It waits for the next key.
	close(done)
	require.NoError(t, waitForDiscard())
	if testcluster.CallAdmin(host.cluster, admin.GetImage, admin.NameRequest{Name: source.Name()}).AllocatedBytes == 0 {
		t.Error("the range of the first discard was freed without the layout that had kept it zero")
	}
}

func TestNoImageIsTakenDuringADeallocation(t *testing.T) {
	host, done := startHost(t, startOneUnit(t), client.Config{}), make(chan struct{})
	source := host.openFile(host.createFile(imageOptions))
	source.save(0, firstData)
	overwriteAndMoveBack(t, host, source.Name())
	client.SimulateDeallocation(source.File, done)
	waitForWrite := source.start(client.Request{Operation: client.OperationWrite, Offset: 8 * mebibyte, Data: firstData})
	time.Sleep(300 * time.Millisecond)
	if image := testcluster.CallAdmin(host.cluster, admin.GetImage, admin.NameRequest{Name: source.Name()}); len(image.Layouts) > 0 {
		t.Errorf("the layouts %v would admit a delayed deallocation", image.Layouts)
	}
	close(done)
	require.NoError(t, waitForWrite())
}
