package cli_test

import (
	"testing"

	"github.com/fencefs/fencefs/internal/admin"
	"github.com/fencefs/fencefs/internal/base"
	"github.com/fencefs/fencefs/internal/require"
	"github.com/fencefs/fencefs/internal/testcluster"
)

func TestUsageCountsEachBlockForOneSnapshotOrImage(t *testing.T) {
	t.Parallel()
	const size = 16 * mebibyte
	cluster := startWithSnapshots(t, testcluster.Options{UnitCount: 1})
	cli, expected := cluster.CLI, append(generateData(1, 8*mebibyte), make([]byte, 8*mebibyte)...)
	cli.RunCLI("image", "create", "vm1", "--size", "16MiB")
	overwriteImage(t, cluster, expected, expected[:8*mebibyte], 0)
	cli.RunCLI("snapshot", "create", "vm1@a")
	overwriteImage(t, cluster, expected, generateData(2, 5*mebibyte), 7*mebibyte)
	cli.RunCLI("snapshot", "create", "vm1@b")
	overwriteImage(t, cluster, expected, generateData(3, base.BlockSize), 0)
	cli.RunCLI("image", "clone", "vm1@b", "clone")
	require.Equal(t, queryJSON[[]admin.ImageUsage](t, cli, "image", "du", "vm1"), []admin.ImageUsage{
		{Name: "vm1@a", SizeBytes: size, UsedBytes: 8 * mebibyte},
		{Name: "vm1@b", SizeBytes: size, UsedBytes: 5 * mebibyte, OverwrittenBytes: mebibyte},
		{Name: "vm1", SizeBytes: size, UsedBytes: base.BlockSize, OverwrittenBytes: base.BlockSize},
	})
	require.Equal(t, queryJSON[[]admin.ImageUsage](t, cli, "image", "du", "clone"), []admin.ImageUsage{{Name: "clone", SizeBytes: size}})
	require.Equal(t, queryJSON[[]admin.ImageUsage](t, cli, "snapshot", "list", "vm1")[1].UsedBytes, 5*mebibyte)
	requireText(t, cli.RunCLI("image", "du", "vm1"), "(total)")

	cluster.Units[0].Kill()
	requireFailure(t, cli, "unit unit0", "image", "du", "vm1")
	require.Equal(t, listSnapshotNames(t, cli, "vm1"), "a b")
}

func TestUsageLacksOnlyTheSnapshotBytesOfAUnitThatIsDown(t *testing.T) {
	t.Parallel()
	cluster := startWithSnapshots(t, testcluster.Options{UnitCount: 2})
	cli, expected := cluster.CLI, generateData(1, mebibyte)
	for name, unit := range map[string]string{"vm1": "unit0", "vm2": "unit1"} {
		cli.RunCLI("image", "import", writeTemporaryFile(t, expected), name)
		cli.RunCLI("image", "relocate", name, "--to", unit)
		cli.RunCLI("snapshot", "create", name+"@a")
	}
	overwriteImage(t, cluster, expected, generateData(2, base.BlockSize), 0)
	cluster.Units[1].Kill()
	usages := queryJSON[[]admin.Usage](t, cli, "usage")
	require.Equal(t, []*uint64{usages[0].SnapshotBytes, usages[1].SnapshotBytes}, []*uint64{new(uint64(base.BlockSize)), nil})
}
