package client_test

import (
	"errors"
	"os/exec"
	"path/filepath"
	"testing"
	"time"

	"github.com/fencefs/fencefs/client"
	"github.com/fencefs/fencefs/internal/nfs/companion"
	"github.com/fencefs/fencefs/internal/require"
	"github.com/fencefs/fencefs/internal/testcluster"
	"github.com/fencefs/fencefs/internal/unit/control"
	"github.com/fencefs/fencefs/internal/unit/unittest"
)

// targetScenario is a cluster with one third-party unit, on which host has saved firstData in file.
type targetScenario struct {
	*testHost
	file                           testFile
	target                         *unittest.Process
	oldDirectory, currentDirectory string
}

func startTargetScenario(t *testing.T) targetScenario {
	t.Parallel()
	cluster := testcluster.Start(t, testcluster.Options{ServerCount: 1, UnitCount: -1, ConfigureServer: preventFences})
	target := unittest.StartStandalone(t)
	cluster.RunCLI("unit", "add", "plain", "--url", "iscsi://"+target.Settings.ISCSIAddress+"/"+unittest.TargetName+"/0")
	host := startHost(t, cluster, client.Config{Instance: "service"})
	file := host.openFile(host.createFile(imageOptions))
	file.save(0, firstData)
	waitForPoolZeroing(t, cluster)
	return targetScenario{host, file, target, filepath.Join(t.TempDir(), "old"), target.Settings.DataDirectory}
}

// saveAfterCopy leaves the server paused, so the copy of the target's disk has the last stamp, but not secondData.
func (s targetScenario) saveAfterCopy() {
	require.NoError(s.t, s.cluster.Servers[0].Pause())
	testcluster.RunTool(s.t, exec.Command("cp", "-a", s.currentDirectory, s.oldDirectory))
	s.file.save(0, secondData)
}

func (s targetScenario) restartTarget(directory string) {
	s.target.Stop()
	s.target.Settings.DataDirectory = directory
	s.target.Start()
}

func (s targetScenario) requireSavedData() {
	s.cluster.RequireHealthy()
	startHost(s.t, s.cluster, client.Config{}).openReadOnly(s.file.Name()).requireData(0, secondData)
}

func TestRestartedTargetWaitsUntilItHasTheSavedWrites(t *testing.T) {
	s := startTargetScenario(t)
	s.saveAfterCopy()
	s.isolate()
	s.restartTarget(s.oldDirectory)
	require.NoError(t, s.cluster.Servers[0].Resume())
	s.waitUntilAwaited()
	s.cluster.Servers[0].Kill() // A new leader waits too.
	s.cluster.StartNode(s.cluster.Servers[0])
	s.waitUntilAwaited()

	s.reconnect()
	s.cluster.WaitForWarning("lacks saved writes of hosts")
	s.restartTarget(s.currentDirectory)
	s.requireSavedData()
	s.file.save(0, thirdData)
}

func TestRestartedTargetNeedsTrustIfItsWriterHasCrashed(t *testing.T) {
	s := startTargetScenario(t)
	s.file.save(0, secondData)
	s.target.Stop()
	s.crash()
	s.connect()
	s.target.Start()
	s.waitUntilAwaited()
	s.cluster.RunCLI("recover", "--apply")
	s.requireSavedData()
}

func TestHostPresentsTheWritesOfALayoutThatEndedInTheOutage(t *testing.T) {
	for name, endLayout := range map[string]func(targetScenario){
		"return": func(s targetScenario) { require.NoError(s.t, s.file.Close(newContext(s.t))) },
		"expiry": func(s targetScenario) {
			s.isolate()
			require.NoError(s.t, s.startSuccessor().Close(newContext(s.t)))
			s.dropConnections()
			s.reconnect()
		},
	} {
		t.Run(name, func(t *testing.T) {
			s := startTargetScenario(t)
			s.saveAfterCopy()
			s.target.Stop()
			require.NoError(t, s.cluster.Servers[0].Resume())
			endLayout(s)
			s.restartTarget(s.oldDirectory)
			s.waitUntilAwaited()
			time.Sleep(5 * companion.HeartbeatInterval) // The host has presented its writes, which the disk lacks.
			s.waitUntilAwaited()
			s.restartTarget(s.currentDirectory)
			s.requireSavedData()
		})
	}
}

func TestReturnOfALayoutLogsItsStamp(t *testing.T) {
	s := startTargetScenario(t)
	s.saveAfterCopy()
	// A later stamp of the leader would expose the old disk without the host's.
	require.NoError(t, s.target.Faults.SetFaults(t.Context(), control.Faults{IsDiskFull: true}))
	require.NoError(t, errors.Join(s.cluster.Servers[0].Resume(), s.file.Close(newContext(t))))
	s.cluster.Servers[0].Kill()
	s.crash()
	s.restartTarget(s.oldDirectory)
	s.cluster.StartNode(s.cluster.Servers[0])
	s.cluster.WaitForWarning("lacks saved writes of hosts")
	s.restartTarget(s.currentDirectory)
	s.requireSavedData()
}
