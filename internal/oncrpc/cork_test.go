package oncrpc

import (
	"bytes"
	"net"
	"sync/atomic"
	"testing"

	"github.com/fencefs/fencefs/internal/pki"
	"github.com/fencefs/fencefs/internal/pki/pkitest"
	"github.com/fencefs/fencefs/internal/require"
)

type writeCountingConn struct {
	net.Conn
	writeCount atomic.Int64
}

func (c *writeCountingConn) Write(data []byte) (int, error) {
	c.writeCount.Add(1)
	return c.Conn.Write(data)
}

func TestTLSRecordsShareSocketWrites(t *testing.T) {
	authority := pkitest.NewAuthority(t)
	serverConfig := authority.IssueCredentials(pki.RoleServer, "server0").NewServerConfig(pki.RoleHost)
	clientConfig := authority.IssueCredentials(pki.RoleHost, "host0").NewClientConfig(pki.RoleServer, "")
	clientEnd, serverEnd := net.Pipe()
	go func() {
		if transport, err := AcceptTLS(t.Context(), serverEnd, serverConfig); err == nil {
			NewConn(transport, newProgram(echoArguments))
		}
	}()
	socket := &writeCountingConn{Conn: clientEnd}
	secured, err := StartTLS(t.Context(), socket, testProcedure.Program, testProcedure.Version, clientConfig)
	require.NoError(t, err)
	conn := newTestConn(t, secured, echoArguments)
	for size, expectedCount := range map[int]int64{4: 1, 32 << 10: 1, 1 << 20: 1<<20/maxCorkedSize + 1} {
		socket.writeCount.Store(0)
		arguments := bytes.Repeat([]byte("data"), size/4)
		results, err := conn.Call(t.Context(), testProcedure, arguments)
		require.NoError(t, err)
		if count := socket.writeCount.Load(); count != expectedCount || !bytes.Equal(results, arguments) {
			t.Errorf("a call of %d bytes took %d socket writes and returned %d bytes, expected %d writes and its arguments", size, count, len(results), expectedCount)
		}
	}
}
