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

// TestMain runs the tests with the default engine. Unless the environment selects an engine, child
// processes run them at the same time with the ring, and with the ring and record replication.
func TestMain(m *testing.M) {
	if os.Getenv(testcluster.StoreEngineVariable) != "" {
		os.Exit(m.Run())
	}
	ringVariable := testcluster.StoreEngineVariable + "=" + string(store.EngineRing)
	environments := [][]string{{ringVariable}, {ringVariable, testcluster.MirrorRecordsVariable + "=1"}}
	results := make(chan error, len(environments))
	for _, variables := range environments {
		go func() { results <- repeatTests(variables) }()
	}
	exitCode := m.Run()
	for range environments {
		if err := <-results; err != nil {
			fmt.Println(err)
			exitCode = 1
		}
	}
	os.Exit(exitCode)
}

// repeatTests runs this test binary with variables added to its environment.
func repeatTests(variables []string) error {
	isLogFlag := func(argument string) bool { return strings.HasPrefix(argument, "-test.testlogfile") } // That file is the parent's.
	command := exec.Command(os.Args[0], slices.DeleteFunc(slices.Clone(os.Args[1:]), isLogFlag)...)
	command.Env = append(command.Environ(), variables...)
	if output, err := command.CombinedOutput(); err != nil {
		return fmt.Errorf("the tests with %q: %w\n%s", variables, err, output)
	}
	return nil
}

func areRecordsSelected() bool {
	return isRingSelected() && os.Getenv(testcluster.MirrorRecordsVariable) != ""
}

func isRingSelected() bool {
	return os.Getenv(testcluster.StoreEngineVariable) == string(store.EngineRing)
}
