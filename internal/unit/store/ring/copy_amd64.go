package ring

import "golang.org/x/sys/cpu"

// copyNonTemporal copies source, which is whole blocks, to an aligned destination with stores that
// bypass the processor's cache. They do not read destination first, and evict nothing.
func copyNonTemporal(destination, source []byte) {
	if cpu.X86.HasAVX512F {
		copyNonTemporalAVX512(destination, source)
	} else {
		copyNonTemporalSSE2(destination, source)
	}
}

//go:noescape
func copyNonTemporalAVX512(destination, source []byte)

//go:noescape
func copyNonTemporalSSE2(destination, source []byte)

// fenceNonTemporalStores orders earlier non-temporal stores before all later stores.
func fenceNonTemporalStores()
