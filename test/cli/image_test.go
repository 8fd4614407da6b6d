package cli_test

import (
	"errors"
	"path/filepath"
	"strings"
	"testing"

	"github.com/fencefs/fencefs/client"
	"github.com/fencefs/fencefs/internal/admin"
	"github.com/fencefs/fencefs/internal/config"
	"github.com/fencefs/fencefs/internal/require"
	"github.com/fencefs/fencefs/internal/testcluster"
)

func TestImageLifecycle(t *testing.T) {
	t.Parallel()
	cli := testcluster.Start(t, testcluster.Options{ServerCount: 1}).CLI
	requireText(t, cli.RunCLI("image", "list", "--json"), "[]")
	cli.RunCLI("image", "create", "vm1", "--size", "40g")
	cli.RunCLI("image", "create", "scratch", "--size", "1 GiB", "--shared", "--striped", "--extent-size", "1MiB")
	requireText(t, cli.RunCLI("image", "list"), "scratch 1GiB 0B", "(shared)", "vm1 40GiB 0B")
	requireText(t, cli.RunCLI("__complete", "image", "info", ""), "scratch vm1")

	requireFailure(t, cli, "already exists", "image", "create", "vm1", "--size", "1GiB")
	requireFailure(t, cli, "multiple of 512", "image", "create", "vm2", "--size", "40")
	requireFailure(t, cli, "without slashes", "image", "create", "pool/vm2", "--size", "1GiB")
	requireFailure(t, cli, "not valid UTF-8", "image", "delete", "vm\xff")
	requireFailure(t, cli, `image "scratch" is shared`, "image", "pin", "scratch")
	requireFailure(t, cli, "--allow-shrink", "image", "resize", "vm1", "--size", "1GiB")
	requireFailure(t, cli, "already exists", "image", "rename", "vm1", "scratch")

	cli.RunCLI("image", "resize", "vm1", "--size", "1GiB", "--allow-shrink")
	cli.RunCLI("image", "rename", "vm1", "vm2")
	requireText(t, cli.RunCLI("image", "info", "vm2"), "Size: 1GiB (1073741824 bytes)")
	cli.RunCLI("image", "delete", "vm2")
	requireFailure(t, cli, `image "vm1" does not exist`, "image", "info", "vm1")
	requireFailure(t, cli, `image "vm2" does not exist`, "image", "delete", "vm2")
	requireText(t, cli.RunCLI("check"), "are consistent")
}

func TestListingQuotesNamesThatLookLikeOthers(t *testing.T) {
	t.Parallel()
	cli := testcluster.Start(t, testcluster.Options{ServerCount: 1, UnitCount: 1}).CLI
	for _, name := range []string{"vm ", "vm\u200b", "vm\u202e1", "données"} {
		cli.RunCLI("image", "create", name, "--size", "1MiB")
	}
	requireText(t, cli.RunCLI("image", "list"), `"vm " 1MiB`, `"vm\u200b" 1MiB`, `"vm\u202e1" 1MiB`, " données 1MiB")
}

func TestAttachedImageCanOnlyGrow(t *testing.T) {
	t.Parallel()
	cluster := testcluster.Start(t, testcluster.Options{ServerCount: 1})
	cluster.RunCLI("image", "create", "vm1", "--size", "1GiB")
	file := attachImage(t, cluster, "alpha", "vm1")
	data := generateData(1, 4096)
	require.NoError(t, saveData(newTimeoutContext(t), file, data, 0))
	requireText(t, cluster.RunCLI("image", "info", "vm1"), "Holder: alpha", "alpha writes the whole file", "Waiting for: -")

	for _, arguments := range [][]string{
		{"image", "delete", "vm1"},
		{"image", "rename", "vm1", "vm2"},
		{"image", "resize", "vm1", "--size", "1MiB"},
		{"image", "resize", "vm1", "--size", "1MiB", "--allow-shrink"},
		{"image", "import", "--overwrite", writeTemporaryFile(t, data), "vm1"},
	} {
		requireFailure(t, cluster.CLI, `attached on host "alpha"`, arguments...)
	}

	cluster.RunCLI("image", "resize", "vm1", "--size", "16TiB")
	require.NoError(t, saveData(newTimeoutContext(t), file, data, 16<<40-4096))
}

func TestPinnedImageMovesOnlyByCommand(t *testing.T) {
	t.Parallel()
	cluster := testcluster.Start(t, testcluster.Options{ServerCount: 1, ConfigureServer: func(server *config.Server) {
		server.RecallTimeout = server.LeaseTime // The holder must yield, not be fenced, on a loaded machine too.
	}})
	ctx, data := newTimeoutContext(t), generateData(1, 8192)
	cluster.RunCLI("image", "import", writeTemporaryFile(t, generateData(2, len(data))), "vm1")
	cluster.RunCLI("image", "pin", "vm1") // To the first host that writes.
	source := attachImage(t, cluster, "alpha", "vm1")
	_, err := source.WriteAt(data[:4096], 0) // The move must save it.
	require.NoError(t, err)

	if saveData(ctx, attachImage(t, cluster, "beta", "vm1"), data[4096:], 0) == nil {
		t.Fatal("another host wrote a pinned image")
	}
	cluster.RunCLI("image", "move", "vm1", "--to", "beta")
	successor := attachImage(t, cluster, "beta", "vm1")
	require.NoError(t, saveData(ctx, successor, data[4096:], 4096))
	if err := saveData(ctx, source, data[:4096], 4096); !errors.Is(err, client.ErrOwnershipLost) {
		t.Fatalf("the previous holder's write returned %v", err)
	}
	requireText(t, cluster.RunCLI("image", "info", "vm1"), "Holder: beta", "Pinned to: beta")
	requireText(t, cluster.RunCLI("events"), "takeover vm1", "from alpha to beta")
	requireImageContents(t, cluster.CLI, "vm1", data)

	requireFailure(t, cluster.CLI, `host "gamma" does not exist`, "image", "move", "vm1", "--to", "gamma")
	requireFailure(t, cluster.CLI, "the administrator, not a host", "image", "move", "vm1", "--to", "admin")
	cluster.RunCLI("image", "unpin", "vm1")
	require.NoError(t, successor.Close(ctx))
	require.NoError(t, saveData(ctx, attachImage(t, cluster, "gamma", "vm1"), data, 0))
}

func TestImageInfoNamesTheUnitThatItWaitsFor(t *testing.T) {
	t.Parallel()
	cluster := testcluster.Start(t, testcluster.Options{ServerCount: 1, UnitCount: 1})
	cluster.RunCLI("image", "create", "vm1", "--size", "1GiB")
	cluster.Units[0].Kill()
	testcluster.WaitUntil(t, "status reports the failure", func() bool {
		return queryJSON[admin.Status](t, cluster.CLI, "status").Units[0].State != admin.UnitInService
	})
	requireText(t, cluster.RunCLI("status"), "Health: degraded", "Warning: unit unit0 is")
	requireText(t, cluster.RunCLI("image", "info", "vm1"), "Waiting for: unit unit0 is")
	requireFailure(t, cluster.CLI, "the check failed", "check")
}

func TestBusyImageIsRelocatedButNotExported(t *testing.T) {
	t.Parallel()
	cluster := testcluster.Start(t, testcluster.Options{ServerCount: 1})
	stopAndVerify := startGuest(t, cluster)
	for _, unit := range []string{"unit0", "unit1", "unit0"} {
		cluster.RunCLI("image", "relocate", "vm1", "--to", unit)
		requireText(t, cluster.RunCLI("image", "info", "vm1"), "Home unit: "+unit+" Units: "+unit+" Holder:")
	}
	requireFailure(t, cluster.CLI, `unit "unit9" does not exist`, "image", "relocate", "vm1", "--to", "unit9")

	path := filepath.Join(t.TempDir(), "exported")
	testcluster.WaitUntil(t, "an export overlaps a write", func() bool {
		_, err := cluster.TryCLI("image", "export", "--overwrite", "vm1", path)
		return err != nil && strings.Contains(err.Error(), "was written during the export")
	})
	cluster.RunCLI("image", "export", "--overwrite", "--allow-writes", "vm1", path)
	stopAndVerify()
	requireText(t, cluster.RunCLI("check"), "are consistent")
}
