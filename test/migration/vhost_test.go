package migration_test

import (
	"cmp"
	"fmt"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"golang.org/x/sys/unix"

	"github.com/fencefs/fencefs/internal/admin"
	"github.com/fencefs/fencefs/internal/localcluster"
	"github.com/fencefs/fencefs/internal/require"
	"github.com/fencefs/fencefs/internal/testcluster"
)

// backgroundScript keeps reads and unflushed writes in flight on a second area of
// the file system, so that requests overtake each other and a kill finds some unfinished.
const backgroundScript = `for worker in 1 2 3; do
	(
		while [ ! -e /expected/stop ]; do
			head -c 131072 /dev/urandom > /expected/worker$worker
			dd if=/expected/worker$worker of=/disk/worker$worker bs=16k oflag=direct conv=notrunc 2>/dev/null
			dd if=/disk/worker$worker iflag=direct bs=32k 2>/dev/null | cmp - /expected/worker$worker || echo "worker $worker: I/O error" > /dev/kmsg
		done
		touch /expected/finished$worker
	) > /dev/null 2>&1 &
done`

const (
	vhostDeviceID   = "vhost-disk"
	vhostQueueCount = 2
)

// blockedMonitorTimeout is how long a query must stay unanswered to show that QEMU waits for its agent.
const blockedMonitorTimeout = 2 * time.Second

func formatVhostArguments(socketPath string) []string {
	return []string{
		"-object", "memory-backend-memfd,id=memory,share=on,size=" + memorySize, "-machine", "memory-backend=memory",
		"-chardev", testcluster.FormatVhostChardev("disk", socketPath), "-device", fmt.Sprintf("vhost-user-blk-pci,id=%s,chardev=disk,num-queues=%d", vhostDeviceID, vhostQueueCount),
	}
}

// bootVhostScenario returns a running guest whose disk is on vhost-user.
func bootVhostScenario(t *testing.T) *scenario {
	t.Parallel()
	s := createScenario(t, "raw")
	for _, agent := range s.cluster.Agents {
		s.vhostPaths = append(s.vhostPaths, strings.TrimSpace(s.cluster.RunCLI("agent", "attach", "disk", "--config", agent.ConfigPath)))
	}
	s.bootGuest()
	s.machine.Runf("%s", backgroundScript)
	return s
}

func (s *scenario) checkVhostFileSystem() {
	s.verifyProgress()
	s.machine.Runf("touch /expected/stop; for worker in 1 2 3; do while [ ! -e /expected/finished$worker ]; do sleep 0.1; done; done")
	s.checkFileSystem()
}

func (s *scenario) listAttachments() []admin.Attachment {
	return testcluster.CallAdmin(s.cluster, admin.GetImage, admin.NameRequest{Name: "disk"}).Attachments
}

// requireOnlyDestinationBarred checks that the newest attachment of before, and no other, has become barred.
func (s *scenario) requireOnlyDestinationBarred(before []admin.Attachment) {
	destination := slices.MaxFunc(before, func(a, b admin.Attachment) int { return cmp.Compare(a.ID, b.ID) })
	expected := []admin.Attachment{{ID: destination.ID, Host: s.cluster.Agents[s.agentIndex].Name, State: "barred"}}
	actual := slices.DeleteFunc(s.listAttachments(), func(a admin.Attachment) bool { return a.State != "barred" || slices.Contains(before, a) })
	if !slices.Equal(actual, expected) {
		s.t.Fatalf("newly barred attachments are %+v, expected %+v; attachments before: %+v", actual, expected, before)
	}
}

// killAgentAndKeeper requires that the keeper holds a connection. Its first message identifies it.
func killAgentAndKeeper(t *testing.T, agent *localcluster.Node) {
	agent.Kill()
	socket, err := unix.Socket(unix.AF_UNIX, unix.SOCK_STREAM|unix.SOCK_CLOEXEC, 0)
	require.NoError(t, err)
	defer func() { _ = unix.Close(socket) }()
	require.NoError(t, unix.SetsockoptInt(socket, unix.SOL_SOCKET, unix.SO_PASSCRED, 1))
	require.NoError(t, unix.Connect(socket, &unix.SockaddrUnix{Name: filepath.Join(agent.RuntimeDirectory, "keeper.sock")}))
	control := make([]byte, unix.CmsgSpace(unix.SizeofUcred))
	_, _, _, _, err = unix.Recvmsg(socket, make([]byte, 1), control, 0)
	require.NoError(t, err)
	messages, err := unix.ParseSocketControlMessage(control)
	require.NoError(t, err)
	sender, err := unix.ParseUnixCredentials(&messages[0])
	require.NoError(t, err)
	if sender.Pid <= 1 {
		t.Fatalf("the keeper has pid %d", sender.Pid)
	}
	require.NoError(t, unix.Kill(int(sender.Pid), unix.SIGKILL))
}

// waitForBlockedMonitor returns the result of the query that QEMU has not answered yet.
func (s *scenario) waitForBlockedMonitor() <-chan error {
	reply := make(chan error, 1)
	testcluster.WaitUntil(s.t, "the switchover blocks QEMU's monitor", func() bool {
		go func() { reply <- s.machine.Execute("query-status", nil, nil) }()
		select {
		case err := <-reply:
			require.NoError(s.t, err)
			return false
		case <-time.After(blockedMonitorTimeout):
			return true
		}
	})
	return reply
}

func TestVhostUserLiveMigration(t *testing.T) {
	s := bootVhostScenario(t)
	s.migrateAndAbort()
	indices, err := s.readRingIndices(0)
	require.NoError(t, err)
	if indices == (ringIndices{}) {
		t.Error("the diagnostics read only zeros from a ring that has served requests")
	}
	s.checkVhostFileSystem()
}

func TestVhostUserMigrationSurvivesFaults(t *testing.T) {
	s := bootVhostScenario(t)
	t.Log("kill each agent, then the leader")
	s.migrate(func() {
		s.restartNode(s.cluster.Agents[s.agentIndex])
		s.verifyProgress()
	})
	s.migrate(func() { // QEMU discards its dirty log.
		s.verifyProgress()
		killAgentAndKeeper(t, s.cluster.Agents[s.agentIndex])
		s.cluster.StartAll()
		s.verifyProgress()
	})
	s.migrate(func() { s.restartNode(s.cluster.Agents[1-s.agentIndex]) })
	s.migrate(s.cluster.GetLeader().Kill)
	s.cluster.StartAll()

	for range *roundTripCount {
		t.Log("the switchover waits for the source's agent")
		s.migrate(func() {
			agent := s.cluster.Agents[s.agentIndex]
			s.verifyProgress()
			agent.Kill()
			s.setBandwidth(8 << 30)
			reply := s.waitForBlockedMonitor()
			s.cluster.StartNode(agent)
			require.NoError(t, <-reply)
		})

		t.Log("complete the migration while the source's agent and its keeper are dead: the destination is revoked, and the source resumes")
		destination := s.startMigration()
		before := s.listAttachments()
		s.verifyProgress()
		killAgentAndKeeper(t, s.cluster.Agents[s.agentIndex])
		source := s.finishMigration(destination)
		s.execute(destination, "cont", nil, nil)
		s.requireOnlyDestinationBarred(before)
		destination.Kill()
		s.cluster.StartAll()
		s.machine, s.agentIndex = source, 1-s.agentIndex
		s.resumeGuest()
	}
	s.checkVhostFileSystem()
}

func TestVhostUserGuestSurvivesAgentRestartsAndAResize(t *testing.T) {
	s := bootVhostScenario(t)
	agent := s.cluster.Agents[0]
	for range 2 * *roundTripCount {
		s.restartNode(agent)
		s.verifyProgress()
	}

	requireSize := func(sizeMiB int) {
		testcluster.WaitUntil(t, "the guest sees the new size", func() bool {
			return s.machine.Runf("cat /sys/block/vda/size") == fmt.Sprint(sizeMiB<<11)
		})
		s.machine.Runf(`head -c 4096 /dev/urandom > /expected/end
			dd if=/expected/end of=/dev/vda bs=4k seek=%[1]d oflag=direct
			dd if=/dev/vda bs=4k skip=%[1]d iflag=direct | cmp - /expected/end`, sizeMiB<<8-1)
	}
	s.cluster.RunCLI("image", "resize", "disk", "--size", "600MiB")
	requireSize(600)
	agent.Stop()
	s.cluster.RunCLI("image", "resize", "disk", "--size", "700MiB")
	s.cluster.StartNode(agent)
	requireSize(700)

	t.Log("QEMU still reconnects after restarts of the agent during a pause")
	s.execute(s.machine, "stop", nil, nil)
	s.restartNode(agent)
	agent.Stop()
	s.cluster.StartNode(agent)
	s.resumeGuest()
	s.cluster.RunCLI("image", "resize", "disk", "--size", "800MiB")
	requireSize(800)
	s.restartNode(agent)
	s.verifyProgress()

	t.Log("a paused guest migrates after a restart")
	s.execute(s.machine, "stop", nil, nil)
	s.restartNode(agent)
	s.migrate(func() {})
	s.checkVhostFileSystem()
}
