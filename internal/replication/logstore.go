package replication

import (
	"cmp"
	"encoding/binary"
	"errors"
	"fmt"
	"math"
	"os"
	"path/filepath"
	"time"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/vfs"
	pb "go.etcd.io/raft/v3/raftpb"
	"google.golang.org/protobuf/proto"
	"google.golang.org/protobuf/types/known/wrapperspb"

	"github.com/fencefs/fencefs/internal/atomicfile"
	"github.com/fencefs/fencefs/internal/base"
)

const logFormatVersion = 1

// Every value is a protocol buffer.
var (
	versionKey        = []byte("version")          // UInt32Value.
	hardStateKey      = []byte("hard-state")       // HardState.
	voteFloorKey      = []byte("vote-floor")       // Entry without data.
	snapshotKey       = []byte("snapshot")         // Snapshot.
	historyKey        = []byte("history")          // BytesValue: a base.History in JSON.
	diskIDKey         = []byte("disk-id")          // UInt64Value.
	trustedTermKey    = []byte("trusted-term")     // UInt64Value.
	mayLackEntriesKey = []byte("may-lack-entries") // BoolValue.
)

func newEntryKey(index uint64) []byte { return binary.BigEndian.AppendUint64([]byte("entry/"), index) }

// logStore keeps a DiskState in Pebble, and its Proof in the runtime directory.
type logStore struct {
	database  *pebble.DB
	proofs    *proofFile
	lastIndex uint64 // No stored entry has a higher index.
}

// backgroundRetryDelay follows a failed flush or compaction, which Pebble repeats
// at once: on a full disk, thousands of times a second.
const backgroundRetryDelay = 250 * time.Millisecond

func openLogStore(config Config) (*logStore, error) {
	options := &pebble.Options{
		FormatMajorVersion: pebble.FormatWALSyncChunks, // Tells a corrupt log from a torn tail.
		MemTableSize:       16 << 20,
		Logger:             libraryLogger{config.Logger},
		FS:                 vfs.Default,
		EventListener: &pebble.EventListener{BackgroundError: func(err error) {
			config.Logger.Error("cannot flush or compact the log", "error", err)
			time.Sleep(backgroundRetryDelay)
		}},
	}
	if config.DropUnsynced {
		options.FS = volatileFS{options.FS}
	}
	directory := filepath.Join(config.DataDirectory, "log")
	if config.LogFS != nil {
		options.FS, directory = config.LogFS, "/log"
	} else if err := createPrivateDirectory(directory); err != nil {
		return nil, err
	}
	database, err := pebble.Open(directory, options)
	if err != nil {
		return nil, fmt.Errorf("open %s: %w", directory, err)
	}
	proofs, err := openProofFile(config.RuntimeDirectory)
	if err != nil {
		return nil, errors.Join(err, database.Close())
	}
	return &logStore{database: database, proofs: proofs}, nil
}

// createPrivateDirectory protects the CHAP secrets in entries, since Pebble creates files that every user can read.
func createPrivateDirectory(path string) error {
	return cmp.Or(atomicfile.CreateDirectory(path), os.Chmod(path, 0o700))
}

// loadValue leaves message unchanged if key is absent.
func (s *logStore) loadValue(key []byte, message proto.Message) error {
	value, closer, err := s.database.Get(key)
	if errors.Is(err, pebble.ErrNotFound) {
		return nil
	} else if err != nil {
		return err
	}
	return errors.Join(proto.Unmarshal(value, message), closer.Close())
}

func (s *logStore) loadState() (DiskState, error) {
	version, voteFloor, trustedTerm := wrapperspb.UInt32(logFormatVersion), new(pb.Entry), new(wrapperspb.UInt64Value)
	state, mayLackEntries := DiskState{HardState: new(pb.HardState), Snapshot: new(pb.Snapshot)}, new(wrapperspb.BoolValue)
	if err := s.loadValue(versionKey, version); err != nil {
		return state, err
	}
	if version.GetValue() != logFormatVersion {
		return state, fmt.Errorf("log format version is %d, but this release reads version %d", version.GetValue(), logFormatVersion)
	}
	err := errors.Join(s.loadValue(hardStateKey, state.HardState), s.loadValue(voteFloorKey, voteFloor), s.loadValue(snapshotKey, state.Snapshot),
		s.loadValue(trustedTermKey, trustedTerm), s.loadValue(mayLackEntriesKey, mayLackEntries))
	if err != nil {
		return state, err
	}
	state.TrustedTerm, state.MayLackEntries = base.Term(trustedTerm.GetValue()), mayLackEntries.GetValue()
	state.VoteFloor, s.lastIndex = identifyEntry(voteFloor), state.Snapshot.GetMetadata().GetIndex()
	if s.lastIndex == 0 {
		state.Snapshot = nil
	}
	state.History, err = s.loadHistory()
	if err != nil {
		return state, err
	}
	state.Entries, err = s.loadEntries()
	return state, err
}

func (s *logStore) loadEntries() (entries []*pb.Entry, err error) {
	iterator, err := s.database.NewIter(&pebble.IterOptions{LowerBound: newEntryKey(0), UpperBound: newEntryKey(math.MaxUint64)})
	if err != nil {
		return nil, err
	}
	defer func() { err = errors.Join(err, iterator.Close()) }()
	for iterator.First(); iterator.Valid(); iterator.Next() {
		entry := new(pb.Entry)
		value, err := iterator.ValueAndErr()
		if err := errors.Join(err, proto.Unmarshal(value, entry)); err != nil {
			return nil, err
		}
		if s.lastIndex++; entry.GetIndex() != s.lastIndex {
			return nil, fmt.Errorf("log entry %d is missing", s.lastIndex)
		}
		entries = append(entries, entry)
	}
	return entries, nil
}

// storeWrites stores writes atomically.
func (s *logStore) storeWrites(writes []*Write, mustSync bool) error {
	batch := logBatch{Batch: s.database.NewBatch()}
	for _, write := range writes {
		if relaxed := write.RelaxProof(s.proofs.load); relaxed != nil {
			batch.failure = errors.Join(batch.failure, s.proofs.store(*relaxed))
		}
		s.addWrite(&batch, write)
	}
	if batch.failure == nil && !batch.Empty() {
		batch.failure = batch.Commit(&pebble.WriteOptions{Sync: mustSync})
	}
	if batch.failure == nil && mustSync {
		batch.failure = s.proofs.store(writes[len(writes)-1].Proof)
	}
	return errors.Join(batch.failure, batch.Close())
}

func (s *logStore) addWrite(batch *logBatch, write *Write) {
	if write.Snapshot != nil {
		endIndex := write.Snapshot.GetMetadata().GetIndex() + 1
		if write.ReplacesLog {
			endIndex = math.MaxUint64
		}
		batch.deleteEntries(0, endIndex)
		batch.setValue(snapshotKey, write.Snapshot)
	}
	for _, entry := range write.Entries {
		if entry.GetIndex() <= s.lastIndex {
			batch.deleteEntries(entry.GetIndex(), math.MaxUint64)
		}
		s.lastIndex = entry.GetIndex()
		batch.setValue(newEntryKey(s.lastIndex), entry)
	}
	if write.History != nil {
		batch.setHistory(*write.History)
	}
	if write.HardState != nil {
		batch.setValue(hardStateKey, write.HardState)
	}
	if write.TrustedTerm != 0 {
		batch.setValue(trustedTermKey, wrapperspb.UInt64(uint64(write.TrustedTerm)))
	}
	if write.MayLackEntries != nil {
		batch.setValue(mayLackEntriesKey, wrapperspb.Bool(*write.MayLackEntries))
	}
	if floor := write.VoteFloor; floor != nil { // The first Write to a disk has one.
		batch.setValue(voteFloorKey, &pb.Entry{Term: new(floor.Term), Index: new(floor.Index)})
		batch.setValue(versionKey, wrapperspb.UInt32(logFormatVersion))
	}
}

// logBatch is a Pebble batch that accumulates its errors.
type logBatch struct {
	*pebble.Batch
	failure error
}

func (b *logBatch) setValue(key []byte, message proto.Message) {
	value, err := proto.Marshal(message)
	b.failure = errors.Join(b.failure, err, b.Set(key, value, nil))
}

func (b *logBatch) deleteEntries(startIndex, endIndex uint64) {
	b.failure = errors.Join(b.failure, b.DeleteRange(newEntryKey(startIndex), newEntryKey(endIndex), nil))
}

func (s *logStore) close() error { return errors.Join(s.database.Close(), s.proofs.file.Close()) }
