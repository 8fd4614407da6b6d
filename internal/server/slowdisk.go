package server

import (
	"net/http"
	"sync/atomic"
	"time"
)

// slowDiskPath is the fault control of slowDisk. A PUT sets the query's latency, such as "1s", and a DELETE removes it.
const slowDiskPath = "/faults/disk"

// slowDisk adds an injected latency to each sync of the Raft log.
type slowDisk struct {
	latency atomic.Int64 // A time.Duration.
}

func (d *slowDisk) ServeHTTP(writer http.ResponseWriter, request *http.Request) {
	latency, err := time.ParseDuration(request.FormValue("latency"))
	switch {
	case request.Method == http.MethodDelete:
		d.latency.Store(0)
	case request.Method != http.MethodPut || err != nil:
		http.Error(writer, "expected DELETE, or PUT with a latency such as 1s", http.StatusBadRequest)
	default:
		d.latency.Store(int64(latency))
	}
}

// waitForSync lasts as long as the latency, which may change meanwhile.
func (d *slowDisk) waitForSync() {
	const checkInterval = 10 * time.Millisecond
	for startTime := time.Now(); ; {
		remaining := time.Duration(d.latency.Load()) - time.Since(startTime)
		if remaining <= 0 {
			return
		}
		time.Sleep(min(remaining, checkInterval))
	}
}
