package vhostuser

import (
	"bytes"
	"encoding/binary"
	"slices"
	"strings"
	"syscall"
	"testing"

	"golang.org/x/sys/unix"

	"github.com/fencefs/fencefs/internal/block"
	"github.com/fencefs/fencefs/internal/require"
	"github.com/fencefs/fencefs/internal/vhostuser/protocol"
	"github.com/fencefs/fencefs/internal/virtio"
)

// enableDirtyLog sends what QEMU does at the start of a migration, and returns the log.
func (g *testGuest) enableDirtyLog() []byte {
	logFile, log := createMemoryFile(g.t, 4096, true)
	g.features |= protocol.FeatureLogAll
	g.callBackend(protocol.SetLogBase, []int{logFile}, protocol.LogArea{Size: 8})
	g.callBackend(protocol.SetFeatures, nil, g.features)
	return log
}

// The marks of a chain of any size would occupy the event loop for seconds.
func TestDirtyLogOmitsBuffersThatARequestCannotWrite(t *testing.T) {
	g := startGuest(t)
	log := g.enableDirtyLog()
	g.storeRequest(0, virtio.BlockRead, 0, newWritable(regionSize, regionSize-1))
	g.storeRequest(1, virtio.BlockGetSerial, 0, newWritable(dataAddress, regionSize))
	g.storeRequest(2, virtio.BlockFlush, 0, newWritable(regionSize, regionSize))
	g.publishHeads(0, 1, 2)
	completeRequest(receive(t, g.backend.requests))
	g.stopRing()
	const expected = 1<<(usedAddress/protocol.LogPageSize) | 1<<(statusesAddress/protocol.LogPageSize) | 1<<(dataAddress/protocol.LogPageSize)
	if actual := binary.LittleEndian.Uint64(log); actual != expected {
		t.Errorf("the log is %#x, expected %#x", actual, expected)
	}
}

const regionAddress = 1 << 30

// startGuestWithLargeWrites stores writes of maxTransferBytes from regionAddress at heads 0 to 3.
func startGuestWithLargeWrites(t *testing.T) *testGuest { return storeLargeWrites(t, startGuest(t)) }

func storeLargeWrites(t *testing.T, g *testGuest) *testGuest {
	file, _ := createMemoryFile(t, maxTransferBytes, true)
	g.callBackend(protocol.SetMemoryTable, []int{g.memoryFile, file}, protocol.MemoryTableHeader{RegionCount: 2},
		protocol.MemoryRegion{Size: memorySize, FrontendAddress: frontendAddress},
		protocol.MemoryRegion{GuestAddress: regionAddress, Size: maxTransferBytes, FrontendAddress: 2 * frontendAddress})
	for head := range uint16(4) {
		g.storeRequest(head, virtio.BlockWrite, uint64(head), newReadable(regionAddress, maxTransferBytes))
	}
	g.backend.size.Store(2 * maxTransferBytes)
	g.session.UpdateSize()
	return g
}

func TestReadPassesLargePendingWrites(t *testing.T) {
	g := startGuestWithLargeWrites(t)
	g.storeRequest(3, virtio.BlockRead, 3, newWritable(dataAddress, 512))
	g.publishHeads(0, 1, 2, 3)
	for _, request := range g.receiveWrites(0, 1, 2, 3) {
		completeRequest(request)
	}
	g.waitForUsedIndex(4)
}

func TestDeviceGetsABoundedNumberOfBytes(t *testing.T) {
	g := startGuestWithLargeWrites(t)
	g.storeRequest(0, virtio.BlockRead, 0, newWritable(regionAddress, maxTransferBytes))
	g.storeRequest(1, virtio.BlockRead, 1, newWritable(regionAddress, maxTransferBytes))
	g.publishHeads(0, 1, 2, 3)
	reads := g.receiveWrites(0, 1)
	g.session.UpdateSize() // It waits for the queue's mutex.
	if entry := g.session.inflight.getTable(0).entries[2]; entry != 0 {
		t.Fatal("the queue has taken a third request of 32 MiB")
	}
	completeRequest(reads[0])
	t.Log("a request that waits for space does not count")
	g.receiveWrites(2)[0].Completer.Complete(syscall.ENOSPC)
	for range 2 {
		completeRequest(receive(t, g.backend.requests))
	}
	completeRequest(reads[1])
	g.waitForUsedIndex(4)
}

func TestGatheredWritesOccupyABoundedNumberOfBytes(t *testing.T) {
	g := newGuest(t)
	g.testConnection = connectSession(t, g.backend, Options{GathersWrites: true})
	g.startRing()
	storeLargeWrites(t, g)
	for head := range uint16(3) {
		g.storeRequest(head, virtio.BlockWrite, uint64(head), newReadable(regionAddress, maxTransferBytes/2), newReadable(regionAddress, maxTransferBytes/2))
	}
	g.publishHeads(0, 1, 2)
	writes := g.receiveWrites(0, 1)
	g.session.UpdateSize() // It waits for the queue's mutex.
	if entry := g.session.inflight.getTable(0).entries[2]; entry != 0 || len(writes[0].Buffers) != 1 {
		t.Fatalf("the third write has the entry %d, and the first has %d buffers; expected 0 and 1", entry, len(writes[0].Buffers))
	}
	completeRequest(writes[0])
	completeRequest(writes[1])
	completeRequest(g.receiveWrites(2)[0])
	g.waitForUsedIndex(3)
}

func TestReadPassesReadsThatWaitForAServer(t *testing.T) {
	g := startGuestWithLargeWrites(t)
	g.backend.blockedReadBytes.Store(maxActiveBytes)
	for head := range uint16(3) {
		g.storeRequest(head, virtio.BlockRead, uint64(head), newWritable(regionAddress, maxTransferBytes))
	}
	g.publishHeads(0, 1, 2)
	for _, read := range g.receiveWrites(0, 1, 2) {
		completeRequest(read)
	}
	g.waitForUsedIndex(3)
}

// A page without access rights stands in for a huge page that the host cannot supply.
func TestUnavailablePageStopsOnlyItsQueue(t *testing.T) {
	for name, address := range map[string]int{"data": dataAddress, "status": statusesAddress, "used ring": usedAddress, "header": headersAddress} {
		t.Run(name, func(t *testing.T) {
			g := newGuest(t)
			g.connect()
			g.configureRing()
			g.session.mutex.Lock()
			g.session.memory[0].mayFault = true
			page := g.session.memory[0].bytes[address:][:4096]
			g.session.mutex.Unlock()
			g.enableRing()

			data := bytes.Repeat([]byte("data"), 256)
			copy(g.memory[regionSize:], data)
			g.storeRequest(0, virtio.BlockWrite, 0, newReadable(regionSize+512, 512), newReadable(regionSize, 512))
			for head := uint16(1); head <= 3; head++ {
				g.storeRequest(head, virtio.BlockRead, 0, newWritable(dataAddress+512, 512), newWritable(dataAddress, 512))
			}
			g.publishHeads(0, 1, 2)
			write, firstRead, secondRead := receive(t, g.backend.requests), receive(t, g.backend.requests), receive(t, g.backend.requests)
			copy(firstRead.Buffers[0], slices.Concat(write.Buffers...))
			completeRequest(write)
			completeRequest(firstRead)
			g.requireUsedHeads(0, 1)
			if g.getStatus(1) != virtio.BlockStatusOK || !bytes.Equal(g.memory[dataAddress:][:len(data)], data) {
				t.Error("the read has not returned the data of the write")
			}

			require.NoError(t, unix.Mprotect(page, unix.PROT_NONE))
			copy(secondRead.Buffers[0], data)
			completeRequest(secondRead)
			g.publishHeads(3)
			if err := receive(t, g.backend.faults); !strings.Contains(err.Error(), "cannot supply") {
				t.Errorf("the fault is %q", err)
			}
			g.stopRing()
		})
	}
}

// OVMF negotiates no limits, and reads a whole file with one request.
func TestLargeTransferIsSplit(t *testing.T) {
	const regionAddress, length, sector = 1 << 30, 2*maxTransferBytes + 1024, 3
	g := startGuest(t)
	file, contents := createMemoryFile(t, length, true)
	g.callBackend(protocol.SetMemoryTable, []int{g.memoryFile, file}, protocol.MemoryTableHeader{RegionCount: 2},
		protocol.MemoryRegion{Size: memorySize, FrontendAddress: frontendAddress},
		protocol.MemoryRegion{GuestAddress: regionAddress, Size: length, FrontendAddress: 2 * frontendAddress})
	g.backend.size.Store(3 * maxTransferBytes)
	g.session.UpdateSize()
	g.storeRequest(0, virtio.BlockRead, sector, newWritable(regionAddress+100, length-100), newWritable(regionAddress, 100))
	g.publishHeads(0)
	for index, expectedLength := range []int64{maxTransferBytes, maxTransferBytes, 1024} {
		part := receive(t, g.backend.requests)
		if part.Offset != int64(sector*virtio.SectorSize+index*maxTransferBytes) || part.Length != expectedLength || g.ring.UsedIndex.Load() != 0 {
			t.Fatalf("part %d has %d bytes at offset %d, and the used index is %d", index, part.Length, part.Offset, g.ring.UsedIndex.Load())
		}
		block.ScatterBuffer(part.Buffers, bytes.Repeat([]byte{byte(index + 1)}, length))
		completeRequest(part)
	}
	g.requireUsedHeads(0)
	expected := slices.Concat(bytes.Repeat([]byte{3}, 100), bytes.Repeat([]byte{1}, maxTransferBytes), bytes.Repeat([]byte{2}, maxTransferBytes), bytes.Repeat([]byte{3}, 924))
	if g.getStatus(0) != virtio.BlockStatusOK || !bytes.Equal(contents, expected) {
		t.Errorf("the read has status %d, or wrong data", g.getStatus(0))
	}
}
