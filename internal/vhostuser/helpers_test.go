package vhostuser

import (
	"context"
	"net"
	"slices"
	"sync/atomic"
	"syscall"
	"testing"
	"time"
	"unsafe"

	"golang.org/x/sys/unix"

	"github.com/fencefs/fencefs/internal/block"
	"github.com/fencefs/fencefs/internal/require"
	"github.com/fencefs/fencefs/internal/vhostuser/protocol"
	"github.com/fencefs/fencefs/internal/virtio"
)

// The guest has two adjacent memory regions of regionSize. The first starts with the ring.
const (
	testTimeout     = 30 * time.Second
	testQueueSize   = 16
	diskSize        = 1 << 20
	regionSize      = 128 << 10
	memorySize      = 2 * regionSize
	frontendAddress = 0x7000_0000

	availableAddress = 0x1000
	usedAddress      = 0x2000
	headersAddress   = 0x3000
	statusesAddress  = 0x4000
	tablesAddress    = 0x5000
	dataAddress      = 0x10000

	unsetStatus = 0xff
)

// testBackend passes each request to the test, which completes it.
type testBackend struct {
	size             atomic.Int64
	isReadOnly       bool
	isInOrder        atomic.Bool
	blockedReadBytes atomic.Int64
	requests         chan *block.Request
	faults           chan error
	stops            chan StopKind
	// complete, unless nil, replaces requests.
	complete func(*block.Request)
}

func newTestBackend() *testBackend {
	b := &testBackend{requests: make(chan *block.Request, 64), faults: make(chan error, 64), stops: make(chan StopKind, 64)}
	b.size.Store(diskSize)
	return b
}

func (b *testBackend) GetProperties() block.Properties {
	return block.Properties{Size: b.size.Load(), IsReadOnly: b.isReadOnly}
}
func (b *testBackend) PrepareStart() error                   { return nil }
func (b *testBackend) HandleIdle()                           {}
func (b *testBackend) HandleStart(Fingerprint) error         { return nil }
func (b *testBackend) HandleStop(kind StopKind, _ RingState) { b.stops <- kind }
func (b *testBackend) MustCompleteInOrder() bool             { return b.isInOrder.Load() }
func (b *testBackend) ReportFault(err error)                 { b.faults <- err }

func (b *testBackend) Submit(requests []*block.Request) {
	for _, request := range requests {
		if b.complete != nil {
			b.complete(request)
		} else {
			b.requests <- request
		}
	}
}

func receive[Value any](t testing.TB, values <-chan Value) (value Value) {
	t.Helper()
	select {
	case value = <-values:
	case <-time.After(testTimeout):
		t.Fatalf("no %T has arrived within %v", value, testTimeout)
	}
	return value
}

func createMemoryFile(t testing.TB, size int, isSealed bool) (file int, contents []byte) {
	file, err := unix.MemfdCreate("test", unix.MFD_CLOEXEC|unix.MFD_ALLOW_SEALING)
	require.NoError(t, err)
	require.NoError(t, unix.Ftruncate(file, int64(size)))
	if isSealed {
		_, err = unix.FcntlInt(uintptr(file), unix.F_ADD_SEALS, unix.F_SEAL_SHRINK)
		require.NoError(t, err)
	}
	contents, err = unix.Mmap(file, 0, size, unix.PROT_READ|unix.PROT_WRITE, unix.MAP_SHARED)
	require.NoError(t, err)
	t.Cleanup(func() { _, _ = unix.Munmap(contents), unix.Close(file) })
	return file, contents
}

func createEventFile(t testing.TB) eventFile {
	file, err := unix.Eventfd(0, unix.EFD_CLOEXEC|unix.EFD_NONBLOCK)
	require.NoError(t, err)
	t.Cleanup(eventFile(file).close)
	return eventFile(file)
}

// testGuest is a front end and a driver that do exactly what a test says.
type testGuest struct {
	t          testing.TB
	backend    *testBackend
	features   uint64
	memoryFile int
	memory     []byte
	ring       virtio.Ring
	kick, call eventFile
	inflight   protocol.Message // The reply to GetInflightFile.

	*testConnection
}

// testConnection is a running Session.
type testConnection struct {
	session  *Session
	frontend *net.UnixConn
	send     func(protocol.Message) (protocol.Message, error)
	result   chan error
	// kill ends the session without waiting for its requests.
	kill func()
}

func newSocketPair(t testing.TB) (descriptors [2]int) {
	descriptors, err := unix.Socketpair(unix.AF_UNIX, unix.SOCK_STREAM|unix.SOCK_CLOEXEC, 0)
	require.NoError(t, err)
	return descriptors
}

func connectSession(t testing.TB, backend Backend, options Options) *testConnection {
	descriptors := newSocketPair(t)
	frontend, err := protocol.NewConnection(descriptors[0])
	require.NoError(t, err)
	serverEnd, err := protocol.NewConnection(descriptors[1])
	require.NoError(t, err)
	ctx, cancel := context.WithCancel(context.Background())
	c, ended := &testConnection{session: NewSession(serverEnd, backend, options), frontend: frontend, result: make(chan error, 1)}, make(chan struct{})
	go func() {
		defer close(ended)
		c.result <- c.session.Serve(ctx)
		_ = serverEnd.Close()
	}()
	c.send = func(message protocol.Message) (protocol.Message, error) {
		message.Flags |= protocol.FlagNeedReply
		_ = frontend.SetDeadline(time.Now().Add(testTimeout))
		_ = protocol.WriteMessage(frontend, message) // The read reports a failure.
		return protocol.ReadMessage(frontend)
	}
	c.kill = func() { cancel(); <-ended }
	t.Cleanup(func() { _ = frontend.Close(); c.kill() })
	return c
}

func newGuest(t testing.TB) *testGuest {
	g := &testGuest{t: t, backend: newTestBackend(), features: offeredFeatures &^ protocol.FeatureLogAll, kick: createEventFile(t), call: createEventFile(t)}
	g.memoryFile, g.memory = createMemoryFile(t, memorySize, true)
	var err error
	g.ring, err = virtio.NewRing(testQueueSize, g.memory, g.memory[availableAddress:], g.memory[usedAddress:])
	require.NoError(t, err)
	return g
}

func startGuest(t testing.TB) *testGuest {
	g := newGuest(t)
	g.connect()
	g.startRing()
	return g
}

func (g *testGuest) connect() {
	g.testConnection = connectSession(g.t, g.backend, Options{GetBlockedReadBytes: g.backend.blockedReadBytes.Load, Serial: "disk"})
}

func newFileMessage(request protocol.Request, files []int, parts ...any) protocol.Message {
	message := protocol.NewMessage(request, 0, parts...)
	message.Files = files
	return message
}

func (g *testGuest) callBackend(request protocol.Request, files []int, parts ...any) protocol.Message {
	g.t.Helper()
	reply, err := g.send(newFileMessage(request, files, parts...))
	if err != nil {
		g.t.Fatalf("request %d: %v; the session's error is %v", request, err, receive(g.t, g.result))
	}
	return reply
}

func newMemoryTable(file int) protocol.Message {
	return newFileMessage(protocol.SetMemoryTable, []int{file, file}, protocol.MemoryTableHeader{RegionCount: 2},
		protocol.MemoryRegion{Size: regionSize, FrontendAddress: frontendAddress},
		protocol.MemoryRegion{GuestAddress: regionSize, Size: regionSize, FrontendAddress: 2 * frontendAddress, FileOffset: regionSize})
}

// configureRing sends what QEMU does before it enables a ring.
func (g *testGuest) configureRing() {
	g.t.Helper()
	g.callBackend(protocol.SetFeatures, nil, g.features)
	if g.inflight.Files == nil {
		g.inflight = g.callBackend(protocol.GetInflightFile, nil, protocol.InflightArea{QueueCount: 1, QueueSize: testQueueSize})
		g.t.Cleanup(g.inflight.CloseFiles)
	}
	g.callBackend(protocol.SetInflightFile, g.inflight.Files, g.inflight.Payload)
	_, err := g.send(newMemoryTable(g.memoryFile))
	require.NoError(g.t, err)
	g.callBackend(protocol.SetRingSize, nil, protocol.RingState{Value: testQueueSize})
	g.callBackend(protocol.SetRingAddresses, nil, protocol.RingAddresses{
		Descriptors: frontendAddress, Available: frontendAddress + availableAddress, Used: frontendAddress + usedAddress, UsedGuestAddress: usedAddress,
	})
	g.callBackend(protocol.SetRingCall, []int{int(g.call)}, uint64(0))
	g.callBackend(protocol.SetRingKick, []int{int(g.kick)}, uint64(0))
}

func (g *testGuest) enableRing() {
	g.callBackend(protocol.SetRingEnable, nil, protocol.RingState{Value: 1})
}

func (g *testGuest) startRing() {
	g.configureRing()
	g.enableRing()
}

func (g *testGuest) stopRing() (base uint16) {
	var state protocol.RingState
	reply := g.callBackend(protocol.GetRingBase, nil, protocol.RingState{})
	require.NoError(g.t, reply.Decode(&state))
	g.callBackend(protocol.SetRingEnable, nil, protocol.RingState{})
	return uint16(state.Value)
}

func newReadable(address, length int) virtio.Descriptor {
	return virtio.Descriptor{Address: virtio.GuestAddress(address), Length: uint32(length)}
}

func newWritable(address, length int) virtio.Descriptor {
	return virtio.Descriptor{Address: virtio.GuestAddress(address), Length: uint32(length), Flags: virtio.DescriptorWrite}
}

// storeChain stores descriptors as the indirect table of head.
func (g *testGuest) storeChain(head uint16, descriptors ...virtio.Descriptor) {
	address := tablesAddress + int(head)*16*virtio.DescriptorSize
	for index, descriptor := range descriptors {
		if index < len(descriptors)-1 {
			descriptor.Flags, descriptor.Next = descriptor.Flags|virtio.DescriptorNext, uint16(index+1)
		}
		virtio.DescriptorTable(g.memory[address:]).Store(uint16(index), descriptor)
	}
	table := newReadable(address, len(descriptors)*virtio.DescriptorSize)
	table.Flags = virtio.DescriptorIndirect
	g.ring.Descriptors.Store(head, table)
}

// storeRequest stores a request in the usual layout.
func (g *testGuest) storeRequest(head uint16, requestType virtio.BlockRequestType, sector uint64, data ...virtio.Descriptor) {
	header := newReadable(headersAddress+int(head)*2*virtio.BlockHeaderSize, virtio.BlockHeaderSize)
	virtio.BlockHeader{Type: requestType, Sector: sector}.Encode(g.memory[header.Address:])
	g.memory[statusesAddress+int(head)] = unsetStatus
	g.storeChain(head, slices.Concat([]virtio.Descriptor{header}, data, []virtio.Descriptor{newWritable(statusesAddress+int(head), 1)})...)
}

// publishHeads kicks only if the event index asks for it.
func (g *testGuest) publishHeads(heads ...uint16) {
	start := g.ring.AvailableIndex.Load()
	for offset, head := range heads {
		g.ring.StoreAvailable(start+uint16(offset), head)
	}
	end := start + uint16(len(heads))
	g.ring.AvailableIndex.Store(end)
	if virtio.NeedsNotification(g.ring.AvailableEvent.Load(), start, end) {
		g.kick.signal()
	}
}

// submitWrites publishes a write of sector head for each head, and returns what the backend receives.
func (g *testGuest) submitWrites(heads ...uint16) (requests []*block.Request) {
	g.t.Helper()
	for _, head := range heads {
		g.storeRequest(head, virtio.BlockWrite, uint64(head), newReadable(dataAddress, virtio.SectorSize))
	}
	g.publishHeads(heads...)
	return g.receiveWrites(heads...)
}

func (g *testGuest) receiveWrites(heads ...uint16) (requests []*block.Request) {
	g.t.Helper()
	for _, head := range heads {
		request := receive(g.t, g.backend.requests)
		if request.Offset != int64(head)*virtio.SectorSize {
			g.t.Fatalf("the backend got the write of sector %d, expected that of sector %d", request.Offset/virtio.SectorSize, head)
		}
		requests = append(requests, request)
	}
	return requests
}

// waitForUsedIndex learns of completions only by interrupt, as a driver does.
func (g *testGuest) waitForUsedIndex(expected uint16) {
	g.t.Helper()
	for deadline := time.Now().Add(testTimeout); ; {
		index := g.ring.UsedIndex.Load()
		if index == expected {
			return
		}
		g.ring.UsedEvent.Store(index)
		if g.ring.UsedIndex.Load() != index {
			continue
		}
		poll := unix.PollFd{Fd: int32(g.call), Events: unix.POLLIN}
		timeout := unix.NsecToTimespec(int64(max(0, time.Until(deadline))))
		eventCount, _, errno := syscall.Syscall6(unix.SYS_PPOLL, uintptr(unsafe.Pointer(&poll)), 1, uintptr(unsafe.Pointer(&timeout)), 0, 0, 0)
		if eventCount == 0 && errno == 0 {
			g.t.Fatalf("no interrupt at used index %d, expected index %d", g.ring.UsedIndex.Load(), expected)
		}
		g.clearInterrupt()
	}
}

func (g *testGuest) clearInterrupt() (wasRaised bool) {
	var count [8]byte
	_, err := unix.Read(int(g.call), count[:])
	return err == nil
}

// requireUsedHeads checks the whole used ring.
func (g *testGuest) requireUsedHeads(expected ...uint16) {
	g.t.Helper()
	g.waitForUsedIndex(uint16(len(expected)))
	for index, expectedHead := range expected {
		if head, _ := g.ring.LoadUsed(uint16(index)); head != expectedHead {
			g.t.Fatalf("used element %d has head %d, expected the heads %v", index, head, expected)
		}
	}
}

func (g *testGuest) getStatus(head uint16) virtio.BlockStatus {
	return virtio.BlockStatus(g.memory[statusesAddress+int(head)])
}
