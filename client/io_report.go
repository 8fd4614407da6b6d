package client

import (
	"context"
	"math/rand/v2"
	"sync"

	"github.com/fencefs/fencefs/internal/base"
	"github.com/fencefs/fencefs/internal/nfs/nfsclient"
)

// IOCounters are the requests and bytes that `fencefs usage` shows.
type IOCounters = base.IOCounters

// pendingIO holds the counters that the servers have not confirmed.
type pendingIO struct {
	mutex  sync.Mutex
	unsent map[base.FileID]IOCounters

	sendMutex sync.Mutex
	// report has files until it has succeeded.
	report base.IOReport
}

// CountIO adds counters to the file with that File.ID at the next ReportIO. The client counts nothing by itself.
func (c *Client) CountIO(id uint64, counters IOCounters) {
	pending := &c.pendingIO
	pending.mutex.Lock()
	defer pending.mutex.Unlock()
	if pending.unsent == nil {
		pending.unsent = map[base.FileID]IOCounters{}
	}
	if counters != (IOCounters{}) {
		pending.unsent[base.FileID(id)] = pending.unsent[base.FileID(id)].Add(counters)
	}
}

// ReportIO stores the counters of CountIO on the servers, exactly once. After an error, as before cluster version 8, it keeps them for its next call.
func (c *Client) ReportIO(ctx context.Context) error {
	pending := &c.pendingIO
	pending.sendMutex.Lock()
	defer pending.sendMutex.Unlock()
	for mayHaveMore := true; mayHaveMore; pending.report.Files = nil {
		if len(pending.report.Files) == 0 {
			mayHaveMore = pending.buildReport()
		}
		if len(pending.report.Files) == 0 {
			break
		}
		err := c.callServer(ctx, func(session *nfsclient.Session) error {
			return session.Companion.ReportIO(ctx, session.ClientID, pending.report)
		})
		if err != nil {
			return err
		}
	}
	return nil
}

func (l *pendingIO) buildReport() (hasMore bool) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	if l.report.Sequence++; l.report.Reporter == 0 {
		l.report.Reporter = rand.Uint64() | 1
	}
	for file, counters := range l.unsent {
		if len(l.report.Files) == base.MaxReportedFileCount {
			return true
		}
		l.report.Files = append(l.report.Files, base.FileIO{File: file, Counters: counters})
		delete(l.unsent, file)
	}
	return false
}
