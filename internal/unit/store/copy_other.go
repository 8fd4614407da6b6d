//go:build !amd64

package store

func copyNonTemporal(destination, source []byte) { copy(destination, source) }

func fenceNonTemporalStores() {}

func prefetchMemory(*byte) {}
