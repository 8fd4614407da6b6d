// Package balance tracks the long-term load of files, and plans the relocations that even out the units.
package balance

import (
	"maps"
	"sync"
	"time"

	"github.com/fencefs/fencefs/internal/base"
)

// reportLifetime is how long a host's report counts. Hosts repeat theirs several times within it.
const reportLifetime = 30 * time.Second

type reportKey struct {
	file base.FileID
	host string
}

type report struct {
	load       base.Load
	expiryTime time.Time
}

// Loads holds the latest load that each host has reported for each file. The hosts
// compute the means, so a new leader loses no history. The zero value is empty and safe for concurrent use.
type Loads struct {
	mutex   sync.Mutex
	reports map[reportKey]report
}

// Record replaces the report of host about file, unless load is 0.
func (l *Loads) Record(file base.FileID, host string, load base.Load) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	if l.reports == nil {
		l.reports = map[reportKey]report{}
	}
	if load > 0 {
		l.reports[reportKey{file, host}] = report{min(load, base.MaxLoad), time.Now().Add(reportLifetime)}
	}
}

// SumByFile returns the load of each file that has one, and deletes the expired reports.
func (l *Loads) SumByFile() map[base.FileID]base.Load {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	now, loads := time.Now(), map[base.FileID]base.Load{}
	maps.DeleteFunc(l.reports, func(_ reportKey, r report) bool { return now.After(r.expiryTime) })
	for key, r := range l.reports {
		loads[key.file] += r.load
	}
	return loads
}
