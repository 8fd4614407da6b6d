package target

import (
	"bytes"
	"encoding/binary"
	"io"
	"log/slog"
	"net"
	"slices"
	"sync"
	"testing"

	"github.com/fencefs/fencefs/internal/iscsi"
	"github.com/fencefs/fencefs/internal/require"
)

// limitedServer serves connections in memory, which need no file descriptor.
type limitedServer struct {
	Server
	t *testing.T
}

func newLimitedServer(t *testing.T) *limitedServer {
	return &limitedServer{Server{TargetName: "target", Device: new(echoDevice), Logger: slog.New(slog.DiscardHandler)}, t}
}

func (s *limitedServer) connect() (conn net.Conn, disconnect func()) {
	conn, serverConn := net.Pipe()
	var session sync.WaitGroup
	session.Go(func() { s.ServeConn(s.t.Context(), serverConn) })
	disconnect = func() { conn.Close(); session.Wait() }
	s.t.Cleanup(disconnect)
	return conn, disconnect
}

// logIn returns the status of a login on a new connection, and a function that ends the session.
func (s *limitedServer) logIn(initiatorName string, isid int) (status iscsi.LoginStatus, disconnect func(), err error) {
	conn, disconnect := s.connect()
	status, err = logInOn(conn, initiatorName, isid)
	return status, disconnect, err
}

func logInOn(conn net.Conn, initiatorName string, isid int) (status iscsi.LoginStatus, err error) {
	request := encodeLogin(initiatorName, "")
	binary.BigEndian.PutUint32((*iscsi.Header)(request).ISID()[:], uint32(isid))
	if _, err := conn.Write(request); err != nil {
		return 0, err
	}
	var response [1024]byte
	_, err = io.ReadAtLeast(conn, response[:], iscsi.HeaderSize)
	return (*iscsi.Header)(response[:]).LoginStatus(), err
}

func (s *limitedServer) requireLogin(initiatorName string, isid int, expected iscsi.LoginStatus) (disconnect func()) {
	s.t.Helper()
	status, disconnect, err := s.logIn(initiatorName, isid)
	if require.NoError(s.t, err); status != expected {
		s.t.Fatalf("login %d of %s: %v, expected %v", isid, initiatorName, status, expected)
	}
	return disconnect
}

func TestConnectionLimit(t *testing.T) {
	server := newLimitedServer(t)
	server.connectionCount.Store(MaxConnectionCount - 1)
	disconnect := server.requireLogin("host", 0, iscsi.LoginSuccess)
	if _, _, err := server.logIn("host", 1); err == nil {
		t.Fatalf("connection %d was accepted", MaxConnectionCount+1)
	}
	disconnect()
	server.requireLogin("host", 1, iscsi.LoginSuccess)
}

func TestSessionLimitOfOneInitiator(t *testing.T) {
	server := newLimitedServer(t)
	for isid := range MaxSessionCountPerInitiator {
		server.requireLogin("host", isid, iscsi.LoginSuccess)
	}
	server.requireLogin("host", MaxSessionCountPerInitiator, iscsi.LoginOutOfResources)
	server.requireLogin("host", 0, iscsi.LoginSuccess) // A reinstatement needs no new session.
	server.requireLogin("other", 0, iscsi.LoginSuccess)
}

func TestBufferLimitOfOneInitiator(t *testing.T) {
	const allowedCount = maxBufferedLengthPerInitiator / MaxTransferLength
	server := newLimitedServer(t)
	solicitData := func(initiatorName string, isid int) (disconnect func(), err error) {
		conn, disconnect := server.connect()
		_, err = logInOn(conn, initiatorName, isid)
		require.NoError(t, err)
		_, err = conn.Write(encodeCommand(0, iscsi.FlagWrite, MaxTransferLength, nil))
		require.NoError(t, err)
		_, err = io.ReadFull(conn, make([]byte, iscsi.HeaderSize))
		return disconnect, err
	}
	var disconnect func()
	var err error
	for isid := range allowedCount {
		disconnect, err = solicitData("host", isid)
		require.NoError(t, err)
	}
	disconnectRefused, err := solicitData("host", allowedCount)
	if err == nil {
		t.Fatalf("session %d got an R2T beyond the limit", allowedCount)
	}
	_, err = solicitData("other", 0)
	require.NoError(t, err)
	disconnect()
	disconnectRefused()
	_, err = solicitData("host", allowedCount)
	require.NoError(t, err)
}

func TestWaitingTasksKeepBoundedData(t *testing.T) {
	const keptCount = maxWaitingDataLength / maxReceiveLength
	data := bytes.Repeat([]byte{1}, maxReceiveLength)
	input := [][]byte{encodeLogin("host", "FirstBurstLength=262144\x00"), encodeCommand(0, iscsi.FlagWrite, 4, nil)}
	for cmdSN := range uint32(keptCount + 1) {
		input = append(input, encodeCommand(1+cmdSN, iscsi.FlagWrite, maxReceiveLength, data))
	}
	repeatedData := encodeDataOut(2, 0, data)
	(*iscsi.Header)(repeatedData).Set(iscsi.FieldTaskTag, keptCount+1)
	output := serveBytes(t, append(input, encodeDataOut(1, 0, data[:4]), repeatedData)...)

	expected := slices.Concat([]iscsi.Opcode{iscsi.OpLoginResponse, iscsi.OpR2T, iscsi.OpR2T}, slices.Repeat([]iscsi.Opcode{iscsi.OpResponse}, keptCount+2))
	r2t := requireResponses(t, output, digestSizes{}, expected...)[2].header
	if offset, length := r2t.Get(iscsi.FieldBufferOffset), r2t.Get(iscsi.FieldDesiredLength); offset != 0 || length != maxReceiveLength {
		t.Errorf("R2T for %d bytes at offset %d, expected the whole last command", length, offset)
	}
}

func TestSolicitedDataIsBounded(t *testing.T) {
	output := serveBytes(t, encodeLogin("host", ""), encodeCommand(0, iscsi.FlagWrite, MaxTransferLength, nil), encodeCommand(1, iscsi.FlagWrite, 512, nil))
	requireResponses(t, output, digestSizes{}, iscsi.OpLoginResponse, iscsi.OpR2T)
}
