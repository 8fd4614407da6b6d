package table

import (
	"cmp"
	"iter"
)

// Key is a key type whose zero value is its minimum.
type Key interface{ ~uint32 | ~uint64 | ~string }

// Grouped is a table ordered by group, and by key inside a group: for example
// extents by file and offset. All groups share one B-tree, so an empty group
// costs nothing and pointer-free rows are not scanned by the garbage collector.
type Grouped[G cmp.Ordered, K Key, V any] struct {
	tree     rowTree[Row[G, K, V]]
	log      *UndoLog
	observer func(group G, key K, value V, sign int64)
}

// Row is one row of a Grouped table.
type Row[G cmp.Ordered, K Key, V any] struct {
	Value V // First, because a trailing empty struct would be padded.
	Group G
	Key   K
}

// Len returns the number of rows in all groups.
func (t *Grouped[G, K, V]) Len() int { return t.tree.Len() }

// Get returns the value of key in group.
func (t *Grouped[G, K, V]) Get(group G, key K) (V, bool) {
	row, found := t.tree.Get(Row[G, K, V]{Group: group, Key: key})
	return row.Value, found
}

// Set inserts or replaces the value of key in group.
func (t *Grouped[G, K, V]) Set(group G, key K, value V) {
	previous, replaced := t.setRow(Row[G, K, V]{value, group, key})
	if replaced {
		t.log.record(func() { t.setRow(previous) })
	} else {
		t.log.record(func() { t.deleteRow(group, key) })
	}
}

// Delete removes key from group if it is present.
func (t *Grouped[G, K, V]) Delete(group G, key K) {
	previous, deleted := t.deleteRow(group, key)
	if deleted {
		t.log.record(func() { t.setRow(previous) })
	}
}

func (t *Grouped[G, K, V]) setRow(row Row[G, K, V]) (previous Row[G, K, V], replaced bool) {
	previous, replaced = t.tree.Set(row)
	if replaced {
		t.notify(previous, -1)
	}
	t.notify(row, +1)
	return previous, replaced
}

func (t *Grouped[G, K, V]) deleteRow(group G, key K) (previous Row[G, K, V], deleted bool) {
	previous, deleted = t.tree.Delete(Row[G, K, V]{Group: group, Key: key})
	if deleted {
		t.notify(previous, -1)
	}
	return previous, deleted
}

// Observe calls observer with sign +1 for each row that enters the table, and -1 for each that leaves it.
func (t *Grouped[G, K, V]) Observe(observer func(group G, key K, value V, sign int64)) {
	t.observer = observer
}

func (t *Grouped[G, K, V]) notify(row Row[G, K, V], sign int64) {
	if t.observer != nil {
		t.observer(row.Group, row.Key, row.Value, sign)
	}
}

// Floor returns the row of group with the greatest key that is at most key.
func (t *Grouped[G, K, V]) Floor(group G, key K) (Row[G, K, V], bool) {
	floor, found := t.tree.findFloor(Row[G, K, V]{Group: group, Key: key})
	return floor, found && floor.Group == group
}

// Ceiling returns the row of group with the least key that is at least key.
func (t *Grouped[G, K, V]) Ceiling(group G, key K) (Row[G, K, V], bool) {
	ceiling, found := t.tree.findCeiling(Row[G, K, V]{Group: group, Key: key})
	if !found || ceiling.Group != group {
		return Row[G, K, V]{}, false
	}
	return ceiling, true
}

// FindNext is Ceiling that continues with the later groups.
func (t *Grouped[G, K, V]) FindNext(group G, key K) (Row[G, K, V], bool) {
	return t.tree.findCeiling(Row[G, K, V]{Group: group, Key: key})
}

// HasGroup reports whether group has a row.
func (t *Grouped[G, K, V]) HasGroup(group G) bool {
	var minimum K
	_, found := t.Ceiling(group, minimum)
	return found
}

// ScanFrom iterates over the rows of group whose key is at least first.
func (t *Grouped[G, K, V]) ScanFrom(group G, first K) iter.Seq2[K, V] {
	return func(yield func(K, V) bool) {
		t.tree.Ascend(Row[G, K, V]{Group: group, Key: first}, keepOnStack(func(row Row[G, K, V]) bool {
			return row.Group == group && yield(row.Key, row.Value)
		}))
	}
}

// Scan iterates over the rows of group.
func (t *Grouped[G, K, V]) Scan(group G) iter.Seq2[K, V] {
	var minimum K
	return t.ScanFrom(group, minimum)
}

// Keys returns a copy of the keys of group, in order.
func (t *Grouped[G, K, V]) Keys(group G) (keys []K) {
	for key := range t.Scan(group) {
		keys = append(keys, key)
	}
	return keys
}

// Values returns a copy of the values of group, in key order.
func (t *Grouped[G, K, V]) Values(group G) (values []V) {
	for _, value := range t.Scan(group) {
		values = append(values, value)
	}
	return values
}

// DeleteGroup removes every row of group.
func (t *Grouped[G, K, V]) DeleteGroup(group G) {
	for _, key := range t.Keys(group) {
		t.Delete(group, key)
	}
}

// All iterates over the rows of all groups.
func (t *Grouped[G, K, V]) All() iter.Seq[Row[G, K, V]] { return t.tree.Scan }
