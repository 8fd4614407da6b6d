package cli_test

import (
	"cmp"
	"slices"
	"strings"
	"testing"

	"github.com/fencefs/fencefs/client"
	"github.com/fencefs/fencefs/internal/admin"
	"github.com/fencefs/fencefs/internal/base"
	"github.com/fencefs/fencefs/internal/require"
	"github.com/fencefs/fencefs/internal/testcluster"
)

func startWithSnapshots(t *testing.T, options testcluster.Options) *testcluster.Cluster {
	t.Helper()
	options.ServerCount = cmp.Or(options.ServerCount, 1)
	return testcluster.Start(t, options)
}

func listSnapshotNames(t *testing.T, cli testcluster.CLI, image string) string {
	t.Helper()
	var names []string
	for _, snapshot := range queryJSON[[]admin.Snapshot](t, cli, "snap", "ls", image) {
		names = append(names, snapshot.Name)
	}
	return strings.Join(names, " ")
}

// overwriteImage saves data in the image vm1, and in its expected contents.
func overwriteImage(t *testing.T, cluster *testcluster.Cluster, expected, data []byte, offset int64) {
	t.Helper()
	file := attachImage(t, cluster, "writer", "vm1")
	require.NoError(t, saveData(t.Context(), file, data, offset))
	require.NoError(t, file.Close(t.Context()))
	copy(expected[offset:], data)
}

func TestSnapshotsAreListedRenamedRolledBackAndPurged(t *testing.T) {
	t.Parallel()
	cluster := startWithSnapshots(t, testcluster.Options{})
	cli, original := cluster.CLI, generateData(1, 9*mebibyte+512)
	cli.RunCLI("image", "import", writeTemporaryFile(t, original), "vm1")
	cli.RunCLI("snapshot", "create", "vm1@a")
	cli.RunCLI("image", "resize", "vm1", "--size", "20MiB")
	padded := append(slices.Clone(original), make([]byte, 20*mebibyte-len(original))...)
	changed := slices.Clone(padded)
	overwriteImage(t, cluster, changed, generateData(2, 7*mebibyte), 8*mebibyte+100)
	cli.RunCLI("snapshot", "create", "vm1@c")
	cli.RunCLI("snapshot", "rename", "vm1@c", "b")
	require.Equal(t, listSnapshotNames(t, cli, "vm1"), "a b")
	requireImageContents(t, cli, "vm1@a", original)

	for _, refusal := range [][]string{
		{"already exists", "snapshot", "create", "vm1@a"},
		{"use IMAGE@SNAP", "snapshot", "create", "vm1"},
		{"in the group twice", "snapshot", "create", "vm1@x", "vm1@y"},
		{`image "vm2" does not exist`, "snapshot", "create", "vm1@x", "vm2@x"},
		{`snapshot "vm1@c" does not exist`, "snapshot", "delete", "vm1@c"},
		{`snapshot "vm1@c" does not exist`, "image", "export", "vm1@c", "-"},
		{"already exists", "snapshot", "rename", "vm1@a", "b"},
		{"is a snapshot", "image", "delete", "vm1@a", "--force"},
		{"snapshot purge", "image", "delete", "vm1"},
		{"snapshot purge", "image", "import", writeTemporaryFile(t, original), "vm1", "--overwrite"},
		{"reserved for snapshots", "image", "create", "vm1@x", "--size", "1MiB"},
		{"reserved for snapshots", "image", "import", writeTemporaryFile(t, original), "x@y"},
		{"reserved for snapshots", "image", "rename", "vm1", "x@y"},
		{"reserved for snapshots", "image", "clone", "vm1@a", "x@y"},
	} {
		requireFailure(t, cli, refusal[0], refusal[1:]...)
	}

	guest := attachWithOptions(t, cluster, "guest", "vm1", client.OpenOptions{Guest: true})
	requireFailure(t, cli, "--force", "snapshot", "rollback", "vm1@a")
	cli.RunCLI("snapshot", "rollback", "vm1@a", "--force")
	if err := saveData(t.Context(), guest, []byte("stale"), 0); err == nil {
		t.Error("the attachment from before the rollback has saved a write")
	}
	requireImageContents(t, cli, "vm1", padded)
	requireImageContents(t, cli, "vm1@b", changed)

	cli.RunCLI("snapshot", "purge", "--keep", "5", "vm1")
	cli.RunCLI("snapshot", "purge", "--keep", "1", "vm1")
	require.Equal(t, listSnapshotNames(t, cli, "vm1"), "b")
	attachWithOptions(t, cluster, "reader", "vm1@b", client.OpenOptions{ReadOnly: true})
	requireFailure(t, cli, "--force", "snapshot", "purge", "vm1")
	cli.RunCLI("snapshot", "purge", "vm1", "--force")
	require.Equal(t, cli.RunCLI("snapshot", "list", "vm1", "--json"), "[]\n")
	requireImageContents(t, cli, "vm1", padded)
}

func TestClonesOutliveTheirTemplate(t *testing.T) {
	t.Parallel()
	cluster := startWithSnapshots(t, testcluster.Options{})
	cli, template := cluster.CLI, generateData(1, 6*mebibyte)
	cli.RunCLI("image", "import", writeTemporaryFile(t, template), "debian")
	cli.RunCLI("snapshot", "create", "debian@v1")
	cli.RunCLI("image", "clone", "debian@v1", "vm2", "vm1")
	requireFailure(t, cli, "already exists", "image", "clone", "debian@v1", "vm3", "vm1")
	for _, name := range []string{"debian", "debian@v1"} {
		clones := queryJSON[[]admin.Image](t, cli, "image", "children", name)
		if len(clones) != 2 || clones[0].Name != "vm1" || clones[1].Parent != "debian@v1" {
			t.Fatalf("the children of %s are %+v", name, clones)
		}
	}
	changed := slices.Clone(template)
	overwriteImage(t, cluster, changed, generateData(2, 5000), mebibyte)
	cli.RunCLI("snapshot", "rm", "debian@v1")
	cli.RunCLI("image", "delete", "debian")
	requireText(t, cli.RunCLI("image", "info", "vm1"), "Clone of: (deleted snapshot)")
	requireImageContents(t, cli, "vm1", changed)
	requireImageContents(t, cli, "vm2", template)
}

func TestSnapshotOfAllImagesGroupsAGuestsDisks(t *testing.T) {
	t.Parallel()
	cluster := startWithSnapshots(t, testcluster.Options{})
	cli := cluster.CLI
	for _, name := range []string{"root", "idle", "data", "done"} {
		cluster.CreateImage(name, mebibyte)
	}
	cli.RunCLI("image", "create", "shared", "--size", "1MiB", "--shared")
	for _, name := range []string{"root", "data"} {
		attachWithOptions(t, cluster, "host-"+name, name, client.OpenOptions{Guest: true, GuestID: "guest"})
	}
	cli.RunCLI("snapshot", "create", "done@night")
	groups := testcluster.CallAdmin(cluster, admin.PlanSnapshots, admin.NameRequest{Name: "night"})
	getID := func(name string) base.FileID {
		return testcluster.CallAdmin(cluster, admin.GetImage, admin.NameRequest{Name: name}).ID
	}
	require.Equal(t, groups, []admin.CreateSnapshotsRequest{
		{Names: []string{"root@night", "data@night"}, ImageIDs: []base.FileID{getID("root"), getID("data")}},
		{Names: []string{"idle@night"}, ImageIDs: []base.FileID{getID("idle")}},
	})
	for range 2 {
		cli.RunCLI("snapshot", "create", "--all", "night")
	}
	for _, name := range []string{"root", "idle", "data", "done"} {
		require.Equal(t, listSnapshotNames(t, cli, name), "night")
	}
	requireFailure(t, cli, "is shared", "snapshot", "create", "shared@night")
}

func TestPlannedSnapshotFollowsItsImageAndGuest(t *testing.T) {
	t.Parallel()
	cluster := startWithSnapshots(t, testcluster.Options{})
	cli := cluster.CLI
	for _, name := range []string{"deleted", "original", "root", "data"} {
		cluster.CreateImage(name, mebibyte)
	}
	groups := testcluster.CallAdmin(cluster, admin.PlanSnapshots, admin.NameRequest{Name: "night"})
	cli.RunCLI("image", "delete", "deleted")
	cli.RunCLI("image", "rename", "original", "renamed")
	for _, name := range []string{"root", "data"} {
		attachWithOptions(t, cluster, "host-"+name, name, client.OpenOptions{Guest: true, GuestID: "guest"})
	}
	for _, group := range groups[:len(groups)-1] {
		testcluster.CallAdmin(cluster, admin.CreateSnapshots, group)
	}
	for _, name := range []string{"renamed", "root", "data"} {
		require.Equal(t, listSnapshotNames(t, cli, name), "night")
	}
	testcluster.CallAdmin(cluster, admin.CreateSnapshots, groups[len(groups)-1])
}
