package agent

import (
	"context"
	"time"

	"github.com/fencefs/fencefs/client"
	"github.com/fencefs/fencefs/internal/block"
)

const (
	// ioReportInterval bounds the age of the servers' counters, and what a crash of the agent omits from them.
	ioReportInterval = 10 * time.Second
	// lastIOReportTimeout bounds how long the guests wait for the exit of an agent without a server.
	lastIOReportTimeout = 300 * time.Millisecond
)

// countIO hands the requests since its last call to the client.
func (a *attachment) countIO() {
	a.countMutex.Lock()
	defer a.countMutex.Unlock()
	getCount := func(operation block.Operation) uint64 { return uint64(a.counters[operation].requestCount.Load()) }
	getBytes := func(operation block.Operation) uint64 { return uint64(a.counters[operation].byteCount.Load()) }
	total := client.IOCounters{
		ReadCount: getCount(block.Read), ReadBytes: getBytes(block.Read), WriteCount: getCount(block.Write), WriteBytes: getBytes(block.Write),
		DiscardCount: getCount(block.Discard) + getCount(block.WriteZeroes), DiscardBytes: getBytes(block.Discard) + getBytes(block.WriteZeroes),
		FlushCount: getCount(block.Flush),
	}
	a.table.cluster.CountIO(a.imageID, total.Subtract(a.countedIO))
	a.countedIO = total
}

func (t *attachmentTable) reportIO(ctx context.Context) {
	for _, a := range t.listAttachments() {
		a.countIO()
	}
	if err := t.cluster.ReportIO(ctx); err != nil {
		t.logger.Debug("cannot report the I/O counters", "error", err)
	}
}

// reportIOPeriodically also reports at the end of each attachment, and runs until ctx ends.
func (t *attachmentTable) reportIOPeriodically(ctx context.Context) {
	for {
		select {
		case <-ctx.Done():
			return
		case <-t.ioReportRequests:
		case <-time.After(ioReportInterval):
		}
		t.reportIO(ctx)
	}
}

func (t *attachmentTable) reportLastIO() {
	ctx, cancel := context.WithTimeout(context.Background(), lastIOReportTimeout)
	defer cancel()
	t.reportIO(ctx)
}
