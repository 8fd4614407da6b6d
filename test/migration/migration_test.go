// Package migration_test live-migrates a Linux guest between two agents.
package migration_test

import (
	"flag"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"testing"

	"github.com/fencefs/fencefs/internal/config"
	"github.com/fencefs/fencefs/internal/localcluster"
	"github.com/fencefs/fencefs/internal/require"
	"github.com/fencefs/fencefs/internal/testcluster"
	"github.com/fencefs/fencefs/test/interop/guest"
)

var roundTripCount = flag.Int("round-trips", 2, "migrations to the other agent and back, per image format")

const memorySize = "393224k"

// loadScript rewrites 16 files in turn. It compares each with a copy in guest
// memory, bypassing the page cache, just before it overwrites it.
const loadScript = `mkdir -p /disk /expected
mount -t ext4 -o errors=remount-ro,discard /dev/vda /disk
echo 0 > /expected/count
(
	count=0
	while [ ! -e /expected/stop ]; do
		name=$((count % 16))
		if [ -e /expected/$name ]; then
			dd if=/disk/$name iflag=direct bs=64k 2>/dev/null | cmp - /expected/$name
		fi
		head -c 262144 /dev/urandom > /expected/$name
		dd if=/expected/$name of=/disk/$name bs=64k conv=fsync 2>/dev/null
		count=$((count + 1))
		echo $count > /expected/next && mv /expected/next /expected/count
	done
	touch /expected/finished
) > /expected/log 2>&1 &
echo $! > /expected/pid`

// progressScript waits until the load has compared every file once more.
const progressScript = `target=$(($(cat /expected/count) + 17))
while [ $(cat /expected/count) -lt $target ]; do
	kill -0 $(cat /expected/pid) || { cat /expected/log; exit 1; }
	sleep 0.1
done
! dmesg | grep -i -e 'i/o error' -e 'ext4-fs error'`

// scenario is one guest and the cluster that holds its disk.
type scenario struct {
	t       *testing.T
	cluster *testcluster.Cluster
	image   guest.Image
	format  string
	// vhostPaths has each agent's vhost-user socket, or is nil for NBD.
	vhostPaths []string
	machine    *guest.Machine // Runs the guest.
	agentIndex int            // The agent of machine.
	socketPath string
}

func (s *scenario) runTool(name string, arguments ...string) {
	s.t.Helper()
	if output, err := exec.CommandContext(s.t.Context(), testcluster.RequireTool(s.t, name), arguments...).CombinedOutput(); err != nil {
		s.t.Fatalf("%s %q: %v\n%s", name, arguments, err, output)
	}
}

func formatURL(agent *localcluster.Node) string { return "nbd+unix:///disk?socket=" + agent.NBDSocket }

// createScenario returns a cluster whose image has a file system, without a guest.
func createScenario(t *testing.T, format string) *scenario {
	return createScenarioWithOptions(t, format, testcluster.Options{AgentCount: 2})
}

func createScenarioWithOptions(t *testing.T, format string, options testcluster.Options) *scenario {
	s := &scenario{t: t, format: format, cluster: testcluster.Start(t, options)}
	s.image = guest.BuildImage(t, guest.Linux612, guest.Contents{Modules: []string{"crc32c_generic", "ext4"}})
	s.socketPath = s.cluster.Agents[0].NBDSocket + ".m"
	s.cluster.CreateImage("disk", 512*config.MiB)
	rawPath, formattedPath := filepath.Join(t.TempDir(), "raw"), filepath.Join(t.TempDir(), "formatted")
	s.runTool("mkfs.ext4", "-q", rawPath, "256M")
	s.runTool("qemu-img", "convert", "-O", format, rawPath, formattedPath)
	s.runTool("qemu-img", "convert", "-n", "-f", "raw", "-O", "raw", formattedPath, formatURL(s.cluster.Agents[0]))
	return s
}

func (s *scenario) startMachine(agentIndex int, isIncoming bool) *guest.Machine {
	arguments := []string{"-device", "virtio-blk-pci,drive=disk,werror=report,rerror=report", "-blockdev", fmt.Sprintf(
		"driver=%s,node-name=disk,discard=unmap,cache.direct=on,file.driver=nbd,file.export=disk,file.reconnect-delay=90,file.server.type=unix,file.server.path=%s",
		s.format, s.cluster.Agents[agentIndex].NBDSocket)}
	if s.vhostPaths != nil {
		arguments = formatVhostArguments(s.vhostPaths[agentIndex])
	}
	// Under emulation, QEMU 7.2 can miss stores to guest memory during a migration.
	// A size that is no multiple of 256 KiB makes it track dirty pages one by one.
	arguments = append(arguments, "-m", memorySize)
	if isIncoming {
		arguments = append(arguments, "-S") // As libvirt does.
	}
	arguments = append(arguments, "-uuid", "11111111-2222-3333-4444-555555555555")
	machine := guest.Start(s.t, s.image, guest.Options{Arguments: arguments, IsIncoming: isIncoming})
	s.t.Cleanup(func() { // It precedes the clean-up that kills machine.
		if s.t.Failed() && machine == s.machine {
			s.logDiagnostics()
		}
	})
	return machine
}

func (s *scenario) bootGuest() {
	s.machine = s.startMachine(s.agentIndex, false)
	s.machine.Runf("%s", loadScript)
	s.verifyProgress()
}

func (s *scenario) verifyProgress() { s.machine.Runf("%s", progressScript) }

func (s *scenario) execute(machine *guest.Machine, command string, arguments, result any) {
	s.t.Helper()
	if err := machine.Execute(command, arguments, result); err != nil {
		s.t.Fatalf("QMP %s: %v", command, err)
	}
}

func (s *scenario) waitForStatus(machine *guest.Machine, query, expected string) {
	s.t.Helper()
	testcluster.WaitUntil(s.t, query+" reports "+expected, func() bool {
		var reply struct{ Status string }
		s.execute(machine, query, nil, &reply)
		return reply.Status == expected
	})
}

func (s *scenario) setBandwidth(bytesPerSecond int) {
	s.execute(s.machine, "migrate-set-parameters", map[string]int{"max-bandwidth": bytesPerSecond}, nil)
}

// startMigration starts a migration that is too slow to end before finishMigration.
func (s *scenario) startMigration() (destination *guest.Machine) {
	require.NoError(s.t, os.RemoveAll(s.socketPath))
	destination = s.startMachine(1-s.agentIndex, true)
	uri := map[string]string{"uri": "unix:" + s.socketPath}
	s.execute(destination, "migrate-incoming", uri, nil)
	s.setBandwidth(100 << 10)
	s.execute(s.machine, "migrate", uri, nil)
	s.waitForStatus(s.machine, "query-migrate", "active")
	return destination
}

// finishMigration moves the guest to destination, where it is paused, and returns the source.
func (s *scenario) finishMigration(destination *guest.Machine) (source *guest.Machine) {
	s.setBandwidth(8 << 30)
	s.waitForStatus(s.machine, "query-migrate", "completed")
	s.waitForStatus(destination, "query-status", "paused")
	source, s.machine, s.agentIndex = s.machine, destination, 1-s.agentIndex
	return source
}

func (s *scenario) resumeGuest() {
	s.execute(s.machine, "cont", nil, nil)
	s.verifyProgress()
}

// migrate runs injectFault in the middle of a migration. The source stays
// connected while the destination writes, and flushes once more as it quits.
func (s *scenario) migrate(injectFault func()) {
	destination := s.startMigration()
	injectFault()
	source := s.finishMigration(destination)
	s.resumeGuest()
	_ = source.Execute("quit", nil, nil) // QEMU may exit before it replies.
}

// migrateAndAbort makes the round trips, and then two migrations that fail.
func (s *scenario) migrateAndAbort() {
	for range 2 * *roundTripCount {
		s.migrate(func() {})
	}

	s.t.Log("cancel the migration")
	destination := s.startMigration()
	s.execute(s.machine, "migrate_cancel", nil, nil)
	s.waitForStatus(s.machine, "query-migrate", "cancelled")
	s.verifyProgress()
	destination.Kill()

	s.t.Log("kill the destination")
	s.startMigration().Kill()
	s.waitForStatus(s.machine, "query-migrate", "failed")
	s.verifyProgress()
}

func (s *scenario) restartNode(node *localcluster.Node) {
	node.Kill()
	s.cluster.StartNode(node)
}

func (s *scenario) checkFileSystem() {
	s.machine.Runf("touch /expected/stop; while [ ! -e /expected/finished ]; do sleep 0.1; done; umount /disk")
	_ = s.machine.Execute("quit", nil, nil)
	s.cluster.WaitUntilImageIsUnused("disk")
	url, rawPath := formatURL(s.cluster.Agents[1-s.agentIndex]), filepath.Join(s.t.TempDir(), "raw")
	if s.format == "qcow2" {
		s.runTool("qemu-img", "check", "-r", "leaks", url) // Killing a QEMU leaks clusters by design.
	}
	s.runTool("qemu-img", "convert", "-f", s.format, "-O", "raw", url, rawPath)
	s.runTool("e2fsck", "-fn", rawPath)
}

func TestLiveMigration(t *testing.T) {
	t.Parallel()
	for _, format := range []string{"raw", "qcow2"} {
		t.Run(format, func(t *testing.T) {
			t.Parallel()
			s := createScenario(t, format)
			s.bootGuest()
			s.migrateAndAbort()

			t.Log("kill each agent, then the leader")
			s.migrate(func() { s.restartNode(s.cluster.Agents[s.agentIndex]) })
			s.migrate(func() { s.restartNode(s.cluster.Agents[1-s.agentIndex]) })
			s.migrate(s.cluster.GetLeader().Kill)
			s.cluster.StartAll()

			t.Log("kill the source and its agent at the switchover")
			s.finishMigration(s.startMigration()).Kill()
			s.cluster.Agents[1-s.agentIndex].Kill()
			s.resumeGuest()
			s.cluster.StartAll()

			t.Log("kill the source before the switchover, and boot on the other host")
			destination := s.startMigration()
			s.machine.Kill()
			destination.Kill()
			s.agentIndex = 1 - s.agentIndex
			s.bootGuest()

			s.checkFileSystem()
		})
	}
}
