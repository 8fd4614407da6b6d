package client_test

import (
	"errors"
	"os/exec"
	"path/filepath"
	"testing"

	"github.com/fencefs/fencefs/client"
	"github.com/fencefs/fencefs/internal/require"
	"github.com/fencefs/fencefs/internal/testcluster"
	"github.com/fencefs/fencefs/internal/unit/unittest"
)

func TestHostDetectsTheRollbackOfAThirdPartyUnit(t *testing.T) {
	t.Parallel()
	cluster := testcluster.Start(t, testcluster.Options{ServerCount: 1, UnitCount: -1, ConfigureServer: preventFences})
	target, oldDirectory := unittest.StartStandalone(t), filepath.Join(t.TempDir(), "old")
	cluster.RunCLI("unit", "add", "plain", "--url", "iscsi://"+target.Settings.ISCSIAddress+"/"+unittest.TargetName+"/0")
	host, otherHost := startHost(t, cluster, client.Config{}), startHost(t, cluster, client.Config{})
	oldData, newData := newRandomBytes(1, 4096), newRandomBytes(2, 4096)
	createSavedFile := func(options client.CreateOptions) testFile {
		file := host.openFile(host.createFile(options))
		file.save(0, oldData)
		return file
	}
	reading, idle, unchanged := createSavedFile(imageOptions), createSavedFile(imageOptions), createSavedFile(imageOptions)
	zeroed, truncated, recalled := createSavedFile(imageOptions), createSavedFile(sharedOptions), createSavedFile(sharedOptions)
	require.NoError(t, zeroed.start(client.Request{Operation: client.OperationWriteZeroes, Length: 512})())
	zeroed.sync()
	require.NoError(t, truncated.Truncate(newContext(t), 100))
	otherFile := otherHost.openFile(recalled.Name())
	otherFile.save(0, newData)

	laterZeroed, overlapped := createSavedFile(imageOptions), createSavedFile(imageOptions)

	require.NoError(t, cluster.Servers[0].Pause()) // No stamp follows the copy.
	testcluster.RunTool(t, exec.Command("cp", "-a", target.Settings.DataDirectory, oldDirectory))
	reading.save(0, newData)
	idle.save(0, newData)
	require.NoError(t, laterZeroed.start(client.Request{Operation: client.OperationWriteZeroes, Length: 4096})())
	laterZeroed.sync()
	overlapped.save(0, newData)
	overlapped.write(2048, oldData[:2048])
	target.Stop()
	target.Settings.DataDirectory = oldDirectory
	target.Start()
	require.NoError(t, cluster.Servers[0].Resume())
	cluster.WaitForWarning("lacks saved writes of hosts")
	cluster.RunCLI("unit", "recheck", "--trust-disk", "plain")

	for _, file := range []testFile{reading, laterZeroed, overlapped} {
		require.ErrorIs(t, file.tryRead(), client.ErrDataLost)
	}
	testcluster.WaitUntil(t, "a sync of the idle file fails", func() bool { return errors.Is(idle.Sync(newContext(t)), client.ErrDataLost) })
	unchanged.requireData(0, oldData)
	zeroed.requireData(512, oldData[512:])
	truncated.requireData(0, oldData[:100])
	recalled.requireData(0, newData)
	otherFile.requireData(0, newData)
}
