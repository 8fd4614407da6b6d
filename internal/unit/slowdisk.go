package unit

import (
	"sync"
	"sync/atomic"
	"time"

	"github.com/fencefs/fencefs/internal/base"
	"github.com/fencefs/fencefs/internal/unit/store"
	"github.com/fencefs/fencefs/internal/unit/store/ring"
)

// slowDiskCacheSize is the data that a slowDisk accepts between two flushes before a write waits for an access.
const slowDiskCacheSize = 16 << 20

// slowDisk is a store.Store that adds an injected latency to each read and each group of flushes, whatever the engine and the file system.
type slowDisk struct {
	store.Store
	watchdog    *store.Watchdog
	latency     atomic.Int64 // A time.Duration.
	cachedBytes atomic.Int64

	mutex sync.Mutex
	// latencyChanged is closed and replaced by setLatency.
	latencyChanged chan struct{}
	// waiters wait for the next access of the goroutine that runs while isFlushing.
	waiters    []store.FlushWaiter
	isFlushing bool
	flusher    sync.WaitGroup
}

func newSlowDisk(wrapped store.Store, watchdog *store.Watchdog) *slowDisk {
	return &slowDisk{Store: wrapped, watchdog: watchdog, latencyChanged: make(chan struct{})}
}

// setLatency also applies to the accesses in progress. It accepts a nil receiver.
func (d *slowDisk) setLatency(latency time.Duration) {
	if d == nil {
		return
	}
	d.mutex.Lock()
	defer d.mutex.Unlock()
	d.latency.Store(int64(latency))
	close(d.latencyChanged)
	d.latencyChanged = make(chan struct{})
}

func (d *slowDisk) isSlow() bool { return d != nil && d.latency.Load() > 0 }

// waitForAccess lasts as long as the latency. It accepts a nil receiver.
func (d *slowDisk) waitForAccess() {
	if !d.isSlow() {
		return
	}
	defer d.watchdog.BeginAccess().End()
	for startTime := time.Now(); ; {
		d.mutex.Lock()
		latency, changed := time.Duration(d.latency.Load()), d.latencyChanged
		d.mutex.Unlock()
		select {
		case <-time.After(latency - time.Since(startTime)):
			return
		case <-changed:
		}
	}
}

// waitForCacheSpace precedes a write of byteCount bytes.
func (d *slowDisk) waitForCacheSpace(byteCount int) {
	if d.isSlow() && d.cachedBytes.Add(int64(byteCount)) > slowDiskCacheSize {
		d.waitForAccess()
		d.cachedBytes.Store(0)
	}
}

func (d *slowDisk) Read(buffer []byte, offset base.DeviceOffset) error {
	d.waitForAccess()
	return d.Store.Read(buffer, offset)
}

func (d *slowDisk) TryRead(buffer []byte, offset base.DeviceOffset) bool {
	return !d.isSlow() && d.Store.TryRead(buffer, offset)
}

func (d *slowDisk) Write(data []byte, offset base.DeviceOffset) error {
	d.waitForCacheSpace(len(data))
	return d.Store.Write(data, offset)
}

func (d *slowDisk) Flush(waiter store.FlushWaiter) (base.FlushCounter, bool) {
	d.mutex.Lock()
	if !d.isSlow() && !d.isFlushing {
		d.mutex.Unlock()
		return d.Store.Flush(waiter)
	}
	defer d.mutex.Unlock()
	d.waiters = append(d.waiters, waiter)
	if !d.isFlushing {
		d.isFlushing = true
		d.flusher.Go(d.runFlushes)
	}
	return 0, false
}

func (d *slowDisk) runFlushes() {
	for waiters := d.takeWaiters(); len(waiters) > 0; waiters = d.takeWaiters() {
		d.waitForAccess()
		d.cachedBytes.Store(0)
		for _, waiter := range waiters {
			if counter, isComplete := d.Store.Flush(waiter); isComplete {
				waiter.CompleteFlush(counter, nil)
			}
		}
	}
}

func (d *slowDisk) takeWaiters() (waiters []store.FlushWaiter) {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	waiters, d.waiters = d.waiters, nil
	d.isFlushing = len(waiters) > 0
	return waiters
}

func (d *slowDisk) Close() error {
	d.setLatency(0)
	d.flusher.Wait()
	return d.Store.Close()
}

// slowRecordLog delays the accesses of record replication.
type slowRecordLog struct {
	store.RecordLog
	disk *slowDisk
}

func (d *slowDisk) GetRecordLog() store.RecordLog {
	if log := d.Store.GetRecordLog(); log != nil {
		return slowRecordLog{log, d}
	}
	return nil
}

func (l slowRecordLog) ReadVersions(buffer []byte, first ring.BlockNumber, versions []ring.Change) error {
	l.disk.waitForAccess()
	return l.RecordLog.ReadVersions(buffer, first, versions)
}

func (l slowRecordLog) WriteBatch(requests []ring.Request) error {
	for _, request := range requests {
		l.disk.waitForCacheSpace(len(request.Data))
	}
	return l.RecordLog.WriteBatch(requests)
}

func (l slowRecordLog) AppendRecord(record ring.Record) error {
	l.disk.waitForCacheSpace(len(record.Changes) * base.BlockSize)
	return l.RecordLog.AppendRecord(record)
}

func (l slowRecordLog) SaveProgress(offset base.DeviceOffset, isFinished bool) error {
	l.disk.waitForAccess()
	return l.RecordLog.SaveProgress(offset, isFinished)
}
