package agent_test

import (
	"bytes"
	"cmp"
	"encoding/json"
	"fmt"
	"net"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/fencefs/fencefs/internal/localcluster"
	"github.com/fencefs/fencefs/internal/require"
	"github.com/fencefs/fencefs/internal/testcluster"
)

const guestUUID = "11111111-2222-3333-4444-555555555555"

// bootProgram is a guest that needs no kernel. At each timer tick it compares sector 1
// with a counter in its memory, and writes the next value. It prints "." on its serial
// port after each success, and stops with "E" after an I/O error or a mismatch.
var bootProgram = []byte{
	0x31, 0xc0, 0x8e, 0xd8, 0x8e, 0xc0, // xor ax,ax; mov ds,ax; mov es,ax
	0xbb, 0x00, 0x80, 0xb9, 0x02, 0x00, // mov bx,buffer; mov cx,2
	0xba, 0x80, 0x00, 0xb8, 0x01, 0x02, 0xcd, 0x13, // read
	0x8b, 0x3f, // mov di,[bx]
	0xf7, 0x17, // loop: not word [bx]
	0xba, 0x80, 0x00, 0xb8, 0x01, 0x02, 0xcd, 0x13, 0x72, 0x18, // read; jc failure
	0x3b, 0x3f, 0x75, 0x14, // cmp di,[bx]; jne failure
	0x47, 0x89, 0x3f, // inc di; mov [bx],di
	0xb8, 0x01, 0x03, 0xcd, 0x13, 0x72, 0x0a, // write; jc failure
	0xb0, '.', 0xba, 0xf8, 0x03, 0xee, // print
	0xfb, 0xf4, 0xeb, 0xdc, // sti; hlt; jmp loop
	0xb0, 'E', 0xba, 0xf8, 0x03, 0xee, 0xfa, 0xf4, // failure: print; cli; hlt
}

// writeBootDisk returns a local image file with bootProgram, converted by qemu-img with the given options.
func writeBootDisk(t *testing.T, format string, options ...string) string {
	disk := make([]byte, 8<<20)
	copy(disk, bootProgram)
	copy(disk[510:], "\x55\xaa")
	rawPath, path := filepath.Join(t.TempDir(), "raw"), filepath.Join(t.TempDir(), "disk")
	require.NoError(t, os.WriteFile(rawPath, disk, 0o600))
	runTool(t, "qemu-img", slices.Concat([]string{"convert", "-f", "raw", "-O", format}, options, []string{rawPath, path})...)
	return path
}

func copyToExport(t *testing.T, path, url string) {
	runTool(t, "qemu-img", "convert", "-n", "-f", "raw", "-O", "raw", path, url)
}

// serialLog is the file that receives the output of bootProgram.
type serialLog string

// requireProgress waits until the guest has completed further writes.
func (l serialLog) requireProgress(t *testing.T) {
	t.Helper()
	const writeCount = 3
	output, _ := os.ReadFile(string(l)) // QEMU may not have created it yet.
	expectedLength := len(output) + writeCount
	testcluster.WaitUntil(t, "the guest writes", func() bool {
		output, _ = os.ReadFile(string(l))
		return len(output) >= expectedLength || bytes.Contains(output, []byte("E"))
	})
	if bytes.Contains(output, []byte("E")) {
		t.Fatalf("the guest got an I/O error or wrong data after %d writes", bytes.IndexByte(output, 'E'))
	}
}

func (l serialLog) countWrites() int {
	output, _ := os.ReadFile(string(l))
	return bytes.Count(output, []byte("."))
}

// requireError waits until the guest has got an I/O error or wrong data.
func (l serialLog) requireError(t *testing.T) {
	t.Helper()
	testcluster.WaitUntil(t, "the guest gets an I/O error", func() bool {
		output, _ := os.ReadFile(string(l))
		return bytes.Contains(output, []byte("E"))
	})
}

// machine is a system QEMU that runs bootProgram.
type machine struct {
	t                       *testing.T
	command                 *exec.Cmd
	exited                  chan struct{}
	serial                  serialLog
	monitorPath, outputPath string
}

// machineOptions describe a machine. Its only disk is imageName unless exportName is set.
type machineOptions struct {
	leadingArguments               []string // They precede the disk.
	socketPath, format, exportName string
	errorAction                    string // QEMU's werror; "report" by default.
	discardMode                    string // "ignore" by default.
	isVhostUser                    bool
	arguments                      []string
}

func (options machineOptions) formatDiskArguments() []string {
	if options.isVhostUser {
		return []string{
			"-object", "memory-backend-memfd,id=memory,share=on,size=16M", "-machine", "memory-backend=memory",
			"-chardev", testcluster.FormatVhostChardev("disk", options.socketPath), "-device", "vhost-user-blk-pci,chardev=disk",
		}
	}
	return []string{
		"-device", "virtio-blk-pci,drive=disk,werror=" + cmp.Or(options.errorAction, "report"),
		"-blockdev", fmt.Sprintf("driver=%s,node-name=disk,discard=%s,file.driver=nbd,file.export=%s,file.reconnect-delay=90,file.server.type=unix,file.server.path=%s",
			options.format, cmp.Or(options.discardMode, "ignore"), cmp.Or(options.exportName, imageName), options.socketPath),
	}
}

// launchMachine does not wait for QEMU to open its disk.
func launchMachine(t *testing.T, options machineOptions) *machine {
	directory := createSocketDirectory(t)
	m := &machine{
		t: t, exited: make(chan struct{}), serial: serialLog(filepath.Join(directory, "serial")),
		monitorPath: filepath.Join(directory, "qmp"), outputPath: filepath.Join(directory, "output"),
	}
	m.command = newToolCommand(t, "qemu-system-x86_64", slices.Concat([]string{
		"-accel", "tcg", "-m", "16", "-nodefaults", "-display", "none", "-uuid", guestUUID,
		"-serial", "file:" + string(m.serial), "-qmp", "unix:" + m.monitorPath + ",server=on,wait=off",
	}, options.leadingArguments, options.formatDiskArguments(), options.arguments)...)
	output, err := os.Create(m.outputPath)
	require.NoError(t, err)
	m.command.Stdout, m.command.Stderr = output, output
	require.NoError(t, localcluster.StartChild(m.command))
	require.NoError(t, output.Close())
	go func() {
		_ = m.command.Wait() // The tests check the output.
		close(m.exited)
	}()
	t.Cleanup(func() {
		m.kill()
		if t.Failed() {
			t.Logf("output of QEMU %d: %s", m.command.Process.Pid, m.readOutput())
		}
	})
	return m
}

func startMachine(t *testing.T, options machineOptions) *machine {
	t.Helper()
	m := launchMachine(t, options)
	testcluster.WaitUntil(t, "QEMU has started or exited", func() bool { return m.hasExited() || m.tryExecute("query-status", nil, nil) == nil })
	if m.hasExited() {
		t.Fatalf("QEMU has exited: %s", m.readOutput())
	}
	return m
}

// requireFailedStart waits until QEMU has exited with a message that contains expected.
func (m *machine) requireFailedStart(expected string) {
	m.t.Helper()
	testcluster.WaitUntil(m.t, "QEMU has started or exited", func() bool { return m.hasExited() || m.tryExecute("query-status", nil, nil) == nil })
	if !m.hasExited() || !strings.Contains(m.readOutput(), expected) {
		m.t.Fatalf("QEMU has exited: %t, with output %q; expected an exit with %q", m.hasExited(), m.readOutput(), expected)
	}
}

func (m *machine) hasExited() bool {
	select {
	case <-m.exited:
		return true
	default:
		return false
	}
}

func (m *machine) readOutput() string {
	output, _ := os.ReadFile(m.outputPath)
	return string(output)
}

func (m *machine) kill() {
	_ = m.command.Process.Kill() // It may have exited.
	<-m.exited
}

// tryExecute runs one QMP command on a new connection. arguments and result may be nil.
func (m *machine) tryExecute(command string, arguments map[string]any, result any) error {
	conn, err := net.Dial("unix", m.monitorPath)
	if err != nil {
		return err
	}
	defer conn.Close()
	_ = conn.SetDeadline(time.Now().Add(testcluster.Timeout))
	request := map[string]any{"execute": command, "id": 1}
	if arguments != nil {
		request["arguments"] = arguments
	}
	encoder, decoder := json.NewEncoder(conn), json.NewDecoder(conn)
	_ = encoder.Encode(map[string]any{"execute": "qmp_capabilities"}) // The read reports a failure.
	_ = encoder.Encode(request)
	var reply struct {
		ID            int
		Return, Error json.RawMessage
	}
	for reply.ID == 0 && err == nil {
		err = decoder.Decode(&reply)
	}
	switch {
	case err == nil && reply.Error != nil:
		return fmt.Errorf("QMP %s: %s", command, reply.Error)
	case err == nil && result != nil:
		return json.Unmarshal(reply.Return, result)
	}
	return err
}

func (m *machine) execute(command string, arguments map[string]any) {
	m.t.Helper()
	require.NoError(m.t, m.tryExecute(command, arguments, nil))
}

// waitForStatus waits until query reports one of expected, and returns that.
func (m *machine) waitForStatus(query string, expected ...string) string {
	m.t.Helper()
	var reply struct{ Status string }
	testcluster.WaitUntil(m.t, fmt.Sprint(query, " reports one of ", expected), func() bool {
		require.NoError(m.t, m.tryExecute(query, nil, &reply))
		return slices.Contains(expected, reply.Status)
	})
	return reply.Status
}

// resume starts a paused guest, and checks that it can write.
func (m *machine) resume() {
	m.t.Helper()
	m.execute("cont", nil)
	m.serial.requireProgress(m.t)
}

func (m *machine) executeMonitorCommand(commandLine string) (output string) {
	m.t.Helper()
	require.NoError(m.t, m.tryExecute("human-monitor-command", map[string]any{"command-line": commandLine}, &output))
	return output
}

// disableTimer masks IRQ 0 in the interrupt controller, and waits until bootProgram
// has halted at the end of its loop. It then has no request in flight, and makes none.
func (m *machine) disableTimer() {
	m.t.Helper()
	m.executeMonitorCommand("o /b 0x21 0xff")
	testcluster.WaitUntil(m.t, "the guest halts", func() bool {
		registers := m.executeMonitorCommand("info registers")
		return strings.Contains(registers, "EIP=00007c38") && strings.Contains(registers, "HLT=1")
	})
}

func (m *machine) enableTimer() {
	m.t.Helper()
	m.executeMonitorCommand("o /b 0x21 0xfe")
}

// incomingArguments start the paused destination of a migration, as libvirt does.
var incomingArguments = []string{"-incoming", "defer", "-S"}

// migrateTo transfers the guest to destination, where it stays paused.
func (m *machine) migrateTo(destination *machine) {
	m.t.Helper()
	uri := map[string]any{"uri": "unix:" + destination.monitorPath + ".migration"}
	destination.execute("migrate-incoming", uri)
	m.execute("migrate", uri)
	if status := m.waitForStatus("query-migrate", "completed", "failed"); status != "completed" {
		m.t.Fatalf("the migration has %s", status)
	}
	destination.waitForStatus("query-status", "paused")
}
