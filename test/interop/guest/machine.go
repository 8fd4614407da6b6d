// Package guest runs a stock Debian kernel under QEMU for interoperability
// tests. It uses software emulation, so it needs neither KVM nor root, and its
// machines can be live-migrated.
package guest

import (
	"bufio"
	"cmp"
	"encoding/base64"
	"encoding/json"
	"fmt"
	"net"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strconv"
	"strings"
	"sync"
	"syscall"
	"testing"
	"time"

	"golang.org/x/sys/unix"

	"github.com/fencefs/fencefs/internal/require"
)

// HostAddress is the address at which a guest reaches 127.0.0.1 of the test machine.
const HostAddress = "10.0.2.2"

const (
	// responseTimeout bounds a boot, a script and a QMP command.
	responseTimeout  = 10 * time.Minute
	defaultMemoryMiB = 1024
)

// Options configures a Machine.
type Options struct {
	MemoryMiB int      // 1024 by default.
	Arguments []string // Further QEMU arguments, such as disks.
	// IsIncoming starts the destination of a migration (-incoming defer)
	// instead of booting. It runs scripts once the migration has completed.
	IsIncoming bool
}

// Machine is one QEMU process. Its methods are safe for concurrent use; scripts run one at a time.
type Machine struct {
	t       testing.TB
	process *exec.Cmd
	stop    sync.Once
	serial  *lineChannel
	monitor *lineChannel
}

// Start boots image and returns once the guest accepts scripts. The end of the
// test kills the machine, and logs its console if the test failed.
func Start(t testing.TB, image Image, options Options) *Machine {
	t.Helper()
	process := exec.Command(image.architecture.emulator, buildArguments(image, options)...)
	// Like each daemon, whose timeouts it has to meet, the guest gets a session and so its own share of the processors.
	process.SysProcAttr = &syscall.SysProcAttr{Pdeathsig: syscall.SIGKILL, Setsid: true}
	console, err := os.Create(filepath.Join(t.TempDir(), "console"))
	require.NoError(t, err)
	process.Stdout, process.Stderr = console, console
	m := &Machine{t: t, process: process, serial: attachChannel(t, process), monitor: attachChannel(t, process)}
	require.NoError(t, process.Start())
	for _, file := range append(process.ExtraFiles, console) {
		require.NoError(t, file.Close())
	}
	t.Cleanup(func() {
		m.Kill()
		if output, err := os.ReadFile(console.Name()); err == nil && t.Failed() {
			t.Logf("guest console:\n%s", output)
		}
	})

	require.NoError(t, m.Execute("qmp_capabilities", nil, nil))
	if !options.IsIncoming {
		require.NoError(t, m.serial.exchange("", func(line string) bool { return line == "ready" }))
	}
	return m
}

func buildArguments(image Image, options Options) []string {
	serialArguments := fmt.Sprintf("console=%[1]s0 script_port=/dev/%[1]s1", image.architecture.serialDevice)
	arguments := []string{
		// With maxcpus=1, QEMU before 8.1 omits the guest's memory barriers, on which a vhost-user ring's notifications depend.
		"-accel", "tcg", "-smp", "1,maxcpus=2", "-m", strconv.Itoa(cmp.Or(options.MemoryMiB, defaultMemoryMiB)),
		"-nodefaults", "-display", "none", "-no-reboot",
		"-kernel", image.kernelPath, "-initrd", image.initramfsPath,
		// The timer check panics the kernel if the emulator is descheduled during it.
		"-append", serialArguments + " loglevel=5 panic=-1 no_timer_check mitigations=off cryptomgr.notests",
		"-chardev", "stdio,id=console", "-serial", "chardev:console",
		"-chardev", "socket,id=scripts,fd=3", "-serial", "chardev:scripts",
		"-chardev", "socket,id=monitor,fd=4", "-mon", "chardev=monitor,mode=control",
		"-netdev", "user,id=network,ipv6=off", "-device", "virtio-net-pci,netdev=network,romfile=",
	}
	if options.IsIncoming {
		arguments = append(arguments, "-incoming", "defer")
	}
	return slices.Concat(image.architecture.machineArguments, arguments, options.Arguments)
}

// Kill sends SIGKILL to the emulator and waits for it to exit.
func (m *Machine) Kill() {
	m.stop.Do(func() {
		_ = m.process.Process.Kill() // It may have exited already.
		_ = m.process.Wait()         // The status is the signal.
		m.serial.conn.Close()
		m.monitor.conn.Close()
	})
}

// Try runs script with "sh -e" in the guest and returns its combined output
// without surrounding white space. A non-zero exit status is an error.
// Background processes outlive the script.
func (m *Machine) Try(script string) (string, error) {
	var status, encodedOutput string
	err := m.serial.exchange(base64.StdEncoding.EncodeToString([]byte(script))+"\n", func(line string) bool {
		status, encodedOutput, _ = strings.Cut(line, " ")
		return true
	})
	if err != nil {
		return "", fmt.Errorf("run guest script %q: %w", script, err)
	}
	output, err := base64.StdEncoding.DecodeString(encodedOutput)
	if status != "0" {
		err = fmt.Errorf("guest script %q exited with status %s: %s", script, status, output)
	}
	return strings.TrimSpace(string(output)), err
}

// Runf is Try for a formatted script, and fails the test on an error.
func (m *Machine) Runf(format string, arguments ...any) string {
	m.t.Helper()
	output, err := m.Try(fmt.Sprintf(format, arguments...))
	require.NoError(m.t, err)
	return output
}

// Execute runs a QMP command and decodes its return value into result. Both
// arguments and result may be nil. Asynchronous events are discarded.
func (m *Machine) Execute(command string, arguments, result any) error {
	request, err := json.Marshal(struct {
		Execute   string `json:"execute"`
		Arguments any    `json:"arguments,omitempty"`
	}{command, arguments})
	if err != nil {
		return err
	}
	var response struct{ Return, Error json.RawMessage }
	err = m.monitor.exchange(string(request), func(line string) bool {
		return json.Unmarshal([]byte(line), &response) == nil && (response.Return != nil || response.Error != nil)
	})
	switch {
	case err != nil:
		return fmt.Errorf("QMP command %s: %w", command, err)
	case response.Error != nil:
		return fmt.Errorf("QMP command %s: %s", command, response.Error)
	case result != nil:
		return json.Unmarshal(response.Return, result)
	}
	return nil
}

// lineChannel carries a line-oriented protocol over a socket that the emulator inherits.
type lineChannel struct {
	mutex  sync.Mutex
	conn   net.Conn
	reader *bufio.Reader
}

// attachChannel gives process one end of a socket pair as its next file descriptor.
func attachChannel(t testing.TB, process *exec.Cmd) *lineChannel {
	descriptors, err := unix.Socketpair(unix.AF_UNIX, unix.SOCK_STREAM|unix.SOCK_CLOEXEC, 0)
	require.NoError(t, err)
	process.ExtraFiles = append(process.ExtraFiles, os.NewFile(uintptr(descriptors[0]), "emulator end"))
	file := os.NewFile(uintptr(descriptors[1]), "test end")
	conn, err := net.FileConn(file)
	require.NoError(t, err)
	require.NoError(t, file.Close())
	return &lineChannel{conn: conn, reader: bufio.NewReader(conn)}
}

// exchange sends request, and then reads lines until isResponse accepts one.
func (c *lineChannel) exchange(request string, isResponse func(line string) bool) error {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if err := c.conn.SetDeadline(time.Now().Add(responseTimeout)); err != nil {
		return err
	}
	if _, err := c.conn.Write([]byte(request)); err != nil {
		return err
	}
	for {
		line, err := c.reader.ReadString('\n')
		if err != nil || isResponse(strings.TrimSpace(line)) {
			return err
		}
	}
}
