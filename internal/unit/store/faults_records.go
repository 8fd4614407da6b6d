package store

import (
	"slices"

	"github.com/fencefs/fencefs/internal/unit/store/ring"
)

// faultyRecordLog applies the faults of injector to a RecordLog.
type faultyRecordLog struct {
	RecordLog
	injector *FaultInjector
}

// GetRecordLog implements Store.
func (f *FaultInjector) GetRecordLog() RecordLog {
	if log := f.Store.GetRecordLog(); log != nil {
		return faultyRecordLog{log, f}
	}
	return nil
}

func (l faultyRecordLog) ReadVersions(buffer []byte, first ring.BlockNumber, versions []ring.Change) error {
	f := l.injector
	f.stateMutex.RLock()
	defer f.stateMutex.RUnlock()
	if err := f.selectError(f.faults.FailReads); err != nil {
		return err
	}
	return l.RecordLog.ReadVersions(buffer, first, versions)
}

// Attach hides the writes by which CutPower undoes changes. All others hold stateMutex, so isPowerCut is stable.
func (l faultyRecordLog) Attach(peerHead ring.Sequence, observe RecordObserver) error {
	f := l.injector
	f.stateMutex.RLock()
	defer f.stateMutex.RUnlock()
	return l.RecordLog.Attach(peerHead, func(record ring.Record) (finish func()) {
		if f.isPowerCut {
			return nil
		}
		return observe(record)
	})
}

func (l faultyRecordLog) WriteBatch(requests []ring.Request) error {
	f := l.injector
	isHeld := func() bool {
		return slices.ContainsFunc(requests, func(request ring.Request) bool { return f.holdsData(request.Data) })
	}
	return f.applyChange(requests[0].Extent, isHeld, func() error {
		if f.faults.NoSpace {
			return errInjectedNoSpace
		}
		for index := 1; index < len(requests) && f.faults.TrackUnflushed; index++ {
			f.recordUndo(requests[index].Extent)
		}
		return l.RecordLog.WriteBatch(requests)
	})
}

func (l faultyRecordLog) AppendRecord(record ring.Record) error {
	if len(record.Changes) == 0 {
		return l.RecordLog.AppendRecord(record)
	}
	f := l.injector
	isHeld := func() bool {
		return slices.ContainsFunc(record.Changes, func(change ring.Change) bool { return f.holdsData(change.Data) })
	}
	return f.applyChange(GetChangeRange(record.Changes[0]), isHeld, func() error {
		if f.faults.NoSpace && slices.ContainsFunc(record.Changes, func(change ring.Change) bool { return change.Kind == ring.ChangeWrite }) {
			return errInjectedNoSpace
		}
		for index := 1; index < len(record.Changes) && f.faults.TrackUnflushed; index++ {
			f.recordUndo(GetChangeRange(record.Changes[index]))
		}
		return l.RecordLog.AppendRecord(record)
	})
}

// SetBaseline fails once CutPower may have undone a change that the peer has.
func (l faultyRecordLog) SetBaseline(id uint64, minimum ring.Sequence) (ring.Sequence, error) {
	f := l.injector
	f.stateMutex.RLock()
	defer f.stateMutex.RUnlock()
	if err := f.selectError(false); err != nil {
		return 0, err
	}
	return l.RecordLog.SetBaseline(id, minimum)
}
