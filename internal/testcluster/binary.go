package testcluster

import (
	"errors"
	"fmt"
	"os"
	"os/exec"
	"runtime/debug"
	"slices"
	"strings"
	"sync"
	"testing"
)

const mainPackage = "github.com/fencefs/fencefs/cmd/fencefs"

var (
	buildMutex     sync.Mutex
	binariesByTags = map[string]string{}
)

// BuildBinary returns the fencefs executable built with buildTags, and with
// the race detector if this test has it. The file is the Go build cache's own
// copy, so the test packages of a run share one link step and leave nothing behind.
func BuildBinary(t testing.TB, buildTags ...string) string {
	t.Helper()
	buildMutex.Lock()
	defer buildMutex.Unlock()
	tags := strings.Join(buildTags, ",")
	if binariesByTags[tags] == "" {
		path, err := buildCachedExecutable(tags)
		if err = errors.Join(err, recordSourceFiles()); err != nil {
			t.Fatal(err)
		}
		binariesByTags[tags] = path
	}
	return binariesByTags[tags]
}

// buildCachedExecutable has 'go run' pass the executable's path to echo. A run
// that links prints a temporary path, and the next one prints the cached copy's.
func buildCachedExecutable(tags string) (string, error) {
	arguments := []string{"run", "-tags=" + tags, fmt.Sprint("-race=", hasRaceDetector()), "-exec=echo", mainPackage}
	if _, err := runGoCommand(arguments...); err != nil {
		return "", err
	}
	return runGoCommand(arguments...)
}

func hasRaceDetector() bool {
	info, ok := debug.ReadBuildInfo()
	return ok && slices.Contains(info.Settings, debug.BuildSetting{Key: "-race", Value: "true"})
}

// recordSourceFiles lists the executable's source directories. 'go test'
// records the accesses, and discards its cached result when a source changes.
func recordSourceFiles() error {
	directories, err := runGoCommand("list", "-deps", "-f={{if and .Module .Module.Main}}{{.Dir}}{{end}}", mainPackage)
	if err != nil {
		return err
	}
	for directory := range strings.SplitSeq(directories, "\n") {
		if _, err := os.ReadDir(directory); err != nil {
			return err
		}
	}
	return nil
}

func runGoCommand(arguments ...string) (string, error) {
	output, err := captureOutput(exec.Command("go", arguments...))
	return strings.TrimSpace(output), err
}

// RunTool runs command and returns its standard output. The test fails if the command does.
func RunTool(t testing.TB, command *exec.Cmd) string {
	t.Helper()
	RequireTool(t, command.Path)
	output, err := captureOutput(command)
	if err != nil {
		t.Fatalf("%v%s", err, output)
	}
	return output
}

// RequireTool returns the path of an external program. If it is missing, the
// test fails when CI=true and is skipped otherwise.
func RequireTool(t testing.TB, name string) string {
	t.Helper()
	path, err := exec.LookPath(name)
	switch {
	case err != nil && os.Getenv("CI") == "true":
		t.Fatalf("CI must install %s: %v", name, err)
	case err != nil:
		t.Skipf("%s is not installed", name)
	}
	return path
}
