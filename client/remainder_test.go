package client_test

import (
	"slices"
	"sync"
	"testing"
	"time"

	"github.com/fencefs/fencefs/client"
	"github.com/fencefs/fencefs/internal/admin"
	"github.com/fencefs/fencefs/internal/localcluster"
	"github.com/fencefs/fencefs/internal/nfs/companion"
	"github.com/fencefs/fencefs/internal/require"
	"github.com/fencefs/fencefs/internal/testcluster"
	"github.com/fencefs/fencefs/internal/unit/control"
)

// waitForPoolZeroing ends the server's own writes, which a unit would hold too.
func waitForPoolZeroing(t *testing.T, cluster *testcluster.Cluster) {
	testcluster.WaitUntil(t, "the server has zeroed the pool", func() bool {
		return testcluster.CallAdmin(cluster, admin.GetStatus, admin.Empty{}).UnzeroedBytes == 0
	})
}

func getCounters(t *testing.T, unit *localcluster.Node) control.Counters {
	counters, err := control.FaultClient{MetricsURL: unit.MetricsURL}.GetCounters(newContext(t))
	require.NoError(t, err)
	return counters
}

// writeHold is a fault of unit that blocks certain writes inside its store.
type writeHold struct {
	t    *testing.T
	unit *localcluster.Node
}

// holdWrites holds the writes that start like data. Those of the archive pass.
func holdWrites(t *testing.T, unit *localcluster.Node, data []byte) writeHold {
	faults := control.Faults{AreWritesHeld: true, HeldDataPrefix: data[:64]}
	require.NoError(t, control.FaultClient{MetricsURL: unit.MetricsURL}.SetFaults(newContext(t), faults))
	return writeHold{t, unit}
}

func (h writeHold) waitForWrite() {
	testcluster.WaitUntil(h.t, h.unit.Name+" holds a write", func() bool { return getCounters(h.t, h.unit).HeldCommandCount > 0 })
}

func (h writeHold) releaseWrites() {
	require.NoError(h.t, control.FaultClient{MetricsURL: h.unit.MetricsURL}.SetFaults(newContext(h.t), control.Faults{}))
}

func TestExpiredClientRepeatsOnlyTheRemainderOfATornMutation(t *testing.T) {
	const offset = stripeSize - blockSize
	for name, test := range map[string]struct {
		request client.Request
		data    []byte
	}{
		"write":   {newWrite(offset, slices.Concat(secondData, secondData)), secondData},
		"zeroing": {client.Request{Operation: client.OperationWriteZeroes, Offset: offset, Length: 2 * blockSize}, make([]byte, blockSize)},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			cluster := testcluster.Start(t, testcluster.Options{ServerCount: 1, UnitCount: 2, ConfigureServer: preventFences})
			createStripedFile(t, cluster, "file", true)
			host, other := startHost(t, cluster, client.Config{Instance: "service", DisableDirectIO: true}), startHost(t, cluster, client.Config{DisableDirectIO: true})
			file, otherFile := host.openFile("file"), other.openFile("file")
			file.save(offset, slices.Concat(firstData, firstData))
			homeName := testcluster.CallAdmin(cluster, admin.GetImage, admin.NameRequest{Name: "file"}).HomeUnit
			homeIndex := slices.IndexFunc(cluster.Units, func(unit *localcluster.Node) bool { return unit.Name == homeName })
			home, second := cluster.Units[homeIndex], cluster.Units[1-homeIndex]
			waitForPoolZeroing(t, cluster)

			firstHalf, secondHalf := holdWrites(t, home, test.data), holdWrites(t, second, test.data)
			waitForRequest := file.start(test.request)
			firstHalf.waitForWrite()
			secondHalf.waitForWrite()
			host.isolate()
			flushCount := getCounters(t, second).FlushCount
			secondHalf.releaseWrites()
			testcluster.WaitUntil(t, "the second half is flushed", func() bool { return getCounters(t, second).FlushCount > flushCount })
			cluster.Servers[0].Kill()
			home.Kill()
			cluster.StartAll()
			otherFile.requireData(offset, slices.Concat(firstData, test.data))
			require.NoError(t, host.startSuccessor().Close(newContext(t)))
			otherFile.save(stripeSize, thirdData)
			host.dropConnections()
			host.reconnect()

			require.NoError(t, waitForRequest())
			otherFile.requireData(offset, slices.Concat(test.data, thirdData))
		})
	}
}

func TestFencedClientRepeatsOnlyTheRemainderOfADiscard(t *testing.T) {
	cluster := startOneUnit(t)
	host, other := startHost(t, cluster, client.Config{DisableDirectIO: true}), startHost(t, cluster, client.Config{DisableDirectIO: true})
	file := host.openFile(host.createFile(sharedOptions))
	otherFile := other.openFile(file.Name())
	file.save(0, slices.Concat(firstData, firstData))
	waitForPoolZeroing(t, cluster)

	hold := holdWrites(t, cluster.Units[0], make([]byte, blockSize))
	waitForDiscard := file.start(client.Request{Operation: client.OperationDiscard, Offset: 512, Length: 2 * mebibyte})
	hold.waitForWrite()
	host.isolate()
	time.AfterFunc(time.Second, hold.releaseWrites) // The preempt may wait for the held write.
	host.fence()
	otherFile.save(0, secondData)
	time.Sleep(companion.MaxWait + 2*time.Second) // The server stops waiting for the host's next key.
	host.reconnect()

	require.NoError(t, waitForDiscard())
	otherFile.requireData(0, slices.Concat(secondData, make([]byte, blockSize)))
}

func TestWritesFailOnceTheServerHasForgottenTheirSession(t *testing.T) {
	const recordedSessionCount, instanceCount = 128, 32
	cluster := startOneUnit(t)
	host, other := startHost(t, cluster, client.Config{Instance: "service", DisableDirectIO: true}), startHost(t, cluster, client.Config{DisableDirectIO: true})
	isDropping := reconnectWithReplyFilter(t, host)
	file := host.openFile(host.createFile(sharedOptions))
	otherFile, written := other.openFile(file.Name()), make([]byte, blockSize)
	file.write(0, thirdData)

	isDropping.Store(true)
	results := make(chan error, 2)
	requests := []client.Request{newWrite(0, firstData), newWrite(blockSize, firstData)}
	for index := range requests {
		requests[index].OnComplete = func(_ *client.Request, err error) { results <- err }
	}
	file.Submit(&requests[0], &requests[1]) // They share a compound.
	testcluster.WaitUntil(t, "the writes have taken effect", func() bool {
		_, err := otherFile.ReadAt(written, blockSize)
		return err == nil && slices.Equal(written, firstData)
	})
	otherFile.write(0, slices.Concat(secondData, secondData))
	require.NoError(t, host.startSuccessor().Close(newContext(t)))
	var restarts sync.WaitGroup
	for range instanceCount {
		restarted := &testHost{t: t, cluster: cluster, name: host.name, config: host.config}
		restarted.config.Instance, restarted.config.DialServer = newName("instance"), restarted.serverGate.WrapDialer(restarted.dial)
		restarts.Go(func() {
			for range recordedSessionCount/instanceCount + 1 { // Each but the first ends a session.
				restarted.connect()
				restarted.crash()
			}
		})
	}
	restarts.Wait()
	isDropping.Store(false)
	host.dropConnections()

	for range requests {
		require.ErrorIs(t, <-results, client.ErrOutcomeUnknown)
	}
	file.requireData(0, slices.Concat(secondData, secondData))
	file.write(0, thirdData)
}
