package cli

import (
	"context"
	"errors"
	"fmt"
	"path/filepath"
	"time"

	"github.com/spf13/cobra"

	"github.com/fencefs/fencefs/internal/agent"
	"github.com/fencefs/fencefs/internal/agent/keeper"
	"github.com/fencefs/fencefs/internal/agent/libvirt"
	"github.com/fencefs/fencefs/internal/config"
)

const (
	// installedConfigPattern matches the files that the systemd units read.
	installedConfigPattern = "/etc/fencefs/*/config.toml"
	// agentControlTimeout lets a guest that starts at boot wait for its agent.
	agentControlTimeout = 30 * time.Second
)

// loadAgentConfigs returns the configuration at path or, if path is empty, those of the installed agents.
func loadAgentConfigs(path string) (agents []config.Agent, err error) {
	paths := []string{path}
	if path == "" {
		paths, _ = filepath.Glob(installedConfigPattern) // The pattern is valid.
	}
	for _, candidate := range paths {
		settings := config.NewAgent()
		err = config.Load(candidate, &settings)
		if err == nil {
			agents = append(agents, settings)
		} else if path != "" {
			return nil, err
		}
	}
	return agents, nil
}

// newAgentControlCommand completes command so that it calls run with the agents that --config selects.
func newAgentControlCommand(command *cobra.Command, run func(context.Context, []config.Agent, []string) error) *cobra.Command {
	path := command.Flags().StringP("config", "c", "", "the agent's configuration `FILE` (default: the agent in /etc/fencefs)")
	command.Args = checkArguments
	command.RunE = func(command *cobra.Command, arguments []string) error {
		agents, err := loadAgentConfigs(*path)
		if err != nil {
			return err
		}
		ctx, cancel := context.WithTimeout(command.Context(), agentControlTimeout)
		defer cancel()
		return run(ctx, agents, arguments)
	}
	return command
}

// newAgentImageCommand completes a command that makes one agent act on the image in its argument.
func newAgentImageCommand(command *cobra.Command, run func(ctx context.Context, controller agent.Controller, image string) error) *cobra.Command {
	return newAgentControlCommand(command, func(ctx context.Context, agents []config.Agent, arguments []string) error {
		if len(agents) != 1 {
			return newUsageError(command, fmt.Errorf("--config FILE is required, since %d readable files %s configure an agent", len(agents), installedConfigPattern))
		}
		return run(ctx, agent.Controller{Settings: agents[0]}, arguments[0])
	})
}

// socketFlags are the flags that attach and detach share.
type socketFlags struct {
	isNBD, isIncoming, isReadOnly bool
	domain                        string
}

// newSocketCommand completes a command that acts on sockets of the image in its argument.
func newSocketCommand(command *cobra.Command, flags *socketFlags, run func(context.Context, agent.Controller, agent.Socket) error) *cobra.Command {
	command.Flags().BoolVar(&flags.isNBD, "nbd", false, "an NBD socket, instead of a vhost-user-blk one")
	command.Flags().BoolVar(&flags.isIncoming, "incoming", false, "the socket for the destination of a migration")
	command.Flags().BoolVar(&flags.isReadOnly, "read-only", false, "the read-only socket")
	command.Flags().StringVar(&flags.domain, "domain", "", "the socket of the running libvirt domain with this `UUID`")
	command.MarkFlagsMutuallyExclusive("incoming", "read-only")
	return newAgentImageCommand(command, func(ctx context.Context, controller agent.Controller, image string) error {
		socket := agent.Socket{Image: image, Domain: flags.domain}
		if !flags.isNBD {
			socket.Protocol = agent.ProtocolVhostUser
		}
		if flags.isIncoming {
			socket.Role = agent.RoleIncoming
		} else if flags.isReadOnly {
			socket.Role = agent.RoleReadOnly
		}
		return run(ctx, controller, socket)
	})
}

func newAgentAttachCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "attach NAME",
		Short: "Create a vhost-user-blk or NBD socket for one image, and print its path",
		Long: `Run it on the hypervisor, as root or as the agent's user. The socket lasts until
'fencefs agent detach' or a reboot. Besides root and the agent's user, it admits
the user of --user, or else the first member of the agent's group that connects.
Under libvirt, the package's hook does this when a domain starts.`,
		Example: `  fencefs agent attach vm1 --config /etc/fencefs/host0/config.toml
  fencefs agent attach vm1 --nbd --user qemu-vm1
  fencefs agent attach data1 --domain "$(virsh domuuid vm1)" --user libvirt-qemu --xml --target vdb > disk.xml`,
	}
	var flags socketFlags
	userName := command.Flags().String("user", "", "the name or number of the `USER` that runs the guest")
	printsXML := command.Flags().Bool("xml", false, "print libvirt's <disk> element instead of the path")
	target := command.Flags().String("target", "vda", "the `DEVICE` name in the element of --xml")
	return newSocketCommand(command, &flags, func(ctx context.Context, controller agent.Controller, socket agent.Socket) (err error) {
		if *userName != "" {
			socket.UserID, err = agent.LookUpUserID(*userName)
			if err != nil {
				return fmt.Errorf("--user %w", err)
			}
		}
		var output string
		switch {
		case *printsXML:
			output, err = attachForLibvirt(ctx, controller, socket, *target)
		case command.Flags().Changed("target"):
			err = newUsageError(command, errors.New("--target needs --xml"))
		default:
			output, err = controller.Attach(ctx, socket)
		}
		if err == nil {
			fmt.Fprintln(command.OutOrStdout(), output)
		}
		return err
	})
}

// attachForLibvirt returns the <disk> element of the new socket.
func attachForLibvirt(ctx context.Context, controller agent.Controller, socket agent.Socket, target string) (element string, err error) {
	var sectorSize uint32
	err = libvirt.CheckDiskElement(socket.Image, target)
	if err == nil && socket.Protocol == agent.ProtocolNBD {
		sectorSize, err = controller.GetSectorSize(ctx, socket.Image)
	}
	if err == nil {
		socket.Path, err = controller.Attach(ctx, socket)
	}
	return libvirt.FormatDiskElement(socket, target, sectorSize), err
}

func newAgentReconnectCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "reconnect NAME",
		Short: "Make the NBD clients of a grown image reconnect, so that they learn its size",
		Long: `The agent does this by itself for a disk with reconnect-delay on QEMU's command
line. Run it on the hypervisor for a hot-plugged disk. A client without
reconnect-delay gets I/O errors.`,
		Example: "  fencefs agent reconnect vm1",
	}
	return newAgentImageCommand(command, func(ctx context.Context, controller agent.Controller, image string) error {
		connectionCount, err := controller.Reconnect(ctx, image)
		if err == nil {
			fmt.Fprintf(command.OutOrStdout(), "ended %d connections with an outdated size of image %q\n", connectionCount, image)
		}
		return err
	})
}

func newAgentDetachCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "detach NAME",
		Short: "Remove an image's own sockets",
		Long: `Without a flag it removes every socket of the image on this host. A connected
guest continues, but cannot reconnect after a restart of the agent.`,
		Example: "  fencefs agent detach vm1 --config /etc/fencefs/host0/config.toml",
	}
	return newSocketCommand(command, new(socketFlags), func(ctx context.Context, controller agent.Controller, socket agent.Socket) error {
		result, err := controller.Detach(ctx, agent.DetachRequest{
			Image: socket.Image, IsNBDOnly: socket.Protocol == agent.ProtocolNBD, Role: socket.Role, Domain: socket.Domain,
		})
		if result.ConnectionCount > 0 {
			fmt.Fprintf(command.ErrOrStderr(), "warning: %d connections to image %q continue, but cannot reconnect\n", result.ConnectionCount, socket.Image)
		}
		return err
	})
}

func newLibvirtHookCommand() *cobra.Command {
	command := &cobra.Command{
		Use:    "libvirt-hook OPERATION",
		Short:  "Handle a call of libvirt's QEMU hook, with the domain's XML on standard input",
		Hidden: true,
	}
	return newAgentControlCommand(command, func(ctx context.Context, agents []config.Agent, arguments []string) error {
		return libvirt.RunHook(ctx, agents, arguments[0], command.InOrStdin())
	})
}

func newSaveWatchCommand() *cobra.Command {
	return &cobra.Command{
		Use:    libvirt.WatchCommandName,
		Short:  "Record the managed saves that libvirt writes, for its hook",
		Hidden: true,
		Args:   checkArguments,
		RunE:   func(*cobra.Command, []string) error { return libvirt.RunSaveWatch() },
	}
}

func newKeeperCommand() *cobra.Command {
	return &cobra.Command{
		Use:    keeper.CommandName,
		Short:  "Keep the connections of guests open while the agent restarts",
		Hidden: true,
		Args:   checkArguments,
		RunE:   func(*cobra.Command, []string) error { return keeper.Run() },
	}
}
