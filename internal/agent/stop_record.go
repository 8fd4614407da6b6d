package agent

import (
	"encoding/json"
	"os"
	"sync"

	"github.com/fencefs/fencefs/internal/vhostuser"
)

// stopRecord describes rings that have stopped in order, with every completed write saved or retained, and have not started since.
type stopRecord struct {
	vhostuser.RingState
	// IsComplete means that the connection has outlasted the stop. Otherwise QEMU may have discarded a part of the dirty log.
	IsComplete bool `json:"is_complete"`
}

// isInitial reports whether no ring has run, and only new ones may start.
func (r stopRecord) isInitial() bool {
	return r.Fingerprint == vhostuser.InitialFingerprint && r.Bases == nil
}

// stopFile keeps the stopRecord of an attachment for the next agent. The zero record stands for none.
// A file that is missing or torn only keeps destinations out.
type stopFile struct {
	path string

	mutex  sync.Mutex
	record stopRecord
}

func loadStopFile(path string) *stopFile {
	f := &stopFile{path: path}
	encoded, _ := os.ReadFile(path)
	_ = json.Unmarshal(encoded, &f.record)
	return f
}

func (f *stopFile) getRecord() stopRecord {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	return f.record
}

// saveRecord counts the stop as complete in this process, which keeps the connection open as long as it runs.
func (f *stopFile) saveRecord(record stopRecord) {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	encoded, _ := json.Marshal(record) // The type can be encoded.
	temporaryPath := f.path + ".tmp"
	if os.WriteFile(temporaryPath, encoded, 0o600) != nil || os.Rename(temporaryPath, f.path) != nil {
		_, _ = os.Remove(temporaryPath), os.Remove(f.path)
	}
	f.record = stopRecord{record.RingState, true}
}

// saveFingerprint records the state in which rings that this attachment has not run will start.
func (f *stopFile) saveFingerprint(fingerprint vhostuser.Fingerprint) {
	f.saveRecord(stopRecord{vhostuser.RingState{Fingerprint: fingerprint}, true})
}

// markComplete does nothing unless a stop is recorded.
func (f *stopFile) markComplete() {
	if record := f.getRecord(); record.Bases != nil {
		f.saveRecord(stopRecord{record.RingState, true})
	}
}

func (f *stopFile) removeRecord() error {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	f.record = stopRecord{}
	return os.RemoveAll(f.path)
}
