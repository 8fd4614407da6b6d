package unit_test

import (
	"fmt"
	"os"
	"testing"

	"github.com/fencefs/fencefs/internal/testcluster"
	"github.com/fencefs/fencefs/internal/unit/store"
)

// TestMain runs the tests with the default engine, then with the ring, and then with record replication too, unless the environment selects an engine.
func TestMain(m *testing.M) {
	exitCode := m.Run()
	if os.Getenv(testcluster.StoreEngineVariable) != "" {
		os.Exit(exitCode)
	}
	for _, variable := range [][2]string{{testcluster.StoreEngineVariable, string(store.EngineRing)}, {testcluster.MirrorRecordsVariable, "1"}} {
		if exitCode != 0 {
			break
		}
		if err := os.Setenv(variable[0], variable[1]); err != nil {
			panic(err)
		}
		fmt.Printf("repeating the tests with %s=%s\n", variable[0], variable[1])
		exitCode = m.Run()
	}
	os.Exit(exitCode)
}

func areRecordsSelected() bool {
	return isRingSelected() && os.Getenv(testcluster.MirrorRecordsVariable) != ""
}

func isRingSelected() bool {
	return os.Getenv(testcluster.StoreEngineVariable) == string(store.EngineRing)
}
