// Package kernel tests fencefs with the stock Linux pNFS client, in QEMU guests.
package kernel

import (
	"flag"
	"fmt"
	"io"
	"net"
	"net/http"
	"net/netip"
	"net/rpc"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"strconv"
	"strings"
	"testing"
	"time"

	"golang.org/x/sys/unix"

	"github.com/fencefs/fencefs/client"
	"github.com/fencefs/fencefs/internal/admin"
	"github.com/fencefs/fencefs/internal/config"
	"github.com/fencefs/fencefs/internal/require"
	"github.com/fencefs/fencefs/internal/testcluster"
	"github.com/fencefs/fencefs/internal/unit/control"
	"github.com/fencefs/fencefs/test/interop/guest"
)

var (
	isFullRun = flag.Bool("full", false, "use the default lease, a 100,000-entry directory and a 45 s pause, and wait out the kernel's 120 s device timeout")
	fsxPath   = flag.String("fsx", "", "path of an fsx executable to run in the guest")
)

// linuxHost is a guest that has logged in to the units of a cluster and mounted it on /mnt.
type linuxHost struct {
	t       *testing.T
	cluster *testcluster.Cluster
	machine *guest.Machine
	files   *rpc.Client
	native  *client.Client // On another host.
}

const (
	hostName      = "linux"
	initiatorName = "iqn.2027-01.test:linux"
)

// runOnEachKernel runs scenario with a new cluster and guest for each kernel and NFS version.
func runOnEachKernel(t *testing.T, options testcluster.Options, versions map[guest.Kernel]string, scenario func(*linuxHost)) {
	t.Parallel()
	for kernel, version := range versions {
		t.Run(fmt.Sprintf("%s,vers=%s", kernel, version), func(t *testing.T) {
			t.Parallel()
			scenario(startLinuxHost(t, options, kernel, version))
		})
	}
}

// newClusterOptions lengthens the lease, except in a full run, so that a guest on a loaded machine does not miss it.
func newClusterOptions(unitCount int, leaseTime time.Duration) testcluster.Options {
	return testcluster.Options{UnitCount: unitCount, AgentCount: 1, ConfigureServer: func(server *config.Server) {
		if !*isFullRun {
			server.LeaseTime.Duration = leaseTime
		}
	}}
}

func startLinuxHost(t *testing.T, options testcluster.Options, kernel guest.Kernel, nfsVersion string) *linuxHost {
	programs := []string{"iscsid", "iscsiadm", buildFileServer(t, kernel)}
	if kernel != guest.Linux612LargePages {
		programs = append(programs, "setpriv", "fallocate", "losetup", "mke2fs")
	}
	if *fsxPath != "" {
		programs = append(programs, *fsxPath)
	}
	image := guest.BuildImage(t, kernel, guest.Contents{Modules: []string{"sd_mod", "iscsi_tcp", "nfsv4", "blocklayoutdriver", "loop", "ext4"}, Programs: programs})
	h := &linuxHost{t: t, cluster: testcluster.Start(t, options), machine: guest.Start(t, image, guest.Options{})}
	testcluster.CallAdmin(h.cluster, admin.AddStockHost, config.StockHost{
		Name: hostName, Networks: []netip.Prefix{netip.MustParsePrefix("127.0.0.1/32")}, InitiatorName: initiatorName,
	})
	h.logInToUnits()
	h.run("mount -t nfs4 -o vers=%s,addr=%s,port=%s,clientaddr=10.0.2.15 %[2]s:/ /mnt", nfsVersion, guest.HostAddress, h.startLoadBalancer())

	listener, port := listen(t)
	h.run("fileserver %s:%s &", guest.HostAddress, port)
	conn, err := listener.Accept()
	require.NoError(t, err)
	h.files = rpc.NewClient(conn)
	t.Cleanup(func() { conn.Close() })

	h.native, err = client.Dial(t.Context(), client.Config{Servers: h.cluster.AdminConfig.NFSAddresses, TLS: h.cluster.NewHostTLSConfig("native")})
	require.NoError(t, err)
	t.Cleanup(func() { _ = h.native.Close(t.Context()) })
	return h
}

func buildFileServer(t *testing.T, kernel guest.Kernel) string {
	path := filepath.Join(t.TempDir(), "fileserver")
	build := exec.CommandContext(t.Context(), "go", "build", "-o", path, "./testdata/fileserver")
	build.Env = append(os.Environ(), "CGO_ENABLED=0", "GOARCH="+kernel.GetGoArchitecture())
	if output, err := build.CombinedOutput(); err != nil {
		t.Fatalf("%s: %v\n%s", build, err, output)
	}
	return path
}

// logInToUnits also creates the links in /dev/disk/by-id, which is udev's job on a full system.
func (h *linuxHost) logInToUnits() {
	login := testcluster.CallAdmin(h.cluster, admin.GetStockHostLogin, admin.NameRequest{Name: hostName})
	h.run(`hostname %s
		echo InitiatorName=%s > /etc/iscsi/initiatorname.iscsi
		touch /etc/iscsi/iscsid.conf
		iscsid`, hostName, initiatorName)
	// iscsiadm ignores iscsid.conf unless iscsid answers within a second, so the credentials go to each node's record.
	credentials := fmt.Sprintf("-n %[1]s.authmethod -v CHAP -n %[1]s.username -v %s -n %[1]s.password -v %[3]s", "node.session.auth", login.Name, login.Secret)
	for index, unit := range h.cluster.Units {
		h.run(`node="iscsiadm --mode node --targetname %s --portal %s:%s"; disk=sd%c
			$node --op new; $node --op update %s; $node --login
			until [ -b /dev/$disk -a -e /sys/block/$disk/device/wwid ]; do sleep 0.1; done
			mkdir -p /dev/disk/by-id
			ln -s /dev/$disk /dev/disk/by-id/wwn-0x$(cut -d. -f2 /sys/block/$disk/device/wwid)`,
			unit.TargetName, guest.HostAddress, getPort(unit.ISCSIAddress), 'a'+index, credentials)
	}
}

// startLoadBalancer returns a port that forwards each connection to the next server that accepts it.
func (h *linuxHost) startLoadBalancer() string {
	listener, port := listen(h.t)
	servers := h.cluster.AdminConfig.NFSAddresses
	forward := func(destination, source net.Conn) {
		_, _ = io.Copy(destination, source)
		destination.Close()
	}
	go func() {
		for nextIndex := 0; ; nextIndex++ {
			accepted, err := listener.Accept()
			if err != nil {
				return
			}
			if server := dialAny(servers, nextIndex); server == nil {
				accepted.Close()
			} else {
				go forward(server, accepted)
				go forward(accepted, server)
			}
		}
	}()
	return port
}

func dialAny(addresses []string, firstIndex int) net.Conn {
	for offset := range addresses {
		if conn, err := net.Dial("tcp", addresses[(firstIndex+offset)%len(addresses)]); err == nil {
			return conn
		}
	}
	return nil
}

func listen(t *testing.T) (listener net.Listener, port string) {
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	require.NoError(t, err)
	t.Cleanup(func() { listener.Close() })
	return listener, getPort(listener.Addr().String())
}

func getPort(address string) string { return address[strings.LastIndex(address, ":")+1:] }

// runSubtest runs step as a subtest that shares the guest.
func (h *linuxHost) runSubtest(name string, step func(*linuxHost)) {
	h.t.Run(name, func(t *testing.T) {
		scoped := *h
		scoped.t = t
		step(&scoped)
	})
}

// run runs a shell script in the guest, and returns its output.
func (h *linuxHost) run(format string, arguments ...any) string {
	h.t.Helper()
	output, err := h.machine.Try(fmt.Sprintf(format, arguments...))
	require.NoError(h.t, err)
	return output
}

func (h *linuxHost) expectOutput(expected, script string) {
	h.t.Helper()
	if output := h.run("%s", script); output != expected {
		h.t.Errorf("%s\nprinted %q, expected %q", script, output, expected)
	}
}

// getOperationCounts returns how often the kernel has sent each NFS operation.
func (h *linuxHost) getOperationCounts() map[string]int {
	counts := map[string]int{}
	for line := range strings.Lines(h.run(`awk '$1 ~ /^[A-Z_]+:$/ && $2 > 0 { print $1 $2 }' /proc/self/mountstats`)) {
		name, count, _ := strings.Cut(strings.TrimSpace(line), ":")
		counts[name], _ = strconv.Atoi(count)
	}
	return counts
}

var failureCounter = regexp.MustCompile(`fencefs_nfs_operations_total\{.*NFS4ERR_(\w+)"\} (\d+)`)

// getStatusCounts returns how often the leader has answered with each error status.
func (h *linuxHost) getStatusCounts() map[string]int {
	response, err := http.Get(h.cluster.GetLeader().MetricsURL)
	require.NoError(h.t, err)
	defer response.Body.Close()
	metrics, err := io.ReadAll(response.Body)
	require.NoError(h.t, err)
	counts := map[string]int{}
	for _, match := range failureCounter.FindAllStringSubmatch(string(metrics), -1) {
		count, _ := strconv.Atoi(match[2])
		counts[match[1]] += count
	}
	return counts
}

// sumUnitCounters adds up one counter of every unit.
func (h *linuxHost) sumUnitCounters(selectCounter func(control.Counters) uint64) (total uint64) {
	for _, unit := range h.cluster.Units {
		counters, err := control.FaultClient{MetricsURL: unit.MetricsURL}.GetCounters(h.t.Context())
		require.NoError(h.t, err)
		total += selectCounter(counters)
	}
	return total
}

func (h *linuxHost) setUnitFaults(faults control.Faults) {
	for _, unit := range h.cluster.Units {
		require.NoError(h.t, control.FaultClient{MetricsURL: unit.MetricsURL}.SetFaults(h.t.Context(), faults))
	}
}

// expectDirectIO checks that work moves at least byteCount bytes between the
// guest and the units, and none through the server. The kernel falls back silently.
func (h *linuxHost) expectDirectIO(byteCount uint64, work func()) {
	h.t.Helper()
	getBytes := func(counters control.Counters) uint64 { return counters.ReadBytes + counters.WrittenBytes }
	before, bytesBefore := h.getOperationCounts(), h.sumUnitCounters(getBytes)
	work()
	after, unitBytes := h.getOperationCounts(), h.sumUnitCounters(getBytes)-bytesBefore
	if after["READ"] != before["READ"] || after["WRITE"] != before["WRITE"] || after["LAYOUTGET"] == 0 || unitBytes < byteCount {
		h.t.Errorf("I/O was not direct: the units moved %d of %d bytes; operation counts went\nfrom %v\nto   %v\nerrors: %v",
			unitBytes, byteCount, before, after, h.getStatusCounts())
	}
}

// expectWritePath is expectDirectIO for work that writes a file which was opened with flags. Buffered writes must use only the server.
func (h *linuxHost) expectWritePath(flags int, byteCount uint64, work func()) {
	h.t.Helper()
	if flags&unix.O_DIRECT != 0 {
		h.expectDirectIO(byteCount, work)
		return
	}
	before := h.getOperationCounts()
	work()
	if after := h.getOperationCounts(); after["WRITE"] == before["WRITE"] || after["LAYOUTCOMMIT"] != before["LAYOUTCOMMIT"] {
		h.t.Errorf("buffered writes did not all go through the server; operation counts went\nfrom %v\nto   %v", before, after)
	}
}

// countFences returns how often the guest has been fenced.
func (h *linuxHost) countFences() (count int) {
	for _, event := range testcluster.CallAdmin(h.cluster, admin.ListEvents, admin.ListEventsRequest{}) {
		if event.Kind == "fence" && event.Subject == hostName {
			count++
		}
	}
	return count
}
