// Package wireshark checks our wire formats with tshark's independent dissectors.
package wireshark

import (
	"bytes"
	"cmp"
	"context"
	"fmt"
	"io"
	"net"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"testing"

	"github.com/fencefs/fencefs/client"
	"github.com/fencefs/fencefs/internal/config"
	"github.com/fencefs/fencefs/internal/nfs"
	"github.com/fencefs/fencefs/internal/oncrpc"
	"github.com/fencefs/fencefs/internal/pki"
	"github.com/fencefs/fencefs/internal/require"
	"github.com/fencefs/fencefs/internal/testcluster"
)

// The ports by which tshark selects a dissector.
const (
	nfsPort   = 2049
	iscsiPort = 3260
)

// recordedConn keeps its traffic as input for text2pcap.
type recordedConn struct {
	net.Conn
	serverPort int

	mutex   sync.Mutex
	hexDump strings.Builder
}

func (c *recordedConn) Read(buffer []byte) (int, error) {
	count, err := c.Conn.Read(buffer)
	c.record("O", buffer[:count])
	return count, err
}

func (c *recordedConn) Write(data []byte) (int, error) {
	c.record("I", data)
	return c.Conn.Write(data)
}

func (c *recordedConn) record(direction string, data []byte) {
	const segmentSize = 32 << 10
	c.mutex.Lock()
	defer c.mutex.Unlock()
	for segment := range slices.Chunk(data, segmentSize) {
		fmt.Fprintf(&c.hexDump, "%s 000000 % x\n", direction, segment)
	}
}

// recorder records the connections of a cluster's clients.
type recorder struct {
	t       *testing.T
	cluster *testcluster.Cluster

	mutex       sync.Mutex
	connections []*recordedConn
}

func (r *recorder) recordConnection(conn net.Conn, serverPort int) net.Conn {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	recorded := &recordedConn{Conn: conn, serverPort: serverPort}
	r.connections = append(r.connections, recorded)
	return recorded
}

// dialClient returns a client whose traffic is recorded. Its TLS connections end
// in this process, under a server's certificate, so the record has their plaintext.
func (r *recorder) dialClient(host string) *client.Client {
	settings := config.NewServer()
	require.NoError(r.t, config.Load(r.cluster.Servers[0].ConfigPath, &settings))
	credentials, err := pki.LoadCredentials(settings.CredentialsFile)
	require.NoError(r.t, err)
	hostTLS := r.cluster.NewHostTLSConfig(host)

	dialServer := func(ctx context.Context, network, address string) (net.Conn, error) {
		server, err := new(net.Dialer).DialContext(ctx, network, address)
		if err == nil {
			server, err = oncrpc.StartTLS(ctx, server, nfs.ProgramNumber, nfs.ProgramVersion, hostTLS)
		}
		if err != nil {
			return nil, err
		}
		clientEnd, proxyEnd := net.Pipe()
		go func() {
			defer server.Close()
			if plaintext, err := oncrpc.AcceptTLS(r.t.Context(), proxyEnd, credentials.NewServerConfig(pki.RoleHost)); err == nil {
				recorded := r.recordConnection(server, nfsPort)
				go forward(recorded, plaintext)
				forward(plaintext, recorded)
			}
		}()
		return clientEnd, nil
	}
	dialUnit := func(ctx context.Context, network, address string) (net.Conn, error) {
		unit, err := new(net.Dialer).DialContext(ctx, network, address)
		if err != nil {
			return nil, err
		}
		return r.recordConnection(unit, iscsiPort), nil
	}
	dialed, err := client.Dial(r.t.Context(), client.Config{Servers: r.cluster.AdminConfig.NFSAddresses, TLS: hostTLS, DialServer: dialServer, DialUnit: dialUnit})
	require.NoError(r.t, err)
	return dialed
}

func forward(destination, source net.Conn) {
	_, _ = io.Copy(destination, source)
	destination.Close()
}

// writeCapture returns the path of a capture file with every recorded connection.
func (r *recorder) writeCapture() string {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	path := filepath.Join(r.t.TempDir(), "capture")
	mergeArguments := []string{"-a", "-w", path}
	for index, conn := range r.connections {
		conn.mutex.Lock()
		hexDump := conn.hexDump.String()
		conn.mutex.Unlock()
		part := fmt.Sprint(path, index)
		runTool(r.t, hexDump, "text2pcap", "-D", "-T", fmt.Sprintf("%d,%d", 50000+index, conn.serverPort), "-", part)
		mergeArguments = append(mergeArguments, part)
	}
	runTool(r.t, "", "mergecap", mergeArguments...)
	return path
}

// runMigration writes an image from one host and then from another.
func (r *recorder) runMigration() {
	t, ctx := r.t, r.t.Context()
	r.cluster.CreateImage("image", 64<<20)
	var source *client.File
	for _, host := range []string{"source", "destination"} {
		connected := r.dialClient(host)
		defer func() { require.NoError(t, connected.Close(ctx)) }()
		file, err := connected.Open(ctx, "image", client.OpenOptions{Incoming: host == "destination"})
		require.NoError(t, err)
		data := bytes.Repeat([]byte(host[:4]), 16<<10)
		source = cmp.Or(source, file)
		_, err = source.WriteAt(data, 0) // The source goes on writing, so the destination first reads through the server.
		require.NoError(t, err)
		for _, transfer := range []func([]byte, int64) (int, error){file.ReadAt, file.WriteAt, file.ReadAt} {
			_, err := transfer(slices.Clone(data), 0)
			require.NoError(t, err)
			require.NoError(t, file.Sync(ctx))
		}
		require.NoError(t, file.Discard(ctx, 1<<20, 8<<20))
		require.NoError(t, file.Sync(ctx))
		_, err = connected.ReadDirectory(ctx, ".")
		require.NoError(t, err)
	}
}

func TestTsharkDecodesAMigration(t *testing.T) {
	testcluster.RequireTool(t, "tshark")
	r := &recorder{t: t, cluster: testcluster.Start(t, testcluster.Options{UnitCount: 1})}
	r.runMigration()
	capture := r.writeCapture()
	// Without it, tshark skips an NFS call that follows a companion call in one segment.
	const rpcPreference = "rpc.dissect_unknown_programs:TRUE"

	if faulty := runTool(t, "", "tshark", "-n", "-o", rpcPreference, "-r", capture, "-V", "-Y", "_ws.malformed || _ws.expert.severity == error"); faulty != "" {
		t.Errorf("tshark found malformed packets:\n%s", faulty)
	}
	decoded := runTool(t, "", "tshark", "-n", "-o", rpcPreference, "-r", capture, "-V")
	for _, expected := range []string{
		"Opcode: EXCHANGE_ID", "Opcode: CREATE_SESSION", "Opcode: OPEN", "Opcode: READ ", "Opcode: READDIR", "Opcode: DEALLOCATE",
		"Opcode: GETDEVINFO", "Opcode: LAYOUTGET", "Opcode: LAYOUTCOMMIT", "Opcode: CB_LAYOUTRECALL", "Opcode: LAYOUTRETURN", "LAYOUT4_SCSI", "INVALID_DATA",
		"Opcode: Login Response", "Persistent Reserve Out", "Write(16)", "Read(16)", "Synchronize Cache", "Opcode: SCSI Response",
	} {
		if !strings.Contains(decoded, expected) {
			t.Errorf("tshark's output lacks %q", expected)
		}
	}
	t.Logf("decoded %d packets", strings.Count(decoded, "\nEthernet II"))
}

func runTool(t *testing.T, input, name string, arguments ...string) string {
	t.Helper()
	command := exec.CommandContext(t.Context(), name, arguments...)
	command.Stdin = strings.NewReader(input)
	return testcluster.RunTool(t, command)
}
