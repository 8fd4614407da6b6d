package vhostuser

import (
	"bytes"
	"errors"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"golang.org/x/sys/unix"

	agentkeeper "github.com/fencefs/fencefs/internal/agent/keeper"
	"github.com/fencefs/fencefs/internal/require"
	"github.com/fencefs/fencefs/internal/vhostuser/protocol"
	"github.com/fencefs/fencefs/internal/virtio"
)

const slotSize = 4096

var mainRegion = protocol.SingleMemoryRegion{Region: protocol.MemoryRegion{Size: memorySize, FrontendAddress: frontendAddress}}

func getSlotAddress(index int) int { return 1<<30 + 2*slotSize*index }

func describeSlot(index int) protocol.SingleMemoryRegion {
	address := uint64(getSlotAddress(index))
	return protocol.SingleMemoryRegion{Region: protocol.MemoryRegion{GuestAddress: virtio.GuestAddress(address), Size: slotSize, FrontendAddress: 4 * address}}
}

// startRingWithoutMemory is startRing for a front end with memory slots.
func (g *testGuest) startRingWithoutMemory() {
	g.callBackend(protocol.SetFeatures, nil, g.features)
	g.callBackend(protocol.SetRingSize, nil, protocol.RingState{Value: testQueueSize})
	g.callBackend(protocol.SetRingAddresses, nil, protocol.RingAddresses{
		Descriptors: frontendAddress, Available: frontendAddress + availableAddress, Used: frontendAddress + usedAddress, UsedGuestAddress: usedAddress,
	})
	g.callBackend(protocol.SetRingCall, []int{int(g.call)}, uint64(0))
	g.callBackend(protocol.SetRingKick, []int{int(g.kick)}, uint64(0))
	g.enableRing()
}

func startGuestWithSlots(t *testing.T, options Options) *testGuest {
	g := newGuest(t)
	options.HasMemorySlots = true
	g.testConnection = connectSession(t, g.backend, options)
	g.sendChannel()
	g.callBackend(protocol.AddMemoryRegion, []int{g.memoryFile}, mainRegion)
	g.startRingWithoutMemory()
	return g
}

// requireWriteFromSlot makes the guest write the slot's first sector, which must be full of expected.
func (g *testGuest) requireWriteFromSlot(index int, expected byte) {
	g.t.Helper()
	usedIndex := g.ring.UsedIndex.Load()
	g.storeRequest(0, virtio.BlockWrite, 0, newReadable(getSlotAddress(index), virtio.SectorSize))
	g.publishHeads(0)
	request := receive(g.t, g.backend.requests)
	require.Equal(g.t, request.Buffers, [][]byte{bytes.Repeat([]byte{expected}, virtio.SectorSize)})
	completeRequest(request)
	g.waitForUsedIndex(usedIndex + 1)
}

func (g *testGuest) addSlot(index int) {
	file, contents := createMemoryFile(g.t, slotSize, true)
	copy(contents, bytes.Repeat([]byte{byte(index)}, slotSize))
	g.callBackend(protocol.AddMemoryRegion, []int{file}, describeSlot(index))
}

func (g *testGuest) requireFault(expected string) {
	g.t.Helper()
	if err := receive(g.t, g.backend.faults); !strings.Contains(err.Error(), expected) {
		g.t.Errorf("the fault is %q, expected one that contains %q", err, expected)
	}
}

func TestMemorySlotsUpToTheirLimit(t *testing.T) {
	g := startGuestWithSlots(t, Options{})
	var features, slotCount uint64
	featureReply, countReply := g.callBackend(protocol.GetProtocolFeatures, nil), g.callBackend(protocol.GetMaxMemorySlots, nil)
	require.NoError(t, errors.Join(featureReply.Decode(&features), countReply.Decode(&slotCount)))
	require.Equal(t, features&protocol.ProtocolMemorySlots, protocol.ProtocolMemorySlots)
	for index := 1; index < int(slotCount); index++ {
		g.addSlot(index)
		g.requireWriteFromSlot(index, byte(index))
	}
	g.callBackend(protocol.RemoveMemoryRegion, nil, describeSlot(7))
	g.requireWriteFromSlot(8, 8)
	g.addSlot(0)
	g.storeRequest(0, virtio.BlockWrite, 0, newReadable(getSlotAddress(7), virtio.SectorSize))
	g.publishHeads(0)
	g.requireFault("outside the guest's memory")

	_, _ = g.send(newFileMessage(protocol.AddMemoryRegion, []int{g.memoryFile}, describeSlot(7)))
	if err := receive(t, g.result); !strings.Contains(err.Error(), "limit of 256 regions") {
		t.Errorf("the session has ended with %q", err)
	}
}

func TestRingOutlivesTheReplacementOfItsRegion(t *testing.T) {
	g := startGuestWithSlots(t, Options{})
	g.callBackend(protocol.RemoveMemoryRegion, nil, mainRegion)
	g.storeRequest(0, virtio.BlockWrite, 0, newReadable(dataAddress, virtio.SectorSize))
	g.publishHeads(0)
	g.callBackend(protocol.AddMemoryRegion, []int{g.memoryFile}, mainRegion)
	completeRequest(g.receiveWrites(0)[0])
	g.requireUsedHeads(0)
	require.Equal(t, len(g.backend.faults)+len(g.backend.stops), 0)
}

func TestNextSessionGetsTheMemorySlotsOfStoppedRings(t *testing.T) {
	keeper := new(testKeeper)
	g := startGuestWithSlots(t, Options{Keeper: keeper})
	g.addSlot(1)
	g.addSlot(2)
	g.callBackend(protocol.RemoveMemoryRegion, nil, describeSlot(1))
	for range 2 {
		g.stopRing()
		g.kill()
		packed, err := unix.Dup(keeper.packedSettings.Files[0])
		require.NoError(t, err)
		settings, err := agentkeeper.UnpackMessages(packed)
		require.NoError(t, err)
		if len(settings) != 2 || HasRunningRings(settings) {
			t.Fatalf("the settings are %v, expected 2 memory slots", settings)
		}
		g.testConnection = connectSession(t, g.backend, Options{Keeper: keeper, Settings: settings})
		g.sendChannel()
		g.startRingWithoutMemory()
		g.requireWriteFromSlot(2, 2)
	}
}

func TestTruncatedMemoryFileStopsOnlyItsQueue(t *testing.T) {
	path := filepath.Join(t.TempDir(), "dimm")
	require.NoError(t, os.WriteFile(path, bytes.Repeat([]byte{9}, slotSize), 0o600))
	file, err := os.OpenFile(path, os.O_RDWR, 0)
	require.NoError(t, err)
	defer func() { _ = file.Close() }()
	for _, requestType := range []virtio.BlockRequestType{virtio.BlockWrite, virtio.BlockRead} {
		_, err = file.WriteAt(bytes.Repeat([]byte{9}, slotSize), 0)
		require.NoError(t, err)
		g := startGuestWithSlots(t, Options{})
		g.callBackend(protocol.AddMemoryRegion, []int{int(file.Fd())}, describeSlot(1))
		g.requireWriteFromSlot(1, 9)

		require.NoError(t, file.Truncate(0))
		buffer := newReadable(getSlotAddress(1), virtio.SectorSize)
		if requestType == virtio.BlockRead {
			buffer.Flags = virtio.DescriptorWrite
		}
		g.storeRequest(0, requestType, 0, buffer)
		g.publishHeads(0)
		if requestType == virtio.BlockRead {
			request := receive(t, g.backend.requests)
			clear(request.Buffers[0])
			completeRequest(request)
		}
		g.requireFault("cannot supply")
		g.stopRing()
	}
}

func TestClassifyFile(t *testing.T) {
	ordinary, err := os.Create(filepath.Join(t.TempDir(), "memfd:dimm"))
	require.NoError(t, err)
	defer func() { _ = ordinary.Close() }()
	unsealed, _ := createMemoryFile(t, slotSize, false)
	sealed, _ := createMemoryFile(t, slotSize, true)
	for file, expected := range map[int]FileKind{int(ordinary.Fd()): FileOrdinary, unsealed: FileUnsealedMemfd, sealed: FileSealedMemfd} {
		require.Equal(t, classifyFile(file), expected)
	}
}
