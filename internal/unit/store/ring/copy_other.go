//go:build !amd64

package ring

func copyNonTemporal(destination, source []byte) { copy(destination, source) }

func fenceNonTemporalStores() {}
