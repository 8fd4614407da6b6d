package agent

import (
	"errors"
	"os"
	"sync"
	"sync/atomic"
	"time"
	"unsafe"

	"golang.org/x/sys/unix"

	"github.com/fencefs/fencefs/client"
)

// runTimes are nanoseconds of CLOCK_MONOTONIC, so a step of the wall clock before a save does not affect them.
type runTimes struct{ start, lastWrite atomic.Int64 }

// runClock keeps the runTimes of a QEMU in a mapped file, for the next agent. Its methods do nothing while it is closed.
type runClock struct {
	mutex   sync.Mutex
	times   *runTimes
	mapping []byte
	// startTime is a time of this process that corresponds to times.start.
	startTime time.Time
	// isUnverified makes getRun return no run.
	isUnverified atomic.Bool
	// requiresWrite makes getRun return no run before the first recordWrite.
	requiresWrite atomic.Bool
}

// open continues the run in the file at path. Without one it starts a run, whose last write is no later than the present.
func (c *runClock) open(path string) (err error) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.times = new(runTimes)
	c.mapping, err = mapRunFile(path)
	if err == nil {
		c.times = (*runTimes)(unsafe.Pointer(&c.mapping[0]))
	} else {
		err = errors.Join(err, os.RemoveAll(path))
	}
	localTime := time.Now() // It is read first, so a delay makes no time later than it was.
	now := getMonotonicTime()
	c.times.lastWrite.CompareAndSwap(0, now)
	c.times.start.CompareAndSwap(0, now)
	c.startTime = localTime.Add(time.Duration(c.times.start.Load() - now))
	return err
}

func mapRunFile(path string) ([]byte, error) {
	const size = unsafe.Sizeof(runTimes{})
	file, err := os.OpenFile(path, os.O_RDWR|os.O_CREATE, 0o600)
	if err != nil {
		return nil, err
	}
	defer func() { _ = file.Close() }()
	err = unix.Fallocate(int(file.Fd()), 0, 0, int64(size)) // A store to a hole of a full file system raises SIGBUS.
	if err != nil {
		return nil, os.NewSyscallError("fallocate", err)
	}
	return unix.Mmap(int(file.Fd()), 0, int(size), unix.PROT_READ|unix.PROT_WRITE, unix.MAP_SHARED)
}

// recordWrite precedes the submission of a modification.
func (c *runClock) recordWrite(now time.Time) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if c.times != nil {
		c.times.lastWrite.Store(c.times.start.Load() + int64(now.Sub(c.startTime)))
	}
}

// getRun returns the run up to now, on the wall clock as it is set now.
func (c *runClock) getRun() client.GuestRun {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if c.times == nil || c.isUnverified.Load() || c.requiresWrite.Load() && c.times.lastWrite.Load() == c.times.start.Load() {
		return client.GuestRun{}
	}
	now := time.Now()
	startTime := now.Add(c.startTime.Sub(now))
	return client.GuestRun{StartTime: startTime, LastWriteTime: startTime.Add(time.Duration(c.times.lastWrite.Load() - c.times.start.Load())), EndTime: now}
}

func (c *runClock) close() {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	_ = unix.Munmap(c.mapping) // It fails only if there is no mapping.
	c.times, c.mapping = nil, nil
}

// updateRunVerificationLocked hides the run of a vhost-user guest that may be outdated, whose next save would be dated as current.
func (a *attachment) updateRunVerificationLocked() {
	a.runClock.isUnverified.Store(a.record.IsOutdated || a.record.ExpectedFingerprint != 0 && !a.record.AdmitsNewRings)
}

func (a *attachment) openRunClock() {
	// A run without a write extends the last one, which would then include the saves of outdated vhost-user guests in between.
	a.runClock.requiresWrite.Store(a.key.Protocol == ProtocolVhostUser)
	a.updateRunVerificationLocked()
	a.logFailure("cannot keep the time of a guest's last write for the next agent", a.runClock.open(a.table.records.getRunPath(a.key)))
}

// recordRunLocked tells the servers which saves of a guest that has ended are current. The
// record keeps the run meanwhile, because this machine may shut down after the servers.
func (a *attachment) recordRunLocked() {
	t := a.table
	if !a.record.ReportsRun || a.isOfOtherHistoryLocked() { // A restored cluster may lack the guest's writes.
		return
	}
	if a.record.EndedRun.EndTime.IsZero() {
		a.record.EndedRun, a.record.IsEnding = a.runClock.getRun(), true
		a.logFailure("cannot update an attachment record", t.records.save(a.record))
	}
	if !a.record.EndedRun.EndTime.IsZero() {
		a.logFailure("cannot record a guest's run", ignoreIfDone(t.ctx, t.cluster.RecordRun(t.ctx, a.imageID, a.key.formatOwner(), a.record.EndedRun)))
	}
}

// getOwnerRun implements client.Config.GetOwnerRun.
func (t *attachmentTable) getOwnerRun(imageID uint64, owner string) client.GuestRun {
	for _, a := range t.listAttachments() {
		if a.imageID == imageID && a.key.formatOwner() == owner {
			return a.runClock.getRun()
		}
	}
	return client.GuestRun{}
}
