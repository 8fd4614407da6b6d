// Package cli defines the commands of the fencefs executable.
package cli

import (
	"context"
	"fmt"
	"os"
	"os/signal"
	"slices"
	"strings"
	"syscall"
	"unicode/utf8"

	"github.com/spf13/cobra"

	"github.com/fencefs/fencefs/internal/daemon"
)

// Main runs the command in os.Args and returns the process's exit code.
func Main() int {
	signals := []os.Signal{os.Interrupt, syscall.SIGTERM}
	if !signal.Ignored(syscall.SIGHUP) { // Under nohup it must stay ignored.
		signals = append(signals, syscall.SIGHUP)
	}
	ctx, stop := signal.NotifyContext(context.Background(), signals...)
	defer stop()
	context.AfterFunc(ctx, stop) // A second signal ends the process at once.
	if err := NewRootCommand().ExecuteContext(ctx); err != nil {
		if ctx.Err() != nil && err.Error() == ctx.Err().Error() { // The cause names the signal.
			err = context.Cause(ctx)
		}
		fmt.Fprintln(os.Stderr, "fencefs:", strings.ReplaceAll(err.Error(), "\n", "; "))
		return getExitStatus(err)
	}
	return 0
}

// NewRootCommand returns the command tree.
func NewRootCommand() *cobra.Command {
	root := newParentCommand("fencefs", "A file server whose clients write straight to fenced block devices")
	root.Long = `fencefs stores virtual machine images on shared storage units. Hosts read and
write the units directly; the servers own the metadata and fence any host that
they stop trusting.

Administration commands find their cluster by --config, then by the
FENCEFS_CONFIG environment variable, then in the default directory of 'fencefs up'.`
	root.Version = daemon.GetVersion()
	root.SilenceErrors, root.SilenceUsage = true, true
	root.SetFlagErrorFunc(newUsageError)

	addGroup(root, "Running a cluster:", newUpCommand(), newInitCommand(), newBootstrapCommand(), newServerCommand(), newUnitCommand(), newAgentCommand())
	addGroup(root, "Administration:", newImageCommand(), newSnapshotCommand(), newHostCommand(), newMachineCommand(), newDiskCommand(), newHealingCommand(), newCertificateCommand(), newBackupCommand(), newRecoverCommand(), newAcknowledgeCommand())
	addGroup(root, "Inspection:", newStatusCommand(), newTopCommand(), newUsageCommand(), newEventsCommand(), newCheckCommand(), newBenchCommand())
	root.AddCommand(newBenchHostCommand())
	return root
}

func addGroup(root *cobra.Command, title string, commands ...*cobra.Command) {
	root.AddGroup(&cobra.Group{ID: title, Title: title})
	for _, command := range commands {
		command.GroupID = title
		root.AddCommand(command)
	}
}

// newParentCommand returns a command that only groups subcommands.
func newParentCommand(name, summary string, subcommands ...*cobra.Command) *cobra.Command {
	command := &cobra.Command{
		Use:   name,
		Short: summary,
		Args:  checkArguments,
		RunE:  func(command *cobra.Command, _ []string) error { return command.Help() },
	}
	command.AddCommand(subcommands...)
	return command
}

// checkArguments requires exactly the arguments that the command's Use line names. The last repeats if it ends with an ellipsis.
func checkArguments(command *cobra.Command, arguments []string) error {
	expected := strings.Fields(command.Use)[1:]
	if last := len(expected) - 1; last >= 0 && strings.HasSuffix(expected[last], "...") {
		expected = append(expected[:last], slices.Repeat([]string{strings.TrimSuffix(expected[last], "...")}, max(1, len(arguments)-last))...)
	}
	switch {
	case len(arguments) < len(expected) && !strings.HasPrefix(expected[len(arguments)], "["):
		return newUsageError(command, fmt.Errorf("missing argument %s", expected[len(arguments)]))
	case len(arguments) <= len(expected):
		return checkNameEncoding(expected, arguments)
	case !command.HasSubCommands():
		return newUsageError(command, fmt.Errorf("unexpected argument %q", arguments[len(expected)]))
	}
	command.SuggestionsMinimumDistance = 2
	if suggestions := command.SuggestionsFor(arguments[0]); len(suggestions) > 0 {
		return fmt.Errorf("unknown command %q; did you mean '%s %s'?", arguments[0], command.CommandPath(), suggestions[0])
	}
	return newUsageError(command, fmt.Errorf("unknown command %q", arguments[0]))
}

// checkNameEncoding refuses the names that JSON would change into another name.
func checkNameEncoding(placeholders, arguments []string) error {
	for index, argument := range arguments {
		isName := strings.HasSuffix(placeholders[index], "NAME") || strings.HasPrefix(placeholders[index], "IMAGE")
		if isName && !utf8.ValidString(argument) {
			return fmt.Errorf("%s %q is not valid UTF-8", placeholders[index], argument)
		}
	}
	return nil
}

func newUsageError(command *cobra.Command, cause error) error {
	return fmt.Errorf("%w; see '%s --help'", cause, command.CommandPath())
}

func requireFlag(command *cobra.Command, name string) {
	cobra.CheckErr(command.MarkFlagRequired(name))
}
