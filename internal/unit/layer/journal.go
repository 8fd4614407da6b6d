package layer

import (
	"fmt"
	"sync"
	"sync/atomic"

	"github.com/fencefs/fencefs/internal/base"
	"github.com/fencefs/fencefs/internal/unit/store"
)

// journalWriteBlockCount limits one write of the journal.
const journalWriteBlockCount = 64

// journal is the log of transactions. Its positions satisfy tail <= durable <= written <= head.
// Its last block is rewritten until it is full, so a flush uses up no space.
type journal struct {
	tail position
	// pending has the records from the start of the block of written up to head.
	pending                []record
	head, written, durable atomic.Uint64

	writeMutex sync.Mutex // Lets concurrent flushes share one write. It guards buffer.
	buffer     []byte
}

// metadataBlock is the current content of a block that changes only through the journal.
type metadataBlock struct {
	number blockNumber
	words  *words
	// changed is the position after its latest change. The device has those below saved.
	changed, saved atomic.Uint64
	isListed       bool // In engine.dirtyBlocks, or in the list of a checkpoint that has yet to copy it.
}

func (b *metadataBlock) isClean() bool { return b.changed.Load() == b.saved.Load() }

func (b *metadataBlock) getEntry(index int) entry { return entry(b.words[index]) }

// transaction collects changes that take effect together, also after a crash. It changes a word at most once.
type transaction struct {
	fills            []fill
	counts           []countChange
	allocated, freed []blockRun
	required         []blockNumber
}

type fill struct {
	block        *metadataBlock
	index, count int
	value        uint64
}

// countChange adds delta to a word of a layer's row.
type countChange struct {
	handle      base.LayerHandle
	word, delta int
}

func (t *transaction) reset() {
	clear(t.fills)
	*t = transaction{t.fills[:0], t.counts[:0], t.allocated[:0], t.freed[:0], t.required[:0]}
}

func (t *transaction) setWord(block *metadataBlock, index int, value uint64) {
	if last := len(t.fills) - 1; last >= 0 && t.fills[last] == (fill{block, index - t.fills[last].count, t.fills[last].count, value}) {
		t.fills[last].count++
	} else {
		t.fills = append(t.fills, fill{block, index, 1, value})
	}
}

func (t *transaction) addToCount(handle base.LayerHandle, word, delta int) {
	if last := len(t.counts) - 1; last >= 0 && t.counts[last].handle == handle && t.counts[last].word == word {
		t.counts[last].delta += delta
	} else if delta != 0 {
		t.counts = append(t.counts, countChange{handle, word, delta})
	}
}

func (t *transaction) freeBlock(number blockNumber) {
	t.freed = appendRun(t.freed, blockRun{number, 1})
}

// commit applies t and appends it to the journal in memory, or else abandons its allocated blocks. It resets t.
func (e *engine) commit(t *transaction) error {
	defer t.reset()
	recordCount := uint64(len(t.fills) + len(t.counts) + len(t.allocated) + len(t.freed) + len(t.required))
	if recordCount == 0 {
		return nil
	}
	if err := e.lockWithJournalSpace(recordCount); err != nil {
		e.abandonBlocks(t.allocated...)
		return err
	}
	defer e.mutex.Unlock()
	log := &e.log
	head := log.head.Load() + recordCount
	for _, change := range t.fills {
		e.applyFillLocked(change, head)
	}
	for _, change := range t.counts {
		block, index := e.locateRowLocked(change.handle)
		index += change.word
		e.applyFillLocked(fill{block, index, 1, block.words[index] + uint64(change.delta)}, head)
	}
	for _, run := range t.allocated {
		e.markBlocksLocked(run, true, head)
		log.pending = append(log.pending, newRecord(recordAllocate, run.first, 0, run.count, 0))
	}
	for _, run := range t.freed {
		e.markBlocksLocked(run, false, head)
		e.allocator.usedCount -= run.count
		log.pending = append(log.pending, newRecord(recordFree, run.first, 0, run.count, 0))
	}
	for _, number := range t.required {
		log.pending = append(log.pending, newRecord(recordRequire, number, 0, 1, 0))
	}
	log.pending[len(log.pending)-1].header |= recordIsLast
	log.head.Store(head)
	if e.isCheckpointUrgentLocked() {
		notify(e.checkpointRequests)
	}
	return nil
}

func (e *engine) applyFillLocked(change fill, head uint64) {
	logged := newRecord(recordFill, change.block.number, change.index, uint64(change.count), change.value)
	logged.fillWords(change.block.words)
	e.markDirtyLocked(change.block, head)
	e.log.pending = append(e.log.pending, logged)
}

func (e *engine) markDirtyLocked(block *metadataBlock, head uint64) {
	block.changed.Store(head)
	if !block.isListed {
		block.isListed = true
		e.dirtyBlocks = append(e.dirtyBlocks, block)
	}
}

// lockWithJournalSpace returns an error, or holds e.mutex while the journal has space for recordCount records.
// One block stays unused, so that recovery can always write the block of the head.
func (e *engine) lockWithJournalSpace(recordCount uint64) error {
	if limit := (e.journalBlockCount - 2) * recordsPerBlock; recordCount > limit {
		return fmt.Errorf("%w: a transaction has %d records, and the journal holds %d", store.ErrNoSpace, recordCount, limit)
	}
	hasSpace := func() bool { return e.hasJournalSpaceLocked(recordCount) }
	for e.mutex.Lock(); !hasSpace(); e.mutex.Lock() {
		e.mutex.Unlock()
		if err := e.checkpointIf(func() bool { return !hasSpace() }); err != nil {
			return err
		}
	}
	return nil
}

func (e *engine) hasJournalSpaceLocked(recordCount uint64) bool {
	return e.log.head.Load()+recordCount <= (e.log.tail.getSequence()+e.journalBlockCount-1)*recordsPerBlock
}

func (e *engine) WriteJournal() error { return e.writeJournalUpTo(e.log.head.Load()) }

func (e *engine) writeJournalUpTo(target uint64) error {
	log := &e.log
	if log.written.Load() >= target {
		return nil
	}
	log.writeMutex.Lock()
	defer log.writeMutex.Unlock()
	for log.written.Load() < target {
		first := position(log.written.Load()).getSequence()
		maxBlockCount := min(journalWriteBlockCount, e.journalBlockCount-first%e.journalBlockCount)
		e.mutex.Lock()
		records := log.pending[:min(uint64(len(log.pending)), maxBlockCount*recordsPerBlock)] // Commits only append.
		e.mutex.Unlock()
		length := 0
		for start := 0; start < len(records); start, length = start+recordsPerBlock, length+blockSize {
			block := journalBlock{first + uint64(length/blockSize), position(log.durable.Load()), records[start:min(start+recordsPerBlock, len(records))]}
			block.encode(log.buffer[length:])
		}
		if err := e.device.Write(log.buffer[:length], e.locateJournalBlock(first).getOffset()); err != nil {
			return err
		}
		e.mutex.Lock()
		log.pending = append(log.pending[:0], log.pending[len(records)/recordsPerBlock*recordsPerBlock:]...)
		e.mutex.Unlock()
		log.written.Store(first*recordsPerBlock + uint64(len(records)))
	}
	return nil
}

func (e *engine) locateJournalBlock(sequence uint64) blockNumber {
	return e.journal.first + blockNumber(sequence%e.journalBlockCount)
}

// syncJournal makes every committed transaction and every returned write durable.
func (e *engine) syncJournal() error {
	target := e.log.head.Load()
	if err := e.writeJournalUpTo(target); err != nil {
		return err
	}
	if err := e.device.Sync(); err != nil {
		return err
	}
	base.RaiseCounter(&e.log.durable, target)
	return nil
}
