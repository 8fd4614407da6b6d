package kernel

import (
	"slices"
	"strings"

	"golang.org/x/sys/unix"

	"github.com/fencefs/fencefs/client"
	"github.com/fencefs/fencefs/internal/require"
	"github.com/fencefs/fencefs/test/interop/kernel/fileservice"
)

// testRecordsInOneBlock lets the other host write a record between the guest's
// locked read and write of the adjacent one. Under a layout, the kernel writes whole pages.
func testRecordsInOneBlock(h *linuxHost) {
	const recordSize = 8
	for name, test := range map[string]struct {
		lockOffset int64
		flags      int
	}{
		"records": {0, 0}, "records-with-lock-table": {1 << 30, 0},
		"direct-records": {0, unix.O_DIRECT}, "direct-records-with-lock-table": {1 << 30, unix.O_DIRECT},
	} {
		file, expected := h.openFile(name, test.flags), generateData(1, 4*blockSize)
		file.write(0, expected)
		file.sync()
		file.call("Lock", fileservice.Call{Flags: unix.F_WRLCK, Offset: test.lockOffset, Length: recordSize})
		file.expectData(0, expected[:recordSize])

		copy(expected, "guest...native..")
		nativeFile := h.openNatively(name, client.OpenOptions{})
		_, err := nativeFile.WriteAt(expected[recordSize:2*recordSize], recordSize)
		require.NoError(h.t, err)
		require.NoError(h.t, nativeFile.Close(h.t.Context()))
		file.write(0, expected[:recordSize])
		file.sync()
		h.expectSavedData(name, 0, expected)
		file.close()

		file = h.openFile(name, unix.O_DIRECT)
		file.call("Lock", fileservice.Call{Flags: unix.F_WRLCK, Offset: 2 * blockSize, Length: blockSize})
		h.expectDirectIO(blockSize, func() { file.write(2*blockSize, generateData(2, blockSize)); file.sync() })
		file.close()
	}
}

// testModificationTime checks what a backup tool compares, across overwrites that reach no server.
func testModificationTime(h *linuxHost) {
	h.cluster.CreateImage("backed-up", mebibyte)
	getTimes := func() []string {
		return strings.Split(h.run("exec < /mnt/backed-up; stat -c '%%y,%%z' /mnt/backed-up"), ",")
	}
	image, previousTimes := h.openNatively("backed-up", client.OpenOptions{}), getTimes()
	for round := range byte(3) {
		require.NoError(h.t, saveData(h.t.Context(), image, generateData(round, blockSize)))
		times := getTimes()
		if times[0] <= previousTimes[0] || times[1] <= previousTimes[1] {
			h.t.Errorf("write %d took the modification and change times from %q to %q", round, previousTimes, times)
		}
		previousTimes = times
	}
	require.NoError(h.t, image.Close(h.t.Context()))
	if first, second := getTimes(), getTimes(); !slices.Equal(first, second) || first[0] < previousTimes[0] {
		h.t.Errorf("the times of a closed image were %q and %q, after %q while it was open", first, second, previousTimes)
	}
}

// testRefusedDirectIO checks that O_DIRECT I/O whose layout is refused returns the cause, not 0 bytes.
func testRefusedDirectIO(h *linuxHost) {
	block := fileservice.Call{Data: generateData(1, blockSize), Length: blockSize}
	h.cluster.CreateImage("moved", mebibyte)
	moved := h.openFile("moved", unix.O_DIRECT)
	defer moved.close()
	moved.write(0, block.Data)
	h.cluster.RunCLI("image", "move", "moved", "--to", "native")
	moved.expectError("Write", block, unix.EACCES)

	h.cluster.RunCLI("image", "create", "deleted", "--size", "1MiB", "--shared")
	deleted := h.openFile("deleted", unix.O_DIRECT)
	defer func() { _, _ = deleted.tryCall("Close", fileservice.Call{}) }() // Its file handle is stale.
	h.cluster.RunCLI("image", "delete", "deleted", "--force")
	deleted.expectError("Read", block, unix.ESTALE)
}
