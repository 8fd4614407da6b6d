package client_test

import (
	"testing"
	"time"

	"github.com/fencefs/fencefs/client"
	"github.com/fencefs/fencefs/internal/admin"
	"github.com/fencefs/fencefs/internal/require"
	"github.com/fencefs/fencefs/internal/testcluster"
)

func TestRevokedWriterOfAnOrdinaryFile(t *testing.T) {
	runOnCluster(t, preventFences, map[string]func(*testing.T, *testcluster.Cluster){
		"CannotUseItsSuccessorsLayout": testRevokedWriterCannotUseItsSuccessorsLayout,
		"ReplaysNothing":               testRevokedWriterReplaysNothing,
		"CannotResume":                 testRevokedWriterCannotResume,
	})
}

func openSharedImage(host *testHost) testFile {
	file := host.openFileAs(host.createFile(client.CreateOptions{Size: 8 * mebibyte, Shared: true}), "guest")
	file.save(0, firstData)
	return file
}

func shrinkByForce(cluster *testcluster.Cluster, file testFile) {
	testcluster.CallAdmin(cluster, admin.ResizeImage, admin.ResizeImageRequest{Name: file.Name(), SizeBytes: mebibyte, AllowShrink: true, Force: true})
}

func testRevokedWriterCannotUseItsSuccessorsLayout(t *testing.T, cluster *testcluster.Cluster) {
	host := startHost(t, cluster, client.Config{})
	revoked := openSharedImage(host)
	revokedReader := host.openReadOnly(revoked.Name())
	shrinkByForce(cluster, revoked)
	reader := host.openReadOnly(revoked.Name())
	successor := host.openFile(revoked.Name())
	successor.write(0, secondData)
	require.ErrorIs(t, revokedReader.tryRead(), client.ErrOwnershipLost)
	require.ErrorIs(t, revoked.tryWrite(0, thirdData), client.ErrOwnershipLost)
	host.fence()
	successor.sync()
	reader.requireData(0, secondData)
}

func testRevokedWriterReplaysNothing(t *testing.T, cluster *testcluster.Cluster) {
	host := startHost(t, cluster, client.Config{HoldTimeout: time.Hour})
	revoked := openSharedImage(host)
	host.isolate()
	waitForWrite := revoked.startWrite(0, secondData)
	host.fence()
	shrinkByForce(cluster, revoked)
	host.reconnect()
	if waitForWrite() == nil {
		t.Error("the revoked writer has written")
	}
	host.openFile(revoked.Name()).requireData(0, firstData)
}

func testRevokedWriterCannotResume(t *testing.T, cluster *testcluster.Cluster) {
	host := startHost(t, cluster, client.Config{Instance: "agent", RetentionDirectory: t.TempDir()})
	revoked := openSharedImage(host)
	shrinkByForce(cluster, revoked)
	successor := host.openFileAs(revoked.Name(), "successor")
	successor.write(0, secondData)
	host.crash()
	host.connect()
	_, err := host.Open(newContext(t), revoked.Name(), client.OpenOptions{Owner: "guest", ExpectedGeneration: new(revoked.Generation())})
	require.ErrorIs(t, err, client.ErrOwnershipLost)
	host.openWithOptions(revoked.Name(), client.OpenOptions{Owner: "successor", ExpectedGeneration: new(successor.Generation())}).requireData(0, secondData)
}
