package cli

import (
	"errors"
	"fmt"
	"os"
	"slices"

	"github.com/spf13/cobra"

	"github.com/fencefs/fencefs/internal/config"
	"github.com/fencefs/fencefs/internal/deployment"
	"github.com/fencefs/fencefs/internal/pki"
)

func newInitCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "init DESCRIPTION",
		Short: "Generate every node's configuration and credentials",
		Long: `Reads a TOML description of a cluster and writes DIR/NAME for each node, to be
copied to /etc/fencefs/NAME on its machine, and DIR/admin.toml for administration.
DIR/MACHINE.tar has the nodes of one [[machine]], to be extracted in its root
directory. The slots of the machines' disks are paired into units, apart from
those that can replace a lost machine. It warns if one failure would lose data
or the quorum. DIR also holds the key of the certificate authority:
keep it private.

Run it again after changing the description. Existing credentials, units, ports,
and keys that you added to a node's configuration, are kept.`,
		Example: "  fencefs init cluster.toml --dir deployment",
		Args:    checkArguments,
	}
	outputDirectory := command.Flags().String("dir", "deployment", "output `DIR`")
	useJSON := addJSONFlag(command)
	command.RunE = func(command *cobra.Command, arguments []string) error {
		directory := deployment.Directory(*outputDirectory)
		var description, previous deployment.Description
		if err := config.Load(arguments[0], &description); err != nil {
			return err
		}
		previousError := config.Load(directory.DescriptionPath(), &previous)
		if previousError != nil && description.HasDisks() && !errors.Is(previousError, os.ErrNotExist) {
			return fmt.Errorf("cannot keep the units and ports of the slots: %w", previousError)
		}
		if err := description.ExpandDisks(&previous); err != nil {
			return fmt.Errorf("%s: %w", arguments[0], err)
		}
		if err := directory.Generate(description, deployment.Hooks{}); err != nil {
			return err
		}
		for _, warning := range description.ListRedundancyWarnings() {
			command.PrintErrln("warning:", warning)
		}
		if previousError == nil {
			for _, change := range description.ListUnsupportedChanges(&previous) {
				command.PrintErrln("warning: if the cluster has been started:", change)
			}
		}
		return writeResult(command.OutOrStdout(), description.ListNodes(), *useJSON, func(t *table, nodes []deployment.NodeSummary) {
			printDeployment(t, directory, description.Machines, nodes)
			t.startSection("To administer the cluster, set " + configEnvironmentVariable + " to " + directory.AdminConfigPath())
			if previousError != nil {
				t.addRow("Once the servers run, found the cluster with 'fencefs bootstrap'.")
			} else if len(description.Slots) > len(previous.Slots) {
				t.addRow("New slots are free. Start them, then run 'fencefs machine add' and, for more space, 'fencefs unit create'.")
			}
		})
	}
	return command
}

// printDeployment has a row for each machine, and for each node that is on none.
func printDeployment(t *table, directory deployment.Directory, machines []deployment.Machine, nodes []deployment.NodeSummary) {
	if len(machines) > 0 {
		t.addRow("MACHINE", "ADDRESS", "NODES", "REPLICAS", "FREE SLOTS", "BUNDLE")
	}
	for _, machine := range machines {
		var nodeCount, replicaCount, freeSlotCount int
		for _, node := range nodes {
			if node.Machine != machine.Name {
				continue
			}
			if nodeCount++; node.Unit != "" {
				replicaCount++
			} else if node.Role == pki.RoleUnit {
				freeSlotCount++
			}
		}
		t.addRow(machine.Name, machine.Address, nodeCount, replicaCount, freeSlotCount, directory.BundlePath(machine.Name))
	}
	if nodes = slices.DeleteFunc(slices.Clone(nodes), func(node deployment.NodeSummary) bool { return node.Machine != "" }); len(nodes) == 0 {
		return
	}
	if len(machines) > 0 {
		t.addRow()
	}
	t.addRow("NODE", "ROLE", "ADDRESS", "CONFIGURATION")
	for _, node := range nodes {
		t.addRow(node.Name, node.Role, node.Address, directory.ConfigPath(node.Name))
	}
}
