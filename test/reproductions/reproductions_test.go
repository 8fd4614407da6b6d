//go:build reproductions

// Package reproductions_test runs the scripts in testdata, each of which shows one bug on a
// local cluster. A script exits with 1 if its bug reproduces, and with 0 if it does not. Any
// other status, or a traceback, means that it could not run. The scripts need root, and they
// load the machine, so a build tag keeps them apart from the other tests.
package reproductions_test

import (
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"syscall"
	"testing"

	"github.com/fencefs/fencefs/internal/require"
	"github.com/fencefs/fencefs/internal/testcluster"
)

const (
	scriptTimeout = "800s"
	// maxAttemptCount allows for an open bug whose trigger is a race.
	maxAttemptCount = 3
)

type outcome string

const (
	outcomePassed     outcome = "passed"
	outcomeReproduced outcome = "reproduced its bug"
	outcomeBroken     outcome = "could not run"
)

// TestScripts runs the regression scripts of fixed bugs.
func TestScripts(t *testing.T) {
	runListedScripts(t, "fixed", "fixed_bugs.txt", requirePass)
}

// TestNightlyScripts is TestScripts for those that are too heavy for .ci/run.
func TestNightlyScripts(t *testing.T) { runListedScripts(t, "fixed", "fixed_nightly.txt", requirePass) }

func requirePass(t *testing.T, name string) {
	if result := runScript(t, name); result != outcomePassed {
		t.Errorf("the script %s, expected it to pass", result)
	}
}

// TestExpectedFailures checks that the manual's open bugs and fault model still describe the
// product. Its outcome depends on timing, so only .ci/nightly runs it.
func TestExpectedFailures(t *testing.T) {
	runListedScripts(t, "open", "open_bugs.txt", requireReproduction)
	runListedScripts(t, "fault_model", "fault_model.txt", requireReproduction)
	runListedScripts(t, "race", "open_races.txt", func(t *testing.T, name string) {
		if result := runScript(t, name); result == outcomeBroken {
			t.Errorf("the script %s", result)
		}
	})
}

func requireReproduction(t *testing.T, name string) {
	var outcomes []outcome
	for range maxAttemptCount {
		result := runScript(t, name)
		if result == outcomeReproduced {
			return
		}
		outcomes = append(outcomes, result)
	}
	t.Errorf("the attempts %q, expected a reproduction; if the bug is fixed, move the script to fixed_bugs.txt and update the manual", outcomes)
}

// runListedScripts calls check in a parallel subtest of group for each line of listPath.
func runListedScripts(t *testing.T, group, listPath string, check func(t *testing.T, name string)) {
	testcluster.RunTool(t, exec.Command("testdata/kernel/setup.sh"))
	for _, name := range readScriptNames(t, listPath) {
		t.Run(group+"/"+name, func(t *testing.T) {
			t.Parallel()
			check(t, name)
		})
	}
}

func TestBrokenScriptIsNoReproduction(t *testing.T) {
	for program, expected := range map[string]outcome{
		"exit(0)": outcomePassed, "exit(1)": outcomeReproduced, "exit(2)": outcomeBroken, "import no_such_module": outcomeBroken,
	} {
		if result := runIsolated(t, "/usr/bin/python3", "-c", program); result != expected {
			t.Errorf("%q %s, expected: %s", program, result, expected)
		}
	}
}

func readScriptNames(t *testing.T, listPath string) (names []string) {
	text, err := os.ReadFile(listPath)
	require.NoError(t, err)
	for line := range strings.Lines(string(text)) {
		if name := strings.TrimSpace(line); name != "" && !strings.HasPrefix(name, "#") {
			names = append(names, name)
		}
	}
	return names
}

// runScript runs testdata/NAME.py. name may end in flags.
func runScript(t *testing.T, name string) outcome {
	words := strings.Fields(name)
	path := filepath.Join(getScriptDirectory(t), words[0]+".py")
	source, err := os.ReadFile(path)
	require.NoError(t, err)
	var buildTags []string
	if strings.Contains(string(source), "keep_reuse_log()") {
		buildTags = []string{"mutation"}
	}
	return runIsolated(t, append([]string{path, testcluster.BuildBinary(t, buildTags...)}, words[1:]...)...)
}

func getScriptDirectory(t *testing.T) string {
	directory, err := filepath.Abs("testdata")
	require.NoError(t, err)
	return directory
}

// runIsolated runs a program in its own network and mount namespaces, and on its own disk.
func runIsolated(t *testing.T, arguments ...string) outcome {
	logFile, err := os.Create(filepath.Join(t.TempDir(), "log")) // A pipe would stay open in the script's daemons.
	require.NoError(t, err)
	mountPoint, err := os.MkdirTemp("", "s") // Not t.TempDir: the paths of sockets must be short, and open to other users.
	require.NoError(t, err)
	defer func() { require.NoError(t, os.Remove(mountPoint)) }()
	directory := getScriptDirectory(t)
	wrapper := []string{"--net", "--mount", filepath.Join(directory, "isolate.sh"), mountPoint, "timeout", scriptTimeout}
	command := exec.Command("unshare", append(wrapper, arguments...)...)
	command.Dir, command.Stdout, command.Stderr = "../..", logFile, logFile
	command.SysProcAttr = &syscall.SysProcAttr{Setsid: true} // In this session's autogroup, a script would starve beside CI's compilers and tests.
	command.Env = append(command.Environ(), "PYTHONDONTWRITEBYTECODE=1", "PYTHONPATH="+directory+":"+filepath.Join(directory, "kernel"))
	runError := command.Run()
	require.NoError(t, logFile.Close())
	contents, err := os.ReadFile(logFile.Name())
	require.NoError(t, err)
	output := string(contents)
	t.Logf("error %v, output:\n%s", runError, output)
	switch {
	case runError == nil:
		return outcomePassed
	case command.ProcessState.ExitCode() == 1 && strings.HasPrefix(output, "started\n") && !strings.Contains(output, "Traceback (most recent call last)"):
		return outcomeReproduced
	default:
		return outcomeBroken
	}
}
