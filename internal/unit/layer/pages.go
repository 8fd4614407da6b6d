package layer

import (
	"cmp"
	"slices"

	"github.com/fencefs/fencefs/internal/base"
)

// transactionSizeTarget bounds the entries that one transaction changes in all pages together, unless it changes one block.
const transactionSizeTarget = 1024

// homeMap stands for the page of a layer that has none, and no ancestor with one.
var homeMap = func() *metadataBlock {
	content := new(words)
	for index := range content {
		content[index] = uint64(entryHome)
	}
	return &metadataBlock{words: content}
}()

// getMap returns the entries of p, which may be nil.
func (p *page) getMap() *metadataBlock {
	if p == nil {
		return homeMap
	}
	return p.block
}

// findPage returns the page of a layer or else of its nearest ancestor, or nil. It is valid until a page is added or dropped.
func (r *region) findPage(t *tree, handle base.LayerHandle) (nearest *page) {
	target, nearestOrder := &t.nodes[handle], int32(0)
	for index := len(r.pages) - 1; index >= 0; index-- {
		p := &r.pages[index]
		if p.handle == handle {
			return p
		}
		if n := &t.nodes[p.handle]; n.order > nearestOrder && n.contains(target) {
			nearest, nearestOrder = p, n.order
		}
	}
	return nearest
}

// loadMap returns the entries through which a layer reads.
func (r lockedRegion) loadMap(handle base.LayerHandle) (*metadataBlock, error) {
	p := r.findPage(r.tree, handle)
	err := r.loadPage(p)
	return p.getMap(), err
}

// findOwnPage returns the index in r.pages of a layer's page, or -1.
func (r *region) findOwnPage(handle base.LayerHandle) int {
	return slices.IndexFunc(r.pages, func(p page) bool { return p.handle == handle })
}

// loadOwnPage returns a layer's page. If it has none, that is an unstored copy of the nearest ancestor's, without ownership (rule P1a).
func (r lockedRegion) loadOwnPage(handle base.LayerHandle) (*page, error) {
	nearest := r.findPage(r.tree, handle)
	if err := r.loadPage(nearest); err != nil || nearest != nil && nearest.handle == handle {
		return nearest, err
	}
	content := *nearest.getMap().words
	if r.engine.hasRule(ruleClearOwnership) {
		for index := range content {
			content[index] &^= uint64(entryIsOwned)
		}
	}
	var err error
	if len(r.pages) == len(r.directory)*slotsPerBlock {
		err = r.extendDirectory()
	}
	return &page{handle: handle, block: &metadataBlock{words: &content}}, err
}

func (p *page) isStored() bool { return p.number != 0 }

func (r lockedRegion) commit() error { return r.engine.commit(&r.stripe.transaction) }

// allocateBlock writes content to a new pool block, which it adds to the transaction.
// Metadata may use the whole pool, so that discards and COPY HOME work when data no longer fits.
func (r lockedRegion) allocateBlock(content *words) (*metadataBlock, error) {
	e, t := r.engine, &r.stripe.transaction
	run, err := e.takeBlocks(1, e.getUsableBlockCount())
	if err != nil {
		return nil, err
	}
	block, err := e.writeNewBlock(run.first, content)
	if err != nil {
		e.abandonBlocks(run)
		return nil, err
	}
	t.allocated = append(t.allocated, run)
	return block, nil
}

// extendDirectory adds a block to the directory. It is written before its first use, so that a checkpoint needs no space.
func (r lockedRegion) extendDirectory() (err error) {
	e, t := r.engine, &r.stripe.transaction
	var block *metadataBlock
	if len(r.directory) == 0 {
		if block, err = e.writeNewBlock(e.directory.first+blockNumber(r.index), &words{directoryMagic}); err != nil {
			return err
		}
		t.required = append(t.required, block.number)
	} else {
		if block, err = r.allocateBlock(&words{directoryMagic}); err != nil {
			return err
		}
		t.setWord(r.directory[len(r.directory)-1], directoryNextWord, uint64(block.number))
	}
	if err := r.commit(); err != nil {
		return err
	}
	r.directory = append(r.directory, block)
	e.cache.size.Add(blockSize)
	return nil
}

// setSlot adds a change of the directory to the transaction. The zero page clears the slot.
func (r lockedRegion) setSlot(slot int, p page) {
	word := uint64(p.handle)<<slotHandleShift | uint64(p.number)
	r.stripe.transaction.setWord(r.directory[slot/slotsPerBlock], directoryHeaderWords+slot%slotsPerBlock, word)
}

// storePage commits the transaction together with the addition of the unstored page p, or else abandons its blocks.
func (r lockedRegion) storePage(p *page) error {
	block, err := r.allocateBlock(p.block.words)
	if err != nil {
		r.engine.abandonBlocks(r.stripe.transaction.allocated...)
		return err
	}
	if len(r.pages) == 0 {
		r.engine.mutex.Lock()
		delete(r.engine.emptyDirectories, r.index)
		r.engine.mutex.Unlock()
	}
	added := page{p.handle, block.number, block}
	r.setSlot(len(r.pages), added)
	r.stripe.transaction.addToCount(p.handle, rowPageCount, 1)
	if err := r.commit(); err != nil {
		return err
	}
	r.pages, *p = append(r.pages, added), added
	r.engine.cache.size.Add(blockSize)
	return nil
}

// dropPage commits the transaction together with the removal of the loaded page in slot, whose place the last one takes.
func (r lockedRegion) dropPage(slot int) error {
	t, last := &r.stripe.transaction, len(r.pages)-1
	t.freeBlock(r.pages[slot].number)
	t.addToCount(r.pages[slot].handle, rowPageCount, -1)
	if slot < last {
		r.setSlot(slot, r.pages[last])
	}
	r.setSlot(last, page{})
	blockCount := max(1, (last+slotsPerBlock-1)/slotsPerBlock)
	if blockCount < len(r.directory) {
		t.setWord(r.directory[blockCount-1], directoryNextWord, 0)
	}
	for _, block := range r.directory[blockCount:] {
		t.freeBlock(block.number)
	}
	if err := r.commit(); err != nil {
		return err
	}
	r.engine.cache.size.Add(-blockSize * int64(1+len(r.directory)-blockCount))
	r.pages[slot] = r.pages[last]
	r.pages, r.directory = slices.Delete(r.pages, last, last+1), slices.Delete(r.directory, blockCount, len(r.directory))
	r.recordEmptyDirectory()
	return nil
}

// setEntry adds a change of p to the transaction. It frees the block that the entry owned.
func (t *transaction) setEntry(p *page, index int, value entry) {
	previous := p.block.getEntry(index)
	if previous == value {
		return
	}
	if p.isStored() {
		t.setWord(p.block, index, uint64(value))
	} else { // The page is written once, with its first change.
		p.block.words[index] = uint64(value)
	}
	if previous.ownsPoolBlock() {
		t.freeBlock(previous.getBlock())
		t.addToCount(p.handle, rowBlockCount, -1)
	}
	if value.ownsPoolBlock() {
		t.addToCount(p.handle, rowBlockCount, 1)
	}
}

// subtree is the loaded pages of a layer and of its descendants in one region.
type subtree struct {
	root        *page
	descendants []*page // Each follows its ancestors.
}

// loadSubtree allocates only for a new page, or if a descendant has a page, which no guest's head has.
func (r lockedRegion) loadSubtree(handle base.LayerHandle) (s subtree, err error) {
	root := &r.tree.nodes[handle]
	if s.root, err = r.loadOwnPage(handle); err != nil || len(root.children) == 0 {
		return s, err
	}
	if !s.root.isStored() { // updateDescendants needs its earlier entries.
		if err := r.storePage(s.root); err != nil {
			return s, err
		}
	}
	for index := range r.pages {
		if p := &r.pages[index]; p.handle != handle && root.contains(&r.tree.nodes[p.handle]) {
			if err := r.loadPage(p); err != nil {
				return s, err
			}
			s.descendants = append(s.descendants, p)
		}
	}
	slices.SortFunc(s.descendants, func(a, b *page) int { return cmp.Compare(r.tree.nodes[a.handle].order, r.tree.nodes[b.handle].order) })
	return s, nil
}

// getMaxRunLength returns the number of blocks that one transaction may change in pageCount pages.
func getMaxRunLength(pageCount int) int { return max(1, transactionSizeTarget/2/pageCount) }

// replaceEntries commits a run of count owned entries from value on, at index first of s.root.
// The same transaction changes each entry of a descendant that inherits one of them (rules P1b and P3b).
func (r lockedRegion) replaceEntries(s subtree, first, count int, value entry) error {
	t := &r.stripe.transaction
	for index, next := first, value; index < first+count; index, next = index+1, next.getSuccessor() {
		t.setEntry(s.root, index, next)
	}
	if len(s.descendants) > 0 && r.engine.hasRule(ruleUpdateDescendants) {
		r.updateDescendants(s, first, count, value.getTarget())
	}
	if !s.root.isStored() {
		return r.storePage(s.root)
	}
	return r.commit()
}

func (r lockedRegion) updateDescendants(s subtree, first, count int, target entry) {
	// hiddenEnds has, for each block, the end order of the latest descendant that owns it.
	hiddenEnds := make([]int32, count)
	for _, p := range s.descendants {
		n := &r.tree.nodes[p.handle]
		for step, next := 0, target; step < count; step, next = step+1, next.getSuccessor() {
			current := p.block.getEntry(first + step)
			switch {
			case !r.engine.hasRule(ruleFollowOnlyUnowned) && current.getTarget() == s.root.block.getEntry(first+step).getTarget():
				r.stripe.transaction.setEntry(p, first+step, next)
			case n.order < hiddenEnds[step]:
			case current.isOwned():
				hiddenEnds[step] = n.endOrder
			default:
				r.stripe.transaction.setEntry(p, first+step, next)
			}
		}
	}
}
