package nbd

import (
	"bytes"
	"context"
	"encoding/binary"
	"errors"
	"io"
	"math"
	"net"
	"slices"
	"strings"
	"syscall"
	"testing"
	"testing/synctest"
	"unicode/utf8"

	"github.com/fencefs/fencefs/internal/block"
)

const memoryDeviceSize = 1 << 20

// memoryDevice is the single export "disk". Its first block is data and the rest a hole.
type memoryDevice struct {
	data       []byte
	batchSizes []int
	fuaCount   int
	isReadOnly bool
	held       chan *block.Request // If set, requests go here instead of completing.
	onListing  func()              // If set, ListRegions calls it.
}

func newMemoryDevice() *memoryDevice { return &memoryDevice{data: make([]byte, memoryDeviceSize)} }

func (d *memoryDevice) ListNames(context.Context) ([]string, error) { return []string{"disk"}, nil }

func (d *memoryDevice) GetProperties() Properties {
	return Properties{Size: memoryDeviceSize, IsReadOnly: d.isReadOnly}
}

func (d *memoryDevice) DescribeExport(_ context.Context, name string) (Properties, error) {
	if name != "disk" {
		return Properties{}, errors.New("no such export: " + name)
	}
	return d.GetProperties(), nil
}

func (d *memoryDevice) OpenDevice(ctx context.Context, name string) (Device, error) {
	_, err := d.DescribeExport(ctx, name)
	return d, err
}

func (d *memoryDevice) ListRegions(_ context.Context, _, length int64) ([]Region, Errno) {
	if d.onListing != nil {
		d.onListing()
	}
	return []Region{{Length: 4096}, {Length: length - 4096, IsHole: true}}, Success
}

func (d *memoryDevice) Submit(requests []*block.Request) {
	d.batchSizes = append(d.batchSizes, len(requests))
	for _, request := range requests {
		if d.held != nil {
			d.held <- request
			continue
		}
		switch target := d.data[request.Offset:][:request.Length]; request.Operation {
		case block.Read:
			copy(request.Buffers[0], target)
		case block.Write:
			copy(target, request.Buffers[0])
		default:
			clear(target)
		}
		if request.Flags&block.FUA != 0 {
			d.fuaCount++
		}
		request.Completer.Complete(0)
	}
}

func encodeFields(fields ...any) (data []byte) {
	for _, field := range fields {
		if text, ok := field.(string); ok {
			field = []byte(text)
		}
		var err error
		if data, err = binary.Append(data, bigEndian, field); err != nil {
			panic(err)
		}
	}
	return data
}

func encodeTestOption(o option, fields ...any) []byte {
	data := encodeFields(fields...)
	return encodeFields(uint64(magicOption), o, uint32(len(data)), data)
}

func encodeTestRequest(command Command, flags uint16, offset uint64, length uint32) []byte {
	return encodeFields(uint32(magicRequest), flags, command, uint64(7), offset, length)
}

func encodeSimpleReply(errno Errno) []byte {
	return encodeFields(uint32(magicSimpleReply), errno, uint64(7))
}

func encodeChunk(chunkType uint16, fields ...any) []byte {
	data := encodeFields(fields...)
	return encodeFields(uint32(magicStructuredReply), uint16(flagDone), chunkType, uint64(7), uint32(len(data)), data)
}

var (
	testClientFlags  = encodeFields(uint32(flagFixedNewstyle | flagNoZeroes))
	goOption         = encodeTestOption(optionGo, uint32(4), "disk", uint16(0))
	structuredOption = encodeTestOption(optionStructuredReply)
	contextOption    = encodeTestOption(optionSetMetaContext, uint32(4), "disk", uint32(1), uint32(len(allocationContextName)), allocationContextName)
)

// rawPeer is the client end of a served pipe.
type rawPeer struct {
	t      *testing.T
	conn   net.Conn
	result chan error
}

func startServer(t *testing.T, device *memoryDevice) *rawPeer {
	return startServerWithBudget(t, device, NewMemoryBudget(2*maxPendingLength, MinReserveSize))
}

func startServerWithBudget(t *testing.T, device *memoryDevice, budget *MemoryBudget) *rawPeer {
	local, remote := net.Pipe()
	t.Cleanup(func() { local.Close() })
	p := &rawPeer{t: t, conn: local, result: make(chan error, 1)}
	go func() { p.result <- Serve(t.Context(), remote, device, budget) }()
	p.expectBytes(encodeFields("NBDMAGIC", "IHAVEOPT", uint16(3)))
	p.sendBytes(testClientFlags)
	return p
}

func (p *rawPeer) sendBytes(messages ...[]byte) {
	p.t.Helper()
	if _, err := p.conn.Write(slices.Concat(messages...)); err != nil {
		p.t.Fatal(err)
	}
}

func (p *rawPeer) receiveBytes(length int) []byte {
	p.t.Helper()
	data := make([]byte, length)
	if _, err := io.ReadFull(p.conn, data); err != nil {
		p.t.Fatal(err)
	}
	return data
}

func (p *rawPeer) expectBytes(messages ...[]byte) {
	p.t.Helper()
	expected := slices.Concat(messages...)
	if actual := p.receiveBytes(len(expected)); !bytes.Equal(actual, expected) {
		p.t.Fatalf("received %x, expected %x", actual, expected)
	}
}

// exchangeOption sends an option and checks the type of its final reply, whose data it returns.
func (p *rawPeer) exchangeOption(message []byte, expected optionReply) []byte {
	p.t.Helper()
	p.sendBytes(message)
	for {
		header := p.receiveBytes(20)
		data := p.receiveBytes(int(bigEndian.Uint32(header[16:])))
		if reply := optionReply(bigEndian.Uint32(header[12:])); reply == expected {
			return data
		} else if reply == replyAck || reply >= 1<<31 {
			p.t.Fatalf("final option reply %#x, expected %#x", reply, expected)
		}
	}
}

func TestRequestsOfOneReadAreOneBatch(t *testing.T) {
	device := newMemoryDevice()
	p := startServer(t, device)
	p.exchangeOption(goOption, replyAck)
	p.sendBytes(encodeTestRequest(CommandWrite, flagFUA, 3, 5), []byte("hello"),
		encodeTestRequest(CommandWriteZeroes, flagNoHole, 4, 1),
		encodeTestRequest(CommandFlush, flagFUA, 0, 0),
		encodeTestRequest(CommandRead, 0, 2, 7))
	p.expectBytes(bytes.Repeat(encodeSimpleReply(Success), 4), []byte("\x00h\x00llo\x00"))
	p.sendBytes(encodeTestRequest(commandDisconnect, 0, 0, 0))
	if err := <-p.result; err != nil || !slices.Equal(device.batchSizes, []int{4}) || device.fuaCount != 1 {
		t.Fatalf("Serve = %v, batch sizes %v, FUA count %d; expected nil, [4], 1", err, device.batchSizes, device.fuaCount)
	}
}

func TestStructuredReplies(t *testing.T) {
	p := startServer(t, newMemoryDevice())
	for _, message := range [][]byte{structuredOption, contextOption, goOption} {
		p.exchangeOption(message, replyAck)
	}
	p.sendBytes(encodeTestRequest(CommandRead, 0, 9, 2))
	p.expectBytes(encodeChunk(chunkOffsetData, uint64(9), "\x00\x00"))
	p.sendBytes(encodeTestRequest(CommandRead, 0, memoryDeviceSize, 1))
	p.expectBytes(encodeChunk(chunkError, EINVAL, uint16(0)))
	p.sendBytes(encodeTestRequest(commandBlockStatus, 0, 0, 12288))
	p.expectBytes(encodeChunk(chunkBlockStatus, []uint32{allocationContextID, 4096, 0, 8192, stateHole | stateZero}))
	p.sendBytes(encodeTestRequest(commandBlockStatus, flagRequestOne, 0, 12288))
	p.expectBytes(encodeChunk(chunkBlockStatus, []uint32{allocationContextID, 4096, 0}))
}

func TestInvalidInputGetsAnErrorAndKeepsTheConnection(t *testing.T) {
	p := startServer(t, newMemoryDevice())
	p.exchangeOption(encodeTestOption(99), replyErrorUnsupported)
	p.exchangeOption(encodeTestOption(99, make([]byte, maxOptionLength+1)), replyErrorUnsupported)
	p.exchangeOption(encodeTestOption(optionGo, make([]byte, maxOptionLength+1)), replyErrorTooBig)
	p.exchangeOption(encodeTestOption(optionList, "x"), replyErrorInvalid)
	p.exchangeOption(encodeTestOption(optionGo, uint32(math.MaxUint32), "disk"), replyErrorInvalid)
	p.exchangeOption(encodeTestOption(optionGo, uint32(1), "x", uint16(0)), replyErrorUnknown)
	p.exchangeOption(contextOption, replyErrorInvalid)
	p.exchangeOption(goOption, replyAck)
	for _, testCase := range []struct {
		message  []byte
		expected Errno
	}{
		{encodeTestRequest(99, 0, 0, 0), EINVAL},
		{encodeTestRequest(CommandRead, 1<<15, 0, 1), EINVAL},
		{encodeTestRequest(CommandRead, 0, 0, math.MaxUint32), EINVAL},
		{encodeTestRequest(CommandTrim, 0, math.MaxUint64, 2), EINVAL},
		{encodeTestRequest(commandBlockStatus, 0, 0, 1), EINVAL},
		{append(encodeTestRequest(CommandWrite, 0, memoryDeviceSize-1, 2), "ab"...), ENOSPC},
		{encodeTestRequest(CommandFlush, 0, 0, 0), Success},
	} {
		p.sendBytes(testCase.message)
		p.expectBytes(encodeSimpleReply(testCase.expected))
	}
}

func TestFailedSelectionClearsTheMetadataContext(t *testing.T) {
	p := startServer(t, newMemoryDevice())
	p.exchangeOption(structuredOption, replyAck)
	p.exchangeOption(contextOption, replyAck)
	p.exchangeOption(encodeTestOption(optionSetMetaContext, "x"), replyErrorInvalid)
	p.exchangeOption(goOption, replyAck)
	p.sendBytes(encodeTestRequest(commandBlockStatus, 0, 0, 8192))
	p.expectBytes(encodeChunk(chunkError, EINVAL, uint16(0)))
}

func TestErrorMessageIsAProtocolString(t *testing.T) {
	name := "\x00\xff" + strings.Repeat("€", maxStringLength)
	message := startServer(t, newMemoryDevice()).exchangeOption(encodeTestOption(optionGo, uint32(len(name)), name, uint16(0)), replyErrorUnknown)
	if len(message) > maxStringLength || !utf8.Valid(message) || slices.Contains(message, 0) {
		t.Errorf("message of %d bytes starts with %.40q; expected at most %d bytes of UTF-8 without NUL", len(message), message, maxStringLength)
	}
}

func TestUnrecoverableInputClosesTheConnection(t *testing.T) {
	for name, testCase := range map[string]struct {
		isAfterGo bool
		message   []byte
		expected  string
	}{
		"option magic":     {false, make([]byte, 16), "magic"},
		"oversized option": {false, encodeFields(uint64(magicOption), optionGo, uint32(math.MaxUint32)), "limit"},
		"request magic":    {true, make([]byte, requestHeaderSize), "magic"},
		"oversized write":  {true, encodeTestRequest(CommandWrite, 0, 0, MaxPayloadLength+1), "limit"},
	} {
		t.Run(name, func(t *testing.T) {
			p := startServer(t, newMemoryDevice())
			if testCase.isAfterGo {
				p.exchangeOption(goOption, replyAck)
			}
			p.sendBytes(testCase.message)
			if err := <-p.result; err == nil || !strings.Contains(err.Error(), testCase.expected) {
				t.Fatalf("Serve = %v, expected an error containing %q", err, testCase.expected)
			}
		})
	}
}

func TestPendingRequestsAreBounded(t *testing.T) {
	for length, expected := range map[uint32]int{1: maxPendingCount, memoryDeviceSize: maxPendingLength / memoryDeviceSize} {
		synctest.Test(t, func(t *testing.T) {
			device := newMemoryDevice()
			device.held = make(chan *block.Request, 2*expected)
			p := startServer(t, device)
			p.exchangeOption(goOption, replyAck)
			p.sendBytes(bytes.Repeat(encodeTestRequest(CommandRead, 0, 0, length), 2*expected))
			for range 2 {
				if synctest.Wait(); len(device.held) != expected {
					t.Fatalf("%d pending reads of %d bytes, expected %d", len(device.held), length, expected)
				}
				(<-device.held).Completer.Complete(syscall.EIO)
				p.expectBytes(encodeSimpleReply(EIO))
			}
		})
	}
}

func TestReadOnlyExportRefusesModifications(t *testing.T) {
	device := newMemoryDevice()
	device.isReadOnly = true
	p := startServer(t, device)
	p.sendBytes(encodeTestOption(optionExportName, "disk"))
	p.expectBytes(encodeFields(uint64(memoryDeviceSize), uint16(flagHasFlags|flagReadOnly|flagSendFlush)))
	for _, message := range [][]byte{
		append(encodeTestRequest(CommandWrite, 0, 0, 1), 'x'), encodeTestRequest(CommandTrim, 0, 0, 1), encodeTestRequest(CommandWriteZeroes, 0, 0, 1),
	} {
		p.sendBytes(message)
		p.expectBytes(encodeSimpleReply(EPERM))
	}
	p.sendBytes(encodeTestRequest(CommandRead, 0, 0, 1))
	p.expectBytes(encodeSimpleReply(Success), []byte{0})
}

func FuzzServe(f *testing.F) {
	f.Add(slices.Concat(encodeTestOption(optionList), encodeTestOption(optionExportName, "disk"), encodeTestRequest(CommandTrim, 0, 0, 512)))
	f.Add(slices.Concat(structuredOption, contextOption, goOption, encodeTestRequest(CommandWrite, 0, 0, 1), []byte("x"),
		encodeTestRequest(CommandRead, 0, 0, 1), encodeTestRequest(commandBlockStatus, 0, 0, 8192)))
	f.Fuzz(func(t *testing.T, input []byte) {
		p := startServer(t, newMemoryDevice())
		go func() {
			_, _ = p.conn.Write(input) // The server may close the pipe first.
			p.conn.Close()
		}()
		_, _ = io.Copy(io.Discard, p.conn)
		t.Log("connection ended:", <-p.result) // The device panics on a request outside its size.
	})
}

// stoppingExports ends the server's context during an open.
type stoppingExports struct {
	*memoryDevice
	cancel context.CancelFunc
}

func (e stoppingExports) OpenDevice(ctx context.Context, _ string) (Device, error) {
	e.cancel()
	return nil, ctx.Err()
}

func TestStoppingServerDoesNotCallAnExportUnknown(t *testing.T) {
	local, remote := net.Pipe()
	defer local.Close()
	ctx, cancel := context.WithCancel(t.Context())
	p := &rawPeer{t: t, conn: local, result: make(chan error, 1)}
	go func() {
		p.result <- Serve(ctx, remote, stoppingExports{newMemoryDevice(), cancel}, NewMemoryBudget(2*maxPendingLength, MinReserveSize))
	}()
	p.expectBytes(encodeFields("NBDMAGIC", "IHAVEOPT", uint16(3)))
	p.sendBytes(testClientFlags, goOption)
	reply, _ := io.ReadAll(local)
	if err := <-p.result; len(reply) > 0 || !errors.Is(err, context.Canceled) {
		t.Errorf("received %q, and Serve returned %v; expected no attempt to reply", reply, err)
	}
}
