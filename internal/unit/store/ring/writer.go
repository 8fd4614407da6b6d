package ring

import (
	"cmp"
	"slices"
	"sync"

	"github.com/fencefs/fencefs/internal/base"
)

// MaxWriterChanges bounds the records of a Writer. Their data stays in the processor's cache from its checksum
// to its copies, other writers wait only briefly, and a mirror's stream can take each without splitting it.
const MaxWriterChanges = 31

// Request is a write or a deallocation of whole sectors.
type Request struct {
	Extent base.DeviceRange
	// Data has the length of Extent. Nil makes Extent read as zeros, and releases its space.
	Data []byte
}

func (r *Request) isPartial() bool { return (r.Extent.Start|r.Extent.End)%blockSize != 0 }

// Writer turns requests into changes of whole blocks, and computes their checksums.
// It is safe for concurrent use. Guests' changes to a store must all pass through one Writer.
type Writer struct {
	store Store
	sink  func([]Change) error
	// mutex is held exclusively from reading a partly written block until the sink has its new version.
	mutex sync.RWMutex
}

// NewWriter returns a Writer whose sink must Append the changes to store, as one record, and must not retain them.
// The sink is called concurrently, with at most MaxWriterChanges changes.
func NewWriter(store Store, sink func([]Change) error) *Writer {
	return &Writer{store: store, sink: sink}
}

// NewLocalWriter returns a Writer for a store whose records nobody else numbers meanwhile.
func NewLocalWriter(store Store) *Writer {
	var mutex sync.Mutex
	return NewWriter(store, func(changes []Change) error {
		mutex.Lock()
		defer mutex.Unlock()
		return store.Append(Record{Head{Sequence: store.GetHead().Sequence + 1}, changes})
	})
}

// Write stores data at offset. Writing a whole block repairs a corrupt one.
func (w *Writer) Write(data []byte, offset base.DeviceOffset) error {
	return w.Apply([]Request{{getBufferRange(data, offset), data}})
}

// Deallocate makes extent read as zeros. Its cost is proportional to the allocated part of extent.
func (w *Writer) Deallocate(extent base.DeviceRange) error {
	return w.Apply([]Request{{Extent: extent}})
}

// Apply carries out requests in order. After an error, each of their sectors is old or new.
func (w *Writer) Apply(requests []Request) error {
	hasPartial := false
	for index := range requests {
		err := validateRange(requests[index].Extent, w.store.Size())
		if err != nil {
			return err
		}
		hasPartial = hasPartial || requests[index].isPartial()
	}
	batch := writeBatches.Get().(*writeBatch)
	defer writeBatches.Put(batch)
	batch.Writer, batch.changes, batch.mergedCount = w, batch.changes[:0], 0
	if hasPartial {
		batch.loadPartialBlocks(requests)
		w.mutex.Lock()
		defer w.mutex.Unlock()
	} else {
		w.mutex.RLock()
		defer w.mutex.RUnlock()
	}
	for _, request := range requests {
		err := batch.addRequest(request)
		if err != nil {
			return cmp.Or(batch.submitChanges(), err)
		}
	}
	return batch.submitChanges()
}

// writeBatch collects the changes of one record.
type writeBatch struct {
	*Writer
	changes []Change
	// mergedBlocks hold the data of the changes that cover part of a block.
	mergedBlocks [16][blockSize]byte
	mergedCount  int
}

var writeBatches = sync.Pool{New: func() any { return new(writeBatch) }}

// loadPartialBlocks brings the partly written blocks into the page cache, so that no lock is held while the disk reads them.
func (b *writeBatch) loadPartialBlocks(requests []Request) {
	var missing []base.DeviceRange
	sector := b.mergedBlocks[0][:base.SectorSize]
	for _, request := range requests {
		start, end := request.Extent.Start, request.Extent.End
		if start%blockSize != 0 && BlockAt(start) == BlockAt(end) {
			end = 0
		}
		for _, offset := range [...]base.DeviceOffset{start, end} {
			if offset%blockSize != 0 && !b.store.TryRead(sector, offset) {
				missing = append(missing, base.NewRange(offset, base.SectorSize))
			}
		}
	}
	b.store.Prefetch(missing)
	for _, extent := range missing {
		_ = b.store.Read(sector, extent.Start) // mergeSectors reports any error.
	}
}

func (b *writeBatch) addRequest(request Request) (err error) {
	for extent := request.Extent; err == nil && !extent.IsEmpty(); {
		piece := getFirstPiece(extent)
		if request.Data == nil {
			piece.End, err = b.deallocatePiece(piece, extent)
		} else {
			err = b.writePiece(request.Data[piece.Start-request.Extent.Start:][:piece.Length()], piece.Start)
		}
		extent.Start = piece.End
	}
	return err
}

// deallocatePiece deallocates piece, the start of extent, or skips the hole there. It returns where to continue.
func (b *writeBatch) deallocatePiece(piece, extent base.DeviceRange) (base.DeviceOffset, error) {
	if slices.ContainsFunc(b.changes, func(earlier Change) bool { return earlier.Kind == ChangeWrite }) {
		return piece.Start, b.submitChanges() // AllocationStatus must see those writes.
	}
	allocation, err := b.store.AllocationStatus(extent)
	switch {
	case err != nil:
		return piece.End, err
	case !allocation.IsAllocated && allocation.Length >= piece.Length():
		return extent.Start + base.DeviceOffset(allocation.Length), nil
	case piece.Length() < blockSize:
		return piece.End, b.writePiece(zeroBlock[:piece.Length()], piece.Start)
	default:
		return piece.End, b.addChange(Change{Kind: ChangeDeallocate, Block: BlockAt(piece.Start), BlockCount: uint16(piece.Length() / blockSize)})
	}
}

func (b *writeBatch) writePiece(data []byte, offset base.DeviceOffset) error {
	key, err := b.store.GetHasher().PrepareWrite()
	if err == nil && len(data) < blockSize {
		data, err = b.mergeSectors(data, offset)
	}
	for block := BlockAt(offset); err == nil && len(data) > 0; block, data = block+1, data[blockSize:] {
		err = b.addChange(Change{Kind: ChangeWrite, BlockCount: 1, Checksum: ComputeBlockChecksum(key, data[:blockSize]), Block: block, Data: data[:blockSize]})
	}
	return err
}

// mergeSectors returns the block that contains offset, with sectors written to it.
func (b *writeBatch) mergeSectors(sectors []byte, offset base.DeviceOffset) ([]byte, error) {
	merged := b.mergedBlocks[b.mergedCount][:]
	b.mergedCount++
	err := b.readBlock(merged, BlockAt(offset))
	copy(merged[offset%blockSize:], sectors)
	return merged, err
}

// readBlock includes the changes that the store does not have yet.
func (b *writeBatch) readBlock(buffer []byte, block BlockNumber) error {
	for _, earlier := range slices.Backward(b.changes) {
		if earlier.Block <= block && block < earlier.Block+BlockNumber(earlier.BlockCount) {
			clear(buffer[copy(buffer, earlier.Data):])
			return nil
		}
	}
	return b.store.Read(buffer, block.Offset())
}

func (b *writeBatch) addChange(change Change) error {
	b.changes = append(b.changes, change)
	if len(b.changes) < MaxWriterChanges && b.mergedCount < len(b.mergedBlocks) {
		return nil
	}
	return b.submitChanges()
}

func (b *writeBatch) submitChanges() (err error) {
	if len(b.changes) > 0 {
		err = b.sink(b.changes)
	}
	clear(b.changes)
	b.changes, b.mergedCount = b.changes[:0], 0
	return err
}
