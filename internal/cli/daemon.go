package cli

import (
	"context"
	"errors"
	"log/slog"
	"os/signal"
	"syscall"

	"github.com/spf13/cobra"

	"github.com/fencefs/fencefs/internal/config"
	"github.com/fencefs/fencefs/internal/daemon"
	"github.com/fencefs/fencefs/internal/pki"
)

// newDaemonCommand completes command so that it loads --config into settings and calls run.
func newDaemonCommand(command *cobra.Command, settings config.File, run func() error) *cobra.Command {
	path := command.Flags().StringP("config", "c", "", "the node's configuration `FILE`")
	command.Args = checkArguments
	command.RunE = func(command *cobra.Command, _ []string) error {
		if *path == "" {
			return newUsageError(command, errors.New("--config FILE is required"))
		}
		if err := config.Load(*path, settings); err != nil {
			return err
		}
		return run()
	}
	return command
}

// runDaemon calls run in a daemon's environment until a signal ends the command's context.
func runDaemon[Settings any](command *cobra.Command, role pki.Role, common config.Node, settings Settings,
	run func(context.Context, Settings, *daemon.Node) error,
) error {
	signal.Ignore(syscall.SIGPIPE) // A node outlasts the reader of its log.
	node, err := daemon.Open(common, role, command.ErrOrStderr())
	if err != nil {
		return err
	}
	slog.SetDefault(node.Logger)
	ctx := command.Context()
	err = run(ctx, settings, node)
	if ctx.Err() != nil && (err == nil || errors.Is(err, ctx.Err()) || errors.Is(err, context.Cause(ctx))) {
		node.Logger.Info("stopped", "cause", context.Cause(ctx))
		err = nil
	}
	return errors.Join(err, node.Close())
}
