package client_test

import (
	"context"
	"net"
	"slices"
	"sync"
	"testing"
	"time"

	"github.com/fencefs/fencefs/client"
	"github.com/fencefs/fencefs/internal/admin"
	"github.com/fencefs/fencefs/internal/config"
	"github.com/fencefs/fencefs/internal/localcluster"
	"github.com/fencefs/fencefs/internal/require"
	"github.com/fencefs/fencefs/internal/testcluster"
	"github.com/fencefs/fencefs/internal/unit/control"
)

func TestRecovery(t *testing.T) {
	runOnCluster(t, nil, map[string]func(*testing.T, *testcluster.Cluster){
		"FallbackAndReturn":       testFallbackAndReturn,
		"RestartReplaysWrites":    testRestartReplaysWrites,
		"FenceDuringReplay":       testFenceDuringReplay,
		"ReplacedProcess":         testReplacedProcessDoesNotReplay,
		"ReplacedProcessWaits":    testReplacedProcessDoesNotFenceItsSuccessor,
		"DuplicateInstance":       testDuplicateInstance,
		"RestartAfterOtherWriter": testRestartAfterOtherWriter,
	})
}

func testFallbackAndReturn(t *testing.T, cluster *testcluster.Cluster) {
	host := startHost(t, cluster, client.Config{})
	file := host.openFile(host.createFile(imageOptions))
	file.save(0, firstData)
	host.unitGate.Hold()
	file.save(0, secondData) // Its direct copy stays in the held connection.
	file.save(0, thirdData)
	file.requireData(0, thirdData)
	if statistics := host.Statistics(); statistics.MediatedWriteBytes < 2*blockSize || statistics.RejoinCount == 0 {
		t.Errorf("expected a key retirement and mediated writes: %+v", statistics)
	}

	host.unitGate.Release()
	directBytes := host.Statistics().DirectWriteBytes
	testcluster.WaitUntil(t, "writes are direct again", func() bool {
		file.save(blockSize, firstData)
		return host.Statistics().DirectWriteBytes > directBytes
	})
	file.requireData(0, slices.Concat(thirdData, firstData))
}

func startRetainingHost(t *testing.T, cluster *testcluster.Cluster) *testHost {
	return startHost(t, cluster, client.Config{Instance: "agent", RetentionDirectory: t.TempDir(), HoldTimeout: time.Hour})
}

func testRestartReplaysWrites(t *testing.T, cluster *testcluster.Cluster) {
	host, reader := startRetainingHost(t, cluster), startHost(t, cluster, client.Config{})
	if _, err := client.Dial(newContext(t), host.config); err == nil {
		t.Error("a second client could use the retention directory")
	}
	image := host.openFileAs(host.createFile(imageOptions), "vm")
	image.save(0, slices.Concat(firstData, firstData))
	image.write(0, secondData)
	require.NoError(t, image.WriteZeroes(newContext(t), blockSize, blockSize))
	image.write(512*mebibyte, thirdData)
	shared := host.openFileAs(host.createFile(client.CreateOptions{Shared: true}), "vm")
	shared.write(0, firstData[:700])

	host.crash()
	host.connect()
	host.openFileAs(image.Name(), "vm").sync()
	host.openFileAs(shared.Name(), "vm").sync()

	reader.openFile(image.Name()).requireData(0, slices.Concat(secondData, make([]byte, blockSize)))
	reader.openFile(image.Name()).requireData(512*mebibyte, thirdData)
	replayed := reader.openFile(shared.Name())
	if replayed.requireData(0, firstData[:700]); replayed.Size() != 700 {
		t.Errorf("size after the replay is %d, expected 700", replayed.Size())
	}
}

func testRestartAfterOtherWriter(t *testing.T, cluster *testcluster.Cluster) {
	host := startRetainingHost(t, cluster)
	name := host.createFile(imageOptions)
	host.openFileAs(name, "vm").write(0, firstData)
	host.crash()
	successor := startHost(t, cluster, client.Config{}).openFile(name)
	successor.save(0, secondData)

	for range 2 { // A further restart must still report the loss.
		host.connect()
		_, err := host.Open(newContext(t), name, client.OpenOptions{Owner: "vm"})
		require.ErrorIs(t, err, client.ErrOwnershipLost)
		require.NoError(t, host.Close(newContext(t)))
	}
	successor.requireData(0, secondData)
}

// observedConn calls beforeFileData before it sends a message that is large enough to be a WRITE.
type observedConn struct {
	net.Conn
	beforeFileData func()
}

func (c observedConn) Write(data []byte) (int, error) {
	if len(data) > blockSize {
		c.beforeFileData()
	}
	return c.Conn.Write(data)
}

func testFenceDuringReplay(t *testing.T, cluster *testcluster.Cluster) {
	host := startHost(t, cluster, client.Config{})
	require.NoError(t, host.Close(newContext(t)))
	dial, isolateOnce := host.config.DialServer, sync.OnceFunc(host.isolate)
	host.config.DialServer = func(ctx context.Context, network, address string) (net.Conn, error) {
		conn, err := dial(ctx, network, address)
		return observedConn{conn, isolateOnce}, err
	}
	host.connect()
	file := host.openFile(host.createFile(sharedOptions))
	file.write(0, newRandomBytes(1, 3*mebibyte))
	host.unitGate.Hold()
	waitForWrite := file.startWrite(0, newRandomBytes(2, 3*mebibyte))
	host.fence()
	testcluster.WaitUntil(t, "the replay has its regrant and starts to write", host.serverGate.IsHeld)

	successor := startHost(t, cluster, client.Config{}).openFile(file.Name())
	successor.save(0, secondData)
	host.dropConnections() // So the WRITE is retransmitted while the host rejoins.
	host.reconnect()
	require.ErrorIs(t, waitForWrite(), client.ErrOutcomeUnknown)
	successor.requireData(0, secondData)
}

func testDuplicateInstance(t *testing.T, cluster *testcluster.Cluster) {
	paused := startHost(t, cluster, client.Config{Instance: "worker"})
	file := paused.openFile(paused.createFile(sharedOptions))
	file.write(0, firstData)
	paused.isolate()
	waitForWrite := file.startWrite(0, thirdData)

	duplicate := &testHost{t: t, config: paused.config}
	duplicate.config.DialServer, duplicate.config.DialUnit = nil, nil
	duplicate.connect()
	t.Cleanup(duplicate.crash)
	duplicate.openFile(file.Name()).save(0, secondData)
	require.NoError(t, duplicate.Close(newContext(t)))

	paused.reconnect()
	require.ErrorIs(t, waitForWrite(), client.ErrOutcomeUnknown)
	paused.openFile(file.Name()).requireData(0, secondData)
}

func TestExpiredClientResumes(t *testing.T) {
	t.Parallel()
	cluster := testcluster.Start(t, testcluster.Options{ServerCount: 1, ConfigureServer: func(server *config.Server) {
		server.LeaseTime, server.IdleFenceTimeout = server.RecallTimeout, server.RecallTimeout
	}})
	host := startHost(t, cluster, client.Config{})
	files := []testFile{host.openFile(host.createFile(imageOptions)), host.openFile(host.createFile(sharedOptions))}
	for _, file := range files {
		file.write(0, firstData)
	}
	host.isolate()
	testcluster.WaitUntil(t, "the silent host is fenced", func() bool {
		events := testcluster.CallAdmin(cluster, admin.ListEvents, admin.ListEventsRequest{})
		return slices.ContainsFunc(events, func(event admin.Event) bool { return event.Kind == "fence" && event.Subject == host.name })
	})
	host.reconnect()
	reader := startHost(t, cluster, client.Config{})
	for _, file := range files {
		file.save(blockSize, secondData)
		reader.openFile(file.Name()).requireData(0, slices.Concat(firstData, secondData))
	}
}

func TestUnitErrors(t *testing.T) {
	t.Parallel()
	cluster := testcluster.Start(t, testcluster.Options{ServerCount: 1, UnitCount: 1})
	host := startHost(t, cluster, client.Config{})
	file := host.openFile(host.createFile(imageOptions))
	file.save(0, firstData)

	setUnitFaults(t, cluster, control.Faults{HasIOErrors: true})
	if _, err := file.ReadAt(make([]byte, blockSize), 0); err == nil {
		t.Error("a read succeeded despite a medium error")
	}
	file.write(0, secondData)
	require.ErrorIs(t, file.Sync(newContext(t)), client.ErrWriteRejected)
	setUnitFaults(t, cluster, control.Faults{})
	file.sync()
	file.requireData(0, secondData)

	// A unit that comes back empty must never give zeros. The read waits for the right disk.
	cluster.RestartWithDisks((*localcluster.Node).HideDisk, cluster.Units...)
	data := make([]byte, blockSize)
	waitForRead := file.start(client.Request{Operation: client.OperationRead, Data: data})
	waitForQuarantine(t, cluster)
	cluster.RestartWithDisks((*localcluster.Node).RevealDisk, cluster.Units...)
	require.NoError(t, waitForRead())
	requireEqualBytes(t, 0, data, secondData)
}

func TestPortalSwitch(t *testing.T) {
	t.Parallel()
	cluster := testcluster.Start(t, testcluster.Options{ServerCount: 1, UnitCount: 1, UnitReplicaCount: 2})
	model, file := newFileModel(startHost(t, cluster, client.Config{HoldTimeout: -1}), 5, false)
	for _, replica := range cluster.Units {
		cluster.RequireHealthy()
		for _, fault := range []func(){nil, nil, replica.Kill, nil, nil} {
			model.runRound(file, fault)
		}
		file.sync()
		cluster.StartNode(replica)
	}
	model.verify(cluster, file)
}
