package testcluster

import (
	"context"
	"errors"
	"fmt"
	"io"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"sync/atomic"
	"testing"

	"github.com/fencefs/fencefs/internal/localcluster"
)

// CLI runs fencefs commands, apart from any cluster that the user has configured.
type CLI struct {
	t           testing.TB
	binary      string
	environment []string
}

// NewCLI returns a CLI whose commands get the KEY=VALUE entries of environment.
func NewCLI(t testing.TB, binary string, environment ...string) CLI {
	defaults := []string{"FENCEFS_CONFIG=", "XDG_STATE_HOME=" + t.TempDir(), raceDetectorOptions}
	return CLI{t, binary, slices.Concat(os.Environ(), defaults, environment)}
}

func (c CLI) newCommand(ctx context.Context, arguments []string) *exec.Cmd {
	command := exec.CommandContext(ctx, c.binary, arguments...)
	command.Env = c.environment
	return command
}

// TryCLI runs a command and returns its standard output. The error of a failed
// command has its standard error after the first line.
func (c CLI) TryCLI(arguments ...string) (string, error) {
	ctx, cancel := context.WithTimeout(context.Background(), Timeout)
	defer cancel()
	return captureOutput(c.newCommand(ctx, arguments))
}

// TryCLIWithInput is TryCLI with input on a pipe as the standard input.
func (c CLI) TryCLIWithInput(input io.Reader, arguments ...string) (string, error) {
	ctx, cancel := context.WithTimeout(context.Background(), Timeout)
	defer cancel()
	command := c.newCommand(ctx, arguments)
	command.Stdin = input
	return captureOutput(command)
}

// RunCLI is TryCLI for a command that must succeed.
func (c CLI) RunCLI(arguments ...string) string {
	c.t.Helper()
	output, err := c.TryCLI(arguments...)
	if err != nil {
		c.t.Fatalf("%v%s", err, output)
	}
	return output
}

func captureOutput(command *exec.Cmd) (string, error) {
	var diagnostics strings.Builder
	command.Stderr = &diagnostics
	output, err := command.Output()
	if err != nil {
		err = fmt.Errorf("%v: %w\n%s", command, err, &diagnostics)
	}
	return string(output), err
}

// Process is a command that runs in the background, at most until the test ends.
type Process struct {
	t          testing.TB
	command    *exec.Cmd
	outputPath string
	hasExited  atomic.Bool
	exitError  error // Set before hasExited.
}

// StartCLI starts a command in the background.
func (c CLI) StartCLI(arguments ...string) *Process {
	c.t.Helper()
	p := &Process{t: c.t, command: c.newCommand(context.Background(), arguments), outputPath: filepath.Join(c.t.TempDir(), "output")}
	output, err := os.Create(p.outputPath)
	if err != nil {
		c.t.Fatal(err)
	}
	p.command.Stdout, p.command.Stderr = output, output
	if err := errors.Join(localcluster.StartChild(p.command), output.Close()); err != nil {
		c.t.Fatal(err)
	}
	go func() {
		p.exitError = p.command.Wait()
		p.hasExited.Store(true)
	}()
	c.t.Cleanup(func() { _ = p.Stop(os.Kill) })
	return p
}

// Stop sends signal and returns the error of the process's exit.
func (p *Process) Stop(signal os.Signal) error {
	p.t.Helper()
	_ = p.command.Process.Signal(signal) // It fails only if the process has exited.
	WaitUntil(p.t, p.command.String()+" exits", p.hasExited.Load)
	return p.exitError
}

// ReadOutput returns what the process has printed so far.
func (p *Process) ReadOutput() string {
	output, _ := os.ReadFile(p.outputPath)
	return string(output)
}

// WaitForOutput waits until the process has printed text to its standard output or error.
func (p *Process) WaitForOutput(text string) {
	p.t.Helper()
	WaitUntil(p.t, fmt.Sprintf("%v prints %q", p.command, text), func() bool {
		hadExited := p.hasExited.Load()
		output := p.ReadOutput()
		found := strings.Contains(output, text)
		if !found && hadExited {
			p.t.Fatalf("%v exited (%v) without printing %q:\n%s", p.command, p.exitError, text, output)
		}
		return found
	})
}
