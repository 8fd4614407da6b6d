package target

import (
	"encoding/binary"
	"io"
	"log/slog"
	"net"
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

// logIn returns the status of a login on a new connection, and a function that ends the session.
func (s *limitedServer) logIn(initiatorName string, isid int) (status iscsi.LoginStatus, disconnect func(), err error) {
	conn, serverConn := net.Pipe()
	var session sync.WaitGroup
	session.Go(func() { s.ServeConn(s.t.Context(), serverConn) })
	disconnect = func() { conn.Close(); session.Wait() }
	s.t.Cleanup(disconnect)

	request := encodeLogin(initiatorName, "")
	binary.BigEndian.PutUint32((*iscsi.Header)(request).ISID()[:], uint32(isid))
	if _, err := conn.Write(request); err != nil {
		return 0, disconnect, err
	}
	var response [1024]byte
	_, err = io.ReadAtLeast(conn, response[:], iscsi.HeaderSize)
	return (*iscsi.Header)(response[:]).LoginStatus(), disconnect, err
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
