package units

import (
	"context"
	"maps"
	"slices"
	"time"

	"github.com/fencefs/fencefs/internal/base"
	"github.com/fencefs/fencefs/internal/extentio"
	"github.com/fencefs/fencefs/internal/iscsi/initiator"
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
		identity.SuspectFlushCounter = l.suspectCounter
	}
	return identity
}

func (l *link) raiseFlushCounter(counter base.FlushCounter) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	l.flushCounter = max(l.flushCounter, counter)
}

// RecordWitness notes a host's flush receipt, if it is authentic. A low one
// counts too, because an old disk that has served has skipped past it.
func (m *Manager) RecordWitness(host string, id base.UnitID, receipt base.FlushReceipt) {
	l, found := m.links.find(id)
	if !found {
		return
	}
	l.recordStampWitness(host, receipt)
	l.mutex.Lock()
	defer l.mutex.Unlock()
	isSkipped := l.skippedCounters.Contains(receipt.Counter)
	if (isSkipped || receipt.Counter > l.witnessedCounter) && l.receiptSigner.IsAuthentic(receipt) {
		l.witnessedCounter = max(l.witnessedCounter, receipt.Counter)
		if isSkipped {
			l.suspectCounter = receipt.Counter
		}
	}
}

// compareWitnesses checks the primary's status against the identity from before its
// request. A new suspectCounter causes a reconciliation, in which the primary decides.
func (l *link) compareWitnesses(status control.Status, identity control.Identity) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	l.skippedCounters = status.SkippedCounters
	if status.IsServing && status.FlushCounter < identity.MinimumFlushCounter {
		l.suspectCounter = identity.MinimumFlushCounter
	}
}

// WithLoggedFlushes makes operation log its flush counter of each unit without a mirror in sync before it succeeds.
// No host has a receipt of those flushes, and the leader may die before recordFlushCounters (safety rule 13).
func (m *Manager) WithLoggedFlushes(operation Operation) Operation {
	return m.withFlushCounters(operation, m.LogFlushCounters)
}

// CounterRecorder is Manager.LogFlushCounters, or a function that has the counters logged before its request succeeds.
type CounterRecorder = func([]metadata.UnitFlushCounter) error

// LogFlushCounters makes later leaders witnesses of counters.
func (m *Manager) LogFlushCounters(counters []metadata.UnitFlushCounter) (err error) {
	if len(counters) > 0 {
		_, err = metastore.Propose(m.leader, metadata.RecordFlushCounters{Counters: counters})
	}
	return err
}

func (m *Manager) withFlushCounters(operation Operation, recordCounters CounterRecorder) Operation {
	return func(ctx context.Context, sessions extentio.Sessions) error {
		usedSessions := map[base.UnitID]*initiator.Session{}
		err := operation(ctx, func(ctx context.Context, id base.UnitID) (session *initiator.Session, err error) {
			if session, err = sessions(ctx, id); err == nil {
				usedSessions[id] = session
			}
			return session, err
		})
		if err != nil {
			return err
		}
		var counters []metadata.UnitFlushCounter
		for _, id := range slices.Sorted(maps.Keys(usedSessions)) {
			if counter := usedSessions[id].FlushReceipt().Counter; m.recordSavedWrite(id, counter) {
				counters = append(counters, metadata.UnitFlushCounter{Unit: id, Counter: counter})
			}
		}
		return recordCounters(counters)
	}
}

// recordFlushCounters replicates the flush counters, so that later leaders are witnesses too.
func (m *Manager) recordFlushCounters(units []metadata.Unit) error {
	var counters []metadata.UnitFlushCounter
	for _, unit := range units {
		if l, found := m.links.find(unit.ID); found {
			if counter := l.getIdentity(unit, false).MinimumFlushCounter; counter > unit.FlushCounter {
				counters = append(counters, metadata.UnitFlushCounter{Unit: unit.ID, Counter: counter})
			}
		}
	}
	return m.LogFlushCounters(counters)
}
