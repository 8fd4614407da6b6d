package agent_test

import (
	"bytes"
	"encoding/binary"
	"io"
	"net"
	"net/http"
	"slices"
	"testing"

	"github.com/fencefs/fencefs/internal/localcluster"
	"github.com/fencefs/fencefs/internal/nbd"
	"github.com/fencefs/fencefs/internal/require"
	"github.com/fencefs/fencefs/internal/testcluster"
)

func encodeNBDRequest(command nbd.Command, offset uint64, length uint32, payload ...byte) []byte {
	header := binary.BigEndian.AppendUint32([]byte("\x25\x60\x95\x13"), uint32(command))
	header = binary.BigEndian.AppendUint64(append(header, make([]byte, 8)...), offset)
	return append(binary.BigEndian.AppendUint32(header, length), payload...)
}

// exchangeRequest returns the dataLength bytes of a successful reply.
func (e rawExport) exchangeRequest(t *testing.T, request []byte, dataLength int) []byte {
	t.Helper()
	_, err := e.Write(request)
	require.NoError(t, err)
	return e.readReply(t, dataLength)
}

func (e rawExport) readReply(t *testing.T, dataLength int) []byte {
	t.Helper()
	const headerSize = 16
	reply := make([]byte, headerSize+dataLength)
	_, err := io.ReadFull(e, reply)
	require.NoError(t, err)
	if errno := binary.BigEndian.Uint32(reply[4:]); errno != 0 {
		t.Fatalf("the request has failed with errno %d", errno)
	}
	return reply[headerSize:]
}

// stallWrites pauses the unit, and leaves writes of pattern 2 to sectors 0 and 1 in the buffer of a connection.
func stallWrites(t *testing.T) (*testcluster.Cluster, *localcluster.Node, rawExport) {
	const readCount, readSize, sectorSize = 64, 1 << 20, 512 // The reads reach the limit of a connection.
	cluster, agent := startTenantCluster(t)
	runTool(t, "qemu-io", "-f", "raw", "-c", "write -P 1 0 2M", formatURL(agent, imageName))
	first, err := openExport(t, agent.NBDSocket, imageName+"//guest")
	require.NoError(t, err)
	require.NoError(t, cluster.Units[0].Pause())
	reads := bytes.Repeat(encodeNBDRequest(nbd.CommandRead, readSize, readSize), readCount)
	data := bytes.Repeat([]byte{2}, sectorSize)
	_, err = first.Write(slices.Concat(reads, encodeNBDRequest(nbd.CommandWrite, 0, sectorSize, data...), encodeNBDRequest(nbd.CommandWrite, sectorSize, sectorSize, data...)))
	require.NoError(t, err)
	testcluster.WaitUntil(t, "the agent has taken the reads", func() bool {
		return readMetric(t, agent, "fencefs_agent_request_memory_bytes") >= readCount*readSize
	})
	return cluster, agent, first
}

func TestLateHalfCloseFailsOnlyOverwrittenWrites(t *testing.T) {
	const sectorSize = 512
	cluster, agent, first := stallWrites(t)
	second, err := openExport(t, agent.NBDSocket, imageName+"//guest")
	require.NoError(t, err)
	require.NoError(t, first.Conn.(*net.UnixConn).CloseWrite())
	require.NoError(t, cluster.Units[0].Resume()) // The first connection stays stalled until its replies are read.
	second.exchangeRequest(t, encodeNBDRequest(nbd.CommandWrite, 0, sectorSize, bytes.Repeat([]byte{3}, sectorSize)...), 0)
	_, err = io.Copy(io.Discard, first)
	require.NoError(t, err)
	if data := second.exchangeRequest(t, encodeNBDRequest(nbd.CommandRead, 0, 2*sectorSize), 2*sectorSize); data[0] != 3 || data[sectorSize] != 2 {
		t.Errorf("sectors 0 and 1 have patterns %d and %d, expected 3 and 2", data[0], data[sectorSize])
	}
}

func TestHalfClosedConnectionsWritesPrecedeAReconnection(t *testing.T) {
	const sectorSize, replyHeaderSize = 512, 16
	cluster, agent, first := stallWrites(t)
	_, err := first.Write(encodeNBDRequest(nbd.CommandRead, 1<<20, sectorSize))
	require.NoError(t, err)
	require.NoError(t, first.Conn.(*net.UnixConn).CloseWrite())
	second, err := openExport(t, agent.NBDSocket, imageName+"//guest")
	require.NoError(t, err)
	require.NoError(t, cluster.Units[0].Resume()) // The first connection stays at its limit until its replies are read.
	if data := second.exchangeRequest(t, encodeNBDRequest(nbd.CommandRead, 0, 2*sectorSize), 2*sectorSize); data[0] != 2 || data[sectorSize] != 2 {
		t.Errorf("sectors 0 and 1 have patterns %d and %d, expected 2", data[0], data[sectorSize])
	}
	second.exchangeRequest(t, encodeNBDRequest(nbd.CommandWrite, 0, sectorSize, bytes.Repeat([]byte{3}, sectorSize)...), 0)
	byteCount, err := io.Copy(io.Discard, first)
	require.NoError(t, err)
	if expected := int64(64<<20 + sectorSize + 67*replyHeaderSize); byteCount != expected {
		t.Errorf("the replies have %d bytes, expected %d", byteCount, expected)
	}
	if data := second.exchangeRequest(t, encodeNBDRequest(nbd.CommandRead, 0, sectorSize), sectorSize); data[0] != 3 {
		t.Errorf("sector 0 has pattern %d, expected 3: the half-closed connection has overwritten it", data[0])
	}
}

func TestClosedConnectionSubmitsNothingAfterAReconnection(t *testing.T) {
	const sectorSize = 512
	cluster, agent, first := stallWrites(t)
	second, err := openExport(t, agent.NBDSocket, imageName+"//guest")
	require.NoError(t, err)
	require.NoError(t, first.Close())

	require.NoError(t, cluster.Units[0].Resume())
	testcluster.WaitUntil(t, "the first connection has ended", func() bool { return readMetric(t, agent, "fencefs_agent_connections") == 1 })
	if data := second.exchangeRequest(t, encodeNBDRequest(nbd.CommandRead, 0, sectorSize), sectorSize); data[0] != 1 {
		t.Errorf("sector 0 has pattern %d, expected 1: the closed connection has written it", data[0])
	}
}

func TestAgentWithAReadOnlyDataDirectoryResumesItsGuestsAndIsNotReady(t *testing.T) {
	requireRoot(t)
	_, agent := startTenantCluster(t)
	data := bytes.Repeat([]byte{7}, 512)
	guest, err := openExport(t, agent.NBDSocket, imageName)
	require.NoError(t, err)
	guest.exchangeRequest(t, encodeNBDRequest(nbd.CommandWrite, 0, 512, data...), 0)
	agent.Kill()
	agent.Argv = append([]string{testcluster.RequireTool(t, "unshare"), "--mount", "sh", "-ec", `mount -o bind,ro "$0" "$0"; exec "$@"`, agent.DataDirectory}, agent.Argv...)
	require.NoError(t, agent.Start())
	testcluster.WaitUntil(t, "the guest reconnects", func() bool {
		conn, err := net.Dial("unix", agent.NBDSocket)
		return err == nil && conn.Close() == nil
	})
	guest, err = openExport(t, agent.NBDSocket, imageName)
	require.NoError(t, err)
	if !bytes.Equal(guest.exchangeRequest(t, encodeNBDRequest(nbd.CommandRead, 0, 512), 512), data) {
		t.Error("the guest has lost its write")
	}

	response, err := http.Get(agent.BaseURL + "/readyz")
	require.NoError(t, err)
	defer response.Body.Close()
	if reason, _ := io.ReadAll(response.Body); response.StatusCode != http.StatusServiceUnavailable || !bytes.Contains(reason, []byte("read-only")) {
		t.Errorf("/readyz has status %d and the reason %q", response.StatusCode, reason)
	}
}

func TestHalfClosedConnectionIsServedBesideAnother(t *testing.T) {
	const sectorSize, commandDisconnect = 512, 2
	_, agent := startTenantCluster(t)
	first, err := openExport(t, agent.NBDSocket, imageName+"//guest")
	require.NoError(t, err)
	second, err := openExport(t, agent.NBDSocket, imageName+"//guest")
	require.NoError(t, err)
	expected := bytes.Repeat([]byte{2}, sectorSize)
	require.NoError(t, agent.Pause()) // The half-close precedes the submission.
	_, err = first.Write(slices.Concat(encodeNBDRequest(nbd.CommandWrite, 0, sectorSize, expected...), encodeNBDRequest(commandDisconnect, 0, 0)))
	require.NoError(t, err)
	require.NoError(t, first.Conn.(*net.UnixConn).CloseWrite())
	require.NoError(t, agent.Resume())
	first.readReply(t, 0)
	if data := second.exchangeRequest(t, encodeNBDRequest(nbd.CommandRead, 0, sectorSize), sectorSize); !bytes.Equal(data, expected) {
		t.Errorf("sector 0 has pattern %d, expected 2", data[0])
	}
}

func TestNBDGuestOfAReplacedImageGetsErrorsAfterARestart(t *testing.T) {
	s := startGuestScenario(t, "raw")
	guest := s.bootGuest(0)
	s.Agents[0].Kill()
	s.RunCLI("image", "import", writeBootDisk(t, "raw"), imageName, "--overwrite", "--force")
	s.StartNode(s.Agents[0])
	s.waitForLog(0, "cannot resume an NBD disk")
	guest.serial.requireError(t)
}

func TestNBDGuestOfADeletedImageGetsErrorsAfterARestart(t *testing.T) {
	s := startGuestScenario(t, "raw")
	guest := s.bootGuest(0)
	s.Agents[0].Kill()
	s.RunCLI("image", "delete", imageName, "--force")
	s.StartNode(s.Agents[0])
	s.waitForLog(0, "cannot resume an NBD disk")
	guest.serial.requireError(t)
}

func TestRevokedNBDGuestGetsErrorsAfterARestart(t *testing.T) {
	s := startGuestScenario(t, "raw")
	revoked := s.bootGuest(0)
	s.Agents[0].Kill()
	successor := s.bootGuest(1)
	s.StartNode(s.Agents[0])
	s.waitForLog(0, "cannot resume an NBD disk") // The end of reconnect-delay gives an error too.
	revoked.serial.requireError(t)
	successor.serial.requireProgress(t)
}
