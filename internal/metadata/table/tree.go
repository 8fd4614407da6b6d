package table

import (
	"cmp"
	"unsafe"

	"github.com/tidwall/btree"

	"github.com/fencefs/fencefs/internal/metadata/codec"
)

// The compiler instantiates every generic type that a package can reach, in each
// package. Map and Grouped therefore name no B-tree type, and only their Tables do.
// Otherwise each importer of metadata.State compiles about 40 MB of B-trees again.

type mapTree[K, V any] interface {
	Len() int
	Get(key K) (V, bool)
	Set(key K, value V) (V, bool)
	Delete(key K) (V, bool)
	Ascend(first K, yield func(K, V) bool)
	Scan(yield func(K, V) bool)
	Keys() []K
	Values() []V
}

type rowTree[R any] interface {
	Len() int
	Get(key R) (R, bool)
	Set(row R) (R, bool)
	Delete(key R) (R, bool)
	Ascend(first R, yield func(R) bool)
	Scan(yield func(R) bool)
	findFloor(key R) (R, bool)
	findCeiling(key R) (R, bool)
}

// keepOnStack hides yield from escape analysis, which assumes that an interface's method
// retains it. A B-tree does not. Otherwise each loop would allocate its body and its variables.
// No call may move the stack between its two lines, so it is not instrumented.
//
//go:nocheckptr
//go:norace
func keepOnStack[F any](yield F) F {
	address := uintptr(unsafe.Pointer(&yield))
	return **(**F)(unsafe.Pointer(&address))
}

type rowBTree[R any] struct{ *btree.BTreeG[R] }

func (t rowBTree[R]) findFloor(key R) (floor R, found bool) {
	t.Descend(key, func(row R) bool {
		floor, found = row, true
		return false
	})
	return floor, found
}

func (t rowBTree[R]) findCeiling(key R) (ceiling R, found bool) {
	t.Ascend(key, func(row R) bool {
		ceiling, found = row, true
		return false
	})
	return ceiling, found
}

type mapTable[K cmp.Ordered, V any] struct{ *Map[K, V] }

// OfMap returns the Table of m.
func OfMap[K cmp.Ordered, V any](m *Map[K, V]) Table { return mapTable[K, V]{m} }

func (m mapTable[K, V]) getTree() *btree.Map[K, V] { return m.tree.(*btree.Map[K, V]) }

type mapRow[K, V any] struct {
	Key   K
	Value V
}

// Init implements Table.
func (m mapTable[K, V]) Init(log *UndoLog) { m.tree, m.log = btree.NewMap[K, V](0), log }

// CopyFrom implements Table.
func (m mapTable[K, V]) CopyFrom(source Table) { m.tree = source.(mapTable[K, V]).getTree().Copy() }

// Save implements Table.
func (m mapTable[K, V]) Save(writer *codec.Writer) error {
	return saveRows(writer, m.Len(), func(yield func(mapRow[K, V]) bool) {
		m.tree.Scan(func(key K, value V) bool { return yield(mapRow[K, V]{key, value}) })
	})
}

// Load implements Table.
func (m mapTable[K, V]) Load(reader *codec.Reader) error {
	return loadRows(reader, func(row mapRow[K, V]) { m.getTree().Load(row.Key, row.Value) })
}

// ReplayRows implements Table.
func (m mapTable[K, V]) ReplayRows() {
	if m.observer != nil {
		for key, value := range m.All() {
			m.notify(key, value, +1)
		}
	}
}

type groupedTable[G cmp.Ordered, K Key, V any] struct{ *Grouped[G, K, V] }

// OfGrouped returns the Table of t.
func OfGrouped[G cmp.Ordered, K Key, V any](t *Grouped[G, K, V]) Table {
	return groupedTable[G, K, V]{t}
}

func (t groupedTable[G, K, V]) getTree() *btree.BTreeG[Row[G, K, V]] {
	return t.tree.(rowBTree[Row[G, K, V]]).BTreeG
}

// Init implements Table.
func (t groupedTable[G, K, V]) Init(log *UndoLog) {
	isLess := func(a, b Row[G, K, V]) bool { return a.Group < b.Group || a.Group == b.Group && a.Key < b.Key }
	t.tree, t.log = rowBTree[Row[G, K, V]]{btree.NewBTreeGOptions(isLess, btree.Options{NoLocks: true})}, log
}

// CopyFrom implements Table.
func (t groupedTable[G, K, V]) CopyFrom(source Table) {
	t.tree = rowBTree[Row[G, K, V]]{source.(groupedTable[G, K, V]).getTree().Copy()}
}

// Save implements Table.
func (t groupedTable[G, K, V]) Save(writer *codec.Writer) error {
	return saveRows(writer, t.Len(), t.tree.Scan)
}

// Load implements Table. Appending sorted rows leaves every node half full, so
// it appends every other row and then inserts the rest, which halves the memory.
func (t groupedTable[G, K, V]) Load(reader *codec.Reader) error {
	const batchSize = 4096
	skipped, isSkipped := make([]Row[G, K, V], 0, batchSize), true
	insertSkipped := func() {
		var hint btree.PathHint
		for _, row := range skipped {
			t.getTree().SetHint(row, &hint)
		}
		skipped = skipped[:0]
	}
	defer insertSkipped()
	return loadRows(reader, func(row Row[G, K, V]) {
		isSkipped = !isSkipped
		if !isSkipped {
			t.getTree().Load(row)
			return
		}
		skipped = append(skipped, row)
		if len(skipped) == batchSize {
			insertSkipped()
		}
	})
}

// ReplayRows implements Table.
func (t groupedTable[G, K, V]) ReplayRows() {
	if t.observer != nil {
		for row := range t.All() {
			t.notify(row, +1)
		}
	}
}
