package cli_test

import (
	"strings"
	"testing"

	"github.com/fencefs/fencefs/internal/config"
	"github.com/fencefs/fencefs/internal/nbd"
	"github.com/fencefs/fencefs/internal/require"
	"github.com/fencefs/fencefs/internal/testcluster"
)

func TestImageOfASilentHolderNeedsForce(t *testing.T) {
	t.Parallel()
	cluster := testcluster.Start(t, testcluster.Options{ServerCount: 1, AgentCount: 1, ConfigureServer: func(server *config.Server) {
		server.LeaseTime, server.IdleFenceTimeout = server.RecallTimeout, server.RecallTimeout
	}})
	data := generateData(1, 8192)
	commandsByImage := map[string][]string{
		"deleted":  {"image", "delete", "deleted"},
		"shrunk":   {"image", "resize", "shrunk", "--size", "1MiB", "--allow-shrink"},
		"renamed":  {"image", "rename", "renamed", "other"},
		"replaced": {"image", "import", writeTemporaryFile(t, data), "replaced", "--overwrite"},
	}
	for name := range commandsByImage {
		cluster.CreateImage(name, config.GiB)
		_, err := nbd.Dial(t.Context(), nbd.ClientConfig{Network: "unix", Address: cluster.Agents[0].NBDSocket, ExportName: name + "//guest"})
		require.NoError(t, err)
	}
	cluster.Agents[0].Kill()
	testcluster.WaitUntil(t, "the agent's client has expired", func() bool {
		return strings.Contains(cluster.RunCLI("image", "info", "deleted"), "(detached)")
	})

	for name, arguments := range commandsByImage {
		requireFailure(t, cluster.CLI, "--force", arguments...)
		cluster.RunCLI(append(arguments, "--force")...)
		requireText(t, cluster.RunCLI("events"), "revocation "+name)
	}
	requireImageContents(t, cluster.CLI, "replaced", data)
	requireText(t, cluster.RunCLI("check"), "are consistent")
}
