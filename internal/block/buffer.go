package block

import (
	"math/bits"
	"sync"
)

// bufferPools holds payload buffers, indexed by the base-2 logarithm of their capacity.
var bufferPools [32]sync.Pool

func getSizeClass(length int) int { return bits.Len(uint(length - 1)) }

// GetBufferCapacity returns the memory that AcquireBuffer uses for a positive length.
func GetBufferCapacity(length int) int { return 1 << getSizeClass(length) }

// AcquireBuffer returns a pooled buffer of a positive length, with arbitrary contents.
func AcquireBuffer(length int) *[]byte {
	buffer, _ := bufferPools[getSizeClass(length)].Get().(*[]byte)
	if buffer == nil {
		buffer = new(make([]byte, GetBufferCapacity(length)))
	}
	*buffer = (*buffer)[:length]
	return buffer
}

// ReleaseBuffer returns a result of AcquireBuffer to the pool.
func ReleaseBuffer(buffer *[]byte) { bufferPools[getSizeClass(cap(*buffer))].Put(buffer) }

// GatherBuffers copies the concatenation of sources to target.
func GatherBuffers(target []byte, sources [][]byte) {
	for _, source := range sources {
		target = target[copy(target, source):]
	}
}

// ScatterBuffer copies source to the concatenation of targets.
func ScatterBuffer(targets [][]byte, source []byte) {
	for _, target := range targets {
		source = source[copy(target, source):]
	}
}
