package control

import (
	"slices"
	"sync/atomic"

	"github.com/fencefs/fencefs/internal/base"
)

// CounterGap is the flush counters above After, up to and including Last.
type CounterGap struct {
	After base.FlushCounter `json:"after"`
	Last  base.FlushCounter `json:"last"`
}

// CounterGaps lists flush counters that a copy of the data never issued.
type CounterGaps []CounterGap

// Contains reports whether counter is in one of the gaps.
func (g CounterGaps) Contains(counter base.FlushCounter) bool {
	return slices.ContainsFunc(g, func(gap CounterGap) bool { return gap.After < counter && counter <= gap.Last })
}

// WitnessCounter is a rising counter that can live in a mapped file. It is
// stored twice, so that one flipped bit cannot pass for a value that it had.
type WitnessCounter struct {
	first, second atomic.Uint64
}

// Raise sets the counter to minimum, unless it is already higher.
func (c *WitnessCounter) Raise(minimum uint64) {
	base.RaiseCounter(&c.first, minimum)
	base.RaiseCounter(&c.second, minimum)
}

// Store sets the counter to value.
func (c *WitnessCounter) Store(value uint64) {
	c.first.Store(value)
	c.second.Store(value)
}

// Load returns the counter. It is at least the argument of every Raise that has returned.
func (c *WitnessCounter) Load() uint64 { return c.second.Load() }

// LoadBounds returns the lower and the higher copy of a counter that another process has left.
func (c *WitnessCounter) LoadBounds() (low, high base.FlushCounter) {
	first, second := base.FlushCounter(c.first.Load()), base.FlushCounter(c.second.Load())
	return min(first, second), max(first, second)
}
