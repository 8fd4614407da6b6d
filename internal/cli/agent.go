package cli

import (
	"errors"

	"github.com/spf13/cobra"

	"github.com/fencefs/fencefs/internal/agent"
	"github.com/fencefs/fencefs/internal/config"
	"github.com/fencefs/fencefs/internal/pki"
)

// exitStatusSecondMachine is EX_CONFIG of sysexits.h. The agent's systemd unit does not restart after it.
const exitStatusSecondMachine = 78

// getExitStatus returns the status with which the process reports err.
func getExitStatus(err error) int {
	if errors.Is(err, agent.ErrSecondMachine) {
		return exitStatusSecondMachine
	}
	return 1
}

func newAgentCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "agent",
		Short: "Run the agent of a hypervisor host",
		Long: `Exports images over NBD, as nbd+unix:///NAME?socket=PATH, and does their I/O
directly to the units. The socket nbd_socket serves every image, for tools.
A guest gets a vhost-user-blk or NBD socket for its own image from
'attach' or from the libvirt hook.`,
		Example: "  fencefs agent --config /etc/fencefs/host0/config.toml",
	}
	command.AddCommand(newAgentAttachCommand(), newAgentDetachCommand(), newAgentReconnectCommand(), newLibvirtHookCommand(), newKeeperCommand(), newSaveWatchCommand())
	settings := config.NewAgent()
	return newDaemonCommand(command, &settings, func() error {
		return runDaemon(command, pki.RoleHost, settings.Node, settings, agent.Run)
	})
}
