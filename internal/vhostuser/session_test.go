package vhostuser

import (
	"bytes"
	"encoding/binary"
	"fmt"
	"math"
	"math/rand/v2"
	"net"
	"slices"
	"strings"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"golang.org/x/sys/unix"

	agentkeeper "github.com/fencefs/fencefs/internal/agent/keeper"
	"github.com/fencefs/fencefs/internal/block"
	"github.com/fencefs/fencefs/internal/require"
	"github.com/fencefs/fencefs/internal/vhostuser/protocol"
	"github.com/fencefs/fencefs/internal/virtio"
)

func completeRequest(request *block.Request) { request.Completer.Complete(0) }

func TestRequestsMayHaveAnyLayout(t *testing.T) {
	g := startGuest(t)
	// The header shares a descriptor with the data, which crosses the end of a region.
	const start = regionSize - 100
	virtio.BlockHeader{Type: virtio.BlockWrite, Sector: 3}.Encode(g.memory[start:])
	payload := g.memory[start+virtio.BlockHeaderSize:][:1024]
	_, _ = rand.NewChaCha8([32]byte{}).Read(payload)
	g.storeChain(0, newReadable(start, 5), newReadable(0, 0), newReadable(start+5, 11+1024), newWritable(statusesAddress, 1))
	g.publishHeads(0)
	write := receive(t, g.backend.requests)
	if write.Operation != block.Write || write.Offset != 1536 || write.Length != 1024 || write.Flags != 0 || !bytes.Equal(slices.Concat(write.Buffers...), payload) {
		t.Fatalf("the backend got %+v", write)
	}
	completeRequest(write)

	// The status shares a descriptor with the data, in a direct chain.
	virtio.BlockHeader{Type: virtio.BlockRead}.Encode(g.memory[headersAddress:])
	g.ring.Descriptors.Store(1, virtio.Descriptor{Address: headersAddress, Length: virtio.BlockHeaderSize, Flags: virtio.DescriptorNext, Next: 9})
	g.ring.Descriptors.Store(9, newWritable(dataAddress, 513))
	g.publishHeads(1)
	read := receive(t, g.backend.requests)
	copy(read.Buffers[0], payload)
	read.Completer.Complete(syscall.EPERM)
	g.requireUsedHeads(0, 1)
	if !bytes.Equal(g.memory[dataAddress:][:513], append(slices.Clone(payload[:512]), byte(virtio.BlockStatusIOError))) {
		t.Error("the read's data or status is wrong")
	}
}

func TestRequestsAreCheckedBeforeTheyReachTheDevice(t *testing.T) {
	const lastSector = diskSize/virtio.SectorSize - 1
	in, out, blockRange := newWritable(dataAddress, 512), newReadable(dataAddress, 512), newReadable(dataAddress, virtio.BlockRangeSize)
	for name, test := range map[string]struct {
		requestType virtio.BlockRequestType
		sector      uint64
		data        []virtio.Descriptor
		blockRange  virtio.BlockRange
		isReadOnly  bool
		status      virtio.BlockStatus
		expected    string // What the device receives.
	}{
		"last sector":      {requestType: virtio.BlockRead, sector: lastSector, data: []virtio.Descriptor{in}, isReadOnly: true, expected: "0 1048064+512"},
		"flush":            {requestType: virtio.BlockFlush, sector: math.MaxUint64, expected: "2 0+0"},
		"discard":          {requestType: virtio.BlockDiscard, data: []virtio.Descriptor{blockRange}, blockRange: virtio.BlockRange{Sector: 1, SectorCount: 2}, expected: "3 512+1024"},
		"zeroes":           {requestType: virtio.BlockWriteZeroes, data: []virtio.Descriptor{blockRange}, blockRange: virtio.BlockRange{SectorCount: 1, Flags: 1}, expected: "4 0+512"},
		"empty":            {requestType: virtio.BlockWrite},
		"past the end":     {requestType: virtio.BlockWrite, sector: lastSector, data: []virtio.Descriptor{out, out}, status: virtio.BlockStatusIOError},
		"overflow":         {requestType: virtio.BlockWrite, sector: 1 << 55, data: []virtio.Descriptor{out}, status: virtio.BlockStatusIOError},
		"partial sector":   {requestType: virtio.BlockWrite, data: []virtio.Descriptor{blockRange}, status: virtio.BlockStatusIOError},
		"wrong direction":  {requestType: virtio.BlockRead, data: []virtio.Descriptor{out}, status: virtio.BlockStatusIOError},
		"read-only":        {requestType: virtio.BlockWrite, data: []virtio.Descriptor{out}, isReadOnly: true, status: virtio.BlockStatusIOError},
		"discard overflow": {requestType: virtio.BlockDiscard, data: []virtio.Descriptor{blockRange}, blockRange: virtio.BlockRange{Sector: math.MaxUint64, SectorCount: 2}, status: virtio.BlockStatusIOError},
		"discard flags":    {requestType: virtio.BlockDiscard, data: []virtio.Descriptor{blockRange}, blockRange: virtio.BlockRange{SectorCount: 1, Flags: 1}, status: virtio.BlockStatusUnsupported},
		"two ranges":       {requestType: virtio.BlockDiscard, data: []virtio.Descriptor{blockRange, blockRange}, status: virtio.BlockStatusUnsupported},
		"unknown type":     {requestType: 99, status: virtio.BlockStatusUnsupported},
	} {
		t.Run(name, func(t *testing.T) {
			g, received := newGuest(t), make(chan string, 2)
			g.backend.isReadOnly = test.isReadOnly
			g.backend.complete = func(request *block.Request) {
				received <- fmt.Sprintf("%d %d+%d", request.Operation, request.Offset, request.Length)
				completeRequest(request)
			}
			g.connect()
			g.startRing()
			test.blockRange.Encode(g.memory[dataAddress:])
			g.storeRequest(0, test.requestType, test.sector, test.data...)
			g.publishHeads(0)
			g.requireUsedHeads(0)
			received <- ""
			if actual := <-received; actual != test.expected || g.getStatus(0) != test.status {
				t.Errorf("the device got %q and the status is %d, expected %q and %d", actual, g.getStatus(0), test.expected, test.status)
			}
		})
	}
}

func TestDriverWithoutFlushGetsDurableWrites(t *testing.T) {
	g := newGuest(t)
	g.features &^= virtio.BlockFeatureFlush
	g.connect()
	g.startRing()
	if flags := g.submitWrites(0)[0].Flags; flags != block.FUA {
		t.Errorf("the write has flags %d, expected FUA", flags)
	}
}

func TestMalformedRingStopsUntilAReset(t *testing.T) {
	header, status := newReadable(headersAddress, virtio.BlockHeaderSize), newWritable(statusesAddress, 1)
	storeDirect := func(descriptor virtio.Descriptor) func(*testGuest) {
		return func(g *testGuest) { g.ring.Descriptors.Store(1, descriptor) }
	}
	for expected, corruptRing := range map[string]func(*testGuest){
		"more than":                  storeDirect(virtio.Descriptor{Flags: virtio.DescriptorNext, Next: 1}),
		"outside a table of 16":      storeDirect(virtio.Descriptor{Flags: virtio.DescriptorNext, Next: testQueueSize}),
		"outside a table of 0":       storeDirect(virtio.Descriptor{Flags: virtio.DescriptorIndirect}),
		"nested":                     storeDirect(virtio.Descriptor{Address: virtio.DescriptorSize, Length: virtio.DescriptorSize, Flags: virtio.DescriptorIndirect}),
		"not whole descriptors":      storeDirect(virtio.Descriptor{Address: regionSize - 16, Length: 32, Flags: virtio.DescriptorIndirect}),
		"0xffffffffffffffff is outs": storeDirect(virtio.Descriptor{Address: math.MaxUint64, Length: 2}),
		"outside the guest's memory": func(g *testGuest) { g.storeChain(1, header, newWritable(memorySize-1, 2)) },
		"follows a writable":         func(g *testGuest) { g.storeChain(1, status, header) },
		"lacks a header":             func(g *testGuest) { g.storeChain(1, newReadable(0, 15), status) },
		"0 writable bytes":           func(g *testGuest) { g.storeChain(1, header) },
		"already in flight":          func(g *testGuest) { g.publishHeads(0) },
		"jumped":                     func(g *testGuest) { g.ring.AvailableIndex.Store(100); g.kick.signal() },
	} {
		t.Run(expected, func(t *testing.T) {
			g, neighbor := startGuest(t), startGuest(t)
			earlier := g.submitWrites(0)[0]
			corruptRing(g)
			g.publishHeads(1)
			if err := receive(t, g.backend.faults); !strings.Contains(err.Error(), expected) {
				t.Fatalf("the fault is %q", err)
			}
			completeRequest(earlier)
			g.requireUsedHeads(0)
			completeRequest(neighbor.submitWrites(0)[0])
			neighbor.requireUsedHeads(0)

			g.stopRing()
			clear(g.memory)
			g.inflight.CloseFiles()
			g.startRing()
			completeRequest(g.submitWrites(5)[0])
			g.requireUsedHeads(5)
		})
	}
}

func TestMalformedMessageEndsOnlyItsConnection(t *testing.T) {
	unsealed, _ := createMemoryFile(t, memorySize, false)
	short, _ := createMemoryFile(t, regionSize, true)
	area := protocol.InflightArea{QueueCount: 1, QueueSize: 8}
	for expected, message := range map[string]protocol.Message{
		"no region of 1 bytes":                    newFileMessage(protocol.RemoveMemoryRegion, nil, protocol.SingleMemoryRegion{Region: protocol.MemoryRegion{Size: 1}}),
		"dirty log: its file is not sealed":       newFileMessage(protocol.SetLogBase, []int{unsealed}, protocol.LogArea{Size: 8}),
		"inflight buffer: its file is not sealed": newFileMessage(protocol.SetInflightFile, []int{unsealed}, area),
		"cannot map":          newMemoryTable(short),
		"multiples of 8":      newFileMessage(protocol.SetLogBase, []int{short}, protocol.LogArea{Size: 8, FileOffset: 1}),
		"3 regions and 0":     newFileMessage(protocol.SetMemoryTable, nil, protocol.MemoryTableHeader{RegionCount: 3}),
		"expected an eventfd": newFileMessage(protocol.SetRingCall, []int{short}, uint64(0)),
		"expected 1":          newFileMessage(protocol.SetRingKick, nil, protocol.RingNoFile),
		"limit of 256 queues": newFileMessage(protocol.SetRingSize, nil, protocol.RingState{Index: 256}),
		"the limit is 1024":   newFileMessage(protocol.SetRingSize, nil, protocol.RingState{Value: 1 << 16}),
		"configuration space": newFileMessage(protocol.GetConfig, nil, protocol.ConfigHeader{Offset: 8, Size: math.MaxUint32}),
		"has only 0 bytes":    newFileMessage(protocol.SetFeatures, nil),
		"unsupported":         newFileMessage(1000, nil),
	} {
		g := startGuest(t)
		_, _ = g.send(message)
		if err := receive(t, g.result); !strings.Contains(err.Error(), expected) {
			t.Errorf("got error %q, expected one that contains %q", err, expected)
		}
	}
}

// The device must get only what was validated, whatever the guest stores meanwhile.
func TestMemoryThatChangesDuringRequests(t *testing.T) {
	g := newGuest(t)
	g.backend.complete = func(request *block.Request) {
		checkRequest(t, request)
		completeRequest(request)
	}
	g.connect()
	random := rand.New(rand.NewPCG(1, 2))
	for range 100 {
		clear(g.memory[:dataAddress])
		g.inflight.CloseFiles()
		g.startRing()
		heads := make([]uint16, testQueueSize)
		for head := range heads {
			heads[head] = uint16(head)
			g.storeRequest(uint16(head), virtio.BlockWrite, 0, newReadable(dataAddress, 4096))
		}
		g.publishHeads(heads...)
		for range 2000 {
			page := []int{0, availableAddress, usedAddress, headersAddress, tablesAddress}[random.IntN(5)]
			g.memory[page+random.IntN(600)] ^= 1 << random.IntN(8)
		}
		g.stopRing()
		receive(t, g.backend.stops)
		for len(g.backend.faults) > 0 {
			_ = receive(t, g.backend.faults)
		}
	}
}

func TestNextConnectionRepeatsExactlyTheUnfinishedRequests(t *testing.T) {
	g := startGuest(t)
	requests := g.submitWrites(7, 2, 9, 4)
	completeRequest(requests[1])
	completeRequest(requests[3])
	g.requireUsedHeads(2, 4)
	g.kill()
	completeRequest(requests[0]) // The front end has read the used index already.
	g.requireUsedHeads(2, 4)

	t.Log("the process was killed between the used index and the inflight entry of head 4")
	contents, err := unix.Mmap(g.inflight.Files[0], 0, 4096, unix.PROT_READ|unix.PROT_WRITE, unix.MAP_SHARED)
	require.NoError(t, err)
	binary.LittleEndian.PutUint64(contents, inflightFormat|1)
	binary.LittleEndian.PutUint64(contents[8*(inflightHeaderWords+4):], 4)
	require.NoError(t, unix.Munmap(contents))
	g.storeRequest(2, virtio.BlockWrite, 2, newReadable(dataAddress, virtio.SectorSize))
	g.publishHeads(2)
	g.clearInterrupt()

	g.connect()
	g.startRing()
	if !g.clearInterrupt() {
		t.Error("the start raised no interrupt, although the last one may have been lost")
	}
	requests = g.receiveWrites(7, 9, 2)
	if g.session.IsOrdered() {
		t.Error("the ring counts as ordered while requests that were overtaken are unfinished")
	}
	for _, request := range requests {
		completeRequest(request)
	}
	g.requireUsedHeads(2, 4, 7, 9, 2)
}

func TestInOrderCompletion(t *testing.T) {
	g := startGuest(t)
	g.session.UpdateSize() // IsOrdered is false until the last message has been handled.
	requests := g.submitWrites(0, 1, 2, 3)
	completeRequest(requests[1])
	g.backend.isInOrder.Store(true)
	completeRequest(requests[3])
	g.requireUsedHeads(1)
	if g.session.IsOrdered() {
		t.Error("the ring counts as ordered, although request 1 has overtaken request 0")
	}
	completeRequest(requests[0])
	g.requireUsedHeads(1, 0)
	if !g.session.IsOrdered() {
		t.Error("the ring is not ordered")
	}
	completeRequest(requests[2])
	g.requireUsedHeads(1, 0, 2, 3)
}

func TestStopWaitsForTheDevice(t *testing.T) {
	g := startGuest(t)
	request, bases := g.submitWrites(3)[0], make(chan uint16)
	go func() { bases <- g.stopRing() }()
	time.AfterFunc(50*time.Millisecond, func() { completeRequest(request) })
	if base, kind := receive(t, bases), receive(t, g.backend.stops); base != 1 || kind != StopOrdered {
		t.Errorf("the ring stopped at %d with kind %d, expected 1 and StopOrdered", base, kind)
	}
}

func TestRequestWithoutSpaceWaitsAndSurvivesAPause(t *testing.T) {
	g := startGuest(t)
	requests := g.submitWrites(0, 1)
	requests[0].Completer.Complete(syscall.ENOSPC)
	completeRequest(requests[1])
	g.receiveWrites(0)[0].Completer.Complete(syscall.ENOSPC)
	g.stopRing()
	if kind := receive(t, g.backend.stops); kind != StopUnordered {
		t.Errorf("the stop has kind %d, expected StopUnordered", kind)
	}
	g.requireUsedHeads(1)
	g.startRing()
	completeRequest(g.receiveWrites(0)[0])
	g.requireUsedHeads(1, 0)
	if status := g.getStatus(0); status != virtio.BlockStatusOK {
		t.Errorf("the status is %d", status)
	}
}

func TestDirtyLogHasEveryWrittenPage(t *testing.T) {
	for _, isReconnection := range []bool{false, true} {
		g := newGuest(t)
		logFile, log := createMemoryFile(t, 4096, true)
		g.storeRequest(0, virtio.BlockRead, 0, newWritable(dataAddress+4000, 512), newWritable(regionSize, 4096))
		g.publishHeads(0)
		g.connect()
		if !isReconnection {
			g.startRing() // The read is in flight when logging starts.
		}
		g.features |= protocol.FeatureLogAll
		if isReconnection {
			g.configureRing() // The kick precedes the log.
		}
		g.callBackend(protocol.SetLogBase, []int{logFile}, protocol.LogArea{Size: 8})
		g.callBackend(protocol.SetFeatures, nil, g.features)
		g.enableRing()
		completeRequest(receive(t, g.backend.requests))
		g.stopRing()
		var expected uint64
		for _, address := range []int{usedAddress, statusesAddress, dataAddress, dataAddress + 4096, regionSize} {
			expected |= 1 << (address / protocol.LogPageSize)
		}
		if isReconnection { // QEMU has discarded the marks of the previous connection.
			expected = 1<<(memorySize/protocol.LogPageSize) - 1
		}
		if actual := binary.LittleEndian.Uint64(log); actual != expected {
			t.Errorf("the log is %#x, expected %#x", actual, expected)
		}
	}
}

// testKeeper records whether the connection is held, and keeps its last settings as the agent does.
type testKeeper struct {
	isHeld         atomic.Bool
	packedSettings protocol.Message
}

func (k *testKeeper) Hold(_ *net.UnixConn, settings []protocol.Message) {
	k.packedSettings.CloseFiles()
	packed, err := agentkeeper.PackMessages(settings)
	k.packedSettings.Files = []int{packed}
	k.isHeld.Store(err == nil)
}

func (k *testKeeper) Release() { k.isHeld.Store(false) }

func (g *testGuest) sendChannel() {
	descriptors := newSocketPair(g.t)
	g.t.Cleanup((&protocol.Message{Files: descriptors[:]}).CloseFiles)
	g.callBackend(protocol.SetBackendChannel, descriptors[1:])
}

func TestConnectionIsKeptOnlyWhileAnotherSessionCouldContinueIt(t *testing.T) {
	g, keeper := newGuest(t), new(testKeeper)
	g.testConnection = connectSession(t, g.backend, Options{Keeper: keeper})
	for index, step := range []struct {
		run    func()
		isHeld bool
	}{
		{g.startRing, true}, // Without a handshake.
		{func() { g.stopRing() }, true},
		{func() { g.callBackend(protocol.GetFeatures, nil) }, true},
		{g.sendChannel, true},
		{func() { g.callBackend(protocol.SetFeatures, nil, g.features) }, false},
		{g.startRing, false},
		{func() { g.callBackend(protocol.SetRingEnable, nil, protocol.RingState{}) }, true},
		{g.enableRing, false},
		{func() { g.stopRing() }, true},
	} {
		step.run()
		g.session.UpdateSize() // It waits until the last message has been handled.
		if keeper.isHeld.Load() != step.isHeld {
			t.Errorf("after step %d, the connection is held: %v", index, !step.isHeld)
		}
	}
}

func TestNextSessionContinuesMigratingRings(t *testing.T) {
	g, keeper := newGuest(t), new(testKeeper)
	g.backend.isInOrder.Store(true)
	g.testConnection = connectSession(t, g.backend, Options{Keeper: keeper})
	g.sendChannel()
	g.startRing()
	for index := uint64(1); index < maxQueueCount; index++ {
		g.callBackend(protocol.SetRingCall, []int{int(g.call)}, index)
		g.callBackend(protocol.SetRingError, []int{int(g.call)}, index)
	}
	logFile, log := createMemoryFile(t, 4096, true)
	g.callBackend(protocol.SetLogBase, []int{logFile}, protocol.LogArea{Size: 8})
	g.callBackend(protocol.SetFeatures, nil, g.features|protocol.FeatureLogAll)
	requests := g.submitWrites(0, 1, 2)
	for head := range uint16(2) { // Both sessions start from the same packets.
		completeRequest(requests[0])
		g.waitForUsedIndex(head + 1)
		g.kill()
		receive(t, g.backend.stops)
		if !keeper.isHeld.Load() {
			t.Fatal("the connection of a migrating guest is not held")
		}
		packed, err := unix.Dup(keeper.packedSettings.Files[0])
		require.NoError(t, err)
		settings, err := agentkeeper.UnpackMessages(packed)
		require.NoError(t, err)
		clear(log)
		g.testConnection = connectSession(t, g.backend, Options{Settings: settings, WereRingsOrdered: true})
		requests = g.receiveWrites([]uint16{1, 2}[head:]...)
	}
	requests[0].Completer.Complete(syscall.ENOSPC)
	go func() {
		for retried := range g.backend.requests {
			retried.Completer.Complete(syscall.ENOSPC)
		}
	}()
	defer close(g.backend.requests)
	if base, kind := g.stopRing(), receive(t, g.backend.stops); base != 2 || kind != StopOrdered {
		t.Errorf("the ring has stopped at %d with kind %d, expected 2 and StopOrdered", base, kind)
	}
	if actual, expected := binary.LittleEndian.Uint64(log), uint64(1<<(usedAddress/protocol.LogPageSize)); actual != expected {
		t.Errorf("the log is %#x, expected %#x", actual, expected)
	}
}

func TestHeldRingsStayUnchangedOnlyWithoutALogGap(t *testing.T) {
	for _, hasLogGap := range []bool{false, true} {
		g, keeper := newGuest(t), new(testKeeper)
		g.testConnection = connectSession(t, g.backend, Options{Keeper: keeper})
		g.sendChannel()
		expected := InitialFingerprint
		if hasLogGap {
			g.features, expected = g.features|protocol.FeatureLogAll, UnknownFingerprint
		}
		logFile, _ := createMemoryFile(t, 4096, true)
		g.callBackend(protocol.SetLogBase, []int{logFile}, protocol.LogArea{Size: 4096})
		g.startRing()
		g.callBackend(protocol.SetFeatures, nil, g.features|protocol.FeatureLogAll)
		g.kill()
		receive(t, g.backend.stops)
		settings, err := agentkeeper.UnpackMessages(keeper.packedSettings.Files[0])
		require.NoError(t, err)
		g.testConnection = connectSession(t, g.backend, Options{Settings: settings})
		g.callBackend(protocol.GetFeatures, nil)
		if actual := g.session.GetUnchangedFingerprint(); actual != expected {
			t.Errorf("with hasLogGap %t, the fingerprint is %#x, expected %#x", hasLogGap, actual, expected)
		}
	}
}

func startBusyGuest(t testing.TB) (runBatch func()) {
	g, heads := newGuest(t), []uint16{0, 1, 2, 3, 4, 5, 6, 7}
	g.backend.complete = completeRequest
	g.connect()
	g.startRing()
	for _, head := range heads {
		g.storeRequest(head, virtio.BlockWrite, 0, newReadable(dataAddress, 4096))
	}
	return func() {
		g.publishHeads(heads...)
		g.waitForUsedIndex(g.ring.AvailableIndex.Load())
	}
}

// It also passes the wraparound of the indices, and fails if a kick or an interrupt is lost.
func TestRequestsDoNotAllocate(t *testing.T) {
	if count := testing.AllocsPerRun(10000, startBusyGuest(t)); count > 2 { // The event loop may start a goroutine per batch.
		t.Errorf("a batch of 8 writes makes %v allocations", count)
	}
}
