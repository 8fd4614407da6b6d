package pathmtu

import (
	"context"
	"maps"
	"net"
	"slices"
	"sync"
	"time"
)

// A dialer reports a limited path to its listener, because a host has no other way into the cluster's status.
// A report is a probe whose payload is reportByte. Earlier releases only echo it.

const (
	reportByte     = 1
	reportLifetime = 3 * recheckInterval
	maxReportCount = 64
)

// reports has the time of the latest report from each IP address to any listener of this process.
var reports = struct {
	sync.Mutex
	timesByAddress map[string]time.Time
}{timesByAddress: map[string]time.Time{}}

func sendReport(network, address string) {
	ctx, cancel := context.WithTimeout(context.Background(), maxProbeDuration)
	defer cancel()
	conn, err := dialWithLimit(ctx, network, address, 0)
	if err == nil {
		context.AfterFunc(ctx, func() { conn.Close() })
		_ = exchangeEcho(conn, []byte{ProbeMarker, reportByte}) // It is repeated every recheckInterval.
	}
}

func recordReport(source net.Addr) {
	address, _, _ := net.SplitHostPort(source.String())
	reports.Lock()
	defer reports.Unlock()
	if _, isKnown := reports.timesByAddress[address]; isKnown || len(reports.timesByAddress) < maxReportCount {
		reports.timesByAddress[address] = time.Now()
	}
}

// ListWarnings describes the paths to this process that dialers report as limited.
func ListWarnings() (warnings []string) {
	reports.Lock()
	defer reports.Unlock()
	maps.DeleteFunc(reports.timesByAddress, func(_ string, reportTime time.Time) bool { return time.Since(reportTime) > reportLifetime })
	for _, address := range slices.Sorted(maps.Keys(reports.timesByAddress)) {
		warnings = append(warnings, "the path from "+address+" drops large packets; check its MTU")
	}
	return warnings
}
