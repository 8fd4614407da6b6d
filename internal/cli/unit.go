package cli

import (
	"errors"
	"fmt"

	"github.com/spf13/cobra"
	"github.com/spf13/pflag"

	"github.com/fencefs/fencefs/internal/config"
	"github.com/fencefs/fencefs/internal/pki"
	"github.com/fencefs/fencefs/internal/unit"
)

func newUnitCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "unit",
		Short: "Run a storage unit, or manage the units",
		Long: `With --config, runs one replica of a cluster's unit. With --standalone, runs a
plain SPC-4 disk at LUN 0 with persistent reservations and no authentication.`,
		Example: `  fencefs unit --config /etc/fencefs/unit0a/config.toml
  fencefs unit --standalone --dir disk0 --size 1GiB --listen 127.0.0.1:3260 --target-name iqn.2027-01.io.fencefs:disk0`,
	}
	command.AddCommand(newUnitListCommand(), newUnitCreateCommand(), newUnitAddCommand(), newUnitDrainCommand(), newUnitConvertCommand(), newUnitRemoveCommand(),
		newUnitRebalanceCommand(), newUnitRecheckCommand(), newUnitAddReplicaCommand(), newUnitRemoveReplicaCommand())

	settings := config.NewUnit()
	newDaemonCommand(command, &settings, func() error { return runUnit(command, settings) })
	addStandaloneMode(command)
	return command
}

func runUnit(command *cobra.Command, settings config.Unit) error {
	return runDaemon(command, pki.RoleUnit, settings.Node, settings, unit.Run)
}

// addStandaloneMode lets flags replace the configuration file.
func addStandaloneMode(command *cobra.Command) {
	settings := config.NewUnit()
	settings.Name, settings.Size = "standalone", config.GiB

	flags := pflag.NewFlagSet("standalone", pflag.ContinueOnError)
	flags.BoolVar(&settings.Standalone, "standalone", false, "run outside any cluster")
	flags.StringVar(&settings.DataDirectory, "dir", "", "data `DIR` of a standalone unit")
	flags.Var(&settings.Size, "size", "capacity of a standalone unit")
	flags.StringVar(&settings.ISCSIAddress, "listen", "127.0.0.1:3260", "iSCSI `ADDRESS` of a standalone unit")
	flags.StringVar(&settings.TargetName, "target-name", "iqn.2027-01.io.fencefs:standalone", "`IQN` of a standalone unit")
	command.Flags().AddFlagSet(flags)
	flags.VisitAll(func(flag *pflag.Flag) { command.MarkFlagsMutuallyExclusive("config", flag.Name) })

	runFromFile := command.RunE
	command.RunE = func(command *cobra.Command, arguments []string) error {
		if !settings.Standalone {
			return runFromFile(command, arguments)
		}
		if settings.DataDirectory == "" {
			return newUsageError(command, errors.New("--standalone requires --dir DIR"))
		}
		if err := config.Validate(&settings, "."); err != nil {
			return fmt.Errorf("standalone unit: %w", err)
		}
		return runUnit(command, settings)
	}
}
