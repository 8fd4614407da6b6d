package unit_test

import (
	"fmt"
	"os"
	"testing"

	"github.com/fencefs/fencefs/internal/testcluster"
	"github.com/fencefs/fencefs/internal/unit/store"
)

// TestMain runs the tests with the default engine and then with the ring, unless the environment selects one.
func TestMain(m *testing.M) {
	if exitCode := m.Run(); exitCode != 0 || os.Getenv(testcluster.StoreEngineVariable) != "" {
		os.Exit(exitCode)
	}
	if err := os.Setenv(testcluster.StoreEngineVariable, string(store.EngineRing)); err != nil {
		panic(err)
	}
	fmt.Printf("repeating the tests with %s=%s\n", testcluster.StoreEngineVariable, store.EngineRing)
	os.Exit(m.Run())
}

func isRingSelected() bool {
	return os.Getenv(testcluster.StoreEngineVariable) == string(store.EngineRing)
}
