package client_test

import (
	"slices"
	"testing"
	"time"

	"github.com/fencefs/fencefs/client"
	"github.com/fencefs/fencefs/internal/admin"
	"github.com/fencefs/fencefs/internal/localcluster"
	"github.com/fencefs/fencefs/internal/require"
	"github.com/fencefs/fencefs/internal/testcluster"
)

func TestReplayAtAFailedUnitDoesNotDelayTheNextKey(t *testing.T) {
	t.Parallel()
	cluster := testcluster.Start(t, testcluster.Options{ServerCount: 1, UnitCount: 2})
	host := startHost(t, cluster, client.Config{HoldTimeout: time.Hour})
	shared := host.openFile(host.createFile(sharedOptions))
	shared.save(0, firstData)
	image := host.openFile(host.createFile(imageOptions))
	image.save(0, firstData)
	getHome := func(file testFile) *localcluster.Node {
		name := testcluster.CallAdmin(cluster, admin.GetImage, admin.NameRequest{Name: file.Name()}).HomeUnit
		return cluster.Units[slices.IndexFunc(cluster.Units, func(unit *localcluster.Node) bool { return unit.Name == name })]
	}
	unit := getHome(shared)
	if unit == getHome(image) {
		t.Fatal("both files are on one unit")
	}
	waitForPoolZeroing(t, cluster)

	hold := holdWrites(t, unit, secondData)
	host.isolate()
	waitForWrite := shared.startWrite(0, secondData)
	host.fence()
	host.reconnect()
	hold.waitForWrite()
	unit.Kill()
	host.fence()
	image.save(0, secondData)

	cluster.StartNode(unit)
	require.NoError(t, waitForWrite())
	shared.requireData(0, secondData)
}
