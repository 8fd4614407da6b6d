package table

import (
	"cmp"
	"iter"
)

// Map is a table with a single ordered key.
type Map[K cmp.Ordered, V any] struct {
	tree     mapTree[K, V]
	log      *UndoLog
	observer func(key K, value V, sign int64)
}

// Len returns the number of rows.
func (m *Map[K, V]) Len() int { return m.tree.Len() }

// Get returns the value of key.
func (m *Map[K, V]) Get(key K) (V, bool) { return m.tree.Get(key) }

// Set inserts or replaces the value of key.
func (m *Map[K, V]) Set(key K, value V) {
	previous, replaced := m.setRow(key, value)
	if replaced {
		m.log.record(func() { m.setRow(key, previous) })
	} else {
		m.log.record(func() { m.deleteRow(key) })
	}
}

// Delete removes key if it is present.
func (m *Map[K, V]) Delete(key K) {
	previous, deleted := m.deleteRow(key)
	if deleted {
		m.log.record(func() { m.setRow(key, previous) })
	}
}

func (m *Map[K, V]) setRow(key K, value V) (previous V, replaced bool) {
	previous, replaced = m.tree.Set(key, value)
	if replaced {
		m.notify(key, previous, -1)
	}
	m.notify(key, value, +1)
	return previous, replaced
}

func (m *Map[K, V]) deleteRow(key K) (previous V, deleted bool) {
	previous, deleted = m.tree.Delete(key)
	if deleted {
		m.notify(key, previous, -1)
	}
	return previous, deleted
}

// Observe is like Grouped.Observe.
func (m *Map[K, V]) Observe(observer func(key K, value V, sign int64)) { m.observer = observer }

func (m *Map[K, V]) notify(key K, value V, sign int64) {
	if m.observer != nil {
		m.observer(key, value, sign)
	}
}

// ScanFrom iterates over the rows whose key is at least first.
func (m *Map[K, V]) ScanFrom(first K) iter.Seq2[K, V] {
	return func(yield func(K, V) bool) { m.tree.Ascend(first, keepOnStack(yield)) }
}

// All iterates over every row in key order.
func (m *Map[K, V]) All() iter.Seq2[K, V] {
	return func(yield func(K, V) bool) { m.tree.Scan(keepOnStack(yield)) }
}

// Keys returns a copy of the keys, in order.
func (m *Map[K, V]) Keys() []K { return m.tree.Keys() }

// Values returns a copy of the values, in key order.
func (m *Map[K, V]) Values() []V { return m.tree.Values() }
