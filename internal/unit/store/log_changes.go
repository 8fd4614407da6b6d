package store

import (
	"encoding/binary"
	"errors"
	"hash/crc32"
	"io/fs"
	"os"
	"path/filepath"
	"slices"
	"sync"

	"github.com/RoaringBitmap/roaring/v2/roaring64"
	"golang.org/x/time/rate"

	"github.com/fencefs/fencefs/internal/atomicfile"
	"github.com/fencefs/fencefs/internal/base"
)

const changesFileName = "changes.v1"

// changeTracker makes a ChangeSet as durable as the index, and in the same way: each checkpoint
// first saves it, and replay adds the later records. A write therefore waits for nothing more.
//
// The file names a position in the log. If a checkpoint has passed that, because the disk
// was full or an earlier release ran, the file may lack changes and is ignored.
type changeTracker struct {
	fileMutex sync.Mutex // Precedes logStore.mutex, and guards saved and savedID.
	saved     *ChangeSet
	savedID   uint64
	errorLog  rate.Sometimes
	// unsaved has the blocks that saved lacks, and is nil if that is nil or has ListBlocks. logStore.mutex guards it.
	unsaved *roaring64.Bitmap
}

// changesHeader is followed by the peer's name, the blocks, and a CRC-32C of all three.
type changesHeader struct {
	// The set covers every record before either of RecordIDs. A start changes the id of the
	// next record, so until its checkpoint is durable, only the previous one is in the log.
	RecordIDs         [2]uint64
	PeerFlushCounter  base.FlushCounter
	CrashFlushCounter base.FlushCounter
	NameLength        uint32
}

func (s *logStore) getChangesPath() string {
	return filepath.Join(s.options.Directory, changesFileName)
}

func (s *logStore) TrackChanges(initial *ChangeSet) error {
	t := &s.changes
	t.fileMutex.Lock()
	defer t.fileMutex.Unlock()
	s.mutex.Lock()
	if t.saved, t.savedID, t.unsaved = initial, s.durable.next.id, nil; initial != nil && initial.ListBlocks == nil {
		t.unsaved = roaring64.New()
	}
	s.mutex.Unlock()
	if s.saveChangesLocked() {
		return nil
	}
	if err := os.Remove(s.getChangesPath()); err != nil && !errors.Is(err, fs.ErrNotExist) {
		return err
	}
	return atomicfile.SyncDirectory(s.options.Directory)
}

func (s *logStore) GetChanges() *ChangeSet {
	t := &s.changes
	t.fileMutex.Lock()
	defer t.fileMutex.Unlock()
	if t.saved == nil {
		return nil
	}
	s.mergeChangesLocked()
	copied := *t.saved
	copied.Blocks, copied.ListBlocks = copied.Blocks.Clone(), nil
	return &copied
}

// mergeChangesLocked moves the unsaved blocks to the saved set, and returns the first record that it does not cover.
func (s *logStore) mergeChangesLocked() (recordID uint64) {
	t := &s.changes
	s.mutex.Lock()
	unsaved, recordID := t.unsaved, s.durable.next.id
	if unsaved != nil {
		t.unsaved = roaring64.New()
	}
	s.mutex.Unlock()
	if unsaved == nil {
		t.saved.Blocks = t.saved.ListBlocks()
	} else {
		t.saved.Blocks.Or(unsaved)
	}
	return recordID
}

func (s *logStore) saveChanges() {
	s.changes.fileMutex.Lock()
	defer s.changes.fileMutex.Unlock()
	s.saveChangesLocked()
}

// saveChangesLocked only logs a failure, because a full store must still make checkpoints.
func (s *logStore) saveChangesLocked() (isSaved bool) {
	t := &s.changes
	if t.saved == nil {
		return false
	}
	recordID := s.mergeChangesLocked()
	encoded, err := encodeChanges(t.saved, [2]uint64{recordID, t.savedID})
	if err == nil {
		err = atomicfile.Write(s.getChangesPath(), encoded, 0o600)
	}
	if err != nil {
		t.errorLog.Do(func() { s.options.Logger.Warn("cannot save the set of changed blocks", "error", err) })
	}
	t.savedID = recordID
	return err == nil
}

// loadChanges precedes the replay of headers.
func (s *logStore) loadChanges(headers []recordHeader) {
	t := &s.changes
	t.fileMutex.Lock()
	defer t.fileMutex.Unlock()
	t.saved, t.unsaved = nil, nil
	atomicfile.RemoveAbandoned(s.getChangesPath())
	set, recordIDs, err := readChanges(s.getChangesPath())
	if err != nil {
		if !errors.Is(err, fs.ErrNotExist) {
			s.options.Logger.Warn("cannot read the set of changed blocks", "error", err)
		}
		return
	}
	for _, header := range headers {
		if slices.Contains(recordIDs[:], header.next.id) {
			t.saved, t.savedID, t.unsaved = set, header.next.id, roaring64.New()
		}
	}
}

func encodeChanges(set *ChangeSet, recordIDs [2]uint64) ([]byte, error) {
	set.Blocks.RunOptimize()
	blocks, blocksErr := set.Blocks.MarshalBinary()
	header, err := binary.Append(nil, binary.LittleEndian, changesHeader{recordIDs, set.PeerFlushCounter, set.CrashFlushCounter, uint32(len(set.PeerName))})
	encoded := slices.Concat(header, []byte(set.PeerName), blocks)
	return binary.LittleEndian.AppendUint32(encoded, crc32.Checksum(encoded, castagnoliTable)), errors.Join(err, blocksErr)
}

func readChanges(path string) (set *ChangeSet, recordIDs [2]uint64, err error) {
	encoded, err := os.ReadFile(path)
	if err != nil {
		return nil, recordIDs, err
	}
	var header changesHeader
	nameStart, err := binary.Decode(encoded, binary.LittleEndian, &header)
	nameEnd, end := nameStart+int(header.NameLength), len(encoded)-crc32.Size
	if err != nil || nameEnd > end || binary.LittleEndian.Uint32(encoded[end:]) != crc32.Checksum(encoded[:end], castagnoliTable) {
		return nil, recordIDs, &fs.PathError{Op: "read", Path: path, Err: errors.New("checksum mismatch")}
	}
	set = &ChangeSet{
		PeerName: string(encoded[nameStart:nameEnd]), PeerFlushCounter: header.PeerFlushCounter, CrashFlushCounter: header.CrashFlushCounter, Blocks: roaring64.New(),
	}
	return set, header.RecordIDs, set.Blocks.UnmarshalBinary(encoded[nameEnd:end])
}
