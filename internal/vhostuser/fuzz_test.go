package vhostuser

import (
	"slices"
	"testing"

	"github.com/fencefs/fencefs/internal/block"
	"github.com/fencefs/fencefs/internal/vhostuser/protocol"
	"github.com/fencefs/fencefs/internal/virtio"
)

// checkRequest checks the contract of block.Device.
func checkRequest(t testing.TB, request *block.Request) {
	var bufferBytes int64
	for _, buffer := range request.Buffers {
		bufferBytes += int64(len(buffer))
	}
	hasData := request.Operation == block.Read || request.Operation == block.Write
	isInside := request.Offset >= 0 && request.Length > 0 && request.Length <= diskSize-request.Offset
	hasEmptyBuffer := slices.ContainsFunc(request.Buffers, func(buffer []byte) bool { return len(buffer) == 0 })
	if request.Operation != block.Flush && !isInside || hasData && bufferBytes != request.Length || hasEmptyBuffer {
		t.Errorf("operation %d of %d bytes at %d has %d bytes in %d buffers", request.Operation, request.Length, request.Offset, bufferBytes, len(request.Buffers))
	}
}

// FuzzRequest takes the guest's memory, which is two regions that start with the descriptor table.
func FuzzRequest(f *testing.F) {
	const size, tableSize = 2048, 8 * virtio.DescriptorSize
	for _, requestType := range []virtio.BlockRequestType{virtio.BlockRead, virtio.BlockWrite, virtio.BlockGetSerial, virtio.BlockDiscard} {
		seed := make([]byte, 256)
		data := virtio.Descriptor{Address: 800, Length: 512, Flags: virtio.DescriptorNext, Next: 2}
		if requestType == virtio.BlockRead || requestType == virtio.BlockGetSerial {
			data.Flags |= virtio.DescriptorWrite
		}
		for index, descriptor := range []virtio.Descriptor{
			{Address: 16, Length: 48, Flags: virtio.DescriptorIndirect}, {Address: 128, Length: 16, Flags: virtio.DescriptorNext, Next: 1}, data, newWritable(200, 1),
		} {
			virtio.DescriptorTable(seed).Store(uint16(index), descriptor)
		}
		virtio.BlockHeader{Type: requestType}.Encode(seed[128:])
		f.Add(seed)
	}
	f.Fuzz(func(t *testing.T, contents []byte) {
		first, second := make([]byte, size/2), make([]byte, size/2)
		copy(second, contents[copy(first, contents):])
		memory := guestMemory{
			{protocol.MemoryRegion{Size: size / 2}, mapping{bytes: first}},
			{protocol.MemoryRegion{GuestAddress: size / 2, Size: size / 2}, mapping{bytes: second}},
		}
		before := slices.Concat(first, second)
		var r request
		err := r.chain.load(memory, first[:tableSize], 0)
		if err == nil {
			err = r.decode(&disk{sectorCount: diskSize / virtio.SectorSize, serial: "serial"})
		}
		if err != nil {
			return
		}
		*r.statusByte ^= 0xff
		if !r.isFinished {
			checkRequest(t, &r.operation)
		}
		if !r.isFinished && r.operation.Operation == block.Read {
			for _, buffer := range r.operation.Buffers {
				copy(buffer, slices.Repeat([]byte{0xa5}, len(buffer)))
			}
		}
		after := slices.Concat(first, second)
		for _, writable := range r.chain.writableRanges {
			copy(after[writable.address:][:writable.length], before[writable.address:])
		}
		if !slices.Equal(before, after) {
			t.Error("the request changes memory that the dirty log would not have")
		}
	})
}

// FuzzMessages sends a running device a series of messages: a request, a selector of files, a length and a payload.
func FuzzMessages(f *testing.F) {
	encode := func(selector byte, request protocol.Request, parts ...any) []byte {
		payload := protocol.NewMessage(request, 0, parts...).Payload
		return append([]byte{byte(request), selector, byte(len(payload))}, payload...)
	}
	kick := encode(2, protocol.SetRingKick, uint64(0))
	f.Add(slices.Concat(encode(0, protocol.SetRingSize, protocol.RingState{Value: 32}), kick, encode(0, protocol.GetRingBase, protocol.RingState{})))
	f.Add(slices.Concat(encode(1, protocol.SetLogBase, protocol.LogArea{Size: 8}), encode(0, protocol.SetFeatures, offeredFeatures), kick))
	f.Add(encode(1, protocol.SetInflightFile, protocol.InflightArea{QueueCount: 2, QueueSize: 16, FileOffset: tablesAddress}))
	f.Add(encode(1, protocol.SetMemoryTable, protocol.MemoryTableHeader{RegionCount: 1}, protocol.MemoryRegion{Size: 0x3000, FrontendAddress: frontendAddress}))
	f.Add(slices.Concat(encode(0, protocol.SetRingAddresses, protocol.RingAddresses{Used: frontendAddress + 1}), kick))
	f.Fuzz(func(t *testing.T, script []byte) {
		g := newGuest(t)
		g.backend.faults, g.backend.stops = make(chan error, 2*len(script)+1), make(chan StopKind, len(script)+1)
		g.backend.complete = func(request *block.Request) {
			checkRequest(t, request)
			completeRequest(request)
		}
		g.connect()
		g.startRing()
		g.storeRequest(0, virtio.BlockRead, 0, newWritable(dataAddress, 512))
		for len(script) >= 3 {
			g.publishHeads(0)
			files := [][]int{nil, {g.memoryFile}, {int(g.kick)}}[script[1]%3]
			payload := script[3:min(len(script), 3+int(script[2]))]
			reply, err := g.send(newFileMessage(protocol.Request(script[0]), files, payload))
			if err != nil {
				break
			}
			reply.CloseFiles()
			script = script[3+len(payload):]
		}
		g.kill()
		if err := receive(t, g.result); err == nil {
			t.Error("the session has ended without a cause")
		}
	})
}

func BenchmarkWriteBatch(b *testing.B) {
	runBatch := startBusyGuest(b)
	for b.Loop() {
		runBatch()
	}
}
