package cli_test

import (
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"golang.org/x/sys/unix"

	"github.com/fencefs/fencefs/internal/admin"
	"github.com/fencefs/fencefs/internal/config"
	"github.com/fencefs/fencefs/internal/localcluster"
	"github.com/fencefs/fencefs/internal/require"
	"github.com/fencefs/fencefs/internal/testcluster"
)

func TestRestoreNeverExposesReusedBlocks(t *testing.T) {
	t.Parallel()
	cluster := testcluster.Start(t, testcluster.Options{Environment: withoutArchive, UnitCount: 1, UnitSize: 64 * config.MiB})
	const reusedSize = 32 * mebibyte // Two images of this size do not fit side by side.
	keptData, backupPath := generateData(1, 4*mebibyte), filepath.Join(t.TempDir(), "backup")
	cluster.RunCLI("image", "import", writeTemporaryFile(t, keptData), "kept")
	cluster.RunCLI("image", "import", writeTemporaryFile(t, generateData(2, reusedSize)), "deleted")
	cluster.RunCLI("backup", backupPath)
	requireFailure(t, cluster.CLI, "--overwrite", "backup", backupPath)
	cluster.RunCLI("image", "delete", "deleted")
	cluster.RunCLI("image", "import", writeTemporaryFile(t, generateData(3, reusedSize)), "newer")
	testcluster.WaitUntil(t, "the deleted image has been zeroed", func() bool {
		status := queryJSON[admin.Status](t, cluster.CLI, "status")
		return status.UnzeroedBytes == 0 && status.AllocatedBytes == uint64(len(keptData)+reusedSize)
	})

	for _, node := range cluster.Servers {
		node.Kill()
	}
	first := cluster.Servers[0]
	requireFailure(t, cluster.CLI, "is not empty", "server", "restore", backupPath, "--config", first.ConfigPath)
	for _, node := range cluster.Servers {
		require.NoError(t, node.Wipe())
	}
	requireFailure(t, cluster.CLI, `"unit9" is not a unit in the backup`, "server", "restore", backupPath, "--config", first.ConfigPath, "--lost-unit", "unit9")
	requireText(t, cluster.RunCLI("server", "restore", backupPath, "--discard-later-changes", "--config", first.ConfigPath), `deleted" has blocks that now read as zeros`)
	for _, node := range cluster.Servers[1:] {
		require.NoError(t, os.CopyFS(node.DataDirectory, os.DirFS(first.DataDirectory)))
	}
	cluster.StartAll()

	requireImageContents(t, cluster.CLI, "kept", keptData)
	requireImageContents(t, cluster.CLI, "deleted", make([]byte, reusedSize))
	cluster.RunCLI("check")
}

func TestTrustDiskRestoresAQuorumAfterReboots(t *testing.T) {
	t.Parallel()
	cluster := testcluster.Start(t, testcluster.Options{UnitCount: 1})
	cluster.RunCLI("image", "create", "vm1", "--size", "1GiB")
	for _, node := range cluster.Servers {
		node.Kill()
		require.NoError(t, node.ClearRuntimeDirectory())
	}
	survivors := cluster.Servers[:2]
	for _, node := range survivors {
		require.NoError(t, node.Start())
	}
	testcluster.WaitUntil(t, "status reports both servers as recovering", func() bool {
		_, err := cluster.TryCLI("status")
		return strings.Count(fmt.Sprint(err), "(recovering: it cannot prove its disk current") == 2
	})
	for _, node := range survivors {
		cluster.RunCLI("server", "trust-disk", node.Name)
	}
	cluster.GetLeader()
	requireText(t, cluster.RunCLI("image", "list"), "vm1")
}

func TestQuarantineEndsOnlyOnTheRightDisk(t *testing.T) {
	t.Parallel()
	cluster := testcluster.Start(t, testcluster.Options{ServerCount: 1, UnitCount: 1})
	data, unit := generateData(1, mebibyte), cluster.Units[0]
	cluster.RunCLI("image", "import", writeTemporaryFile(t, data), "vm1")
	isQuarantined := func() bool { return strings.Contains(cluster.RunCLI("unit", "list"), "quarantined") }

	unit.Kill()
	savedDirectory := filepath.Join(t.TempDir(), "data")
	require.NoError(t, errors.Join(os.Rename(unit.DataDirectory, savedDirectory), unit.Wipe(), unit.Start()))
	testcluster.WaitUntil(t, "the empty unit is quarantined", isQuarantined)
	cluster.RunCLI("unit", "recheck", "unit0")
	testcluster.WaitUntil(t, "the empty unit is quarantined again", isQuarantined)
	requireFailure(t, cluster.CLI, "vm1", "image", "export", "vm1", filepath.Join(t.TempDir(), "exported"))

	unit.Kill()
	require.NoError(t, errors.Join(unit.Wipe(), os.Rename(savedDirectory, unit.DataDirectory), unit.Start()))
	waitUntilListening(t, unit)
	cluster.RunCLI("unit", "recheck", "unit0")
	cluster.RequireHealthy()
	requireImageContents(t, cluster.CLI, "vm1", data)
}

func TestServersWithEmptyDisksLeaveUsedUnitsAlone(t *testing.T) {
	t.Parallel()
	cluster := testcluster.Start(t, testcluster.Options{ServerCount: 1, UnitCount: 1})
	data, backupPath := generateData(1, mebibyte), filepath.Join(t.TempDir(), "backup")
	cluster.RunCLI("image", "import", writeTemporaryFile(t, data), "vm1")
	cluster.RunCLI("backup", backupPath)
	server := cluster.Servers[0]
	server.Kill()
	require.NoError(t, errors.Join(server.Wipe(), server.Start()))
	requireFailure(t, cluster.CLI, "holds the data of a cluster", "bootstrap")

	// A unit that is down during the founding is refused when it returns.
	cluster.Units[0].Kill()
	cluster.RunCLI("bootstrap")
	require.NoError(t, cluster.Units[0].Start())
	waitUntilListening(t, cluster.Units[0])
	requireFailure(t, cluster.CLI, "server restore", "unit", "add", "unit0")

	server.Kill()
	require.NoError(t, server.Wipe())
	cluster.RunCLI("server", "restore", backupPath, "--config", server.ConfigPath)
	cluster.StartAll()
	requireImageContents(t, cluster.CLI, "vm1", data)
}

func TestUnitRefusesTheDiskOfAnotherUnit(t *testing.T) {
	t.Parallel()
	cluster := testcluster.Start(t, testcluster.Options{ServerCount: 1, UnitCount: 2})
	data := generateData(1, mebibyte)
	for _, unit := range cluster.Units {
		cluster.RunCLI("image", "import", writeTemporaryFile(t, data), unit.Name)
		cluster.RunCLI("image", "relocate", unit.Name, "--to", unit.Name)
	}
	first, second := cluster.Units[0], cluster.Units[1]
	swapDisks := func() {
		require.NoError(t, unix.Renameat2(unix.AT_FDCWD, first.DataDirectory, unix.AT_FDCWD, second.DataDirectory, unix.RENAME_EXCHANGE))
	}
	first.Kill()
	second.Kill()
	swapDisks()
	for node, owner := range map[*localcluster.Node]*localcluster.Node{first: second, second: first} {
		_, err := cluster.TryCLI(node.Argv[1:]...)
		requireText(t, fmt.Sprint(err), "holds the data of "+owner.TargetName)
	}

	swapDisks()
	cluster.StartAll()
	for _, unit := range cluster.Units {
		requireImageContents(t, cluster.CLI, unit.Name, data)
	}
}

func TestServerRefusesTheDiskOfAnotherCluster(t *testing.T) {
	t.Parallel()
	options := testcluster.Options{ServerCount: 1, UnitCount: 1}
	earlier, cluster := testcluster.Start(t, options).Servers[0], testcluster.Open(t, options)
	earlier.Kill()
	require.NoError(t, os.Rename(earlier.DataDirectory, cluster.Servers[0].DataDirectory))
	_, err := cluster.TryCLI(cluster.Servers[0].Argv[1:]...)
	requireText(t, fmt.Sprint(err), "belongs to a cluster with another secret_file")
}

func TestUnitRefusesToGrowInACluster(t *testing.T) {
	t.Parallel()
	cluster := testcluster.Start(t, testcluster.Options{ServerCount: 1, UnitCount: 1})
	node, settings := cluster.Units[0], config.NewUnit()
	node.Kill()
	require.NoError(t, config.Load(node.ConfigPath, &settings))
	settings.Size *= 2
	require.NoError(t, config.Save(node.ConfigPath, &settings))
	_, err := cluster.TryCLI(node.Argv[1:]...)
	requireText(t, fmt.Sprint(err), "size cannot grow")

	settings.Size /= 2
	require.NoError(t, config.Save(node.ConfigPath, &settings))
	cluster.StartNode(node)
}
