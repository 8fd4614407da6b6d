package unit_test

import (
	"flag"
	"fmt"
	"os"
	"os/exec"
	"runtime"
	"slices"
	"strconv"
	"strings"
	"testing"

	"github.com/fencefs/fencefs/internal/testcluster"
	"github.com/fencefs/fencefs/internal/unit/store"
)

// maxParallelTestCount is the default of -parallel. All daemons share this process, and would starve each other for longer than their timeouts.
const maxParallelTestCount = 12

// TestMain runs the tests with the engine that the environment selects. Without
// one it selects the ring, and a child process runs them at the same time with the log engine.
func TestMain(m *testing.M) {
	if err := flag.Set("test.parallel", strconv.Itoa(min(runtime.GOMAXPROCS(0), maxParallelTestCount))); err != nil {
		panic(err)
	}
	if os.Getenv(testcluster.StoreEngineVariable) != "" {
		os.Exit(m.Run())
	}
	if err := os.Setenv(testcluster.StoreEngineVariable, string(store.EngineRing)); err != nil {
		panic(err)
	}
	result := make(chan error)
	go func() { result <- repeatTests(store.EngineLog) }()
	exitCode := m.Run()
	if err := <-result; err != nil {
		fmt.Println(err)
		exitCode = 1
	}
	os.Exit(exitCode)
}

// repeatTests runs this test binary with engine.
func repeatTests(engine store.Engine) error {
	isLogFlag := func(argument string) bool { return strings.HasPrefix(argument, "-test.testlogfile") } // That file is the parent's.
	command := exec.Command(os.Args[0], slices.DeleteFunc(slices.Clone(os.Args[1:]), isLogFlag)...)
	command.Env = append(command.Environ(), testcluster.StoreEngineVariable+"="+string(engine))
	if output, err := command.CombinedOutput(); err != nil {
		return fmt.Errorf("the tests with engine %s: %w\n%s", engine, err, output)
	}
	return nil
}

func isRingSelected() bool {
	return os.Getenv(testcluster.StoreEngineVariable) == string(store.EngineRing)
}
