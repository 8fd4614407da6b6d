package load

import (
	"errors"
	"math/rand/v2"
	"os"
	"syscall"
	"time"
	"unsafe"

	"golang.org/x/sys/unix"

	"github.com/fencefs/fencefs/internal/eventloop"
)

// tickInterval is the resolution of a tickTimer, as it is of the Go runtime's timers in an idle process.
const tickInterval = time.Millisecond

// timer wakes an Engine's loop. It may also do so spuriously.
type timer interface {
	// setDeadline replaces the previous deadline.
	setDeadline(deadline time.Time)
	close()
}

// tickTimer is a timerfd that expires at the first tick after its deadline. A timer of the Go runtime
// also wakes the runtime's monitor thread, which then polls every 20 µs: see journal/decisions/generator-overhead.md.
type tickTimer struct {
	descriptor int
	watch      *eventloop.Watch
	// firstTick is random, so that the hosts of a machine do not wake together.
	firstTick, armedTick time.Time
}

func newTickTimer(expire func()) (timer, error) {
	descriptor, err := unix.TimerfdCreate(unix.CLOCK_MONOTONIC, unix.TFD_CLOEXEC|unix.TFD_NONBLOCK)
	if err != nil {
		return nil, os.NewSyscallError("timerfd_create", err)
	}
	watch, err := eventloop.NewWatch(descriptor, expire, nil)
	if err != nil {
		return nil, errors.Join(err, unix.Close(descriptor))
	}
	return &tickTimer{descriptor: descriptor, watch: watch, firstTick: time.Now().Add(-rand.N(tickInterval))}, nil
}

func (t *tickTimer) setDeadline(deadline time.Time) {
	tick := t.firstTick.Add(deadline.Sub(t.firstTick).Truncate(tickInterval) + tickInterval)
	if tick.Equal(t.armedTick) {
		return
	}
	t.armedTick = tick
	setting := unix.ItimerSpec{Value: unix.NsecToTimespec(int64(max(time.Until(tick), 1)))} // 0 would disarm it.
	_, _, _ = syscall.RawSyscall6(unix.SYS_TIMERFD_SETTIME, uintptr(t.descriptor), 0, uintptr(unsafe.Pointer(&setting)), 0, 0, 0)
}

func (t *tickTimer) close() {
	t.watch.Close()
	_ = unix.Close(t.descriptor)
}
