package agent

import (
	"cmp"
	"sync"

	"golang.org/x/sys/unix"
)

// reportOrder keeps a report that the hook has abandoned from undoing a later one of the same domain.
type reportOrder struct {
	latestByUUID sync.Map // Of *latestReport.
}

type latestReport struct {
	mutex    sync.Mutex
	callTime int64
}

func (o *reportOrder) applyUnlessOutdated(report DomainReport, apply func(DomainReport) error) (isApplied bool, err error) {
	value, _ := o.latestByUUID.LoadOrStore(report.UUID, new(latestReport))
	latest := value.(*latestReport)
	latest.mutex.Lock()
	defer latest.mutex.Unlock()
	callTime := report.getCallTime()
	if callTime < latest.callTime {
		return false, nil
	}
	latest.callTime = callTime
	return true, apply(report)
}

func (r DomainReport) getCallTime() int64 { return cmp.Or(r.CallTime, getMonotonicTime()) }

// getMonotonicTime returns nanoseconds of a clock that all processes of a boot share.
func getMonotonicTime() int64 {
	var now unix.Timespec
	_ = unix.ClockGettime(unix.CLOCK_MONOTONIC, &now) // The arguments are valid.
	return now.Nano()
}
