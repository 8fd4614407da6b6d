package store

import "unsafe"

// prefetchMemory starts loading length bytes into the cache. It neither waits nor faults.
//
//go:noescape
func prefetchMemory(address unsafe.Pointer, length int)
