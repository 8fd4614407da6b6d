package units

import (
	"time"

	"github.com/fencefs/fencefs/internal/base"
	"github.com/fencefs/fencefs/internal/metadata"
	"github.com/fencefs/fencefs/internal/server/metastore"
	"github.com/fencefs/fencefs/internal/unit/control"
)

// flushRecordInterval is the time between the log entries that record the units' flush counters.
const flushRecordInterval = time.Second

// getIdentity returns what the unit's data must match (safety rule 13).
func (l *link) getIdentity(unit metadata.Unit, includeWitnesses bool) (identity control.Identity) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	copy(identity.Designator[:], unit.Designator)
	identity.MinimumFlushCounter = max(unit.FlushCounter, l.flushCounter)
	if includeWitnesses {
		identity.MinimumFlushCounter = max(identity.MinimumFlushCounter, l.witnessedCounter)
	}
	return identity
}

func (l *link) raiseFlushCounter(counter base.FlushCounter) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	l.flushCounter = max(l.flushCounter, counter)
}

// RecordWitness notes a host's flush receipt, if it is authentic. It counts only against a
// restarted process: it can be newer than the latest status of one that is running.
func (m *Manager) RecordWitness(id base.UnitID, receipt base.FlushReceipt) {
	if l, found := m.links.find(id); found {
		l.mutex.Lock()
		defer l.mutex.Unlock()
		if receipt.Counter > l.witnessedCounter && l.receiptSigner.IsAuthentic(receipt) {
			l.witnessedCounter = receipt.Counter
		}
	}
}

// recordFlushCounters replicates the flush counters, so that later leaders are witnesses too.
func (m *Manager) recordFlushCounters(units []metadata.Unit) error {
	var command metadata.RecordFlushCounters
	for _, unit := range units {
		if l, found := m.links.find(unit.ID); found {
			if counter := l.getIdentity(unit, false).MinimumFlushCounter; counter > unit.FlushCounter {
				command.Counters = append(command.Counters, metadata.UnitFlushCounter{Unit: unit.ID, Counter: counter})
			}
		}
	}
	if len(command.Counters) == 0 {
		return nil
	}
	_, err := metastore.Propose(m.leader, command)
	return err
}
