package cli

import (
	"context"

	"github.com/spf13/cobra"

	"github.com/fencefs/fencefs/internal/admin"
	"github.com/fencefs/fencefs/internal/config"
	"github.com/fencefs/fencefs/internal/pki"
	"github.com/fencefs/fencefs/internal/server"
)

func newServerCommand() *cobra.Command {
	command := &cobra.Command{
		Use:     "server",
		Short:   "Run a metadata server, or manage the servers",
		Example: "  fencefs server --config /etc/fencefs/server0/config.toml",
	}
	command.AddCommand(newServerListCommand(), newServerAddCommand(), newServerRemoveCommand(), newServerTrustDiskCommand(), newServerRestoreCommand())
	settings := config.NewServer()
	return newDaemonCommand(command, &settings, func() error {
		return runDaemon(command, pki.RoleServer, settings.Node, settings, server.Run)
	})
}

func newServerListCommand() *cobra.Command {
	command := &cobra.Command{Use: "list", Aliases: []string{"ls"}, Short: "List the servers"}
	return newQueryCommand(command, func(ctx context.Context, s *session) ([]admin.Server, error) {
		status, err := fetchStatus(ctx, s)
		return status.Servers, err
	}, printServers)
}

func printServers(t *table, servers []admin.Server) {
	t.addRow("SERVER", "ROLE", "STATE", "LOG INDEX", "NFS ADDRESS")
	for _, server := range servers {
		state := "down or behind"
		if server.IsCaughtUp {
			state = "up"
		}
		t.addRow(server.Name, server.Role, state, server.MatchIndex, server.NFSAddress)
	}
}

func newServerAddCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "add NAME",
		Short: "Add a server to the running cluster",
		Long: `First add the server to the cluster description, run 'fencefs init' again and
start the server. It joins as a learner and votes once it has caught up.`,
	}
	return newAdminCommand(command, func(ctx context.Context, s *session) error {
		description, err := s.loadDescription()
		if err != nil {
			return err
		}
		for _, peer := range description.ListPeers() {
			if peer.Name == s.arguments[0] {
				_, err := admin.AddServer.Call(ctx, s.client, peer)
				return err
			}
		}
		return newUndescribedError("server", s.arguments[0])
	})
}

func newServerRemoveCommand() *cobra.Command {
	command := &cobra.Command{Use: "remove NAME", Aliases: []string{"rm"}, Short: "Remove a server, running or not, from the cluster"}
	return newChangeCommand(command, admin.RemoveServer, buildNameRequest)
}

func newServerTrustDiskCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "trust-disk NAME",
		Short: "Let a rebooted server vote without confirmation by its peers",
		Long: `After a reboot, a server votes only once a leader, or every other server, has
confirmed that its disk is current. If they cannot return, this command asserts
it. Never use it on a disk that was restored from a copy or a snapshot: changes
that only the missing servers hold would be lost.`,
	}
	return newChangeCommand(command, admin.TrustDisk, buildNameRequest)
}
