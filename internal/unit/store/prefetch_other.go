//go:build !amd64

package store

import "unsafe"

func prefetchMemory(unsafe.Pointer, int) {}
