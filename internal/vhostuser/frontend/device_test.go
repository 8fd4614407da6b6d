package frontend

import (
	"bytes"
	"errors"
	"fmt"
	"math/rand/v2"
	"net"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"testing"
	"time"

	"github.com/fencefs/fencefs/internal/require"
	"github.com/fencefs/fencefs/internal/testcluster"
	"github.com/fencefs/fencefs/internal/virtio"
)

const diskSize = 16 << 20

// referenceBackend is QEMU's own back end, which shares no code with this package.
type referenceBackend struct {
	socketPath, diskPath string
	queueCount           int
}

func newReferenceBackend(t *testing.T) referenceBackend {
	t.Helper()
	directory := t.TempDir()
	backend := referenceBackend{filepath.Join(directory, "s"), filepath.Join(directory, "disk"), 1}
	require.NoError(t, os.WriteFile(backend.diskPath, make([]byte, diskSize), 0o600))
	return backend
}

func (b referenceBackend) startProcess(t *testing.T) (kill func()) {
	t.Helper()
	command := exec.Command(testcluster.RequireTool(t, "qemu-storage-daemon"),
		"--blockdev", "driver=file,node-name=disk,discard=unmap,filename="+b.diskPath,
		"--export", fmt.Sprintf("type=vhost-user-blk,id=export,node-name=disk,writable=on,num-queues=%d,addr.type=unix,addr.path=%s", b.queueCount, b.socketPath))
	command.Stderr = t.Output()
	require.NoError(t, command.Start())
	kill = func() { _, _ = command.Process.Kill(), command.Wait() }
	t.Cleanup(kill)
	return kill
}

func (b referenceBackend) dialDevice(t *testing.T, reconnectTimeout time.Duration) *Device {
	t.Helper()
	probe, err := Dial(t.Context(), Config{SocketPath: b.socketPath, ReconnectTimeout: time.Minute}) // It waits for the process to start.
	require.NoError(t, err)
	require.NoError(t, probe.Close(t.Context()))
	device, err := Dial(t.Context(), Config{SocketPath: b.socketPath, ReconnectTimeout: reconnectTimeout, QueueCount: b.queueCount})
	require.NoError(t, err)
	return device
}

// submitRequests returns a function that waits for all of requests.
func submitRequests(device *Device, requests ...*Request) (waitForAll func() error) {
	outcomes := make(chan error, len(requests))
	for _, request := range requests {
		request.OnComplete = func(err error) { outcomes <- err }
		device.Submit(request)
	}
	return func() (err error) {
		for range requests {
			err = errors.Join(err, <-outcomes)
		}
		return err
	}
}

func newTransfer(requestType virtio.BlockRequestType, offset int, data []byte) *Request {
	return &Request{Type: requestType, Offset: int64(offset), Length: int64(len(data)), Data: data}
}

func TestRequestsOfEverySizeReachTheDiskAcrossRingStops(t *testing.T) {
	for _, queueCount := range []int{1, 3} {
		t.Run(fmt.Sprint("queues=", queueCount), func(t *testing.T) { testRequestsOfEverySize(t, queueCount) })
	}
}

func testRequestsOfEverySize(t *testing.T, queueCount int) {
	backend := newReferenceBackend(t)
	backend.queueCount = queueCount
	backend.startProcess(t)
	device := backend.dialDevice(t, 0)
	source := rand.NewChaCha8([32]byte{1})
	random, expected := rand.New(source), make([]byte, diskSize)
	for round := range 4 {
		var requests []*Request
		for offset := 0; offset < diskSize; {
			maxSectorCount := []int{8, 8, 64, 4096}[round]
			data := expected[offset:min(diskSize, offset+virtio.SectorSize*(1+random.IntN(maxSectorCount)))]
			switch random.IntN(8) {
			case 0:
				clear(data)
				requests = append(requests, &Request{Type: virtio.BlockWriteZeroes, Offset: int64(offset), Length: int64(len(data))})
			case 1:
				requests = append(requests, &Request{Type: virtio.BlockFlush})
			default:
				_, _ = source.Read(data)
				requests = append(requests, newTransfer(virtio.BlockWrite, offset, data))
			}
			offset += len(data) + round%2*16*pageSize
		}
		require.NoError(t, submitRequests(device, requests...)())
		actual := bytes.Repeat([]byte{1}, diskSize)
		require.NoError(t, submitRequests(device, newTransfer(virtio.BlockRead, 0, actual))())
		stored, err := os.ReadFile(backend.diskPath)
		require.NoError(t, errors.Join(err, device.StopRing(t.Context())))
		if !bytes.Equal(actual, expected) || !bytes.Equal(stored, expected) {
			t.Fatalf("round %d: the read is correct: %v; the file is correct: %v", round, bytes.Equal(actual, expected), bytes.Equal(stored, expected))
		}
	}
	if err := submitRequests(device, newTransfer(virtio.BlockRead, diskSize, make([]byte, pageSize)))(); err == nil {
		t.Error("a read past the end succeeded")
	}
	require.NoError(t, device.Close(t.Context()))
	require.ErrorIs(t, submitRequests(device, &Request{Type: virtio.BlockFlush})(), net.ErrClosed)
}

func TestRequestsWaitForARestartedBackend(t *testing.T) {
	backend := newReferenceBackend(t)
	kill := backend.startProcess(t)
	device := backend.dialDevice(t, time.Minute)
	data, actual := bytes.Repeat([]byte{7}, pageSize), make([]byte, 2*pageSize)
	require.NoError(t, submitRequests(device, newTransfer(virtio.BlockWrite, 0, data))())
	kill()
	waitForWrite := submitRequests(device, newTransfer(virtio.BlockWrite, pageSize, data))
	backend.startProcess(t)
	require.NoError(t, waitForWrite())
	require.NoError(t, submitRequests(device, newTransfer(virtio.BlockRead, 0, actual))())
	if !bytes.Equal(actual, slices.Concat(data, data)) {
		t.Error("a write is missing after the restart")
	}
	require.NoError(t, device.Close(t.Context()))
}

func TestEveryRequestFailsWhenTheBackendStaysAway(t *testing.T) {
	backend := newReferenceBackend(t)
	kill := backend.startProcess(t)
	device := backend.dialDevice(t, 200*time.Millisecond)
	kill()
	var waits []func() error
	for index := range 2 * queueSize {
		waits = append(waits, submitRequests(device, newTransfer(virtio.BlockWrite, 0, make([]byte, index%2*(1<<20)+pageSize))),
			submitRequests(device, &Request{Type: virtio.BlockFlush}))
	}
	for index, waitForRequest := range waits {
		if waitForRequest() == nil {
			t.Fatalf("request %d succeeded without a back end", index)
		}
	}
	require.NoError(t, device.Close(t.Context()))
}

func TestClosedConnectionsAreARefusal(t *testing.T) {
	listener, err := net.Listen("unix", filepath.Join(t.TempDir(), "s"))
	require.NoError(t, err)
	defer listener.Close()
	go func() {
		for connection, err := listener.Accept(); err == nil; connection, err = listener.Accept() {
			connection.Close()
		}
	}()
	_, err = Dial(t.Context(), Config{SocketPath: listener.Addr().String(), ReconnectTimeout: time.Hour})
	require.ErrorIs(t, err, ErrRefused)
}

// A flush covers only the writes that completed before it started, so it must not join one that is in flight.
func TestFlushesWaitForTheOneInFlightAndShareTheNext(t *testing.T) {
	memory, err := newGuestMemory(1)
	require.NoError(t, err)
	defer func() { require.NoError(t, memory.close()) }()
	d, err := newDriver(memory, 0, requiredFeatures, virtio.BlockConfig{})
	require.NoError(t, err)
	var kicks []bool
	for range 3 {
		d.addRequest(&Request{Type: virtio.BlockFlush})
		kicks = append(kicks, d.publishBacklog())
	}
	var completedCounts []int
	for index := uint16(0); index != d.ring.AvailableIndex.Load(); index++ {
		head := d.ring.LoadAvailable(index)
		memory.data[d.getSlotAddress(head)+statusOffset] = byte(virtio.BlockStatusOK)
		d.ring.StoreUsed(index, head, 1)
		d.ring.UsedIndex.Store(index + 1)
		require.NoError(t, d.collectUsedEntries())
		kicks, completedCounts = append(kicks, d.publishBacklog()), append(completedCounts, len(d.completed))
	}
	// The device never advanced its event index, so only the first entry needs a kick.
	if actual, expected := fmt.Sprint(completedCounts, kicks), "[1 3] [true false false false false]"; actual != expected {
		t.Errorf("the completion counts and kicks are %s, expected %s", actual, expected)
	}
}
