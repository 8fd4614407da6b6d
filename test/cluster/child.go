package cluster

import (
	"bytes"
	"context"
	"flag"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"slices"
	"strings"
	"sync"
	"syscall"
	"testing"
	"testing/cryptotest"
	"testing/synctest"
	"time"

	"github.com/fencefs/fencefs/internal/mutation"
	"github.com/fencefs/fencefs/internal/require"
)

const (
	// These variables tell a child process where to keep its files, and which seed to run.
	directoryVariable = "FENCEFS_CLUSTER_DIRECTORY"
	seedVariable      = "FENCEFS_CLUSTER_SEED"
	// realTimeout ends a child in which a goroutine never blocks. A run takes seconds.
	realTimeout = 5 * time.Minute

	eventMarker   = " event: "
	failureMarker = " FAILURE: "
	successLine   = "the run has passed"
	// tailLineCount is the number of a failed run's last lines that a test prints besides the events.
	tailLineCount = 60
)

var (
	traceDirectory = flag.String("trace-directory", "", "keep the trace of every run in this directory, instead of only those of failures in the temporary one")

	buildDirectory string
	buildChild     = sync.OnceValues(compileChild)
)

// Main runs the tests of a package that uses Run. Call it from TestMain.
func Main(m *testing.M) {
	m.Run()
	if buildDirectory != "" {
		_ = os.RemoveAll(buildDirectory) // It only takes space.
	}
}

// compileChild builds the tests of the current package again, with runtimeEdits and with package mutation enabled.
func compileChild() (path string, err error) {
	goRoot, err := exec.Command("go", "env", "GOROOT").Output()
	if err == nil {
		buildDirectory, err = os.MkdirTemp("", "fencefs-cluster-build-")
	}
	if err != nil {
		return "", err
	}
	overlayPath, err := writeRuntimeOverlay(string(bytes.TrimSpace(goRoot)), buildDirectory)
	if err != nil {
		return "", err
	}
	path = filepath.Join(buildDirectory, "cluster.test")
	command := exec.Command("go", "test", "-c", "-vet=off", "-race=false", "-tags=mutation", "-overlay="+overlayPath, "-o", path)
	command.Env = append(os.Environ(), "CGO_ENABLED=0")
	if output, err := command.CombinedOutput(); err != nil {
		return "", fmt.Errorf("%v: %w\n%s", command, err, output)
	}
	return path, nil
}

// MarkParallel replaces t.Parallel, which package cryptotest refuses in the child process.
func MarkParallel(t *testing.T) {
	if os.Getenv(directoryVariable) == "" {
		t.Parallel()
	}
}

// Result is the outcome of one run.
type Result struct {
	Seed uint64
	// Failure is empty if the run has passed.
	Failure string
	// Trace has the events of the run and the logs of all nodes, in order.
	Trace string
}

// Run starts a cluster, calls scenario, heals every fault and runs the final checks. It fails t if any of that fails.
func Run(t *testing.T, options Options, scenario func(*Cluster)) Result {
	t.Helper()
	result := Try(t, options, scenario)
	if result.Failure == "" && *traceDirectory == "" {
		return result
	}
	directory := *traceDirectory
	if directory == "" {
		directory = os.TempDir()
	}
	tracePath := filepath.Join(directory, "fencefs-"+strings.ReplaceAll(t.Name(), "/", "-")+".log")
	require.NoError(t, os.WriteFile(tracePath, []byte(result.Trace), 0o600))
	if result.Failure != "" {
		t.Fatalf("seed %d: %s\n%s\nThe whole trace is in %s", options.Seed, result.Failure, result.summarizeTrace(), tracePath)
	}
	return result
}

// Try is Run without failing t. The run takes place in a child process that repeats the
// test up to this call, so a test may call it several times only with different seeds.
func Try(t *testing.T, options Options, scenario func(*Cluster)) Result {
	t.Helper()
	directory := os.Getenv(directoryVariable)
	if directory == "" {
		return runChild(t, options)
	}
	if os.Getenv(seedVariable) == fmt.Sprint(options.Seed) {
		cryptotest.SetGlobalRandom(t, options.Seed)
		synctest.Test(t, func(*testing.T) {
			c := startCluster(directory, options)
			scenario(c)
			c.healAndCheck()
			fmt.Println(successLine)
			os.Exit(0)
		})
	}
	return Result{Seed: options.Seed}
}

func runChild(t *testing.T, options Options) Result {
	t.Helper()
	executable, err := buildChild()
	require.NoError(t, err)
	directory, err := os.MkdirTemp("/dev/shm", "fencefs-cluster-") // The daemons' own syncs would only cost real time.
	require.NoError(t, err)
	defer func() { require.NoError(t, os.RemoveAll(directory)) }()

	arguments := []string{"-test.run=^" + strings.ReplaceAll(regexp.QuoteMeta(t.Name()), "/", "$/^") + "$"}
	flag.Visit(func(set *flag.Flag) {
		if !strings.HasPrefix(set.Name, "test.") {
			arguments = append(arguments, fmt.Sprintf("-%s=%v", set.Name, set.Value))
		}
	})
	ctx, cancel := context.WithTimeout(t.Context(), realTimeout)
	defer cancel()
	command := exec.CommandContext(ctx, executable, arguments...)
	command.Cancel = func() error { return command.Process.Signal(syscall.SIGQUIT) } // It prints the goroutines.
	command.Env = append(os.Environ(), "GOMAXPROCS=1", "GOGC=off", "GOMEMLIMIT=off",
		directoryVariable+"="+directory, fmt.Sprint(seedVariable, "=", options.Seed))
	if options.DisabledProtection != "" {
		command.Env = append(command.Env, mutation.EnvironmentVariable+"="+string(options.DisabledProtection))
	}
	output, err := command.CombinedOutput()

	result := Result{Seed: options.Seed, Trace: strings.ReplaceAll(string(output), directory, "")}
	if _, rest, hasFailed := strings.Cut(result.Trace, failureMarker); hasFailed {
		result.Failure, _, _ = strings.Cut(rest, "\n")
	} else if !strings.HasSuffix(result.Trace, successLine+"\n") {
		result.Failure = fmt.Sprintf("the process ended before its checks: %v", err)
	}
	return result
}

// summarizeTrace returns all events, and the lines around the failure or panic.
func (r Result) summarizeTrace() string {
	lines := strings.Split(r.Trace, "\n")
	failureIndex := slices.IndexFunc(lines, func(line string) bool { return strings.Contains(line, failureMarker) })
	endIndex := failureIndex + 1
	if failureIndex < 0 {
		failureIndex = slices.IndexFunc(lines, func(line string) bool { return line != "" && !strings.HasPrefix(line, "time=") })
		endIndex = min(failureIndex+tailLineCount, len(lines))
	}
	var summary []string
	for index, line := range lines[:endIndex] {
		if index >= failureIndex-tailLineCount || strings.Contains(line, eventMarker) {
			summary = append(summary, line)
		}
	}
	return strings.Join(summary, "\n")
}
