package replication

import (
	"encoding/json"
	"errors"

	"github.com/cockroachdb/pebble/v2"
	"google.golang.org/protobuf/types/known/wrapperspb"

	"github.com/fencefs/fencefs/internal/base"
)

func (s *logStore) loadHistory() (history base.History, err error) {
	encoded := new(wrapperspb.BytesValue)
	err = s.loadValue(historyKey, encoded)
	if err != nil || len(encoded.GetValue()) == 0 {
		return history, err
	}
	err = json.Unmarshal(encoded.GetValue(), &history)
	return history, err
}

func (b *logBatch) setHistory(history base.History) {
	encoded, err := json.Marshal(history)
	b.failure = errors.Join(b.failure, err)
	b.setValue(historyKey, wrapperspb.Bytes(encoded))
}

// loadDiskID draws and stores the id if the log has none.
func (s *logStore) loadDiskID() (base.DiskID, error) {
	id := new(wrapperspb.UInt64Value)
	err := s.loadValue(diskIDKey, id)
	if err != nil || id.GetValue() != 0 {
		return base.DiskID(id.GetValue()), err
	}
	id.Value = uint64(base.NewDiskID())
	batch := logBatch{Batch: s.database.NewBatch()}
	batch.setValue(diskIDKey, id)
	return base.DiskID(id.GetValue()), errors.Join(batch.failure, batch.Commit(pebble.Sync), batch.Close())
}
