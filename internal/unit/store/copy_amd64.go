package store

import "unsafe"

//go:noescape
func copyLinesNonTemporal(destination, source *byte, length int)

// copyNonTemporal is copy with stores that bypass the processor's cache. They
// do not read destination first, and do not evict data that will be used again.
func copyNonTemporal(destination, source []byte) int {
	const cacheLineSize = 64
	length := min(len(destination), len(source))
	if length == 0 || (uintptr(unsafe.Pointer(&destination[0]))|uintptr(length))%cacheLineSize != 0 {
		return copy(destination, source)
	}
	copyLinesNonTemporal(&destination[0], &source[0], length)
	return length
}
