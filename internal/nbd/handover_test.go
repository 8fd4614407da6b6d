package nbd

import (
	"bytes"
	"context"
	"errors"
	"io"
	"net"
	"os"
	"slices"
	"syscall"
	"testing"

	"golang.org/x/sys/unix"

	"github.com/fencefs/fencefs/internal/block"
	"github.com/fencefs/fencefs/internal/require"
)

// keptServer is one connection and its successive servers.
type keptServer struct {
	*memoryDevice
	*rawPeer
	cancel context.CancelFunc
	socket net.Conn // Nil while a server runs.
	state  State
}

func newSocketConnection(descriptor int) (net.Conn, error) {
	duplicate, err := unix.FcntlInt(uintptr(descriptor), unix.F_DUPFD_CLOEXEC, 0)
	if err != nil {
		return nil, err
	}
	file := os.NewFile(uintptr(duplicate), "socket")
	defer func() { _ = file.Close() }()
	return net.FileConn(file)
}

func (s *keptServer) KeepConnection(descriptor int, state State) (err error) {
	s.state = state
	s.socket, err = newSocketConnection(descriptor)
	return err
}

// startKeptServer returns after the server has answered a request.
func startKeptServer(t *testing.T, options ...[]byte) *keptServer {
	pair, err := unix.Socketpair(unix.AF_UNIX, unix.SOCK_STREAM|unix.SOCK_CLOEXEC, 0)
	require.NoError(t, err)
	var connections [2]net.Conn
	for index, descriptor := range pair {
		connections[index], err = newSocketConnection(descriptor)
		require.NoError(t, errors.Join(err, unix.Close(descriptor)))
	}
	t.Cleanup(func() { connections[0].Close() })
	s := &keptServer{memoryDevice: newMemoryDevice(), rawPeer: &rawPeer{t: t, conn: connections[0], result: make(chan error, 1)}}
	s.startServing(func(ctx context.Context, budget *MemoryBudget) error { return Serve(ctx, connections[1], s, budget) })
	s.expectBytes(encodeFields("NBDMAGIC", "IHAVEOPT", uint16(3)))
	s.sendBytes(testClientFlags)
	for _, option := range append(options, goOption) {
		s.exchangeOption(option, replyAck)
	}
	s.sendBytes(encodeTestRequest(CommandTrim, 0, 0, 0))
	s.expectBytes(encodeSimpleReply(Success))
	return s
}

func (s *keptServer) startServing(serve func(context.Context, *MemoryBudget) error) {
	ctx, cancel := context.WithCancel(s.t.Context())
	s.cancel = cancel
	go func() { s.result <- serve(ctx, NewMemoryBudget(2*maxPendingLength, MinReserveSize)) }()
}

func (s *keptServer) stopServer() {
	s.t.Helper()
	s.cancel()
	if err := <-s.result; s.socket == nil {
		s.t.Fatalf("the server has returned %v without a handover", err)
	}
}

// resumeServer returns once the server has the connection.
func (s *keptServer) resumeServer() {
	socket, state, committed := s.socket, s.state, make(chan struct{})
	s.socket = nil
	s.startServing(func(ctx context.Context, budget *MemoryBudget) error {
		return Resume(ctx, socket, s, budget, state, func() error { close(committed); return nil })
	})
	<-committed
}

// waitUntilServerHasRead polls the number of the client's bytes that are in the socket.
func (s *keptServer) waitUntilServerHasRead() {
	raw, err := s.conn.(syscall.Conn).SyscallConn()
	for queuedBytes := 1; queuedBytes > 0 && err == nil; {
		_ = raw.Control(func(descriptor uintptr) { queuedBytes, err = unix.IoctlGetInt(int(descriptor), unix.SIOCOUTQ) })
	}
	require.NoError(s.t, err)
}

func TestHandoverAtEveryByteOfARequest(t *testing.T) {
	s := startKeptServer(t)
	for length := range requestHeaderSize + 8 {
		payload := bytes.Repeat([]byte{byte(length + 1)}, 8)
		request := slices.Concat(encodeTestRequest(CommandWrite, 0, 512, 8), payload)
		s.sendBytes(request[:length])
		s.waitUntilServerHasRead()
		for range 2 {
			s.stopServer()
			require.Equal(t, string(s.state.Input), string(request[:length]))
			s.resumeServer()
		}
		s.sendBytes(request[length:])
		s.expectBytes(encodeSimpleReply(Success))
		s.sendBytes(encodeTestRequest(CommandRead, 0, 512, 8))
		s.expectBytes(encodeSimpleReply(Success), payload)
	}
}

func TestHandoverContinuesAPartlyWrittenReplyAndTheNegotiatedOptions(t *testing.T) {
	s := startKeptServer(t, structuredOption, contextOption)
	expected := make([]byte, memoryDeviceSize)
	for index := range expected {
		expected[index] = byte(index % 251)
	}
	s.sendBytes(encodeTestRequest(CommandWrite, 0, 0, memoryDeviceSize), expected)
	s.expectBytes(encodeSimpleReply(Success))
	s.sendBytes(encodeTestRequest(CommandRead, 0, 0, memoryDeviceSize))
	for part := range slices.Chunk(encodeChunk(chunkOffsetData, uint64(0), expected), 100_001) {
		s.expectBytes(part)
		s.stopServer()
		s.resumeServer()
	}
	require.Equal(t, len(s.batchSizes), 2)
	s.sendBytes(encodeTestRequest(commandBlockStatus, flagRequestOne, 0, 8192))
	s.expectBytes(encodeChunk(chunkBlockStatus, uint32(allocationContextID), uint32(4096), uint32(0)))
}

func TestHandoverRepeatsOnlyUnansweredRequestsInTheirOrder(t *testing.T) {
	s := startKeptServer(t)
	s.stopServer()
	s.held = make(chan *block.Request, 3)
	s.resumeServer()
	var writes [][]byte
	for _, payload := range []string{"one", "two", "six"} {
		writes = append(writes, encodeFields(encodeTestRequest(CommandWrite, 0, 0, 3), payload))
	}
	s.sendBytes(writes...)
	_, succeeding, failing := <-s.held, <-s.held, <-s.held
	succeeding.Completer.Complete(0)
	s.cancel()
	failing.Completer.Complete(syscall.EIO)
	s.stopServer()
	require.Equal(t, s.state.Input, slices.Concat(writes[0], writes[2]))

	s.held = nil
	s.sendBytes(encodeTestRequest(CommandRead, 0, 0, 3))
	s.resumeServer()
	s.expectBytes(bytes.Repeat(encodeSimpleReply(Success), 4), []byte("six"))
}

func TestResumeSubmitsNothingWithoutACommit(t *testing.T) {
	s := startKeptServer(t)
	s.stopServer()
	s.state.Input = encodeTestRequest(CommandTrim, 0, 0, 512)
	require.ErrorIs(t, Resume(t.Context(), s.socket, s, nil, s.state, func() error { return io.ErrClosedPipe }), io.ErrClosedPipe)
	require.Equal(t, len(s.batchSizes), 0)
}
