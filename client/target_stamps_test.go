package client_test

import (
	"errors"
	"testing"

	"github.com/fencefs/fencefs/client"
	"github.com/fencefs/fencefs/internal/config"
	"github.com/fencefs/fencefs/internal/iscsi"
	"github.com/fencefs/fencefs/internal/iscsi/initiator"
	"github.com/fencefs/fencefs/internal/require"
	"github.com/fencefs/fencefs/internal/testcluster"
	"github.com/fencefs/fencefs/internal/unit/control"
	"github.com/fencefs/fencefs/internal/unit/unittest"
)

func TestNextProcessPresentsTheStampOfACrashedOne(t *testing.T) {
	f, data := newTargetFixture(t, 1, client.Config{Instance: "service", RetentionDirectory: t.TempDir()}), newRandomBytes(3, blockSize)
	oldDirectories := f.copyDisks()
	f.file.save(0, data)
	f.host.crash()
	currentDirectories := f.restartTargets(oldDirectories)
	f.host.connect()
	f.cluster.WaitForWarning("lacks saved writes of hosts")
	f.restartTargets(currentDirectories)
	f.host.openReadOnly("vm").requireData(0, data)
}

// A target that is reverted with its memory keeps its PRgeneration. Registrations imitate that.
func TestLoginExposesAnOldDiskWithoutARestart(t *testing.T) {
	f, data := newTargetFixture(t, 1, client.Config{}), newRandomBytes(3, blockSize)
	oldDirectories, target := f.copyDisks(), f.targets[0]
	currentDirectory := target.Settings.DataDirectory
	f.file.save(0, data)
	target.Stop()
	target.Settings.DataDirectory = oldDirectories[0]
	target.Start()
	session, err := initiator.Login(t.Context(), initiator.Config{
		InitiatorName: "iqn.2027-01.test:other", TargetName: unittest.TargetName, Portals: []string{target.Settings.ISCSIAddress}, ISID: iscsi.NewISID(1),
	})
	require.NoError(t, err)
	for range 50 {
		require.NoError(t, errors.Join(session.Register(t.Context(), 1<<40), session.Register(t.Context(), 0)))
	}
	session.Close()
	// A stamp of the leader before the host's login would make the current disk look old.
	require.NoError(t, target.Faults.SetFaults(t.Context(), control.Faults{IsDiskFull: true}))
	require.NoError(t, f.cluster.Servers[0].Resume())
	f.cluster.WaitForWarning("lacks saved writes of hosts")
	f.restartTargets([]string{currentDirectory})
	f.file.requireData(0, data)
}

func TestClientWithoutABlockForItsStampsUsesTheServer(t *testing.T) {
	t.Parallel()
	const slotCount = 8 // The reuse log of this unit has 17 blocks.
	cluster, target := testcluster.Start(t, testcluster.Options{ServerCount: 1, UnitCount: -1, ConfigureServer: preventFences}), unittest.StartStandalone(t)
	target.Stop()
	target.Settings.DataDirectory, target.Settings.Size = t.TempDir(), 18*config.MiB
	target.Start()
	cluster.RunCLI("unit", "add", "small", "--url", "iscsi://"+target.Settings.ISCSIAddress+"/"+unittest.TargetName+"/0")
	cluster.RunCLI("image", "create", "disk", "--size=1MiB", "--shared")
	saveDirectly := func() (host *testHost, isDirect bool) {
		host = startHost(t, cluster, client.Config{})
		file := host.openFile("disk")
		file.save(0, firstData)
		require.NoError(t, file.Close(newContext(t)))
		return host, host.Statistics().MediatedWriteBytes == 0
	}
	var hosts []*testHost
	for index := range slotCount + 1 {
		host, isDirect := saveDirectly()
		if hosts = append(hosts, host); isDirect != (index < slotCount) {
			t.Fatalf("client %d has direct I/O: %v, expected that for the first %d", index, isDirect, slotCount)
		}
	}
	require.NoError(t, errors.Join(hosts[slotCount].Close(newContext(t)), hosts[0].Close(newContext(t))))
	testcluster.WaitUntil(t, "a new client gets the free block", func() bool {
		_, isDirect := saveDirectly()
		return isDirect
	})
	cluster.RequireHealthy()
}
