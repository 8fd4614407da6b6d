package agent_test

import (
	"fmt"
	"regexp"
	"strconv"
	"strings"
	"testing"

	"github.com/fencefs/fencefs/internal/require"
	"github.com/fencefs/fencefs/internal/testcluster"
	"github.com/fencefs/fencefs/internal/virtio"
)

var (
	diskPortPattern   = regexp.MustCompile(`(?s)1af4:1001.*?BAR0: I/O at (0x[0-9a-f]+)`)
	diskMemoryPattern = regexp.MustCompile(`(?s)1af4:1001.*?BAR4: 64 bit prefetchable memory at (0x[0-9a-f]+)`)
)

// readDiskRegister runs a monitor command that prints the value at offset from the address that pattern finds.
func (m *machine) readDiskRegister(command string, pattern *regexp.Regexp, offset int64) (value int64) {
	m.t.Helper()
	address, err := strconv.ParseInt(pattern.FindStringSubmatch(m.executeMonitorCommand("info pci"))[1], 0, 64)
	require.NoError(m.t, err)
	fields := strings.Fields(m.executeMonitorCommand(fmt.Sprintf("%s %#x", command, address+offset)))
	value, err = strconv.ParseInt(fields[len(fields)-1], 0, 64)
	require.NoError(m.t, err)
	return value
}

// readConfigGeneration returns config_generation (virtio 1.2, section 4.1.4.3), which QEMU advances with each interrupt for a new size.
func (m *machine) readConfigGeneration() int64 {
	return m.readDiskRegister("xp /1bx", diskMemoryPattern, 0x15)
}

// readDiskSize returns the capacity in the legacy configuration space of the guest's disk.
func (m *machine) readDiskSize() int64 {
	m.t.Helper()
	const capacityOffset = 0x14
	return m.readDiskRegister("i /w", diskPortPattern, capacityOffset) * virtio.SectorSize
}

// QEMU interrupts its guest only if the size changes while that runs.
func TestStoppedVhostUserGuestSeesAResizeAtItsResume(t *testing.T) {
	s := startGuestScenario(t, "raw")
	guest := s.bootVhostGuest()
	requireChangeAtResume := func(newSize int64) {
		t.Helper()
		if size := guest.readDiskSize(); size != newSize {
			t.Fatalf("before the resume, a driver that probes the disk reads %d bytes, expected %d", size, newSize)
		}
		generation := guest.readConfigGeneration()
		guest.resume()
		testcluster.WaitUntil(t, "the guest is told to read the new size", func() bool {
			return guest.readConfigGeneration() != generation && guest.readDiskSize() == newSize
		})
		guest.serial.requireProgress(t)
	}

	restoreArguments := guest.saveMemory()
	guest.kill()
	s.RunCLI("image", "resize", imageName, "--size=128MiB")
	guest = s.restoreVhostGuest(0, restoreArguments)
	requireChangeAtResume(128 << 20)

	guest.execute("stop", nil)
	s.RunCLI("image", "resize", imageName, "--size=256MiB")
	destination := startMachine(t, s.describeVhostMachine(1, incomingArguments...))
	guest.migrateTo(destination)
	guest = destination
	requireChangeAtResume(256 << 20)
}
