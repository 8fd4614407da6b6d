package client_test

import (
	"bytes"
	"context"
	"io/fs"
	"net"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/fencefs/fencefs/client"
	"github.com/fencefs/fencefs/internal/admin"
	"github.com/fencefs/fencefs/internal/require"
	"github.com/fencefs/fencefs/internal/testcluster"
)

// startSuccessor starts another process with the host name and the configuration of h, but its own retention directory.
func (h *testHost) startSuccessor() *testHost {
	successor := &testHost{t: h.t, cluster: h.cluster, name: h.name, config: h.config}
	successor.config.DialServer, successor.config.DialUnit = nil, nil
	if h.config.RetentionDirectory != "" {
		successor.config.RetentionDirectory = h.t.TempDir()
	}
	successor.connect()
	h.t.Cleanup(successor.crash)
	return successor
}

func testReplacedProcessDoesNotReplay(t *testing.T, cluster *testcluster.Cluster) {
	for _, test := range []struct {
		config   client.Config
		options  client.CreateOptions
		expected error
	}{
		{client.Config{}, imageOptions, client.ErrOwnershipLost},
		{client.Config{Instance: "service"}, imageOptions, client.ErrOwnershipLost},
		{client.Config{Instance: "service", RetentionDirectory: t.TempDir()}, sharedOptions, client.ErrOutcomeUnknown},
	} {
		paused := startHost(t, cluster, test.config)
		file := paused.openWithOptions(paused.createFile(test.options), guestOptions)
		file.write(0, firstData)
		paused.isolate()
		waitForResult := func() error { return file.Sync(newContext(t)) }
		if test.options.Shared {
			waitForResult = file.startWrite(0, thirdData)
		}
		paused.fence()
		successor := paused.startSuccessor()
		successor.openWithOptions(file.Name(), guestOptions).save(0, secondData)
		successor.crash() // Its attachment stays the holder.
		require.NoError(t, paused.startSuccessor().Close(newContext(t)))

		paused.reconnect()
		require.ErrorIs(t, waitForResult(), test.expected)
		paused.openReadOnly(file.Name()).requireData(0, secondData)
	}
}

func testReplacedProcessDoesNotFenceItsSuccessor(t *testing.T, cluster *testcluster.Cluster) {
	replaced := startHost(t, cluster, client.Config{Instance: "service"})
	successor := replaced.startSuccessor()
	testcluster.WaitUntil(t, "the replaced process has tried to rejoin", func() bool {
		for _, event := range testcluster.CallAdmin(cluster, admin.ListEvents, admin.ListEventsRequest{}) {
			if strings.Contains(event.Cause, "second machine") && event.Subject == replaced.name {
				return true
			}
		}
		return successor.Statistics().RejoinCount > 0
	})
	if count := successor.Statistics().RejoinCount; count != 0 {
		t.Errorf("the successor was fenced %d times, expected 0", count)
	}
}

// replyDroppingConn discards its input while isDropping is set.
type replyDroppingConn struct {
	net.Conn
	isDropping *atomic.Bool
}

func (c replyDroppingConn) Read(data []byte) (int, error) {
	for {
		if byteCount, err := c.Conn.Read(data); err != nil || !c.isDropping.Load() {
			return byteCount, err
		}
	}
}

func TestRequestsRunOnceAcrossTheLossOfTheirSession(t *testing.T) {
	cluster := startOneUnit(t)
	host, other := startHost(t, cluster, client.Config{Instance: "service"}), startHost(t, cluster, client.Config{})
	isDropping := reconnectWithReplyFilter(t, host)
	truncated, zeroed := other.openFile(other.createFile(sharedOptions)), other.openFile(other.createFile(sharedOptions))
	zeroed.save(0, secondData)
	truncator, zeroer := host.openFile(truncated.Name()), host.openFile(zeroed.Name())
	removedName, unsentName := other.createFile(sharedOptions), other.createFile(sharedOptions)

	isDropping.Store(true)
	var requests errgroup.Group
	ctx := newContext(t)
	requests.Go(func() error { return truncator.Truncate(ctx, 0) })
	requests.Go(func() error { return zeroer.Discard(ctx, 0, blockSize) })
	requests.Go(func() error { return host.Remove(ctx, removedName) })
	requests.Go(func() error { return host.Create(ctx, "created", sharedOptions) })
	testcluster.WaitUntil(t, "the requests have taken effect", func() bool {
		info, _ := other.Stat(ctx, truncated.Name())
		_, removedError := other.Stat(ctx, removedName)
		_, createdError := other.Stat(ctx, "created")
		var data [8]byte
		_, readError := zeroed.ReadAt(data[:], 0)
		return info.Size == 0 && removedError != nil && createdError == nil && readError == nil && data == [8]byte{}
	})
	require.NoError(t, other.Create(ctx, removedName, sharedOptions))
	files := []testFile{truncated, zeroed, other.openFile(removedName)}
	for _, file := range files {
		file.save(0, firstData)
	}
	require.NoError(t, host.startSuccessor().Close(ctx)) // It deletes the session, as an expiry does.
	requests.Go(func() error { return host.Remove(ctx, unsentName) })
	isDropping.Store(false)
	host.dropConnections()

	require.NoError(t, requests.Wait())
	for _, file := range files {
		file.requireData(0, firstData)
	}
	_, err := other.Stat(ctx, unsentName)
	require.ErrorIs(t, err, fs.ErrNotExist)
}

func TestCancelledRemovePrecedesLaterCalls(t *testing.T) {
	host := startHost(t, startOneUnit(t), client.Config{})
	for range 20 { // The calls would race.
		name := newName("file")
		host.serverGate.Hold()
		host.dropConnections()
		ctx, cancel := context.WithTimeout(t.Context(), 20*time.Millisecond)
		require.ErrorIs(t, host.Remove(ctx, name), context.DeadlineExceeded)
		cancel()
		time.AfterFunc(20*time.Millisecond, host.serverGate.Release)
		require.NoError(t, host.Create(newContext(t), name, imageOptions))
		_, err := host.Stat(newContext(t), name)
		require.NoError(t, err)
	}
}

// reconnectWithReplyFilter makes host lose the servers' replies while the result is true.
func reconnectWithReplyFilter(t *testing.T, host *testHost) *atomic.Bool {
	require.NoError(t, host.Close(newContext(t)))
	var isDropping atomic.Bool
	host.config.DialServer = func(ctx context.Context, network, address string) (net.Conn, error) {
		conn, err := host.dial(ctx, network, address)
		return replyDroppingConn{conn, &isDropping}, err
	}
	host.connect()
	return &isDropping
}

func TestMediatedWriteRepeatsNoCompoundThatHasTakenEffect(t *testing.T) {
	cluster := startOneUnit(t)
	host, other := startHost(t, cluster, client.Config{Instance: "service", DisableDirectIO: true}), startHost(t, cluster, client.Config{DisableDirectIO: true})
	isDropping := reconnectWithReplyFilter(t, host)
	otherFile := other.openFile(other.createFile(sharedOptions))
	otherFile.save(0, firstData)
	file, data := host.openFile(otherFile.Name()), bytes.Repeat([]byte{0xa5}, 2<<20) // It takes two compounds.

	isDropping.Store(true)
	var write errgroup.Group
	write.Go(func() error {
		_, err := file.WriteAt(data, 0)
		return err
	})
	testcluster.WaitUntil(t, "the first compound has taken effect", func() bool {
		var prefix [8]byte
		_, err := otherFile.ReadAt(prefix[:], 0)
		return err == nil && bytes.HasPrefix(data, prefix[:])
	})
	otherFile.save(0, firstData)
	require.NoError(t, host.startSuccessor().Close(newContext(t)))
	isDropping.Store(false)
	host.dropConnections()

	require.NoError(t, write.Wait())
	copy(data, firstData)
	otherFile.requireData(0, data)
}
