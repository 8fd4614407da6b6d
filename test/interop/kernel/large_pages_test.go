package kernel

import (
	"testing"
	"time"

	"golang.org/x/sys/unix"

	"github.com/fencefs/fencefs/client"
	"github.com/fencefs/fencefs/internal/require"
	"github.com/fencefs/fencefs/test/interop/guest"
)

const largePageSize = 64 << 10

// TestLargePages runs a kernel whose pages are larger than the extents of a small file.
func TestLargePages(t *testing.T) {
	runOnEachKernel(t, newClusterOptions(1, time.Minute), map[guest.Kernel]string{guest.Linux612LargePages: "4.2"}, func(h *linuxHost) {
		h.expectOutput("64", "awk '/KernelPageSize/ { print $2; exit }' /proc/self/smaps")
		h.runSubtest("InterleavedExtents", testInterleavedExtents)
		h.runSubtest("DirectIO", testDirectIO)
		h.runSubtest("MixedPaths", testMixedPaths)
		if count := h.countFences(); count > 0 {
			h.t.Errorf("the guest was fenced %d times", count)
		}
		h.cluster.RunCLI("check")
	})
}

// testInterleavedExtents reads and rewrites two files whose extents alternate on the unit inside each page.
func testInterleavedExtents(h *linuxHost) {
	const chunkSize, size = 16 << 10, 2*largePageSize + blockSize
	contents := map[string][]byte{"first": generateData(1, size), "second": generateData(2, size)}
	h.run("touch /mnt/first /mnt/second")
	for offset := 0; offset < size; offset += chunkSize {
		for _, name := range []string{"first", "second"} {
			file := h.openNatively(name, client.OpenOptions{})
			_, err := file.WriteAt(contents[name][offset:min(offset+chunkSize, size)], int64(offset))
			require.NoError(h.t, err)
			require.NoError(h.t, file.Close(h.t.Context()))
		}
	}
	for _, flags := range []int{unix.O_DIRECT, 0} {
		file := h.openFile("first", flags)
		file.expectData(0, contents["first"])
		file.close()
	}
	file := h.openFile("second", 0)
	file.write(100, contents["second"][100:200])
	file.close()
	for name, expected := range contents {
		h.expectSavedData(name, 0, expected)
	}
}
