package cli_test

import (
	"errors"
	"io/fs"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"github.com/fencefs/fencefs/client"
	"github.com/fencefs/fencefs/internal/admin"
	"github.com/fencefs/fencefs/internal/config"
	"github.com/fencefs/fencefs/internal/require"
	"github.com/fencefs/fencefs/internal/testcluster"
)

func TestFencedHostRejoinsWithANewKey(t *testing.T) {
	t.Parallel()
	cluster := testcluster.Start(t, testcluster.Options{ServerCount: 1})
	getHost := func() admin.Host { return queryJSON[[]admin.Host](t, cluster.CLI, "host", "list")[0] }
	stopAndVerify := startGuest(t, cluster)
	testcluster.WaitUntil(t, "the host holds its image", func() bool { return getHost().LayoutCount == 1 })
	requireText(t, cluster.RunCLI("host", "list"), "host-vm1 fencefs active 1 1 0")
	oldKey := getHost().Keys[0]

	cluster.RunCLI("host", "fence", "host-vm1")
	if host := getHost(); slices.Contains(host.Keys, oldKey) {
		t.Errorf("the fenced key is still live: %+v", host)
	}
	requireText(t, cluster.RunCLI("events"), "fence host-vm1", "requested by the operator")
	testcluster.WaitUntil(t, "the host holds its image again", func() bool { return getHost().LayoutCount == 1 })
	stopAndVerify()
	requireFailure(t, cluster.CLI, `host "missing" does not exist`, "host", "fence", "missing")
}

func TestEvacuateSpreadsImages(t *testing.T) {
	t.Parallel()
	cluster := testcluster.Start(t, testcluster.Options{ServerCount: 1, AgentCount: 2})
	for _, name := range []string{"vm0", "vm1"} {
		cluster.RunCLI("image", "create", name, "--size", "1GiB", "--pinned")
		require.NoError(t, saveData(newTimeoutContext(t), attachImage(t, cluster, "alpha", name), []byte(name), 0))
	}
	requireFailure(t, cluster.CLI, `host "host9" does not exist`, "host", "evacuate", "alpha", "--to", "host0,host9")
	requireText(t, cluster.RunCLI("host", "evacuate", "alpha", "--to", "host0,host1"), "vm0 host0 vm1 host1")
	requireText(t, cluster.RunCLI("image", "info", "vm1"), "Holder: - Pinned to: host1")
}

// An idle guest has not taken its image from the source of its migration.
func TestEvacuateSparesAGuestThatHasMigratedAway(t *testing.T) {
	t.Parallel()
	cluster := testcluster.Start(t, testcluster.Options{ServerCount: 1, AgentCount: 1})
	ctx, data := newTimeoutContext(t), generateData(1, 4096)
	cluster.CreateImage("vm1", config.GiB)
	require.NoError(t, saveData(ctx, attachImage(t, cluster, "alpha", "vm1"), data, 0))
	destination := attachWithOptions(t, cluster, "beta", "vm1", client.OpenOptions{Guest: true, Incoming: true})

	requireText(t, cluster.RunCLI("host", "evacuate", "alpha", "--to", "host0"), "vm1 beta")
	require.NoError(t, saveData(ctx, destination, data, 0))
}

func TestRemovedHostIsRefused(t *testing.T) {
	t.Parallel()
	cluster := testcluster.Start(t, testcluster.Options{ServerCount: 1})
	ctx, data := newTimeoutContext(t), generateData(1, 4096)
	cluster.RunCLI("image", "create", "vm1", "--size", "4KiB")
	file := attachImage(t, cluster, "alpha", "vm1")
	require.NoError(t, saveData(ctx, file, data, 0))

	cluster.RunCLI("host", "remove", "alpha")
	requireFailure(t, cluster.CLI, "does not exist", "host", "remove", "beta")
	cluster.RunCLI("host", "remove", "beta", "--allow-unknown")
	requireText(t, cluster.RunCLI("host", "list"), "alpha fencefs removed", "beta fencefs removed")
	requireFailure(t, cluster.CLI, "identified by a certificate", "host", "add", "alpha", "--address", "127.0.0.1")

	if err := saveData(ctx, file, generateData(2, 4096), 0); !errors.Is(err, fs.ErrPermission) {
		t.Errorf("a write by the removed host returned %v", err)
	}
	for _, host := range []string{"alpha", "beta"} {
		if _, err := client.Dial(ctx, client.Config{Servers: cluster.AdminConfig.NFSAddresses, TLS: cluster.NewHostTLSConfig(host)}); !errors.Is(err, fs.ErrPermission) {
			t.Errorf("Dial as %s returned %v", host, err)
		}
	}
	requireImageContents(t, cluster.CLI, "vm1", data)
}

func TestStockHostIsAdmittedByAddress(t *testing.T) {
	t.Parallel()
	cluster := testcluster.Start(t, testcluster.Options{ServerCount: 1})
	login := queryJSON[admin.CHAPCredentials](t, cluster.CLI, "host", "add", "kernel0", "--address", "127.0.0.1", "--initiator-name", "iqn.2027-01.test:kernel0")
	if len(login.Secret) < 12 {
		t.Fatalf("the CHAP secret has %d bytes", len(login.Secret))
	}
	settings := cluster.RunCLI("host", "add", "kernel0", "--address", "127.0.0.1", "--initiator-name", "iqn.2027-01.test:kernel0")
	requireText(t, settings, "node.session.timeo.replacement_timeout = 5")
	requireText(t, cluster.RunCLI("host", "list"), "kernel0 stock 127.0.0.1/32 offline")
	requireFailure(t, cluster.CLI, `overlap 127.0.0.1/32 of host "kernel0"`, "host", "add", "kernel1", "--address", "127.0.0.0/8")
	requireFailure(t, cluster.CLI, "is invalid", "host", "add", "kernel1", "--address", "kernel1.example")
	requireFailure(t, cluster.CLI, "not an iSCSI name", "host", "add", "kernel1", "--address", "127.0.0.2", "--initiator-name", "InitiatorName=iqn.2027-01.test:kernel1")
	requireFailure(t, cluster.CLI, "at most 223", "host", "add", "kernel1", "--address", "127.0.0.2", "--initiator-name", "iqn.2027-01.test:"+strings.Repeat("a", 223))
	requireFailure(t, cluster.CLI, "the administrator, not a host", "host", "add", "admin", "--address", "127.0.0.2")
	requireFailure(t, cluster.CLI, "fencefs uses itself", "host", "add", "kernel1", "--address", "127.0.0.2", "--initiator-name", "iqn.2027-01.io.fencefs:server.fence")
	requireFailure(t, cluster.CLI, "is invalid", "host", "remove", "a\tb", "--allow-unknown")
	for _, node := range cluster.Nodes() {
		if strings.Contains(string(node.ReadLogTail(mebibyte)), login.Secret) {
			t.Errorf("the log of %s contains the CHAP secret", node.Name)
		}
	}
}

func TestHostCredentialsCannotAdminister(t *testing.T) {
	t.Parallel()
	cluster := testcluster.Start(t, testcluster.Options{ServerCount: 1, AgentCount: 2})
	settings := cluster.AdminConfig
	settings.CredentialsFile = cluster.Directory.CredentialsPath("host0")
	path := filepath.Join(t.TempDir(), "admin.toml")
	require.NoError(t, config.Save(path, &settings))
	requireFailure(t, cluster.CLI, "bad certificate", "host", "remove", "host1", "--config", path)
	requireText(t, cluster.RunCLI("host", "list"), "host1 fencefs active")
}

func TestNamesFromHostsAreValidatedAndNotCompletedIfUnsafe(t *testing.T) {
	t.Parallel()
	cluster, ctx := testcluster.Start(t, testcluster.Options{ServerCount: 1}), newTimeoutContext(t)
	connection, err := client.Dial(ctx, client.Config{Servers: cluster.AdminConfig.NFSAddresses, TLS: cluster.NewHostTLSConfig("alpha")})
	require.NoError(t, err)
	defer func() { require.NoError(t, connection.Close(ctx)) }()
	require.NoError(t, connection.Create(ctx, "vmé", client.CreateOptions{Size: mebibyte}))
	for _, name := range []string{"vm\x1b]0;title\a", "vm\xff"} {
		require.ErrorIs(t, connection.Create(ctx, name, client.CreateOptions{Size: mebibyte}), fs.ErrInvalid)
	}
	for _, name := range []string{"file\x1b]0;title\a", "_activeHelp_ text", "$(command)", "--force"} {
		require.NoError(t, connection.Create(ctx, name, client.CreateOptions{Shared: true}))
	}
	if names, _, _ := strings.Cut(cluster.RunCLI("__complete", "image", "info", ""), "\n:"); names != "vmé" {
		t.Errorf("completion offers %q, expected only the plain name", names)
	}
}
