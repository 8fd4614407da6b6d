package version1

import (
	"bytes"
	"errors"
	"io"

	"github.com/fencefs/fencefs/internal/base"
)

// A redo entry is a block, its index (8 bytes), whether the entry is in use (4), and padding.
const (
	redoEntrySize  = blockSize + 64
	redoEntryCount = 256
)

var zeroBlock [blockSize]byte

// inPlaceStore has each block at its own offset. A table entry is the block's checksum
// and then its previous one, which differs during a change. Either is valid.
type inPlaceStore struct{ files }

// Recover completes each overwrite that had recorded its new checksum but not dropped the old one.
func (s inPlaceStore) Recover() (base.FlushCounter, error) {
	redo := make([]byte, redoEntrySize)
	for index := range int64(redoEntryCount) {
		_, err := s.auxiliary.ReadAt(redo, index*redoEntrySize)
		if err == nil && byteOrder.Uint32(redo[blockSize+8:]) != 0 {
			err = s.finishOverwrite(redo[:blockSize], byteOrder.Uint64(redo[blockSize:]))
		}
		if err != nil && !errors.Is(err, io.EOF) {
			return 0, err
		}
	}
	counter, err := s.readCounter()
	return base.FlushCounter(counter), errors.Join(err, s.data.Sync(), s.table.Sync())
}

func (s inPlaceStore) finishOverwrite(content []byte, block uint64) error {
	entry, err := s.readEntries(s.table, entrySize, min(block, s.blockCount), 1)
	current, previous := byteOrder.Uint32(entry), byteOrder.Uint32(entry[4:])
	if err == nil && current != previous && current == computeChecksum(content) {
		_, err = s.data.WriteAt(content, int64(block)*blockSize)
	}
	return err
}

// SkipHoles stops at data without an entry too, which is corrupt.
func (s inPlaceStore) SkipHoles(first uint64) uint64 {
	return min(seekData(s.table, blockSize, entrySize, first), seekData(s.data, 0, blockSize, first))
}

func (s inPlaceStore) ReadBlocks(buffer []byte, first uint64, states []BlockState) error {
	entries, err := s.readEntries(s.table, entrySize, first, len(states))
	if err != nil {
		return err
	}
	length, err := s.data.ReadAt(buffer[:len(states)*blockSize], int64(first)*blockSize)
	if err != nil && !errors.Is(err, io.EOF) {
		return err
	}
	clear(buffer[length : len(states)*blockSize])
	for index := range states {
		content := buffer[index*blockSize:][:blockSize]
		current, previous := byteOrder.Uint32(entries[index*entrySize:]), byteOrder.Uint32(entries[index*entrySize+4:])
		switch actual := computeChecksum(content); {
		case min(current, previous) == 0 && bytes.Equal(content, zeroBlock[:]):
			states[index] = Hole
		case actual == current || actual == previous:
			states[index] = Allocated
		default:
			states[index] = Corrupt
		}
	}
	return nil
}

func (s inPlaceStore) ReleaseBlocks(first uint64, count int) error {
	return s.punchBlocks(first, first+uint64(count))
}

func (inPlaceStore) ReleaseGarbage() error { return nil }
