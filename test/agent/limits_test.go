package agent_test

import (
	"bytes"
	"encoding/binary"
	"fmt"
	"io"
	"net"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"golang.org/x/sys/unix"

	"github.com/fencefs/fencefs/internal/config"
	"github.com/fencefs/fencefs/internal/nbd"
	"github.com/fencefs/fencefs/internal/require"
	"github.com/fencefs/fencefs/internal/testcluster"
)

func countEntries(t *testing.T, directory string) int {
	entries, err := os.ReadDir(directory)
	require.NoError(t, err)
	return len(entries)
}

func TestRefusedOpensLeaveNothingBehind(t *testing.T) {
	const attemptCount = 100
	cluster, agent := startTenantCluster(t)
	path := attachSocket(cluster, agent, imageName)
	cluster.RunCLI("image", "delete", imageName)
	cluster.CreateImage(imageName, config.MiB)
	descriptorDirectory := fmt.Sprintf("/proc/%d/fd", agent.PID())
	descriptorCount := countEntries(t, descriptorDirectory)
	for index := range attemptCount {
		_, err := dialSocket(t, agent.NBDSocket, fmt.Sprintf("%0300d", index))
		requireErrorText(t, err, "NAMETOOLONG")
		_, err = dialSocket(t, path, fmt.Sprint(imageName, "//", index))
		requireErrorText(t, err, "has been replaced")
		testcluster.WaitUntil(t, "the connections have ended", func() bool { return readMetric(t, agent, "fencefs_agent_connections") == 0 })
	}
	recordCount := countEntries(t, filepath.Join(agent.DataDirectory, "attachments"))
	if leakCount := countEntries(t, descriptorDirectory) - descriptorCount; leakCount > attemptCount/10 || recordCount > 0 {
		t.Errorf("%d descriptors and %d records remain", leakCount, recordCount)
	}
}

func TestAgentSurvivesItsDescriptorLimit(t *testing.T) {
	const descriptorLimit = 64
	_, agent := startTenantCluster(t)
	guest := startQEMUIO(t, agent)
	guest.runCommands("write -f -P 1 0 4k")
	require.NoError(t, unix.Prlimit(agent.PID(), unix.RLIMIT_NOFILE, &unix.Rlimit{Cur: descriptorLimit, Max: descriptorLimit}, nil))
	var connections []net.Conn
	for range 2 * descriptorLimit {
		conn, err := net.Dial("unix", agent.NBDSocket)
		require.NoError(t, err)
		connections = append(connections, conn)
	}
	testcluster.WaitUntil(t, "the agent is out of descriptors", func() bool {
		return bytes.Contains(agent.ReadLogTail(1<<20), []byte("too many open files"))
	})
	guest.runCommands("write -f -P 2 0 4k")
	for _, conn := range connections {
		conn.Close()
	}
	testcluster.WaitUntil(t, "the agent accepts a connection again", func() bool {
		_, err := dialSocket(t, agent.NBDSocket, "other")
		return err == nil
	})
}

// rawExport is a connection in the transmission phase, with simple replies.
type rawExport struct {
	net.Conn
	isReadOnly bool
}

func openExport(t *testing.T, socketPath, name string) (rawExport, error) {
	const flagReadOnly = 1 << 1
	var reply struct {
		_     [18 + 8]byte // The greeting and the size.
		Flags uint16
	}
	conn, err := net.Dial("unix", socketPath)
	require.NoError(t, err)
	t.Cleanup(func() { conn.Close() })
	require.NoError(t, conn.SetDeadline(time.Now().Add(testcluster.Timeout)))
	// The client flags, then NBD_OPT_EXPORT_NAME.
	_, err = conn.Write(append(binary.BigEndian.AppendUint32([]byte("\x00\x00\x00\x03IHAVEOPT\x00\x00\x00\x01"), uint32(len(name))), name...))
	if err == nil {
		err = binary.Read(conn, binary.BigEndian, &reply)
	}
	return rawExport{conn, reply.Flags&flagReadOnly != 0}, err
}

func TestOneGuestGetsASmallShareOfTheAgent(t *testing.T) {
	const connectionLimit, attachmentLimit = 8, 64
	cluster, agent := startTenantCluster(t)
	path := attachSocket(cluster, agent, imageName)
	var connections []net.Conn
	for index := range attachmentLimit {
		conn, err := openExport(t, path, fmt.Sprint("//readonly", index))
		require.NoError(t, err)
		if connections = append(connections, conn); len(connections) < connectionLimit {
			continue
		}
		if _, err := openExport(t, path, "//readonly0"); err == nil {
			t.Fatalf("the socket accepted more than %d connections", connectionLimit)
		}
		for _, conn := range connections {
			conn.Close() // Without NBD_CMD_DISC, so the attachment stays.
		}
		connections = nil
		testcluster.WaitUntil(t, "the connections have ended", func() bool { return readMetric(t, agent, "fencefs_agent_connections") == 0 })
	}
	_, err := dialSocket(t, path, "//readonly-last")
	requireErrorText(t, err, "limit of 64 attachments")
	_, err = openExport(t, attachSocket(cluster, agent, imageName, "--read-only"), "")
	require.NoError(t, err)
	runTool(t, "qemu-io", "-f", "raw", "-c", "write 0 4k", formatSocketURL(attachSocket(cluster, agent, "other"), ""))
}

func TestReadsDuringAnOutageWaitForMemoryAndThenComplete(t *testing.T) {
	const connectionCount, readCount, readSize, replyHeaderSize, memoryLimit = 12, 64, 1 << 20, 16, 300 << 20
	cluster, agent := startTenantCluster(t)
	runTool(t, "qemu-io", "-f", "raw", "-c", "write -P 97 0 1M", formatURL(agent, imageName))
	var connections []net.Conn
	for range connectionCount {
		conn, err := openExport(t, agent.NBDSocket, imageName+"//readonly")
		require.NoError(t, err)
		connections = append(connections, conn)
	}
	require.NoError(t, cluster.Units[0].Pause())
	request := binary.BigEndian.AppendUint32(append([]byte("\x25\x60\x95\x13"), make([]byte, 20)...), readSize) // NBD_CMD_READ at offset 0.
	for _, conn := range connections {
		_, err := conn.Write(bytes.Repeat(request, readCount))
		require.NoError(t, err)
	}
	testcluster.WaitUntil(t, "the connections wait for memory", func() bool {
		return readMetric(t, agent, "fencefs_agent_request_memory_waits_total") >= connectionCount-4
	})
	if usedSize := readMetric(t, agent, "fencefs_agent_request_memory_bytes"); usedSize > memoryLimit {
		t.Errorf("requests occupy %.0f bytes, expected at most %d", usedSize, memoryLimit)
	}

	require.NoError(t, cluster.Units[0].Resume())
	expected := "\x67\x44\x66\x98" + strings.Repeat("\x00", replyHeaderSize-4) + strings.Repeat("a", readSize)
	reply := make([]byte, len(expected))
	for _, conn := range connections {
		for range readCount {
			_, err := io.ReadFull(conn, reply)
			if err != nil || string(reply) != expected {
				t.Fatalf("the reply starts with %x, error %v", reply[:2*replyHeaderSize], err)
			}
		}
	}
}

func TestReconnectNeedsNoServer(t *testing.T) {
	cluster, agent := startTenantCluster(t)
	conn, err := openExport(t, agent.NBDSocket, imageName)
	require.NoError(t, err)
	require.NoError(t, conn.Close())
	cluster.Servers[0].Kill()
	_, err = openExport(t, agent.NBDSocket, imageName)
	require.NoError(t, err)
}

func TestCorruptRecordStopsOnlyItsOwnGuest(t *testing.T) {
	cluster, agent, _ := startAttachedCluster(t)
	paths, err := filepath.Glob(filepath.Join(agent.DataDirectory, "attachments", "*.json"))
	require.NoError(t, err)
	cluster.CreateImage("other", config.MiB)
	other := startQEMUIOOnSocket(t, agent.NBDSocket, "other")
	other.runCommands("write -P 1 0 4k")
	agent.Kill()
	for _, path := range []string{paths[0], filepath.Join(agent.DataDirectory, "host.json")} {
		data, err := os.ReadFile(path)
		require.NoError(t, err)
		data[len(data)-4] ^= 1
		require.NoError(t, os.WriteFile(path, data, 0o600))
	}
	cluster.StartNode(agent)
	requireRefusal(t, agent, "corrupt")
	other.runCommands("read -P 1 0 4k", "write -f -P 2 0 4k")
}

func TestDamagedLogStopsOnlyItsOwnGuest(t *testing.T) {
	const labelOffset, dataOffset = 28, 128 << 10
	for name, damage := range map[string]func(*testing.T, string){
		"label":   func(t *testing.T, path string) { testcluster.FlipBit(t, path, 8*labelOffset) },
		"data":    func(t *testing.T, path string) { testcluster.FlipBit(t, path, 8*dataOffset) },
		"deleted": func(t *testing.T, path string) { require.NoError(t, os.Remove(path)) },
	} {
		t.Run(name, func(t *testing.T) { testDamagedLog(t, damage) })
	}
}

func testDamagedLog(t *testing.T, damage func(*testing.T, string)) {
	cluster, agent, guest := startAttachedCluster(t)
	written := make(chan error, 1)
	guest.Submit(nbd.Call{Command: nbd.CommandWrite, Length: 512, Data: make([]byte, 512), OnComplete: func(err error) { written <- err }})
	require.NoError(t, <-written)
	paths, err := filepath.Glob(filepath.Join(agent.RuntimeDirectory, "retained", "*.retained"))
	require.NoError(t, err)
	cluster.CreateImage("other", config.MiB)
	other := startQEMUIOOnSocket(t, agent.NBDSocket, "other")
	other.runCommands("write -P 1 0 4k")
	agent.Kill()
	damage(t, paths[0])
	cluster.StartNode(agent)
	requireRefusal(t, agent, "lost")
	other.runCommands("read -P 1 0 4k", "write -f -P 2 0 4k")
}
