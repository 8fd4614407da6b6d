package client_test

import (
	"errors"
	"io/fs"
	"testing"

	"github.com/fencefs/fencefs/client"
	"github.com/fencefs/fencefs/internal/admin"
	"github.com/fencefs/fencefs/internal/require"
	"github.com/fencefs/fencefs/internal/testcluster"
)

func TestUsers(t *testing.T) {
	runOnCluster(t, preventFences, map[string]func(*testing.T, *testcluster.Cluster){
		"ReopenedOwnerDisplacesItsProcess":  testReopenedOwnerDisplacesItsProcess,
		"RemoveRefusesSharedImageOfOwner":   testRemoveRefusesSharedImageOfOwner,
		"ForcedRollbackRevokesReaders":      testForcedRollbackRevokesReaders,
		"RefusedForcedCommandRevokesNobody": testRefusedForcedCommandRevokesNobody,
		"OpenDuringClientCloseFails":        testOpenDuringClientCloseFails,
	})
}

func testReopenedOwnerDisplacesItsProcess(t *testing.T, cluster *testcluster.Cluster) {
	for _, config := range []client.Config{{}, {DisableDirectIO: true}, {DisableDirectIO: true, HoldTimeout: -1}} {
		host := startHost(t, cluster, config)
		displaced := host.openFileAs(host.createFile(client.CreateOptions{Size: mebibyte}), "service")
		displaced.save(0, firstData)
		displaced.write(0, secondData)
		second, err := client.Dial(newContext(t), host.config)
		require.NoError(t, err)
		resumed, err := second.Open(newContext(t), displaced.Name(), client.OpenOptions{Owner: "service", Resume: true})
		require.NoError(t, err)
		testFile{resumed, t}.requireData(0, secondData)
		require.ErrorIs(t, displaced.tryRead(), client.ErrOwnershipLost)
		require.ErrorIs(t, displaced.tryWrite(0, thirdData), client.ErrOwnershipLost)
		require.NoError(t, second.Close(newContext(t)))
	}
}

func testRemoveRefusesSharedImageOfOwner(t *testing.T, cluster *testcluster.Cluster) {
	guest, other := openSharedImage(startHost(t, cluster, client.Config{})), startHost(t, cluster, client.Config{})
	require.ErrorIs(t, other.Remove(newContext(t), guest.Name()), client.ErrInUse)
	require.NoError(t, guest.Close(newContext(t)))
	require.NoError(t, other.Remove(newContext(t), guest.Name()))
}

// saveWithSnapshot returns the holder of an image that has secondData, and the name of its snapshot with firstData.
func saveWithSnapshot(host *testHost) (testFile, string) {
	writer := host.openFile(host.createFile(client.CreateOptions{Size: 2 * mebibyte}))
	writer.save(0, firstData)
	name := admin.JoinSnapshotName(writer.Name(), "first")
	testcluster.CallAdmin(host.cluster, admin.CreateSnapshots, admin.CreateSnapshotsRequest{Names: []string{name}})
	writer.save(0, secondData)
	return writer, name
}

func testForcedRollbackRevokesReaders(t *testing.T, cluster *testcluster.Cluster) {
	writer, snapshot := saveWithSnapshot(startHost(t, cluster, client.Config{}))
	require.NoError(t, writer.Close(newContext(t)))
	var hosts [4]*testHost
	var readers [len(hosts)]testFile
	for index := range hosts {
		hosts[index] = startHost(t, cluster, client.Config{Instance: "agent"})
		readers[index] = hosts[index].openReadOnly(writer.Name())
		readers[index].requireData(0, secondData)
	}
	testcluster.CallAdmin(cluster, admin.RollBackImage, admin.SnapshotRequest{Name: snapshot, Force: true})

	t.Log("a later File on the reader's host has a layout")
	hosts[1].openReadOnly(writer.Name()).requireData(0, firstData)
	hosts[2].openFile(writer.Name()).requireData(0, firstData)
	for _, reader := range readers[:3] {
		require.ErrorIs(t, reader.tryRead(), client.ErrOwnershipLost)
	}

	t.Log("a File that is read-only beside a member resumes as a reader")
	hosts[2].openWithOptions(writer.Name(), client.OpenOptions{Guest: true})
	besideMember := hosts[0].openFile(writer.Name())
	hosts[0].openWithOptions(writer.Name(), client.OpenOptions{ReadOnly: true, ExpectedGeneration: new(besideMember.Generation())})

	hosts[3].crash()
	hosts[3].connect()
	_, err := hosts[3].Open(newContext(t), writer.Name(), client.OpenOptions{ReadOnly: true, ExpectedGeneration: new(readers[3].Generation())})
	require.ErrorIs(t, err, client.ErrOwnershipLost)
}

func testRefusedForcedCommandRevokesNobody(t *testing.T, cluster *testcluster.Cluster) {
	writer, _ := saveWithSnapshot(startHost(t, cluster, client.Config{}))
	_, deletionError := admin.DeleteImage.Call(newContext(t), cluster.Admin, admin.DeleteImageRequest{Name: writer.Name(), Force: true})
	_, resizeError := admin.ResizeImage.Call(newContext(t), cluster.Admin, admin.ResizeImageRequest{Name: writer.Name(), SizeBytes: mebibyte, AllowShrink: true, Force: true})
	if deletionError == nil || resizeError == nil {
		t.Fatalf("the deletion returned %v, and the resize %v; expected two refusals", deletionError, resizeError)
	}
	writer.save(0, thirdData)
}

func testOpenDuringClientCloseFails(t *testing.T, cluster *testcluster.Cluster) {
	host := startHost(t, cluster, client.Config{})
	syncing, name := host.openFile(host.createFile(client.CreateOptions{Size: mebibyte})), host.createFile(client.CreateOptions{Size: mebibyte})
	syncing.save(0, firstData)
	host.unitGate.Hold()
	syncing.write(0, secondData)
	closeResult := make(chan error)
	go func() { closeResult <- host.Close(newContext(t)) }()
	testcluster.WaitUntil(t, "the File is closing", func() bool {
		_, err := syncing.ReadAt(nil, 0)
		return errors.Is(err, fs.ErrClosed)
	})
	_, err := host.Open(newContext(t), name, client.OpenOptions{})
	host.unitGate.Release()
	require.ErrorIs(t, err, fs.ErrClosed)
	require.NoError(t, <-closeResult)
}
