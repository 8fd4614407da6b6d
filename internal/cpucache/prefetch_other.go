//go:build !amd64

package cpucache

func prefetchRange(uintptr, uintptr) {}

func prefetchLines(*uintptr, int) {}
