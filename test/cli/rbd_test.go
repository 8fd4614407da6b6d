package cli_test

import (
	"context"
	"fmt"
	"math/rand/v2"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"syscall"
	"testing"

	"github.com/fencefs/fencefs/internal/require"
	"github.com/fencefs/fencefs/internal/testcluster"
)

const cephConfigTemplate = `[global]
fsid = %[3]s
mon_host = %[4]s
public_addr = %[2]s
cluster_addr = %[2]s
auth_cluster_required = none
auth_service_required = none
auth_client_required = none
keyring = /dev/null
admin_socket =
run_dir = %[1]s
crash_dir = %[1]s
log_file = %[1]s/$name.log
mon_cluster_log_file = %[1]s/cluster.log
mon_data = %[1]s/mon
mon_data_avail_crit = 0
osd_data = %[1]s/osd
osd_objectstore = memstore
osd_pool_default_size = 1
osd_crush_chooseleaf_type = 0
paxos_propose_interval = 0.05
`

// cephCluster is one monitor and one OSD in memory, on a loopback address of their own.
type cephCluster struct {
	t         *testing.T
	directory string
}

func startCeph(t *testing.T) cephCluster {
	const clusterID, osdID = "7b1f0e52-3c1d-4a55-9d0e-000000000001", "7b1f0e52-3c1d-4a55-9d0e-000000000002"
	c, host := cephCluster{t, t.TempDir()}, fmt.Sprintf("127.%d.%d.%d", 1+rand.N(254), rand.N(256), 1+rand.N(254))
	address := fmt.Sprintf("[v2:%s:3300]", host)
	require.NoError(t, os.WriteFile(filepath.Join(c.directory, "ceph.conf"), fmt.Appendf(nil, cephConfigTemplate, c.directory, host, clusterID, address), 0o600))
	require.NoError(t, os.Mkdir(filepath.Join(c.directory, "osd"), 0o700))
	c.runTool("", "monmaptool", "--create", "--fsid", clusterID, "--addv", "a", address, "monmap")
	c.runTool("", "ceph-mon", "--mkfs", "-i", "a", "--monmap", "monmap")
	c.startDaemon("ceph-mon", "a")
	c.runTool("", "ceph", "osd", "new", osdID)
	c.runTool("", "ceph-osd", "--mkfs", "-i", "0", "--osd-uuid", osdID)
	c.startDaemon("ceph-osd", "0")
	c.runTool("", "ceph", "osd", "pool", "create", "rbd", "1")
	return c
}

func (c cephCluster) newCommand(ctx context.Context, name string, arguments ...string) *exec.Cmd {
	command := exec.CommandContext(ctx, testcluster.RequireTool(c.t, name), arguments...)
	command.Dir, command.Env = c.directory, append(os.Environ(), "CEPH_CONF="+filepath.Join(c.directory, "ceph.conf"))
	return command
}

func (c cephCluster) startDaemon(name, id string) {
	command := c.newCommand(c.t.Context(), name, "-f", "-i", id)
	command.SysProcAttr = &syscall.SysProcAttr{Pdeathsig: syscall.SIGKILL}
	require.NoError(c.t, command.Start())
	c.t.Cleanup(func() { _ = command.Wait() }) // The end of the test's context kills it.
}

func (c cephCluster) runTool(input, name string, arguments ...string) []byte {
	c.t.Helper()
	command := c.newCommand(newTimeoutContext(c.t), name, arguments...)
	command.Stdin = strings.NewReader(input)
	return []byte(testcluster.RunTool(c.t, command))
}

func (c cephCluster) runRBD(arguments ...string) []byte {
	c.t.Helper()
	return c.runTool("", "rbd", arguments...)
}

func TestImagesMoveFromAndToCephRBD(t *testing.T) {
	t.Parallel()
	ceph, cli := startCeph(t), startWithSnapshots(t, testcluster.Options{}).CLI
	ceph.runTool(string(generateData(1, 9*mebibyte))+string(make([]byte, 7*mebibyte)), "rbd", "import", "-", "vm")
	ceph.runRBD("snap", "create", "vm@a")
	ceph.runRBD("resize", "--size", "24M", "vm")
	ceph.runTool("write -P 7 1000 70000\ndiscard 4M 4M\nwrite -z 8M 512\nwrite -P 8 22M 1M\n", "qemu-io", "-f", "raw", "--discard", "unmap", "rbd:rbd/vm:conf=ceph.conf")
	ceph.runRBD("snap", "create", "vm@b")
	first, second := ceph.runRBD("export", "vm@a", "-"), ceph.runRBD("export", "vm@b", "-")
	require.Equal(t, []byte{second[1000], second[5*mebibyte], second[22*mebibyte]}, []byte{7, 0, 8})

	runWithInput(t, cli, first, "image", "import", "-", "raw")
	cli.RunCLI("snapshot", "create", "raw@a")
	runWithInput(t, cli, ceph.runRBD("export-diff", "vm@a", "-"), "image", "import-diff", "-", "streamed")
	for _, name := range []string{"raw", "streamed"} {
		runWithInput(t, cli, ceph.runRBD("export-diff", "--from-snap", "a", "vm@b", "-"), "image", "import-diff", "-", name)
		requireImageContents(t, cli, name+"@a", first)
		requireImageContents(t, cli, name+"@b", second)
	}

	ceph.runRBD("create", "--size", "1M", "back")
	ceph.runTool(cli.RunCLI("image", "export-diff", "raw@a", "-"), "rbd", "import-diff", "-", "back")
	ceph.runTool(cli.RunCLI("image", "export-diff", "--from-snap", "a", "raw@b", "-"), "rbd", "import-diff", "-", "back")
	require.Equal(t, string(ceph.runRBD("export", "back@a", "-")) == string(first), true)
	require.Equal(t, string(ceph.runRBD("export", "back@b", "-")) == string(second), true)
	ceph.runTool(cli.RunCLI("image", "export-diff", "--from-snap", "b", "raw", "-"), "rbd", "import-diff", "-", "back")
	require.Equal(t, strings.Count(string(ceph.runRBD("snap", "ls", "--format", "json", "back")), `"name"`), 2)
}
