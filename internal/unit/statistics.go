package unit

import (
	"sync/atomic"
	"time"

	"github.com/fencefs/fencefs/internal/unit/control"
)

type statistic int

const (
	readCount statistic = iota
	readBytes
	readNanoseconds
	writeCount
	writtenBytes
	writeNanoseconds
	flushCount
	flushNanoseconds
	conflictCount
	abortedCount
	heldCount
	heldHostCount
	mediumErrorCount
	statisticCount
)

// statistics accumulates within one batch, so that a command updates no shared cache line.
type statistics [statisticCount]uint64

// shareDuration divides the run time of a batch equally among its commands, which saves a clock reading for each.
func (s *statistics) shareDuration(duration time.Duration) {
	share := uint64(duration) / max(1, s[readCount]+s[writeCount]+s[flushCount])
	s[readNanoseconds], s[writeNanoseconds], s[flushNanoseconds] = share*s[readCount], share*s[writeCount], share*s[flushCount]
}

// sharedStatistics holds the totals of the process.
type sharedStatistics [statisticCount]atomic.Uint64

func (s *sharedStatistics) moveFrom(batch *statistics) {
	for index, value := range batch {
		if value != 0 {
			s[index].Add(value)
		}
	}
	*batch = statistics{}
}

func (s *sharedStatistics) getCounters() control.Counters {
	return control.Counters{
		ReadCount:            s[readCount].Load(),
		ReadBytes:            s[readBytes].Load(),
		WriteCount:           s[writeCount].Load(),
		WrittenBytes:         s[writtenBytes].Load(),
		FlushCount:           s[flushCount].Load(),
		ConflictCount:        s[conflictCount].Load(),
		AbortedCommandCount:  s[abortedCount].Load(),
		HeldCommandCount:     s[heldCount].Load(),
		HeldHostCommandCount: s[heldHostCount].Load(),
		MediumErrorCount:     s[mediumErrorCount].Load(),
	}
}
