package unit_test

import (
	"fmt"
	"os"
	"os/exec"
	"slices"
	"strings"
	"testing"

	"github.com/fencefs/fencefs/internal/testcluster"
	"github.com/fencefs/fencefs/internal/unit/store"
)

// TestMain runs the tests with the default engine. Unless the environment selects an engine, a child
// process runs them at the same time with the ring.
func TestMain(m *testing.M) {
	if os.Getenv(testcluster.StoreEngineVariable) != "" {
		os.Exit(m.Run())
	}
	result := make(chan error)
	go func() { result <- repeatTests(store.EngineRing) }()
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
