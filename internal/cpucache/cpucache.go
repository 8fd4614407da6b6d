// Package cpucache starts loading memory into the processor's cache. It neither waits nor faults.
//
// After a wake-up, a request reaches an image's objects through a chain of pointers, and waits for
// one cache miss after another. Prefetching overlaps those misses: see journal/decisions/host-speed.md.
package cpucache

import "unsafe"

const cacheLineSize = 64

// PrefetchObject loads all of *object.
func PrefetchObject[T any](object *T) {
	prefetchRange(uintptr(unsafe.Pointer(object)), unsafe.Sizeof(*object))
}

// PrefetchSlice loads the elements of values.
func PrefetchSlice[T any](values []T) {
	if len(values) > 0 {
		prefetchRange(uintptr(unsafe.Pointer(&values[0])), uintptr(len(values))*unsafe.Sizeof(values[0]))
	}
}

// Set is addresses of cache lines. It does not keep their memory alive, and an outdated address is harmless.
type Set []uintptr

// ListLines returns the cache lines of *object.
func ListLines[T any](object *T) (set Set) {
	start := uintptr(unsafe.Pointer(object))
	for line := start &^ (cacheLineSize - 1); line < start+unsafe.Sizeof(*object); line += cacheLineSize {
		set = append(set, line)
	}
	return set
}

// Prefetch loads every line of set.
func (set Set) Prefetch() {
	if len(set) > 0 {
		prefetchLines(&set[0], len(set))
	}
}
