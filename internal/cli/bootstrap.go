package cli

import (
	"context"
	"fmt"
	"time"

	"github.com/spf13/cobra"
)

const bootstrapTimeout = 30 * time.Second

func newBootstrapCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "bootstrap",
		Short: "Found a new cluster on its running, empty servers",
		Long: `Servers with empty data directories wait, because their disks may only be
unmounted. Run this command once, after starting every server of a new
deployment. It waits up to 30 s for them.

It refuses if any server has a log, or any running unit replica holds data.`,
	}
	return newAdminCommand(command, func(ctx context.Context, s *session) error {
		ctx, cancel := context.WithTimeoutCause(ctx, bootstrapTimeout, fmt.Errorf("the cluster has no leader after %v", bootstrapTimeout))
		defer cancel()
		_, err := s.client.Bootstrap(ctx)
		return err
	})
}
