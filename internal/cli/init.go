package cli

import (
	"github.com/spf13/cobra"

	"github.com/fencefs/fencefs/internal/config"
	"github.com/fencefs/fencefs/internal/deployment"
)

func newInitCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "init DESCRIPTION",
		Short: "Generate every node's configuration and credentials",
		Long: `Reads a TOML description of a cluster and writes DIR/NAME for each node, to be
copied to /etc/fencefs/NAME on its machine, and DIR/admin.toml for administration.
DIR also holds the key of the certificate authority: keep it private.

Run it again after changing the description. Existing credentials, and keys that
you added to a node's configuration, are kept.`,
		Example: "  fencefs init cluster.toml --dir deployment",
		Args:    checkArguments,
	}
	outputDirectory := command.Flags().String("dir", "deployment", "output `DIR`")
	useJSON := addJSONFlag(command)
	command.RunE = func(command *cobra.Command, arguments []string) error {
		var description deployment.Description
		if err := config.Load(arguments[0], &description); err != nil {
			return err
		}
		directory := deployment.Directory(*outputDirectory)
		var previous deployment.Description
		hasPrevious := config.Load(directory.DescriptionPath(), &previous) == nil
		if err := directory.Generate(description, deployment.Hooks{}); err != nil {
			return err
		}
		if hasPrevious {
			for _, change := range description.ListUnsupportedChanges(&previous) {
				command.PrintErrln("warning: if the cluster has been started:", change)
			}
		}
		return writeResult(command.OutOrStdout(), description.ListNodes(), *useJSON, func(t *table, nodes []deployment.NodeSummary) {
			t.addRow("NODE", "ROLE", "ADDRESS", "CONFIGURATION")
			for _, node := range nodes {
				t.addRow(node.Name, node.Role, node.Address, directory.ConfigPath(node.Name))
			}
			t.startSection("To administer the cluster, set " + configEnvironmentVariable + " to " + directory.AdminConfigPath())
			if !hasPrevious {
				t.addRow("Once the servers run, found the cluster with 'fencefs bootstrap'.")
			}
		})
	}
	return command
}
