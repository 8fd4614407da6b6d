package client_test

import (
	"context"
	"sync/atomic"
	"testing"

	"github.com/fencefs/fencefs/client"
	"github.com/fencefs/fencefs/internal/require"
	"github.com/fencefs/fencefs/internal/testcluster"
)

// testObserver is ready for a handoff at its second query.
type testObserver struct {
	queryCount atomic.Int64
	isRunning  atomic.Bool
}

func (o *testObserver) PrepareHandoff(context.Context) bool { return o.queryCount.Add(1) > 1 }
func (o *testObserver) IsRunning() bool                     { return o.isRunning.Load() }
func (o *testObserver) HandleResize()                       {}

func newHandoffOptions(guestID string) client.OpenOptions {
	return client.OpenOptions{Guest: true, GuestID: guestID, MayBeIncoming: true, RequireHandoff: true, Observer: new(testObserver)}
}

func requireNoHandoff(t *testing.T, host *testHost, name, guestID string) {
	t.Helper()
	_, err := host.Open(newContext(t), name, newHandoffOptions(guestID))
	require.ErrorIs(t, err, client.ErrNoHandoff)
}

func TestHandoff(t *testing.T) {
	runOnCluster(t, nil, map[string]func(*testing.T, *testcluster.Cluster){
		"running source": testHandoffFromRunningSource, "silent source": testHandoffFromSilentSource, "ended source": testHandoffFromEndedSource,
	})
}

func startHandoffSource(t *testing.T, cluster *testcluster.Cluster) (*testHost, testFile, *testObserver) {
	host, observer := startHost(t, cluster, client.Config{}), new(testObserver)
	source := host.openWithOptions(host.createFile(imageOptions), client.OpenOptions{Guest: true, GuestID: "vm", Observer: observer})
	source.write(0, firstData)
	return host, source, observer
}

func testHandoffFromRunningSource(t *testing.T, cluster *testcluster.Cluster) {
	_, source, observer := startHandoffSource(t, cluster)
	other := startHost(t, cluster, client.Config{})
	observer.isRunning.Store(true)
	early := other.openWithOptions(source.Name(), newHandoffOptions("vm"))
	if observer.queryCount.Load() < 2 {
		t.Error("the destination has opened before the source was ready")
	}
	require.ErrorIs(t, early.TakeOver(newContext(t)), client.ErrNoHandoff)
	observer.isRunning.Store(false)
	require.ErrorIs(t, early.tryWrite(0, thirdData), client.ErrOwnershipLost)
	if hasDestination, err := source.HasDestination(newContext(t)); hasDestination || err != nil {
		t.Errorf("the revoked destination still counts: %v, %v", hasDestination, err)
	}

	destination := other.openWithOptions(source.Name(), newHandoffOptions("vm"))
	source.write(0, secondData)
	require.NoError(t, destination.TakeOver(newContext(t)))
	require.ErrorIs(t, source.tryWrite(0, thirdData), client.ErrOwnershipLost)
	destination.requireData(0, secondData)
}

func testHandoffFromSilentSource(t *testing.T, cluster *testcluster.Cluster) {
	host, source, _ := startHandoffSource(t, cluster)
	other := startHost(t, cluster, client.Config{})
	host.isolate()
	requireNoHandoff(t, other, source.Name(), "vm")
	requireNoHandoff(t, other, source.Name(), "another vm")
	host.reconnect()
	source.sync()

	destination := other.openWithOptions(source.Name(), newHandoffOptions("vm"))
	source.write(blockSize, secondData)
	host.crash()
	require.NoError(t, destination.TakeOver(newContext(t)))
	destination.requireData(0, firstData)
	destination.requireData(blockSize, secondData)
}

func testHandoffFromEndedSource(t *testing.T, cluster *testcluster.Cluster) {
	host, source, _ := startHandoffSource(t, cluster)
	require.NoError(t, source.RecordHandoff(newContext(t)))
	require.NoError(t, source.Close(newContext(t)))
	requireNoHandoff(t, host, source.Name(), "another vm")
	restored := host.openWithOptions(source.Name(), newHandoffOptions("vm"))
	restored.requireData(0, firstData)
	require.NoError(t, restored.Close(newContext(t)))
	requireNoHandoff(t, host, source.Name(), "vm")
}

func TestHandoffIsRefusedWhileTheSourceHasRejectedWrites(t *testing.T) {
	cluster := startOneUnit(t)
	host, tap := startTappedHost(t, cluster, client.Config{})
	source := host.openWithOptions(host.createFile(imageOptions), client.OpenOptions{Guest: true, GuestID: "vm", Observer: new(testObserver)})
	rejectPartialWrite(t, host, tap, source)
	other := startHost(t, cluster, client.Config{})
	requireNoHandoff(t, other, source.Name(), "vm")
	source.save(0, thirdData)
	other.openWithOptions(source.Name(), newHandoffOptions("vm")).requireData(blockSize, secondData)
}
