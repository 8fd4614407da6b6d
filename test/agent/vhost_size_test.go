package agent_test

import (
	"fmt"
	"regexp"
	"strconv"
	"testing"

	"github.com/fencefs/fencefs/internal/require"
	"github.com/fencefs/fencefs/internal/testcluster"
	"github.com/fencefs/fencefs/internal/virtio"
)

var diskPortPattern = regexp.MustCompile(`(?s)1af4:1001.*?BAR0: I/O at (0x[0-9a-f]+)`)

// readDiskSize returns the capacity in the legacy configuration space of the guest's disk.
func (m *machine) readDiskSize() int64 {
	m.t.Helper()
	const capacityOffset = 0x14
	port, err := strconv.ParseInt(diskPortPattern.FindStringSubmatch(m.executeMonitorCommand("info pci"))[1], 0, 64)
	require.NoError(m.t, err)
	var name string
	var sectorCount int64
	_, err = fmt.Sscanf(m.executeMonitorCommand(fmt.Sprintf("i /w %#x", port+capacityOffset)), "%s = %v", &name, &sectorCount)
	require.NoError(m.t, err)
	return sectorCount * virtio.SectorSize
}

// QEMU interrupts its guest only if the size changes while that runs.
func TestStoppedVhostUserGuestSeesAResizeAtItsResume(t *testing.T) {
	s := startGuestScenario(t, "raw")
	guest := s.bootVhostGuest()
	oldSize := guest.readDiskSize()
	requireChangeAtResume := func(newSize int64) {
		t.Helper()
		if size := guest.readDiskSize(); size != oldSize {
			t.Fatalf("before the resume, the disk has %d bytes, expected %d", size, oldSize)
		}
		guest.resume()
		testcluster.WaitUntil(t, "QEMU has the new size", func() bool { return guest.readDiskSize() == newSize })
		guest.serial.requireProgress(t)
		oldSize = newSize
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
