package yield

import (
	"errors"
	"os"
	"path/filepath"
	"runtime"
	"slices"
	"strconv"
	"sync/atomic"
	"testing"

	"golang.org/x/sys/unix"

	"github.com/fencefs/fencefs/internal/require"
)

func TestReaderRunsWhileTheOnlyProcessorIsBusy(t *testing.T) {
	defer runtime.GOMAXPROCS(runtime.GOMAXPROCS(1))
	reader, writer, err := os.Pipe()
	require.NoError(t, err)
	defer func() { require.NoError(t, writer.Close()) }()
	var readCount atomic.Int32
	go func() {
		defer func() { _ = reader.Close() }()
		for count := 1; count > 0; readCount.Add(1) {
			count, _ = reader.Read(make([]byte, 1))
		}
	}()
	// Another thread can take the pipe's event, and then be descheduled. Without the poll, every byte waits for a preemption.
	var callCounts [100]int
	for index := range callCounts {
		_, err = writer.Write([]byte{0})
		require.NoError(t, err)
		for ; int(readCount.Load()) <= index; callCounts[index]++ {
			PollNetwork()
		}
	}
	slices.Sort(callCounts[:])
	if callCount := callCounts[len(callCounts)*9/10]; callCount > 10 {
		t.Fatalf("a tenth of the bytes were unread for %d calls, expected at most 10", callCount)
	}
}

// findPollerDescriptor returns the runtime's epoll instance, which is the only one of this process.
func findPollerDescriptor(t *testing.T) int {
	paths, err := filepath.Glob("/proc/self/fd/*")
	require.NoError(t, err)
	path := paths[slices.IndexFunc(paths, func(path string) bool {
		target, _ := os.Readlink(path)
		return target == "anon_inode:[eventpoll]"
	})]
	descriptor, err := strconv.Atoi(filepath.Base(path))
	require.NoError(t, err)
	return descriptor
}

// Whichever thread takes an event, it leaves the kernel's queue. So this holds for every call, on a machine of any load.
func TestEachCallCollectsTheEventsOfReadySockets(t *testing.T) {
	defer runtime.GOMAXPROCS(runtime.GOMAXPROCS(1))
	pair, err := unix.Socketpair(unix.AF_UNIX, unix.SOCK_STREAM|unix.SOCK_NONBLOCK, 0)
	require.NoError(t, err)
	socket := os.NewFile(uintptr(pair[0]), "socket") // This registers it with the poller.
	defer func() { require.NoError(t, errors.Join(socket.Close(), unix.Close(pair[1]))) }()
	poller, events := findPollerDescriptor(t), make([]unix.EpollEvent, 8)
	for index := range 100 {
		_, err = unix.Write(pair[1], []byte{0})
		require.NoError(t, err)
		PollNetwork()
		eventCount, err := unix.EpollWait(poller, events, 0)
		require.NoError(t, err)
		// The socket is readable and writable. The runtime's own wake-up is only readable.
		if slices.ContainsFunc(events[:eventCount], func(event unix.EpollEvent) bool { return event.Events == unix.EPOLLIN|unix.EPOLLOUT }) {
			t.Fatalf("call %d has left the socket's event in the queue", index)
		}
	}
}
