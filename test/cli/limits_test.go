package cli_test

import (
	"encoding/binary"
	"errors"
	"fmt"
	"io"
	"net"
	"net/netip"
	"os"
	"strings"
	"sync"
	"testing"
	"time"

	"golang.org/x/sys/unix"

	"github.com/fencefs/fencefs/internal/admin"
	"github.com/fencefs/fencefs/internal/config"
	"github.com/fencefs/fencefs/internal/nfs"
	"github.com/fencefs/fencefs/internal/oncrpc/xdr"
	"github.com/fencefs/fencefs/internal/require"
	"github.com/fencefs/fencefs/internal/testcluster"
)

// capMemory lets a process map at most headroomBytes more private memory than it has.
func capMemory(t *testing.T, pid int, headroomBytes uint64) {
	t.Helper()
	status, err := os.ReadFile(fmt.Sprintf("/proc/%d/status", pid))
	require.NoError(t, err)
	_, field, _ := strings.Cut(string(status), "VmData:")
	var kibibytes uint64
	_, err = fmt.Sscan(field, &kibibytes)
	require.NoError(t, err)
	limit := kibibytes<<10 + headroomBytes
	require.NoError(t, unix.Prlimit(pid, unix.RLIMIT_DATA, &unix.Rlimit{Cur: limit, Max: limit}, nil))
}

// sendUntilClosed sends message and waits for the peer to close the connection.
func sendUntilClosed(network, address string, message []byte) error {
	connection, err := net.Dial(network, address)
	if err != nil {
		return err
	}
	defer connection.Close()
	_ = connection.SetDeadline(time.Now().Add(testcluster.Timeout))
	_, _ = connection.Write(message) // The peer may close before it has read everything.
	if _, err := io.Copy(io.Discard, connection); errors.Is(err, os.ErrDeadlineExceeded) {
		return err
	}
	return nil
}

// Allocating what the binary headers announce would take at least 1.5 GiB on each node.
func TestOversizedMessagesAreRefusedUnderAMemoryCap(t *testing.T) {
	t.Parallel()
	const connectionCount, headroomBytes = 100, 1 << 30
	cluster := testcluster.Start(t, testcluster.Options{ServerCount: 1, UnitCount: 1, AgentCount: 1})
	cluster.RunCLI("host", "add", "stock", "--address", "127.0.0.1")
	stopAndVerify := startGuest(t, cluster)
	for _, node := range cluster.Nodes() {
		capMemory(t, node.PID(), headroomBytes)
	}

	var group sync.WaitGroup
	for name, test := range map[string]struct{ network, address, message string }{
		"RPC record":  {"tcp", cluster.Servers[0].NFSAddress, strings.Repeat("\xff", 64)},
		"iSCSI login": {"tcp", cluster.Units[0].ISCSIAddress, "\x43\x81\x00\x00\x00\xff\xff\xff" + strings.Repeat("\x00", 40)},
		"NBD option":  {"unix", cluster.Agents[0].NBDSocket, "\x00\x00\x00\x01IHAVEOPT\x00\x00\x00\x07\xff\xff\xff\xff"},
		"HTTP header": {"tcp", cluster.AdminConfig.MetricsTargets[0], "GET /" + strings.Repeat("a", mebibyte)},
	} {
		message := []byte(test.message)
		for range connectionCount {
			group.Go(func() {
				if err := sendUntilClosed(test.network, test.address, message); err != nil {
					t.Errorf("oversized %s: %v", name, err)
				}
			})
		}
	}
	group.Wait()
	_, err := admin.GetImage.Call(t.Context(), cluster.Admin, admin.NameRequest{Name: strings.Repeat("a", 100<<10)})
	requireText(t, fmt.Sprint(err), "too large")
	requireFailure(t, cluster.CLI, "1 to 255 bytes", "image", "create", strings.Repeat("a", 256), "--size", "1GiB")
	requireFailure(t, cluster.CLI, "is reserved", "image", "create", "..", "--size", "1GiB")
	stopAndVerify()
}

// openExport completes an NBD handshake with NBD_OPT_EXPORT_NAME. The connection is closed when the test ends.
func openExport(t *testing.T, socketPath, name string) (net.Conn, error) {
	t.Helper()
	const flagsAndOption, greetingSize, exportReplySize = "\x00\x00\x00\x03IHAVEOPT\x00\x00\x00\x01", 18, 10
	connection, err := net.Dial("unix", socketPath)
	require.NoError(t, err)
	t.Cleanup(func() { _ = connection.Close() })
	_ = connection.SetDeadline(time.Now().Add(testcluster.Timeout))
	if _, err = connection.Write(append(binary.BigEndian.AppendUint32([]byte(flagsAndOption), uint32(len(name))), name...)); err == nil {
		_, err = io.CopyN(io.Discard, connection, greetingSize+exportReplySize)
	}
	return connection, err
}

// The connections map less than 1 GiB. The cap leaves space for the race detector.
func TestAgentRefusesConnectionsOverItsLimitUnderAMemoryCap(t *testing.T) {
	t.Parallel()
	const connectionLimit, imageCount, headroomBytes = 4096, 8, 4 << 30
	cluster := testcluster.Start(t, testcluster.Options{ServerCount: 1, UnitCount: 1, AgentCount: 1})
	for index := range imageCount {
		cluster.CreateImage(fmt.Sprint("vm", index), mebibyte)
	}
	agent := cluster.Agents[0]
	capMemory(t, agent.PID(), headroomBytes)

	var connection net.Conn
	for index := range connectionLimit {
		var err error
		if connection, err = openExport(t, agent.NBDSocket, fmt.Sprint("vm", index%imageCount)); err != nil {
			t.Fatalf("connection %d: %v", index, err)
		}
	}
	if _, err := openExport(t, agent.NBDSocket, "vm0"); err == nil || errors.Is(err, os.ErrDeadlineExceeded) {
		t.Fatalf("connection %d: got error %v, expected a closed connection", connectionLimit, err)
	}
	require.NoError(t, connection.Close())
	testcluster.WaitUntil(t, "the agent accepts a connection again", func() bool {
		_, err := openExport(t, agent.NBDSocket, "vm0")
		return err == nil
	})
}

// startExchange connects from source, sends request and reads the first byte of the reply.
// The connection is closed when the test ends.
func startExchange(t *testing.T, source, address, request string) (net.Conn, error) {
	t.Helper()
	dialer := net.Dialer{LocalAddr: &net.TCPAddr{IP: net.ParseIP(source)}}
	connection, err := dialer.DialContext(t.Context(), "tcp", address)
	require.NoError(t, err)
	t.Cleanup(func() { _ = connection.Close() })
	_ = connection.SetDeadline(time.Now().Add(testcluster.Timeout))
	if _, err = io.WriteString(connection, request); err == nil {
		_, err = connection.Read(make([]byte, 1))
	}
	if errors.Is(err, os.ErrDeadlineExceeded) {
		t.Fatalf("the connection from %s was neither answered nor closed", source)
	}
	return connection, err
}

// The connections map less than 1 GiB. The cap leaves space for the race detector.
func TestServerRefusesConnectionsOverItsLimitsUnderAMemoryCap(t *testing.T) {
	t.Parallel()
	const connectionsPerHost, hostCount, headroomBytes = 128, 65, 8 << 30
	cluster := testcluster.Start(t, testcluster.Options{ServerCount: 1, UnitCount: 1})
	server := cluster.Servers[0]
	formatSource := func(hostIndex int) string { return fmt.Sprint("127.0.1.", hostIndex+1) }
	for index := range hostCount {
		testcluster.CallAdmin(cluster, admin.AddStockHost, config.StockHost{
			Name: fmt.Sprint("stock", index), Networks: []netip.Prefix{netip.MustParsePrefix(formatSource(index) + "/32")},
		})
	}
	capMemory(t, server.PID(), headroomBytes)

	var nullCall xdr.Encoder
	for _, word := range []uint32{1<<31 | 40, 1, 0, 2, nfs.ProgramNumber, nfs.ProgramVersion, 0, 0, 0, 0, 0} {
		nullCall.PutUint32(word)
	}
	for name, test := range map[string]struct {
		address, request string
		limit            int
	}{
		"NFS":  {server.NFSAddress, string(nullCall), 8192},
		"HTTP": {cluster.AdminConfig.MetricsTargets[0], "GET /healthz HTTP/1.1\r\nHost: server\r\n\r\n", 1024},
	} {
		connect := func(index int) (net.Conn, error) {
			return startExchange(t, formatSource(index/connectionsPerHost), test.address, test.request)
		}
		connections := make([]net.Conn, test.limit)
		for index := range test.limit {
			// The readiness probe's own connection may not have been counted out yet.
			testcluster.WaitUntil(t, fmt.Sprintf("%s connection %d is accepted", name, index), func() (isAccepted bool) {
				var err error
				connections[index], err = connect(index)
				return err == nil
			})
		}
		if name == "HTTP" { // It closes an old connection instead of the new one.
			_, err := connect(test.limit)
			require.NoError(t, err)
			requireOneClosed(t, connections)
			continue
		}
		if _, err := connect(test.limit); err == nil {
			t.Fatalf("%s connection %d was accepted", name, test.limit)
		}
		require.NoError(t, connections[test.limit-1].Close())
		testcluster.WaitUntil(t, name+" connections are accepted again", func() bool {
			_, err := connect(test.limit)
			return err == nil
		})
	}
	cluster.RequireHealthy()
}

// requireOneClosed waits until the peer has closed one of connections.
func requireOneClosed(t *testing.T, connections []net.Conn) {
	results := make(chan error, len(connections))
	for _, connection := range connections {
		require.NoError(t, connection.SetDeadline(time.Now().Add(testcluster.Timeout)))
		go func() {
			_, err := io.Copy(io.Discard, connection)
			results <- err
		}()
	}
	require.NoError(t, <-results)
}
