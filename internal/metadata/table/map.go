package table

import (
	"cmp"
	"iter"

	"github.com/tidwall/btree"

	"github.com/fencefs/fencefs/internal/metadata/codec"
)

// Map is a table with a single ordered key.
type Map[K cmp.Ordered, V any] struct {
	tree *btree.Map[K, V]
	log  *UndoLog
}

type mapRow[K, V any] struct {
	Key   K
	Value V
}

// Init implements Table.
func (m *Map[K, V]) Init(log *UndoLog) { m.tree, m.log = btree.NewMap[K, V](0), log }

// CopyFrom implements Table.
func (m *Map[K, V]) CopyFrom(source Table) { m.tree = source.(*Map[K, V]).tree.Copy() }

// Save implements Table.
func (m *Map[K, V]) Save(writer *codec.Writer) error {
	return saveRows(writer, m.Len(), func(yield func(mapRow[K, V]) bool) {
		m.tree.Scan(func(key K, value V) bool { return yield(mapRow[K, V]{key, value}) })
	})
}

// Load implements Table.
func (m *Map[K, V]) Load(reader *codec.Reader) error {
	return loadRows(reader, func(row mapRow[K, V]) { m.tree.Load(row.Key, row.Value) })
}

// Len returns the number of rows.
func (m *Map[K, V]) Len() int { return m.tree.Len() }

// Get returns the value of key.
func (m *Map[K, V]) Get(key K) (V, bool) { return m.tree.Get(key) }

// Set inserts or replaces the value of key.
func (m *Map[K, V]) Set(key K, value V) {
	if previous, replaced := m.tree.Set(key, value); replaced {
		m.log.record(func() { m.tree.Set(key, previous) })
	} else {
		m.log.record(func() { m.tree.Delete(key) })
	}
}

// Delete removes key if it is present.
func (m *Map[K, V]) Delete(key K) {
	if previous, deleted := m.tree.Delete(key); deleted {
		m.log.record(func() { m.tree.Set(key, previous) })
	}
}

// All iterates over every row in key order.
func (m *Map[K, V]) All() iter.Seq2[K, V] { return m.tree.Scan }

// Keys returns a copy of the keys, in order.
func (m *Map[K, V]) Keys() []K { return m.tree.Keys() }

// Values returns a copy of the values, in key order.
func (m *Map[K, V]) Values() []V { return m.tree.Values() }
