//go:build !amd64

package store

func copyNonTemporal(destination, source []byte) int { return copy(destination, source) }
