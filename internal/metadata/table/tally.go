package table

import (
	"cmp"
	"iter"

	"github.com/tidwall/btree"
)

// Tally holds sums that are derived from the rows of tables, through their
// observers. It is neither saved nor logged: a rollback reaches it through them too.
// The zero value is empty.
type Tally[K cmp.Ordered] struct {
	sums  btree.Map[K, int64]
	total int64
}

// Add adds delta to the sum of key.
func (t *Tally[K]) Add(key K, delta int64) {
	if delta == 0 {
		return
	}
	t.total += delta
	if sum := t.Get(key) + delta; sum != 0 {
		t.sums.Set(key, sum)
	} else {
		t.sums.Delete(key)
	}
}

// Get returns the sum of key.
func (t *Tally[K]) Get(key K) int64 {
	sum, _ := t.sums.Get(key)
	return sum
}

// Total returns the sum over all keys.
func (t *Tally[K]) Total() int64 { return t.total }

// All iterates over the sums that are not 0, in key order.
func (t *Tally[K]) All() iter.Seq2[K, int64] { return t.sums.Scan }

// ScanFrom is All from first on.
func (t *Tally[K]) ScanFrom(first K) iter.Seq2[K, int64] {
	return func(yield func(K, int64) bool) { t.sums.Ascend(first, yield) }
}

// CopyFrom replaces the sums with those of source, in constant time, under the conditions of Table.CopyFrom.
func (t *Tally[K]) CopyFrom(source *Tally[K]) { t.sums, t.total = *source.sums.Copy(), source.total }
