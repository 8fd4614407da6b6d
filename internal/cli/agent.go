package cli

import (
	"github.com/spf13/cobra"

	"github.com/fencefs/fencefs/internal/agent"
	"github.com/fencefs/fencefs/internal/config"
	"github.com/fencefs/fencefs/internal/pki"
)

func newAgentCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "agent",
		Short: "Run the NBD agent of a hypervisor host",
		Long: `Exports every image under its name on a Unix socket, as
nbd+unix:///NAME?socket=PATH, and does its I/O directly to the units.`,
		Example: "  fencefs agent --config /etc/fencefs/host0/config.toml",
	}
	settings := config.NewAgent()
	return newDaemonCommand(command, &settings, func() error {
		return runDaemon(command, pki.RoleHost, settings.Node, settings, agent.Run)
	})
}
