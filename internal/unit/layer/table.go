package layer

import (
	"fmt"
	"slices"

	"github.com/fencefs/fencefs/internal/base"
)

// tree is an immutable copy of the layer table's structure. A region's user loads it under the region's lock.
type tree struct {
	nodes      []node // Indexed by handle. Node 0 is the parent of the roots.
	layerCount uint64
}

// node is a layer. Its descendants have an order in (order, endOrder), so an ancestry test does not depend on the depth.
type node struct {
	state           base.LayerState
	parent          base.LayerHandle
	order, endOrder int32
	children        []base.LayerHandle
}

func (t *tree) getState(handle base.LayerHandle) base.LayerState {
	if int(handle) >= len(t.nodes) {
		return base.LayerAbsent
	}
	return t.nodes[handle].state
}

// checkHandle fails unless I/O may use handle.
func (t *tree) checkHandle(handle base.LayerHandle) error {
	if state := t.getState(handle); state != base.LayerLive && state != base.LayerHidden {
		return fmt.Errorf("%w: handle %d has state %d", ErrUnknownLayer, handle, state)
	}
	return nil
}

// contains reports whether other is n or its descendant.
func (n *node) contains(other *node) bool { return n.order <= other.order && other.order < n.endOrder }

func (t *tree) assignOrders(handle base.LayerHandle, order int32) (endOrder int32) {
	n := &t.nodes[handle]
	n.order, n.endOrder = order, order+1
	for _, child := range n.children {
		n.endOrder = t.assignOrders(child, n.endOrder)
	}
	return n.endOrder
}

func (e *engine) publishTree() {
	rows := e.listRows(1, int(base.MaxLayerHandle))
	var maxHandle base.LayerHandle
	for _, row := range rows {
		maxHandle = max(maxHandle, row.Handle, row.Parent)
	}
	t := &tree{make([]node, maxHandle+1), uint64(len(rows))}
	for _, row := range rows {
		t.nodes[row.Handle].state, t.nodes[row.Handle].parent = row.State, row.Parent
		t.nodes[row.Parent].children = append(t.nodes[row.Parent].children, row.Handle)
	}
	t.assignOrders(base.PlainHandle, 0)
	e.tree.Store(t)
}

// locateRowLocked returns the block of a row, or nil, and the index of its word 0.
func (e *engine) locateRowLocked(handle base.LayerHandle) (*metadataBlock, int) {
	if int(handle/rowsPerBlock) >= len(e.tableBlocks) {
		return nil, 0
	}
	return e.tableBlocks[handle/rowsPerBlock], int(handle%rowsPerBlock) * wordsPerRow
}

func decodeRow(handle base.LayerHandle, content *words) base.LayerRow {
	row := content[handle%rowsPerBlock*wordsPerRow:]
	return base.LayerRow{
		Handle: handle, Parent: base.LayerHandle(row[rowParentAndState]>>8) & base.MaxLayerHandle, State: base.LayerState(row[rowParentAndState]),
		File: base.FileID(row[rowFile]), Generation: row[rowGeneration], PageCount: row[rowPageCount], BlockCount: row[rowBlockCount],
	}
}

func (e *engine) getRow(handle base.LayerHandle) base.LayerRow {
	e.mutex.Lock()
	defer e.mutex.Unlock()
	if block, _ := e.locateRowLocked(handle); block != nil {
		return decodeRow(handle, block.words)
	}
	return base.LayerRow{Handle: handle}
}

// listRows holds e.mutex for one block at a time.
func (e *engine) listRows(first base.LayerHandle, maxCount int) (rows []base.LayerRow) {
	e.mutex.Lock()
	blocks := e.tableBlocks
	e.mutex.Unlock()
	var content words
	for handle := first; int(handle/rowsPerBlock) < len(blocks) && len(rows) < maxCount; handle++ {
		if handle == first || handle%rowsPerBlock == 0 {
			e.mutex.Lock()
			content = *blocks[handle/rowsPerBlock].words
			e.mutex.Unlock()
		}
		if row := decodeRow(handle, &content); row.State != base.LayerAbsent {
			rows = append(rows, row)
		}
	}
	return rows
}

func (e *engine) GetLayers(first base.LayerHandle, maxCount int) (base.PoolUsage, []base.LayerRow, error) {
	if err := e.Recover(); err != nil {
		return base.PoolUsage{}, nil, err
	}
	return e.getUsage(), e.listRows(first, maxCount), nil
}

func (e *engine) SetLayers(rows []base.LayerRow) error {
	if err := e.Recover(); err != nil {
		return err
	}
	e.tableMutex.Lock()
	defer e.tableMutex.Unlock()
	err := e.setRows(rows)
	if e.publishTree(); err != nil {
		return err
	}
	if e.tree.Load().layerCount == 0 {
		e.releaseUnusedSpace()
		return nil
	}
	return e.maintainSpare() // Before the first redirection can take that space.
}

// releaseUnusedSpace follows the erasure of the last row. After a restart, no command would recover the layers and release it.
func (e *engine) releaseUnusedSpace() {
	if e.getPhase() != phaseServing {
		return
	}
	if err := e.runMaintenance(e.isCheckpointDueLocked); err != nil {
		e.logger.Warn("cannot release the space of the last layer; retrying", "error", err)
	}
}

func (e *engine) setRows(rows []base.LayerRow) error {
	for _, row := range rows {
		if err := e.retryWithSpare(func() error { return e.setRow(row) }); err != nil {
			return fmt.Errorf("set layer %d: %w", row.Handle, err)
		}
	}
	return nil
}

func (e *engine) setRow(row base.LayerRow) error {
	previous := e.getRow(row.Handle)
	if err := e.checkRow(row, previous); err != nil || row.State == base.LayerAbsent && previous.State == base.LayerAbsent {
		return err
	}
	if row.State == base.LayerAbsent {
		return e.eraseRow(previous)
	}
	if err := e.extendTable(row.Handle); err != nil {
		return err
	}
	if err := e.writeRow(row); err != nil {
		return err
	}
	if row.State == base.LayerDeleted && previous.State != base.LayerDeleted && previous.State != base.LayerAbsent {
		e.publishTree()
		e.cache.waitForHolders() // No write through the handle follows.
	}
	return nil
}

func (e *engine) checkRow(row, previous base.LayerRow) error {
	parent, exists := e.getRow(row.Parent), previous.State != base.LayerAbsent
	var cause string
	switch {
	case row.Handle == base.PlainHandle || row.Handle > base.MaxLayerHandle || row.State > base.LayerDeleted:
		cause = "has an invalid handle or state"
	case exists && (row.File != previous.File || row.Generation != previous.Generation):
		cause = "is another layer"
	case row.State == base.LayerAbsent:
		if previous.PageCount > 0 {
			cause = "would erase pages"
		}
	case previous.State == base.LayerDeleted && row.State != base.LayerDeleted:
		cause = "would undo a deletion"
	case exists && row.Parent == previous.Parent:
	case row.Parent != base.PlainHandle && parent.State == base.LayerAbsent:
		cause = "has an absent parent"
	case parent.State == base.LayerDeleted && parent.PageCount > 0 && !exists:
		cause = "has a parent that is being removed"
	case slices.ContainsFunc(e.listAncestry(row.Parent), func(ancestor base.LayerRow) bool { return ancestor.Handle == row.Handle }):
		cause = "is its own ancestor"
	case exists && !slices.Equal(e.listAncestryWithPages(row.Parent), e.listAncestryWithPages(previous.Parent)):
		cause = "would change the ancestors that have pages"
	}
	if cause != "" {
		return fmt.Errorf("%w: row %+v %s; the table has %+v", ErrConflict, row, cause, previous)
	}
	return nil
}

// listAncestry returns the rows from handle up to its root.
func (e *engine) listAncestry(handle base.LayerHandle) (rows []base.LayerRow) {
	for ; handle != base.PlainHandle; handle = rows[len(rows)-1].Parent {
		rows = append(rows, e.getRow(handle))
	}
	return rows
}

func (e *engine) listAncestryWithPages(handle base.LayerHandle) (handles []base.LayerHandle) {
	for _, row := range e.listAncestry(handle) {
		if row.PageCount > 0 {
			handles = append(handles, row.Handle)
		}
	}
	return handles
}

// eraseRow deletes the layer first, since a write in progress could still give it a page.
func (e *engine) eraseRow(row base.LayerRow) error {
	if row.State != base.LayerDeleted {
		deleted, absent := row, row
		deleted.State, absent.State = base.LayerDeleted, base.LayerAbsent
		if err := e.setRow(deleted); err != nil {
			return err
		}
		return e.setRow(absent)
	}
	for _, child := range e.listRows(1, int(base.MaxLayerHandle)) {
		if child.Parent == row.Handle {
			child.Parent = row.Parent
			if err := e.writeRow(child); err != nil {
				return err
			}
		}
	}
	return e.writeRow(base.LayerRow{Handle: row.Handle})
}

// writeRow commits the words of row that differ, except for its counts.
func (e *engine) writeRow(row base.LayerRow) error {
	var t transaction
	e.mutex.Lock()
	block, index := e.locateRowLocked(row.Handle)
	for step, value := range []uint64{uint64(row.Parent)<<8 | uint64(row.State), uint64(row.File), row.Generation} {
		if word := index + rowParentAndState + step; block.words[word] != value {
			t.setWord(block, word, value)
		}
	}
	e.mutex.Unlock()
	return e.commit(&t)
}

// extendTable makes the table have the block of handle. It needs tableMutex.
func (e *engine) extendTable(handle base.LayerHandle) error {
	const growth = 16 // Blocks.
	if err := e.format(); err != nil {
		return err
	}
	count, requiredCount := uint64(len(e.tableBlocks)), (uint64(handle/rowsPerBlock)/growth+1)*growth
	if count >= requiredCount {
		return nil
	}
	added := blockRun{e.table.first + blockNumber(count), requiredCount - count}
	blocks, err := e.extendArea(added, tableMagic, func(s *superblock) { s.tableBlockCount = requiredCount })
	if err != nil {
		return err
	}
	e.mutex.Lock()
	defer e.mutex.Unlock()
	e.tableBlocks = append(e.tableBlocks, blocks...)
	return nil
}
