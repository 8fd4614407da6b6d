package testcluster

import (
	"os"

	"github.com/fencefs/fencefs/internal/config"
)

// StoreEngineVariable names the environment variable that selects the engine of every unit for which a test selects none.
const StoreEngineVariable = "FENCEFS_TEST_STORE_ENGINE"

// selectStoreEngine returns a function that applies StoreEngineVariable and then configure, which may be nil.
func selectStoreEngine(configure func(*config.Unit)) func(*config.Unit) {
	return func(unit *config.Unit) {
		unit.StoreEngine = os.Getenv(StoreEngineVariable)
		if configure != nil {
			configure(unit)
		}
	}
}
