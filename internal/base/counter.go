package base

import "sync/atomic"

// RaiseCounter atomically sets counter to minimum, unless it is already higher.
func RaiseCounter(counter *atomic.Uint64, minimum uint64) {
	for value := counter.Load(); value < minimum && !counter.CompareAndSwap(value, minimum); {
		value = counter.Load()
	}
}
