package diskhealth

import (
	"context"
	"errors"
	"os"
	"path/filepath"
	"slices"
	"sync"
	"time"

	"golang.org/x/sys/unix"
)

const (
	probeFileName = "disk-probe" // Its content has no meaning.
	probeInterval = 200 * time.Millisecond
	probeSize     = 4096
	// windowLength probes make a Report, so one or two outliers do not make a disk slow.
	windowLength = 5
)

// Monitor probes the disk under one directory.
type Monitor struct {
	Directory string
	Fault     *Fault // Optional.

	mutex          sync.Mutex
	window         window
	probeStartTime time.Time // Zero between probes.
	space          unix.Statfs_t
}

// window has the latencies of the latest probes, oldest first.
type window [windowLength]time.Duration

func (w window) addLatency(latency time.Duration) window {
	return window(append(w[1:], latency))
}

// summarize returns the latency fields of a Report.
func (w window) summarize(pendingTime time.Duration) Report {
	if pendingTime > w[0] { // Its latency will be at least that.
		w = w.addLatency(pendingTime)
	}
	slices.Sort(w[:])
	return Report{MedianLatency: w[windowLength/2], MaxLatency: w[windowLength-1], PendingTime: pendingTime}
}

// Run probes until ctx ends. It returns only once its last probe has finished.
func (m *Monitor) Run(ctx context.Context) {
	ticker := time.NewTicker(probeInterval)
	defer ticker.Stop()
	for ctx.Err() == nil {
		m.probeDisk()
		select {
		case <-ticker.C:
		case <-ctx.Done():
		}
	}
}

// probeDisk ignores errors. Those of a full disk show in its free space, and any other also fails the data's flushes.
func (m *Monitor) probeDisk() {
	m.mutex.Lock()
	m.probeStartTime = time.Now()
	m.mutex.Unlock()

	var space unix.Statfs_t
	m.Fault.Delay()
	_ = writeProbeFile(filepath.Join(m.Directory, probeFileName))
	_ = unix.Statfs(m.Directory, &space)

	m.mutex.Lock()
	defer m.mutex.Unlock()
	m.window, m.probeStartTime, m.space = m.window.addLatency(time.Since(m.probeStartTime)), time.Time{}, space
}

func writeProbeFile(path string) error {
	file, err := os.OpenFile(path, os.O_WRONLY|os.O_CREATE|unix.O_DSYNC, 0o600)
	if err != nil {
		return err
	}
	_, err = file.Write(make([]byte, probeSize))
	return errors.Join(err, file.Close())
}

// GetReport never waits for the disk.
func (m *Monitor) GetReport() Report {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	var pendingTime time.Duration
	if !m.probeStartTime.IsZero() {
		pendingTime = time.Since(m.probeStartTime)
	}
	report := m.window.summarize(pendingTime)
	report.SizeBytes, report.AvailableBytes = m.space.Blocks*uint64(m.space.Bsize), m.space.Bavail*uint64(m.space.Bsize)
	report.IsFull = report.AvailableBytes < min(reserveBytes, report.SizeBytes/reserveDivisor)
	return report
}
