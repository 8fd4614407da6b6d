package kernel

import (
	"crypto/md5"
	"fmt"

	"golang.org/x/sys/unix"

	"github.com/fencefs/fencefs/client"
	"github.com/fencefs/fencefs/internal/admin"
	"github.com/fencefs/fencefs/internal/require"
	"github.com/fencefs/fencefs/internal/testcluster"
	"github.com/fencefs/fencefs/test/interop/kernel/fileservice"
)

// testSeekPastTheEnd checks that the extent size of a large file does not hide a hole.
func testSeekPastTheEnd(h *linuxHost) {
	const offset = 67*mebibyte + 16*blockSize
	file := h.openFile("seeked", 0)
	defer file.close()
	file.write(offset, generateData(1, blockSize))
	if found := file.call("FindOffset", fileservice.Call{Flags: unix.SEEK_DATA}).Value; found != offset {
		h.t.Errorf("lseek found data at %d, expected %d", found, offset)
	}
}

// testFullUnit fills the only unit, so that a file's data lies at both of its ends, as in an upgraded cluster.
func testFullUnit(h *linuxHost) {
	data := generateData(1, int(testcluster.CallAdmin(h.cluster, admin.GetStatus, admin.Empty{}).CapacityBytes))
	h.run("touch /mnt/filler")
	filler := h.openNatively("filler", client.OpenOptions{})
	require.NoError(h.t, saveData(h.t.Context(), filler, data))
	require.NoError(h.t, filler.Close(h.t.Context()))

	h.expectOutput(fmt.Sprintf("%x  -", md5.Sum(data)), "dd if=/mnt/filler bs=1M iflag=direct status=none | md5sum")
	file := h.openFile("filler", unix.O_DIRECT)
	h.expectDirectIO(blockSize, func() { file.expectData(0, data[:blockSize]) })
	file.close()

	// The host now has a key. blkid, udev and LVM read up to 4 MiB from the start, and 2 MiB from the end.
	for sector, expectedBytes := range map[string]string{"0": "0", "8192": "0", "count / 2": "512", "count - 4096": "0", "count - 1": "0"} {
		h.expectOutput(expectedBytes, fmt.Sprintf(
			"count=$(cat /sys/block/sda/size); dd if=/dev/sda skip=$((%s)) count=1 iflag=direct 2> /dev/null | wc -c", sector))
	}

	// The kernel would report a LAYOUTGET that fails with ENOSPC as 0 bytes written.
	sparse := h.openFile("unallocated", unix.O_DIRECT)
	defer sparse.close()
	sparse.truncate(mebibyte)
	sparse.expectError("Write", fileservice.Call{Data: data[:blockSize]}, unix.ENOSPC)
	h.run("rm /mnt/filler")
}
