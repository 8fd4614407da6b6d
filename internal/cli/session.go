package cli

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"os"
	"path/filepath"

	"github.com/spf13/cobra"

	"github.com/fencefs/fencefs/internal/admin"
	"github.com/fencefs/fencefs/internal/config"
	"github.com/fencefs/fencefs/internal/deployment"
)

const configEnvironmentVariable = "FENCEFS_CONFIG"

// session is one execution of an administration command.
type session struct {
	arguments []string
	config    config.Admin
	// directory holds the admin configuration and, where 'fencefs init' ran, the rest of its output.
	directory      deployment.Directory
	client         *admin.Client
	stdout, stderr io.Writer
}

// newAdminCommand completes command so that it finds the cluster and calls run.
func newAdminCommand(command *cobra.Command, run func(context.Context, *session) error) *cobra.Command {
	return newSessionCommand(command, openSession, run)
}

// newOfflineCommand is newAdminCommand without session.client, so it works after the certificates have expired.
func newOfflineCommand(command *cobra.Command, run func(context.Context, *session) error) *cobra.Command {
	return newSessionCommand(command, openOfflineSession, run)
}

func newSessionCommand(command *cobra.Command, open func(*cobra.Command, []string) (*session, error), run func(context.Context, *session) error) *cobra.Command {
	command.Flags().StringP("config", "c", "", "admin configuration `FILE` (default $"+configEnvironmentVariable+", then that of 'fencefs up')")
	command.Args = checkArguments
	command.RunE = func(command *cobra.Command, arguments []string) error {
		s, err := open(command, arguments)
		if err != nil {
			return err
		}
		return run(command.Context(), s)
	}
	return command
}

// newChangeCommand completes a command that sends one request and prints nothing.
func newChangeCommand[Request any](command *cobra.Command, endpoint admin.Endpoint[Request, admin.Empty], buildRequest func(arguments []string) Request) *cobra.Command {
	return newAdminCommand(command, func(ctx context.Context, s *session) error {
		_, err := endpoint.Call(ctx, s.client, buildRequest(s.arguments))
		return err
	})
}

func buildNameRequest(arguments []string) admin.NameRequest {
	return admin.NameRequest{Name: arguments[0]}
}

// newQueryCommand completes a command that prints a result as a table or as JSON.
func newQueryCommand[Result any](command *cobra.Command, fetchResult func(context.Context, *session) (Result, error), printResult func(*table, Result)) *cobra.Command {
	return newAdminCommand(command, newQueryRunner(command, fetchResult, printResult))
}

func newQueryRunner[Result any](command *cobra.Command, fetchResult func(context.Context, *session) (Result, error), printResult func(*table, Result)) func(context.Context, *session) error {
	useJSON := addJSONFlag(command)
	return func(ctx context.Context, s *session) error {
		result, err := fetchResult(ctx, s)
		if err != nil {
			return err
		}
		return writeResult(s.stdout, result, *useJSON, printResult)
	}
}

// newFetcher adapts an endpoint without required parameters to newQueryCommand.
func newFetcher[Request, Result any](endpoint admin.Endpoint[Request, Result]) func(context.Context, *session) (Result, error) {
	return func(ctx context.Context, s *session) (Result, error) {
		return endpoint.Call(ctx, s.client, *new(Request))
	}
}

var fetchStatus = newFetcher(admin.GetStatus)

func openSession(command *cobra.Command, arguments []string) (*session, error) {
	s, err := openOfflineSession(command, arguments)
	if err == nil {
		s.client, err = admin.NewClient(s.config)
	}
	return s, err
}

func openOfflineSession(command *cobra.Command, arguments []string) (*session, error) {
	path, err := findAdminConfig(command.Flag("config").Value.String())
	if err != nil {
		return nil, err
	}
	s := &session{
		arguments: arguments,
		directory: deployment.Directory(filepath.Dir(path)),
		stdout:    command.OutOrStdout(),
		stderr:    command.ErrOrStderr(),
	}
	return s, config.Load(path, &s.config)
}

func findAdminConfig(flagValue string) (string, error) {
	if path := cmp.Or(flagValue, os.Getenv(configEnvironmentVariable)); path != "" {
		return path, nil
	}
	path := deployment.Directory(getDefaultDirectory()).AdminConfigPath()
	if _, err := os.Stat(path); errors.Is(err, os.ErrNotExist) {
		return "", fmt.Errorf("no cluster is configured; pass --config FILE, set %s, or start a local cluster with 'fencefs up'", configEnvironmentVariable)
	}
	return path, nil
}

// loadDescription reads the description that 'fencefs init' last generated from.
func (s *session) loadDescription() (*deployment.Description, error) {
	description := new(deployment.Description)
	err := config.Load(s.directory.DescriptionPath(), description)
	if errors.Is(err, os.ErrNotExist) {
		return nil, fmt.Errorf("%w; use the admin.toml in the directory that 'fencefs init' wrote", err)
	}
	return description, err
}

func newUndescribedError(kind, name string) error {
	return fmt.Errorf("%s %q is not in the cluster description; add it there and run 'fencefs init' again", kind, name)
}
