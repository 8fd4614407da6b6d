package unit

import (
	"fmt"
	"sync"
	"sync/atomic"

	"github.com/fencefs/fencefs/internal/base"
	"github.com/fencefs/fencefs/internal/diskhealth"
	"github.com/fencefs/fencefs/internal/unit/store"
)

func (u *unit) getDiskReport() diskhealth.Report {
	report := u.diskMonitor.GetReport()
	if u.faults.isDiskFull.Load() {
		report.AvailableBytes, report.IsFull = 0, true
	}
	return report
}

func (u *unit) checkDisk() error {
	if problem := u.getDiskReport().DescribeProblem(); problem != "" {
		return fmt.Errorf("the disk of data_directory %s is %s", u.settings.DataDirectory, problem)
	}
	return nil
}

// delayedStore is a store on a disk with an injected fault. Its flushes are group commits that each take the fault's latency.
type delayedStore struct {
	store.Store
	fault *diskhealth.Fault

	mutex      sync.Mutex
	waiters    []store.FlushWaiter
	isDraining atomic.Bool // Stored under mutex.
	drainer    sync.WaitGroup
}

// Append blocks on a hung disk, as it does once a real store's cache is full.
func (s *delayedStore) Append(record store.Record) error {
	if len(record.Changes) > 0 && s.fault.GetLatency() == diskhealth.Forever {
		s.fault.Delay()
	}
	return s.Store.Append(record)
}

func (s *delayedStore) Flush(waiter store.FlushWaiter) (base.FlushCounter, bool) {
	if s.fault.GetLatency() == 0 && !s.isDraining.Load() {
		return s.Store.Flush(waiter)
	}
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.waiters = append(s.waiters, waiter)
	if !s.isDraining.Load() {
		s.isDraining.Store(true)
		s.drainer.Go(s.drainWaiters)
	}
	return 0, false
}

func (s *delayedStore) drainWaiters() {
	for {
		s.mutex.Lock()
		waiters := s.waiters
		s.waiters = nil
		s.isDraining.Store(len(waiters) > 0)
		s.mutex.Unlock()
		if len(waiters) == 0 {
			return
		}
		s.fault.Delay()
		counter, err := store.Sync(s.Store)
		for _, waiter := range waiters {
			waiter.CompleteFlush(counter, err)
		}
	}
}

func (s *delayedStore) Close() error {
	s.drainer.Wait()
	return s.Store.Close()
}
