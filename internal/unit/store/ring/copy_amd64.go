package ring

// copyNonTemporal copies source, which is whole blocks, to an aligned destination with stores that
// bypass the processor's cache. They do not read destination first, and evict nothing.
//
//go:noescape
func copyNonTemporal(destination, source []byte)

// fenceNonTemporalStores orders earlier non-temporal stores before all later stores.
func fenceNonTemporalStores()

// prefetchMemory starts loading one cache line. It neither waits nor faults.
//
//go:noescape
func prefetchMemory(address *byte)
