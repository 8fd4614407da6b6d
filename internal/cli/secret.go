package cli

import (
	"context"
	"fmt"

	"github.com/spf13/cobra"
)

func newSecretCommand() *cobra.Command {
	rotate := &cobra.Command{
		Use:   "rotate",
		Short: "Replace cluster.secret, and with it every CHAP secret",
		Long: `Replaces cluster.secret in the directory that 'fencefs init' wrote, and prints the
path of each server's copy. Install each on its machine, then restart the servers
one at a time. The old CHAP secrets are refused once a restarted server leads.

Agents follow by themselves. For a stock host, repeat 'fencefs host add' to get its new secret.`,
	}
	return newParentCommand("secret", "Rotate the servers' secret", newOfflineCommand(rotate, rotateSecret))
}

func rotateSecret(_ context.Context, s *session) error {
	description, err := s.loadDescription()
	if err != nil {
		return err
	}
	paths, err := s.directory.RotateSecret(description)
	for _, path := range paths {
		fmt.Fprintln(s.stdout, path)
	}
	return err
}
