package client_test

import (
	"context"
	"io/fs"
	"slices"
	"sync/atomic"
	"testing"

	"github.com/fencefs/fencefs/client"
	"github.com/fencefs/fencefs/internal/admin"
	"github.com/fencefs/fencefs/internal/config"
	"github.com/fencefs/fencefs/internal/require"
	"github.com/fencefs/fencefs/internal/testcluster"
	"github.com/fencefs/fencefs/internal/unit/control"
)

// rejectOverwrite saves firstData in block 0, fills the disks, and leaves a rejected write of secondData there.
func rejectOverwrite(t *testing.T, cluster *testcluster.Cluster, file testFile) {
	file.save(0, firstData)
	setUnitFaults(t, cluster, control.Faults{IsDiskFull: true})
	file.write(0, secondData)
	require.ErrorIs(t, file.Sync(newContext(t)), client.ErrWriteRejected)
}

func TestRejectedWritesOutlastTheirFile(t *testing.T) {
	cluster := startOneUnit(t)
	host := startHost(t, cluster, client.Config{})
	file := host.openFileAs(host.createFile(imageOptions), "vm")
	rejectOverwrite(t, cluster, file)
	require.ErrorIs(t, file.Close(newContext(t)), client.ErrWriteRejected)
	require.ErrorIs(t, file.tryRead(), fs.ErrClosed)

	reopened := host.openFileAs(file.Name(), "vm")
	reopened.requireData(0, secondData)
	require.ErrorIs(t, reopened.Close(newContext(t)), client.ErrWriteRejected)
	require.ErrorIs(t, host.Detach(newContext(t), file.Name(), "vm"), client.ErrWriteRejected)
	setUnitFaults(t, cluster, control.Faults{})
	testcluster.WaitUntil(t, "the attachment has ended", func() bool {
		return len(testcluster.CallAdmin(cluster, admin.GetImage, admin.NameRequest{Name: file.Name()}).Attachments) == 0
	})
	startHost(t, cluster, client.Config{}).openFile(file.Name()).requireData(0, secondData)
}

func TestRejectedWritesAreNotReadAfterATakeover(t *testing.T) {
	cluster := startOneUnit(t)
	host := startHost(t, cluster, client.Config{})
	source := host.openFile(host.createFile(imageOptions))
	reader := host.openReadOnly(source.Name())
	rejectOverwrite(t, cluster, source)
	reader.requireData(0, firstData)
	reader.sync()

	destination := startHost(t, cluster, client.Config{}).openDestination(source.Name())
	require.NoError(t, destination.Discard(newContext(t), 0, 4*mebibyte))
	reader.requireData(0, make([]byte, blockSize))
	require.ErrorIs(t, source.tryRead(), client.ErrOwnershipLost)
}

func TestRejectedReplayDoesNotKeepItsFileOpen(t *testing.T) {
	cluster := startOneUnit(t)
	host := startHost(t, cluster, newAgentConfig(t, new(atomic.Bool)))
	file := host.openFileAs(host.createFile(imageOptions), "vm")
	rejectOverwrite(t, cluster, file)
	host.crash()
	host.connect()
	file = host.openWithOptions(file.Name(), resumeOptions)
	setUnitFaults(t, cluster, control.Faults{})
	require.NoError(t, file.Close(newContext(t)))
	require.NoError(t, host.Detach(newContext(t), file.Name(), "vm"))
}

func TestReadersCloseDoesNotBlockOthersWithoutAServer(t *testing.T) {
	host := startHost(t, startOneUnit(t), client.Config{})
	file := host.openFile(host.createFile(imageOptions))
	file.save(0, firstData)
	for _, reader := range []testFile{host.openReadOnly(file.Name()), host.openFile(file.Name())} {
		host.serverGate.Hold()
		client.StartClose(reader.File)
		file.save(0, secondData)
		file.requireData(0, secondData)
		host.serverGate.Release()
	}
	require.NoError(t, host.Close(newContext(t)))
}

func TestReadersRoleCheckDoesNotBlockOthersWithoutAServer(t *testing.T) {
	host := startHost(t, startOneUnit(t), client.Config{})
	file := host.openFile(host.createFile(imageOptions))
	file.save(0, firstData)
	reader := host.openFile(file.Name())
	host.serverGate.Hold()
	read := client.Request{Operation: client.OperationRead, Data: make([]byte, blockSize)}
	waitForRead := reader.start(read)
	file.save(blockSize, secondData)
	file.save(0, firstData)
	file.requireData(0, firstData)
	host.serverGate.Release()
	require.NoError(t, waitForRead())
	requireEqualBytes(t, 0, read.Data, firstData)
}

func TestClosedFileWithRejectedWritesRevokesNoTool(t *testing.T) {
	cluster := startOneUnit(t)
	host := startHost(t, cluster, client.Config{})
	for _, toolHost := range []*testHost{host, startHost(t, cluster, client.Config{})} {
		file := host.openFile(host.createFile(imageOptions))
		rejectOverwrite(t, cluster, file)
		require.ErrorIs(t, file.Close(newContext(t)), client.ErrWriteRejected)
		tool := toolHost.openFile(file.Name())
		testcluster.WaitUntil(t, "the writes have been tried again", func() bool { return client.IsReplayDeferred(file.File) || tool.tryRead() != nil })
		setUnitFaults(t, cluster, control.Faults{})
		tool.save(blockSize, thirdData)
		tool.requireData(0, firstData)
	}
}

func TestReplayAfterARestartRevokesNoDetachedTool(t *testing.T) {
	cluster := startOneUnit(t)
	config := newAgentConfig(t, nil)
	config.IsOwnerLive = func(_ context.Context, _ uint64, owner string) bool { return owner == "tool" }
	host := startHost(t, cluster, config)
	file := host.openFileAs(host.createFile(imageOptions), "vm")
	rejectOverwrite(t, cluster, file)
	require.ErrorIs(t, file.Close(newContext(t)), client.ErrWriteRejected)
	host.openFileAs(file.Name(), "tool")
	host.crash()
	setUnitFaults(t, cluster, control.Faults{})

	host.connect()
	tool := host.openWithOptions(file.Name(), client.OpenOptions{Owner: "tool", Resume: true})
	tool.save(blockSize, thirdData)
	tool.requireData(0, firstData)
}

func TestReplayWaitsForAnExpiredToolUnlessItHasClosed(t *testing.T) {
	t.Parallel()
	cluster := testcluster.Start(t, testcluster.Options{ServerCount: 1, UnitCount: 1, ConfigureServer: func(server *config.Server) {
		server.LeaseTime, server.IdleFenceTimeout = server.RecallTimeout, server.RecallTimeout
	}})
	agentConfig := newAgentConfig(t, nil)
	agentConfig.IsOwnerLive = func(context.Context, uint64, string) bool { return false }
	host, toolHost := startHost(t, cluster, agentConfig), startHost(t, cluster, client.Config{})
	names := []string{host.createFile(imageOptions), host.createFile(imageOptions)}
	for _, name := range names {
		host.openFileAs(name, "vm").save(0, firstData)
	}
	setUnitFaults(t, cluster, control.Faults{IsDiskFull: true})
	for _, name := range names {
		file := host.openFileAs(name, "vm")
		file.write(0, secondData)
		require.ErrorIs(t, file.Sync(newContext(t)), client.ErrWriteRejected)
	}
	host.crash()
	setUnitFaults(t, cluster, control.Faults{})
	live, closed := toolHost.openFileAs(names[0], "tool"), toolHost.openFileAs(names[1], "tool")
	require.NoError(t, closed.Close(newContext(t)))
	toolHost.isolate()
	testcluster.WaitUntil(t, "the clients have expired", func() bool {
		attachments := testcluster.CallAdmin(cluster, admin.GetImage, admin.NameRequest{Name: live.Name()}).Attachments
		return !slices.ContainsFunc(attachments, func(attachment admin.Attachment) bool { return attachment.State != "detached" })
	})

	host.connect() // Its opens queue behind the first attempt to replay.
	host.openReadOnly(live.Name()).requireData(0, firstData)
	host.openReadOnly(closed.Name()).requireData(0, secondData)
	toolHost.reconnect()
	live.save(blockSize, thirdData)
	live.requireData(0, firstData)
}
