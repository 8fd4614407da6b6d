package agent_test

import (
	"bytes"
	"fmt"
	"path/filepath"
	"slices"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/fencefs/fencefs/internal/config"
	"github.com/fencefs/fencefs/internal/localcluster"
	"github.com/fencefs/fencefs/internal/require"
	"github.com/fencefs/fencefs/internal/testcluster"
	"github.com/fencefs/fencefs/internal/vhostuser/frontend"
	"github.com/fencefs/fencefs/internal/virtio"
)

// vhostRefusalMessage is in what QEMU reports when the agent closes a new connection.
const vhostRefusalMessage = "vhost_backend_init failed"

func attachVhostSocket(cluster *testcluster.Cluster, agent *localcluster.Node, flags ...string) string {
	return strings.TrimSuffix(cluster.RunCLI(append([]string{"agent", "attach", imageName, "--config", agent.ConfigPath}, flags...)...), "\n")
}

func (s *guestScenario) describeVhostMachine(hostIndex int, arguments ...string) machineOptions {
	return machineOptions{socketPath: attachVhostSocket(s.Cluster, s.Agents[hostIndex]), isVhostUser: true, arguments: arguments}
}

func (s *guestScenario) bootVhostGuest() *machine {
	s.t.Helper()
	guest := startMachine(s.t, s.describeVhostMachine(0))
	guest.serial.requireProgress(s.t)
	return guest
}

func (s *guestScenario) waitForLog(hostIndex int, text string) {
	s.t.Helper()
	testcluster.WaitUntil(s.t, "the agent logs "+text, func() bool { return bytes.Contains(s.Agents[hostIndex].ReadLogTail(1<<16), []byte(text)) })
}

func (s *guestScenario) waitForReordering(hostIndex int) {
	s.t.Helper()
	testcluster.WaitUntil(s.t, "requests may complete out of order", func() bool {
		markers, _ := filepath.Glob(filepath.Join(s.Agents[hostIndex].RuntimeDirectory, "ordered-*"))
		return len(markers) == 0
	})
}

// saveMemory pauses the guest, and returns the arguments that restore it.
func (m *machine) saveMemory() (arguments []string) {
	path := filepath.Join(m.t.TempDir(), "memory")
	m.execute("stop", nil)
	m.execute("migrate", map[string]any{"uri": "exec:cat > " + path})
	m.waitForStatus("query-migrate", "completed")
	return []string{"-incoming", "exec:cat " + path, "-S"}
}

func TestVhostUserRefusesASecondGuestAndPrivateMemory(t *testing.T) {
	s := startGuestScenario(t, "raw")
	backend := "memory-backend-file,id=other,share=off,size=16M,mem-path=" + t.TempDir()
	private := launchMachine(t, s.describeVhostMachine(1, "-object", backend, "-machine", "memory-backend=other"))
	testcluster.WaitUntil(t, "the agent, or a later QEMU itself, refuses the memory", func() bool {
		return bytes.Contains(s.Agents[1].ReadLogTail(1<<16), []byte("private mapping")) ||
			*hasCurrentHypervisors && strings.Contains(private.readOutput(), "share=on")
	})
	private.kill()

	guest := s.bootVhostGuest()
	for hostIndex := range s.Agents {
		launchMachine(t, s.describeVhostMachine(hostIndex)).requireFailedStart(vhostRefusalMessage)
	}
	guest.serial.requireProgress(t)
}

func TestVhostUserRestoreNeedsAnOrderlyEnd(t *testing.T) {
	s := startGuestScenario(t, "raw")
	guest := s.bootVhostGuest()
	restoreArguments := guest.saveMemory()
	s.restartAgent(0)
	guest.kill()
	guest = startMachine(t, s.describeVhostMachine(1, restoreArguments...))
	guest.waitForStatus("query-status", "paused")
	guest.resume()
	s.restartAgent(1)
	guest.serial.requireProgress(t)

	t.Log("a copy that starts beside the running guest is revoked")
	stale := startMachine(t, s.describeVhostMachine(0, restoreArguments...))
	stale.waitForStatus("query-status", "paused")
	stale.execute("cont", nil)
	stale.serial.requireError(t)
	s.waitForLog(0, "destination is revoked")
	stale.kill()
	guest.serial.requireProgress(t)

	t.Log("memory that was saved while the agent was dead may lack requests")
	s.waitForReordering(1)
	s.Agents[1].Kill()
	restoreArguments = guest.saveMemory()
	guest.kill()
	s.StartNode(s.Agents[1])
	launchMachine(t, s.describeVhostMachine(0, restoreArguments...)).requireFailedStart(vhostRefusalMessage)
	s.bootVhostGuest()
}

func TestVhostUserDestinationNeedsTheSourcesAgent(t *testing.T) {
	s := startGuestScenario(t, "raw")
	source := s.bootVhostGuest()
	s.Agents[0].Kill()
	launchMachine(t, s.describeVhostMachine(1, incomingArguments...)).requireFailedStart(vhostRefusalMessage)
	s.StartNode(s.Agents[0])
	source.serial.requireProgress(t)

	t.Log("the source reconnects, and starts its rings, after the guest has left")
	destination := startMachine(t, s.describeVhostMachine(1, incomingArguments...))
	s.Agents[0].Kill()
	source.migrateTo(destination)
	s.resumeAgent(0, source)
	destination.execute("cont", nil)
	destination.serial.requireError(t)
	s.waitForLog(1, "destination is revoked")
	destination.kill()
	source.resume()

	t.Log("a guest that was paused while its agent was dead migrates later")
	s.Agents[0].Kill()
	source.execute("stop", nil)
	s.resumeAgent(0, source)
	destination = startMachine(t, s.describeVhostMachine(1, incomingArguments...))
	source.migrateTo(destination)
	destination.resume()
}

// resumeAgent starts an agent, and waits until its only guest has reconnected.
func (s *guestScenario) resumeAgent(hostIndex int, guest *machine) {
	s.StartNode(s.Agents[hostIndex])
	testcluster.WaitUntil(s.t, "the guest has reconnected", func() bool { return readMetric(s.t, s.Agents[hostIndex], "fencefs_agent_connections") == 1 })
	guest.execute("query-status", nil) // QEMU answers after its handshake.
}

func dialVhostDevice(t *testing.T, socketPath string) *frontend.Device {
	device, err := frontend.Dial(t.Context(), frontend.Config{SocketPath: socketPath, ReconnectTimeout: testcluster.Timeout})
	require.NoError(t, err)
	return device
}

func submitVhostRequest(device *frontend.Device, requestType virtio.BlockRequestType, offset int64, data []byte) <-chan error {
	result := make(chan error, 1)
	device.Submit(&frontend.Request{Type: requestType, Offset: offset, Length: int64(len(data)), Data: data, OnComplete: func(err error) { result <- err }})
	return result
}

func requireVhostData(t *testing.T, device *frontend.Device, offset int64, expected []byte) {
	t.Helper()
	actual := make([]byte, len(expected))
	require.NoError(t, <-submitVhostRequest(device, virtio.BlockRead, offset, actual))
	if !bytes.Equal(actual, expected) {
		t.Fatalf("the %d bytes at offset %d are wrong", len(expected), offset)
	}
}

func requireWaiting(t *testing.T, result <-chan error) {
	t.Helper()
	select {
	case err := <-result:
		t.Fatalf("a request that should wait has completed, with error %v", err)
	case <-time.After(2 * time.Second):
	}
}

func TestVhostUserWritesWaitInAFullPool(t *testing.T) {
	t.Parallel()
	cluster := testcluster.Start(t, testcluster.Options{ServerCount: 1, UnitCount: 1, UnitSize: 256 * config.MiB, AgentCount: 1})
	cluster.CreateImage(imageName, config.GiB)
	cluster.CreateImage("filler", config.GiB)
	agent, data := cluster.Agents[0], bytes.Repeat([]byte("data"), 1024)
	device := dialVhostDevice(t, attachVhostSocket(cluster, agent))
	require.NoError(t, <-submitVhostRequest(device, virtio.BlockWrite, 0, data))
	require.NoError(t, <-submitVhostRequest(device, virtio.BlockFlush, 0, nil))
	fill := newToolCommand(t, "qemu-io", "-f", "raw", formatURL(agent, "filler"))
	for offsetMiB := range 512 {
		fill.Args = append(fill.Args, "-c", fmt.Sprintf("write %dM 4k", offsetMiB))
	}
	requireToolFailure(t, fill, "No space left")

	const freshOffset = 512 << 20
	t.Log("beside a destination, no request overtakes the one that waits")
	destination := dialVhostDevice(t, attachVhostSocket(cluster, agent, "--incoming"))
	waiting, overwrite := submitVhostRequest(device, virtio.BlockWrite, freshOffset, data), submitVhostRequest(device, virtio.BlockWrite, 4096, data)
	requireWaiting(t, overwrite)
	require.NoError(t, destination.Close(t.Context()))
	cluster.RunCLI("agent", "detach", imageName, "--incoming", "--config", agent.ConfigPath)
	require.NoError(t, <-overwrite)
	require.NoError(t, <-submitVhostRequest(device, virtio.BlockFlush, 0, nil))

	t.Log("once one has, the source refuses a destination before its timeout")
	_, err := frontend.Dial(t.Context(), frontend.Config{SocketPath: attachVhostSocket(cluster, agent, "--incoming")})
	if err == nil || !bytes.Contains(agent.ReadLogTail(1<<20), []byte("refusing a migration's destination")) {
		t.Fatalf("the source has not refused the destination, whose open has returned %v", err)
	}
	agent.Kill()
	cluster.StartNode(agent)
	requireVhostData(t, device, 0, slices.Concat(data, data))
	requireWaiting(t, waiting)
	cluster.RunCLI("image", "delete", "filler")
	require.NoError(t, <-waiting)
	requireVhostData(t, device, freshOffset, data)
	require.NoError(t, device.Close(t.Context()))
}

func TestVhostUserAttachmentEndsWhenItIsUnpluggedAndDetached(t *testing.T) {
	cluster := startCluster(t, 64*config.MiB)
	agent, data := cluster.Agents[0], bytes.Repeat([]byte("0123456789abcdef"), 1<<18)
	device := dialVhostDevice(t, attachVhostSocket(cluster, agent))
	require.NoError(t, <-submitVhostRequest(device, virtio.BlockWrite, 512, data))
	reader := dialVhostDevice(t, attachVhostSocket(cluster, cluster.Agents[1], "--read-only"))

	t.Log("the ring stops only once its unflushed writes are saved")
	require.NoError(t, <-submitVhostRequest(device, virtio.BlockFlush, 0, nil))
	for _, unit := range cluster.Units {
		require.NoError(t, unit.Pause())
	}
	require.NoError(t, <-submitVhostRequest(device, virtio.BlockWrite, 512, data[:512]))
	closed := make(chan error, 1)
	go func() { closed <- device.Close(t.Context()) }()
	requireWaiting(t, closed)
	for _, unit := range cluster.Units {
		require.NoError(t, unit.Resume())
	}
	require.NoError(t, <-closed)
	requireVhostData(t, reader, 512, data)
	require.ErrorIs(t, <-submitVhostRequest(reader, virtio.BlockWrite, 0, data[:512]), syscall.EIO)
	require.NoError(t, reader.Close(t.Context()))

	otherPath := attachVhostSocket(cluster, cluster.Agents[1])
	_, err := frontend.Dial(t.Context(), frontend.Config{SocketPath: otherPath})
	require.ErrorIs(t, err, frontend.ErrRefused)
	cluster.RunCLI("agent", "detach", imageName, "--config", agent.ConfigPath)
	require.NoError(t, dialVhostDevice(t, otherPath).Close(t.Context()))
}
