package agent_test

import (
	"errors"
	"flag"
	"fmt"
	"io"
	"net"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"syscall"
	"testing"

	"github.com/fencefs/fencefs/internal/config"
	"github.com/fencefs/fencefs/internal/localcluster"
	"github.com/fencefs/fencefs/internal/require"
	"github.com/fencefs/fencefs/internal/testcluster"
)

var migrationCount = flag.Int("migrations", 4, "an even number of libvirt's migrations of a vhost-user guest")

// hypervisorScript runs an agent and libvirtd in the layout of the package, on private copies of /etc and /run.
// libvirtd has no network and no cgroup controller, so it changes nothing outside its namespaces. The agent has only its service's capability.
const hypervisorScript = `exec > output 2>&1
hostname "$NAME"
cp -a /etc etc
echo "127.0.1.1 $NAME" >> etc/hosts
rm -rf etc/libvirt etc/fencefs
mkdir -p etc/libvirt/hooks/qemu.d "etc/fencefs/$NAME" run/fencefs
cp config.toml "etc/fencefs/$NAME"
sed "s|/usr/bin/fencefs|$BINARY|g" "$HOOK" > etc/libvirt/hooks/qemu.d/fencefs
chmod +x etc/libvirt/hooks/qemu.d/fencefs
echo "host_uuid = \"$(cat /proc/sys/kernel/random/uuid)\"
auth_unix_rw = \"none\"" > etc/libvirt/libvirtd.conf
echo 'security_driver = "none"
stdio_handler = "file"
cgroup_controllers = []
namespaces = []
remember_owner = 0' > etc/libvirt/qemu.conf
mount --bind etc /etc
mount --bind run /run
# The domains use TCG. With a /dev/kvm that only root may open, libvirt probes QEMU 25 times for each start, and a probe can fail.
[ ! -e /dev/kvm ] || sh -ec 'install -m 600 /dev/null no-kvm; mount --bind no-kvm /dev/kvm'
for directory in /var/lib/libvirt /var/log/libvirt /var/cache/libvirt; do mount -t tmpfs -o mode=755 tmpfs $directory; done
mkdir -p save /var/lib/libvirt/qemu/save
mount --bind save /var/lib/libvirt/qemu/save
unshare --net --mount sh -c 'mount -t sysfs sysfs /sys; exec libvirtd' &
exec 3<&0
while :; do
	setpriv --bounding-set=-all,+kill --inh-caps=-all --no-new-privs "$BINARY" agent --config "/etc/fencefs/$NAME/config.toml" &
	read -r request <&3 || exit
	[ "$request" != terminate ] || { kill -TERM $!; wait $!; continue; }
	keeper=
	[ "$request" != stop ] || { kill -STOP $!; keeper=$(cat /proc/$!/task/*/children); }
	kill -KILL $keeper $!
	[ "$request" != stop ] || read -r _ <&3 || exit
done &
wait $! # As process 1, it also reaps QEMU.`

// domainTemplate takes a name, a UUID, a serial log, and the XML of the disk inside and outside <devices>.
const domainTemplate = `<domain type='qemu'>
  <name>%s</name><uuid>%s</uuid><memory unit='MiB'>16</memory>
  <os><type arch='x86_64' machine='pc'>hvm</type></os><features><acpi/></features>
  <devices>
    <serial type='file'><source path='%s' append='on'><seclabel model='dac' relabel='no'/></source></serial>
    <controller type='usb' model='none'/><memballoon model='none'/>%s
  </devices>%s
</domain>`

const diskTemplate = `<disk type='network' device='disk'>
  <driver name='qemu' type='raw' cache='none' discard='unmap' error_policy='stop'/>
  <source protocol='nbd' name='disk'><host transport='unix' socket='%s'/></source>
  <target dev='vda' bus='virtio'/>
</disk>`

const commandLineTemplate = `<commandline xmlns='http://libvirt.org/schemas/domain/qemu/1.0'>
  <arg value='-blockdev'/>
  <arg value='driver=nbd,node-name=disk0,export=disk,server.type=unix,server.path=%s,reconnect-delay=600,discard=unmap'/>
  <arg value='-device'/>
  <arg value='virtio-blk,drive=disk0,addr=0x10'/>
</commandline>`

const vhostDiskTemplate = `<disk type='vhostuser' device='disk'>
  <driver name='qemu' type='raw'/>
  <source type='unix' path='%s'><reconnect enabled='yes' timeout='1'/></source>
  <target dev='vda' bus='virtio'/>
</disk>`

const sharedMemoryXML = `<memoryBacking><source type='memfd'/><access mode='shared'/></memoryBacking>`

// hypervisor is a machine with the package's hook, a real libvirtd and an agent.
type hypervisor struct {
	t         *testing.T
	directory string
	// restartRequests kills and restarts the agent for each line. "stop" also kills the keeper that it has started, and the restart waits for the next line.
	// "terminate" sends SIGTERM instead.
	restartRequests *os.File
}

// startHypervisor moves the stopped agent into new namespaces.
func startHypervisor(t *testing.T, agent *localcluster.Node) *hypervisor {
	h := &hypervisor{t: t, directory: createSocketDirectory(t)}
	settings := config.NewAgent()
	require.NoError(t, config.Load(agent.ConfigPath, &settings))
	settings.NBDSocket = "/run/fencefs/nbd.sock"
	require.NoError(t, config.Save(filepath.Join(h.directory, "config.toml"), &settings))
	hookPath, err := filepath.Abs("../../packaging/libvirt/hook")
	require.NoError(t, err)
	testcluster.RequireTool(t, "libvirtd")
	command := exec.Command("sh", "-ec", "mount --make-rprivate /; mount -t proc proc /proc\n"+hypervisorScript)
	command.SysProcAttr = &syscall.SysProcAttr{Cloneflags: syscall.CLONE_NEWNS | syscall.CLONE_NEWUTS | syscall.CLONE_NEWPID}
	command.Dir, command.Env = h.directory, append(os.Environ(), "NAME="+agent.Name, "BINARY="+agent.Argv[0], "HOOK="+hookPath)
	input, restartRequests, err := os.Pipe()
	require.NoError(t, err)
	command.Stdin, h.restartRequests = input, restartRequests
	require.NoError(t, localcluster.StartChild(command))
	require.NoError(t, input.Close())
	t.Cleanup(func() {
		require.NoError(t, restartRequests.Close()) // The exit of the script ends its pid namespace.
		_ = command.Wait()
		if output, _ := os.ReadFile(filepath.Join(h.directory, "output")); t.Failed() {
			t.Logf("output of %s:\n%s", agent.Name, output)
		}
	})
	return h
}

// getPath returns the path by which the test reaches a path below the hypervisor's /run.
func (h *hypervisor) getPath(path string) string { return filepath.Join(h.directory, path) }

func (h *hypervisor) getURI() string {
	return "qemu+unix:///system?socket=" + h.getPath("/run/libvirt/libvirt-sock")
}

func (h *hypervisor) newVirshCommand(arguments ...string) *exec.Cmd {
	return newToolCommand(h.t, "virsh", append([]string{"--connect", h.getURI()}, arguments...)...)
}

func (h *hypervisor) runVirsh(arguments ...string) {
	h.t.Helper()
	testcluster.RunTool(h.t, h.newVirshCommand(arguments...))
}

func (h *hypervisor) requireSocket(path string, isExpected bool) {
	h.t.Helper()
	testcluster.WaitUntil(h.t, fmt.Sprintf("the existence of %s is %t", path, isExpected), func() bool {
		_, err := os.Stat(h.getPath(path))
		return (err == nil) == isExpected
	})
}

func formatDomainSocketPath(uuid string) string {
	return "/run/fencefs/nbd.d/libvirt-" + uuid + "/vda.sock"
}

// libvirtScenario is two hypervisors and a directory that their QEMUs share.
type libvirtScenario struct {
	t             *testing.T
	cluster       *testcluster.Cluster
	first, second *hypervisor
	directory     string
	serial        serialLog
}

// writeDomain returns the file of a domain whose disk has one of the documented forms.
func (s *libvirtScenario) writeDomain(name, uuid, template, socketPath string) string {
	inner, outer := fmt.Sprintf(template, socketPath), ""
	switch template {
	case commandLineTemplate:
		inner, outer = outer, inner
	case vhostDiskTemplate:
		outer = sharedMemoryXML
	}
	path, text := filepath.Join(s.directory, name+".xml"), fmt.Sprintf(domainTemplate, name, uuid, s.serial, inner, outer)
	if *hasCurrentHypervisors { // libvirt 12 reads every save through a pipe of 1 MiB, and the hook must find the file still open.
		text = strings.Replace(text, "'MiB'>16<", "'GiB'>1<", 1)
	}
	require.NoError(s.t, os.WriteFile(path, []byte(text), 0o600))
	return path
}

func (s *libvirtScenario) migrate(source, destination *hypervisor) {
	s.t.Helper()
	source.runVirsh("migrate", "--live", "vm", destination.getURI(), "unix://"+filepath.Join(s.directory, "migration"))
	s.serial.requireProgress(s.t)
	source.requireSocket(filepath.Dir(formatDomainSocketPath(guestUUID)), false)
}

func startLibvirtScenario(t *testing.T) *libvirtScenario {
	return startLibvirtScenarioOn(t, writeBootDisk(t, "raw"))
}

func startLibvirtScenarioOn(t *testing.T, diskPath string) *libvirtScenario {
	requireRoot(t)
	cluster := startCluster(t, 8*config.MiB)
	copyToExport(t, diskPath, formatURL(cluster.Agents[0], imageName))
	s := &libvirtScenario{t: t, cluster: cluster, directory: createSocketDirectory(t)}
	s.serial = serialLog(filepath.Join(s.directory, "serial"))
	require.NoError(t, os.WriteFile(string(s.serial), nil, 0o600))
	require.NoError(t, os.Chmod(string(s.serial), 0o666))
	require.NoError(t, os.Chmod(s.directory, 0o777))
	for _, agent := range cluster.Agents {
		agent.Stop()
	}
	s.first, s.second = startHypervisor(t, cluster.Agents[0]), startHypervisor(t, cluster.Agents[1])
	for _, h := range []*hypervisor{s.first, s.second} {
		h.requireSocket("/run/libvirt/libvirt-sock", true)
	}
	return s
}

func TestLibvirtNeedsNoFencefsCommand(t *testing.T) {
	s := startLibvirtScenario(t)
	socketPath := formatDomainSocketPath(guestUUID)
	domainPath := s.writeDomain("vm", guestUUID, diskTemplate, socketPath)
	s.first.runVirsh("create", domainPath)
	s.serial.requireProgress(t)
	s.migrate(s.first, s.second)
	s.migrate(s.second, s.first)

	t.Log("other QEMUs, although they have the same user, get neither the socket nor the image")
	var qemuUserID uint32
	_, err := fmt.Sscan(string(runTool(t, "id", "-u", "libvirt-qemu")), &qemuUserID)
	require.NoError(t, err)
	requireToolFailure(t, newReadCommand(t, formatSocketURL(s.first.getPath(socketPath), imageName), qemuUserID), "can't open")
	requireToolFailure(t, newReadCommand(t, formatSocketURL(s.first.getPath("/run/fencefs/nbd.sock"), imageName), qemuUserID, 0), "Permission denied")
	copyUUID := strings.Replace(guestUUID, "1", "9", 1)
	requireToolFailure(t, s.first.newVirshCommand("create", s.writeDomain("copy", copyUUID, diskTemplate, socketPath)), "is not this domain's own")
	expectedRefusal := "Block node is read-only"
	if *hasCurrentHypervisors {
		expectedRefusal = readOnlyExportMessage
	}
	requireToolFailure(t, s.second.newVirshCommand("create", domainPath), expectedRefusal)
	s.serial.requireProgress(t)

	t.Log("saved memory can be restored, but not beside a newer copy of the guest")
	savePath := filepath.Join(s.directory, "saved")
	s.first.runVirsh("save", "vm", savePath)
	s.cluster.RunCLI("image", "allow-restore", imageName)
	s.second.runVirsh("restore", savePath)
	s.serial.requireProgress(t)
	requireToolFailure(t, s.first.newVirshCommand("restore", savePath), "in use")
	s.serial.requireProgress(t)
	s.migrate(s.second, s.first)
	s.first.runVirsh("destroy", "vm")

	t.Log("a guest with reconnect-delay survives restarts of its agents")
	s.second.runVirsh("create", s.writeDomain("vm", guestUUID, commandLineTemplate, socketPath))
	s.serial.requireProgress(t)
	for _, pair := range [][2]*hypervisor{{s.second, s.first}, {s.first, s.second}} {
		_, err = fmt.Fprintln(pair[0].restartRequests)
		require.NoError(t, err)
		s.serial.requireProgress(t)
		s.migrate(pair[0], pair[1])
	}
}

func TestLibvirtRunsAVhostUserDisk(t *testing.T) {
	s := startLibvirtScenario(t)
	directory := filepath.Dir(formatDomainSocketPath(guestUUID))
	requireToolFailure(t, s.first.newVirshCommand("create", s.writeDomain("vm", guestUUID, vhostDiskTemplate, directory+"/vda.sock")), "does not name an image")
	s.first.runVirsh("create", s.writeDomain("vm", guestUUID, vhostDiskTemplate, directory+"/"+imageName+"@vhost.sock"))
	s.serial.requireProgress(t)
	for index := range *migrationCount {
		hypervisors := []*hypervisor{s.first, s.second}
		source, destination := hypervisors[index%2], hypervisors[1-index%2]
		if index < 2 {
			_, err := fmt.Fprintln(source.restartRequests)
			require.NoError(t, err)
			s.serial.requireProgress(t)
		}
		s.migrate(source, destination)
	}

	t.Log("saved memory can be restored, but not beside a newer copy of the guest")
	savePath := filepath.Join(s.directory, "saved")
	s.first.runVirsh("save", "vm", savePath)
	s.second.runVirsh("restore", savePath)
	s.serial.requireProgress(t)
	requireToolFailure(t, s.first.newVirshCommand("restore", savePath), "vhost")
	s.serial.requireProgress(t)
}

func TestLibvirtResumesTheSourceOfARefusedDestination(t *testing.T) {
	s := startLibvirtScenario(t)
	s.first.runVirsh("create", s.writeDomain("vm", guestUUID, vhostDiskTemplate, filepath.Dir(formatDomainSocketPath(guestUUID))+"/"+imageName+"@vhost.sock"))
	s.serial.requireProgress(t)

	// The source sends its memory through a proxy, which waits until the source's agent is dead.
	listenPath := "/run/migration"
	proxy, err := net.Listen("unix", s.first.getPath(listenPath))
	require.NoError(t, err)
	defer proxy.Close()
	require.NoError(t, errors.Join(os.Chmod(s.first.getPath(listenPath), 0o666), os.Chmod(s.second.getPath("/run"), 0o777)))
	migration, result := s.first.newVirshCommand("migrate", "--live", "vm", s.second.getURI(), "unix://"+listenPath), make(chan error, 1)
	go func() {
		result <- migration.Run()
		proxy.Close()
	}()
	source, err := proxy.Accept()
	require.NoError(t, err)
	defer source.Close()
	destination, err := net.Dial("unix", s.second.getPath(listenPath))
	require.NoError(t, err)
	defer destination.Close()
	_, err = io.CopyN(destination, source, 16<<10) // The first pages follow the start of the dirty log.
	require.NoError(t, err)
	_, err = fmt.Fprintln(s.first.restartRequests, "stop")
	require.NoError(t, err)
	testcluster.WaitUntil(t, "the agent is dead", func() bool {
		conn, err := net.Dial("unix", s.first.getPath("/run/fencefs/nbd.sock"))
		return err != nil || conn.Close() != nil
	})
	go func() { _, _ = io.Copy(destination, source) }()
	go func() { _, _ = io.Copy(source, destination) }()
	if <-result == nil {
		t.Fatal("the migration has succeeded without the source's agent")
	}

	_, err = fmt.Fprintln(s.first.restartRequests)
	require.NoError(t, err)
	s.serial.requireProgress(t)
	if output, _ := os.ReadFile(s.second.getPath("output")); !strings.Contains(string(output), "destination is revoked") {
		t.Error("the migration has failed before the switchover")
	}
	s.migrate(s.first, s.second)
}
