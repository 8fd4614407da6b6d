package testcluster

import (
	"os"

	"github.com/fencefs/fencefs/internal/config"
)

// StoreEngineVariable names the environment variable that selects the engine of every unit for which a test selects none.
const StoreEngineVariable = "FENCEFS_TEST_STORE_ENGINE"

// ApplyEnvironment applies StoreEngineVariable to unit.
func ApplyEnvironment(unit *config.Unit) {
	unit.StoreEngine = os.Getenv(StoreEngineVariable)
}

// selectStoreEngine returns a function that calls ApplyEnvironment and then configure, which may be nil.
func selectStoreEngine(configure func(*config.Unit)) func(*config.Unit) {
	return func(unit *config.Unit) {
		ApplyEnvironment(unit)
		if configure != nil {
			configure(unit)
		}
	}
}
