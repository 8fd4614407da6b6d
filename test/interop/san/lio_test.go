// Package san runs fencefs on a third-party iSCSI target.
package san

import (
	"bytes"
	"context"
	"errors"
	"net"
	"os/exec"
	"regexp"
	"strings"
	"sync/atomic"
	"testing"

	"github.com/fencefs/fencefs/client"
	"github.com/fencefs/fencefs/internal/config"
	"github.com/fencefs/fencefs/internal/netfault"
	"github.com/fencefs/fencefs/internal/require"
	"github.com/fencefs/fencefs/internal/testcluster"
	"github.com/fencefs/fencefs/test/interop/guest"
)

const targetName = "iqn.2003-01.org.linux-iscsi.test:disk"

// setUpScript exports two disks that start with data. Only LUN 0 supports WRITE SAME with UNMAP.
const setUpScript = `
mount -t configfs configfs /sys/kernel/config
mkdir -p /var/target/pr /etc/target/pr
cd /sys/kernel/config/target
group=iscsi/` + targetName + `/tpgt_1
mkdir -p $group/np/10.0.2.15:3260
for lun in 0 1; do
	yes residue | head -c 8388608 > /tmp/disk$lun
	truncate -s 128M /tmp/disk$lun
	disk=$PWD/core/fileio_0/disk$lun
	mkdir -p $disk $group/lun/lun_$lun
	echo fd_dev_name=/tmp/disk$lun,fd_dev_size=134217728,fd_buffered_io=1 > $disk/control
	echo 1 > $disk/enable
	echo 1234$lun > $disk/wwn/vpd_unit_serial
	echo $((1 - lun)) > $disk/attrib/emulate_tpws
	ln -s $disk $group/lun/lun_$lun/disk
done
cd $group
echo 0 | tee attrib/authentication attrib/demo_mode_write_protect
echo 1 | tee attrib/generate_node_acls attrib/cache_dynamic_acls enable
`

// startLIO boots a Linux target and returns its URL without the LUN.
func startLIO(t *testing.T) string {
	modules := []string{"configfs", "crct10dif_generic", "target_core_file", "iscsi_target_mod"}
	machine := guest.Start(t, guest.BuildImage(t, guest.Linux612, guest.Contents{Modules: modules}), guest.Options{})
	machine.Runf("%s", setUpScript)
	var output string
	for _, command := range []string{"hostfwd_add tcp:127.0.0.1:0-10.0.2.15:3260", "info usernet"} {
		require.NoError(t, machine.Execute("human-monitor-command", map[string]string{"command-line": command}, &output))
	}
	match := regexp.MustCompile(`127\.0\.0\.1 +(\d+)`).FindStringSubmatch(output)
	if match == nil {
		t.Fatalf("no forwarded port in %q", output)
	}
	return "iscsi://127.0.0.1:" + match[1] + "/" + targetName + "/"
}

func TestLIOServesAsAUnit(t *testing.T) {
	url := startLIO(t)
	cluster := testcluster.Start(t, testcluster.Options{UnitCount: -1, AgentCount: 1})
	requireRefusal := func(reason string, arguments ...string) {
		t.Helper()
		if _, err := cluster.TryCLI(append([]string{"unit", "add", "refused", "--url"}, arguments...)...); err == nil || !strings.Contains(err.Error(), reason) {
			t.Fatalf("adding %q gave %v, expected a refusal with %q", arguments, err, reason)
		}
	}
	requireRefusal("holds data", url+"0")
	requireRefusal("WRITE SAME", url+"1", "--overwrite")
	cluster.RunCLI("unit", "add", "san0", "--url", url+"0", "--overwrite")
	requireRefusal("already exists", url+"0", "--overwrite")
	cluster.CreateImage("image", 64*config.MiB)

	// The holder is cut off with a write on its way to the target, and an agent takes the image.
	var serverGate, staleGate netfault.Gate
	var unitGate atomic.Pointer[netfault.Gate]
	unitGate.Store(&staleGate)
	holder, err := client.Dial(t.Context(), client.Config{
		Servers: cluster.AdminConfig.NFSAddresses, TLS: cluster.NewHostTLSConfig("holder"), HoldTimeout: -1, DialServer: serverGate.DialContext,
		DialUnit: func(ctx context.Context, network, address string) (net.Conn, error) {
			return unitGate.Load().DialContext(ctx, network, address)
		},
	})
	require.NoError(t, err)
	t.Cleanup(func() { _ = holder.Close(t.Context()) }) // One of its files has failed.
	file := openAndWrite(t, holder, "image")
	serverGate.Hold()
	staleGate.Hold()
	_, err = file.WriteAt(bytes.Repeat([]byte{2}, 8192), 0)
	require.NoError(t, err)
	runQEMUIO(t, cluster, "write -P 3 0 4k", "flush")

	// The write arrives only after the holder has registered a new key on the target.
	unitGate.Store(nil)
	serverGate.Release()
	if err := file.Sync(t.Context()); !errors.Is(err, client.ErrOwnershipLost) {
		t.Fatalf("the fenced holder's Sync returned %v, expected ErrOwnershipLost", err)
	}
	cluster.CreateImage("other", 64*config.MiB)
	openAndWrite(t, holder, "other")
	staleGate.Release()

	cluster.GetLeader().Kill()
	runQEMUIO(t, cluster, "write -P 4 32M 4k", "read -v 0 16", "read -P 3 0 4k", "read -P 1 4k 4k", "read -P 0 8k 4M")
	cluster.RunCLI("check")
}

// openAndWrite saves 8 KiB of ones at the start of an image, on the direct path.
func openAndWrite(t *testing.T, host *client.Client, name string) *client.File {
	t.Helper()
	file, err := host.Open(t.Context(), name, client.OpenOptions{})
	require.NoError(t, err)
	_, err = file.WriteAt(bytes.Repeat([]byte{1}, 8192), 0)
	require.NoError(t, errors.Join(err, file.Sync(t.Context())))
	if byteCount := host.Statistics().MediatedWriteBytes; byteCount != 0 {
		t.Fatalf("%d bytes went through the server", byteCount)
	}
	return file
}

func runQEMUIO(t *testing.T, cluster *testcluster.Cluster, commands ...string) {
	t.Helper()
	arguments := []string{"-f", "raw", "nbd+unix:///image?socket=" + cluster.Agents[0].NBDSocket}
	for _, command := range commands {
		arguments = append(arguments, "-c", command)
	}
	ctx, cancel := context.WithTimeout(t.Context(), testcluster.Timeout)
	defer cancel()
	if output, err := exec.CommandContext(ctx, testcluster.RequireTool(t, "qemu-io"), arguments...).CombinedOutput(); err != nil {
		t.Fatalf("qemu-io %q: %v\n%s", commands, err, output)
	}
}
