package agent

import (
	"sync"
	"time"

	"github.com/fencefs/fencefs/client"
)

// killedSourceLifetime exceeds sourceEndTimeout by the time that a job's request may take to reach its destination's agent.
const killedSourceLifetime = time.Minute

type sourceKey struct {
	imageID uint64
	owner   string
}

// killedSourceRecord is an attachment that has ended without NBD_CMD_DISC, so a request of its block job may still be in flight.
type killedSourceRecord struct {
	attachmentKey
	ImageID  uint64          `json:"image_id"`
	Activity client.Activity `json:"activity"`
	EndTime  int64           `json:"end_time"` // That of getMonotonicTime.
	// WasRunning means that a destination has asked about it, and it has modified an image that is not shared after its last flush.
	// Its migration has then not completed, so the record can refuse no migrated guest, and never expires.
	WasRunning bool `json:"was_running,omitempty"`
}

func (r killedSourceRecord) getSourceKey() sourceKey { return sourceKey{r.ImageID, r.formatOwner()} }

func (r killedSourceRecord) hasExpired() bool {
	return !isCurrentBoot(r.Peer.BootID) || !r.WasRunning && time.Duration(getMonotonicTime()-r.EndTime) > killedSourceLifetime
}

// killedSourceTable passes its records to the next agent. It is safe for concurrent use.
type killedSourceTable struct {
	records store[killedSourceRecord]
	byKey   sync.Map // From a sourceKey to its killedSourceRecord.
}

func (t *killedSourceTable) load() {
	records, _, _ := t.records.list() // An unreadable record counts as expired.
	for _, record := range records {
		t.byKey.Store(record.getSourceKey(), record)
	}
}

// findRecord returns zero if key has no record, or an expired one.
func (t *killedSourceTable) findRecord(key sourceKey) killedSourceRecord {
	stored, _ := t.byKey.Load(key)
	if record, _ := stored.(killedSourceRecord); !record.hasExpired() {
		return record
	}
	return killedSourceRecord{}
}

// replaceRecord follows the end of an attachment, which was orderly if ended has no Incarnation. It also removes the expired records.
func (t *killedSourceTable) replaceRecord(ended killedSourceRecord) error {
	for key, stored := range t.byKey.Range {
		if record := stored.(killedSourceRecord); key == ended.getSourceKey() || record.hasExpired() {
			t.byKey.Delete(key)
			_ = t.records.remove(record.getStoreKey()) // A record that stays only occupies space, or refuses more.
		}
	}
	if ended.Activity.Incarnation == 0 {
		return nil
	}
	t.byKey.Store(ended.getSourceKey(), ended)
	return t.records.save(ended)
}

// recordKilledSource follows the last request of a, and precedes its detach.
func (a *attachment) recordKilledSource() error {
	t := a.table
	ended := killedSourceRecord{attachmentKey: a.key, ImageID: a.imageID, Activity: a.getActivity(), EndTime: getMonotonicTime()}
	if a.connectionCount.Load() == 0 && t.killedSources.findRecord(ended.getSourceKey()).WasRunning {
		return nil // The previous agent has recorded this end.
	}
	ended.WasRunning = a.wasQueried.Load() && a.hasUnflushedWrite.Load() && a.resendTable.Load() == nil
	return t.killedSources.replaceRecord(ended)
}
