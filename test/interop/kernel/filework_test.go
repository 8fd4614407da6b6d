package kernel

import (
	"bytes"
	"context"
	"fmt"
	"testing"
	"time"

	"golang.org/x/sync/errgroup"
	"golang.org/x/sys/unix"

	"github.com/fencefs/fencefs/client"
	"github.com/fencefs/fencefs/internal/require"
	"github.com/fencefs/fencefs/test/interop/guest"
	"github.com/fencefs/fencefs/test/interop/kernel/fileservice"
)

func TestFileWork(t *testing.T) {
	runOnEachKernel(t, newClusterOptions(2, time.Minute), map[guest.Kernel]string{guest.Linux61: "4.2", guest.Linux612: "4.2"}, func(h *linuxHost) {
		h.runSubtest("DirectIO", testDirectIO)
		h.runSubtest("BufferedOpenBesideDirectWrites", testBufferedOpenBesideDirectWrites)
		h.runSubtest("MixedPaths", testMixedPaths)
		h.runSubtest("UnalignedReads", testUnalignedReads)
		h.runSubtest("TruncateAndPunchHole", testTruncateAndPunchHole)
		h.runSubtest("SeekPastTheEnd", testSeekPastTheEnd)
		h.runSubtest("RemapUnderLoad", testRemapUnderLoad)
		h.runSubtest("Namespace", testNamespace)
		h.runSubtest("Permissions", testPermissions)
		h.runSubtest("PrivilegeBits", testPrivilegeBits)
		h.runSubtest("Locks", testLocks)
		h.runSubtest("RecordsInOneBlock", testRecordsInOneBlock)
		h.runSubtest("ModificationTime", testModificationTime)
		h.runSubtest("Handoff", testHandoff)
		h.runSubtest("ImageOfARunningGuest", testImageOfARunningGuest)
		h.runSubtest("LargeDirectory", testLargeDirectory)
		h.runSubtest("RefusedDirectIO", testRefusedDirectIO)
		if *fsxPath != "" {
			h.runSubtest("Fsx", testFsx)
		}
		if count := h.countFences(); count > 0 {
			h.t.Errorf("the guest was fenced %d times", count)
		}
		h.run("umount /mnt")
		h.cluster.RunCLI("check")
	})
}

func testDirectIO(h *linuxHost) {
	for mode, flags := range ioModes {
		name, data := "direct-"+mode, generateData(1, 2*mebibyte)
		file := h.openFile(name, flags)
		h.expectWritePath(flags, uint64(len(data)), func() {
			file.truncate(64 * mebibyte)
			file.write(31*mebibyte, data)
			file.sync()
		})
		h.run("echo 1 > /proc/sys/vm/drop_caches; echo 0 > /sys/class/bdi/0:$(stat -c %%d /mnt)/read_ahead_kb")
		h.expectDirectIO(uint64(len(data)), func() { file.expectData(31*mebibyte, data) })
		file.close()
		h.expectSavedData(name, 31*mebibyte, data)
	}
	h.run("echo 128 > /sys/class/bdi/0:$(stat -c %%d /mnt)/read_ahead_kb")
	if h.getOperationCounts()["LAYOUTCOMMIT"] == 0 {
		h.t.Error("the guest sent no LAYOUTCOMMIT")
	}
}

// testBufferedOpenBesideDirectWrites makes an OPEN wait for the recall of its own sender's layout, which is in use.
func testBufferedOpenBesideDirectWrites(h *linuxHost) {
	const name, writeCount = "reopened", 20
	for round := range byte(5) {
		direct, data := h.openFile(name, unix.O_DIRECT), generateData(round, 2*blockSize)
		direct.truncate(mebibyte)
		h.expectDirectIO(blockSize, func() { direct.write(0, data[:blockSize]) })
		var writes errgroup.Group
		for range writeCount {
			writes.Go(func() error {
				_, err := direct.tryCall("Write", fileservice.Call{Data: data[:blockSize]})
				return err
			})
		}
		buffered := h.openFile(name, 0)
		require.NoError(h.t, writes.Wait())
		direct.sync()
		h.expectWritePath(0, blockSize, func() { buffered.write(blockSize, data[blockSize:]); buffered.close() })
		direct.close()
		h.expectSavedData(name, 0, data)
	}
}

// testMixedPaths interleaves direct I/O with the I/O that goes through the
// server: reads of holes, unaligned writes and appends.
func testMixedPaths(h *linuxHost) {
	for mode, flags := range ioModes {
		file, expected := h.openFile("mixed-"+mode, flags), make([]byte, mebibyte+5000)
		file.truncate(mebibyte)
		file.expectData(0, expected[:mebibyte])
		for index, write := range []struct{ offset, size int }{{512, 512}, {blockSize, blockSize}, {5000, 100}, {500_000, 70_000}, {mebibyte, 5000}} {
			data := generateData(byte(index), write.size)
			copy(expected[write.offset:], data)
			file.write(int64(write.offset), data)
			file.expectData(0, expected[:mebibyte])
		}
		file.close()
		h.expectSavedData("mixed-"+mode, 0, expected)
	}
}

// testUnalignedReads crosses the end of an extent, and the end of the file, in the middle of a page.
func testUnalignedReads(h *linuxHost) {
	const sectorSize, chunkSize = 512, 128 << 10
	file, data := h.openFile("unaligned", unix.O_DIRECT), generateData(1, 4*chunkSize+100)
	defer file.close()
	for offset := 4 * chunkSize; offset >= 0; offset -= chunkSize { // Backwards, so that the extents are not adjacent.
		file.write(int64(offset), data[offset:min(offset+chunkSize, len(data))])
	}
	file.truncate(int64(len(data) - 1)) // The kernel returns its layouts.
	h.expectDirectIO(3*chunkSize, func() { file.expectData(sectorSize, data[sectorSize:][:3*chunkSize]) })
	for _, offset := range []int64{4*chunkSize + sectorSize, 4*chunkSize + blockSize} {
		compareData(h.t, "the guest, beyond the size,", file.call("Read", fileservice.Call{Offset: offset, Length: blockSize}).Data, nil)
	}
}

func testTruncateAndPunchHole(h *linuxHost) {
	const holeStart, holeEnd, cutSize = 100_000, 300_000, 700_001
	file, expected := h.openFile("sparse", unix.O_DIRECT), generateData(1, mebibyte)
	defer file.close()
	file.call("Allocate", fileservice.Call{Length: mebibyte})
	h.expectDirectIO(mebibyte, func() { file.write(0, expected) })

	file.call("Allocate", fileservice.Call{Flags: unix.FALLOC_FL_PUNCH_HOLE | unix.FALLOC_FL_KEEP_SIZE, Offset: holeStart, Length: holeEnd - holeStart})
	clear(expected[holeStart:holeEnd])
	file.expectData(0, expected)
	hole := file.call("FindOffset", fileservice.Call{Flags: unix.SEEK_HOLE}).Value
	data := file.call("FindOffset", fileservice.Call{Flags: unix.SEEK_DATA, Offset: hole}).Value
	if hole != (holeStart/blockSize+1)*blockSize || data != holeEnd/blockSize*blockSize {
		h.t.Errorf("lseek found a hole from %d to %d, expected the whole blocks from %d to %d", hole, data, holeStart, holeEnd)
	}

	file.truncate(cutSize)
	file.truncate(mebibyte)
	clear(expected[cutSize:])
	file.expectData(0, expected)
	h.expectSavedData("sparse", 0, expected)

	// The freed ranges get other blocks, so a cached extent would misdirect this write.
	// Only the page in which the file ended goes through the server, until the close.
	const cutPageStart, cutPageEnd = cutSize / blockSize * blockSize, (cutSize/blockSize + 1) * blockSize
	expected = generateData(2, mebibyte)
	h.expectDirectIO(mebibyte-blockSize, func() {
		file.write(0, expected[:cutPageStart])
		file.write(cutPageEnd, expected[cutPageEnd:])
	})
	file.write(cutPageStart, expected[cutPageStart:cutPageEnd])
	h.expectSavedData("sparse", 0, expected)
}

// testRemapUnderLoad moves a range to other blocks while the guest has I/O in
// progress on the file, which keeps its extent cache alive across the recall.
func testRemapUnderLoad(h *linuxHost) {
	const roundCount, readerCount = 8, 4
	file := h.openFile("remapped", unix.O_DIRECT)
	defer file.close()
	file.call("Allocate", fileservice.Call{Length: 2 * mebibyte})
	ctx, cancel := context.WithCancel(h.t.Context())
	var readers errgroup.Group
	defer func() { cancel(); require.NoError(h.t, readers.Wait()) }()
	for range readerCount {
		readers.Go(func() (err error) {
			for err == nil && ctx.Err() == nil {
				_, err = file.tryCall("Read", fileservice.Call{Offset: mebibyte, Length: blockSize})
			}
			return err
		})
	}
	for round := range byte(roundCount) {
		nativeFile := h.openNatively("remapped", client.OpenOptions{})
		file.call("Read", fileservice.Call{Length: blockSize})
		file.write(blockSize, generateData(0, blockSize))
		require.NoError(h.t, nativeFile.Discard(ctx, 0, mebibyte))
		data := generateData(round+1, 2*blockSize)
		require.NoError(h.t, saveData(ctx, nativeFile, data[:blockSize]))
		require.NoError(h.t, nativeFile.Close(ctx))
		file.expectData(0, data[:blockSize])
		file.write(blockSize, data[blockSize:])
		file.expectData(0, data)
		h.expectSavedData("remapped", 0, data)
	}
	cancel()
	require.NoError(h.t, readers.Wait())
	h.expectDirectIO(blockSize, func() { file.write(0, generateData(0, blockSize)) })
}

func testNamespace(h *linuxHost) {
	h.run(`mkdir -p /mnt/tree/a/b /mnt/tree/c; cd /mnt/tree
		echo first > a/file; echo second > c/other
		ln a/file a/b/link; ln -s ../file a/b/symlink; mkfifo fifo; mknod null c 1 3`)
	for script, expected := range map[string]string{
		"stat -c '%h %s' a/file; cat a/b/link a/b/symlink":          "2 6\nfirst\nfirst",
		"readlink a/b/symlink; stat -c '%F %t:%T' fifo null":        "../file\nfifo 0:0\ncharacter special file 1:3",
		"rmdir a 2>&1 | grep -o 'not empty'":                        "not empty",
		"echo old > x; echo new > y; mv y x; cat x; rm x":           "new",
		"mv c a/b/moved; cat a/b/moved/other; ls a/b/moved/..":      "second\nlink\nmoved\nsymlink",
		"echo kept > open; exec 5< open; rm open; cat <&5":          "kept",
		"touch -d '2001-02-03 04:05:06' time; stat -c '%X %Y' time": "981173106 981173106",
		"df -m /mnt | awk 'END { print int($2 / 1000), ($3 > 0) }'": "8 1",
	} {
		h.expectOutput(expected, "cd /mnt/tree; "+script)
	}
	h.run("rm -r /mnt/tree/a; [ ! -e /mnt/tree/a ]")
}

// testLocks uses two mounts, so that only the server can see a conflict.
func testLocks(h *linuxHost) {
	h.run(`mkdir /mnt/second; mount -t nfs4 -o "nosharecache,$(awk '$2 == "/mnt" { print $4 }' /proc/mounts)" %s:/ /mnt/second`, guest.HostAddress)
	defer h.run("umount /mnt/second")
	files := []guestFile{h.openFile("locked", 0), h.openFile("second/locked", 0)}
	for index, step := range []struct {
		fileIndex, lockType int
		offset, length      int64
		isGranted           bool
	}{
		{0, unix.F_WRLCK, 0, 100, true}, {1, unix.F_RDLCK, 99, 10, false}, {1, unix.F_WRLCK, 100, 0, true},
		{0, unix.F_RDLCK, 50, 50, true}, {1, unix.F_RDLCK, 50, 10, true}, {1, unix.F_RDLCK, 49, 1, false},
		{0, unix.F_UNLCK, 0, 50, true}, {1, unix.F_WRLCK, 0, 50, true}, {0, unix.F_WRLCK, 1 << 40, 1, false},
	} {
		_, err := files[step.fileIndex].tryCall("Lock", fileservice.Call{Flags: step.lockType, Offset: step.offset, Length: step.length})
		if (err == nil) != step.isGranted {
			h.t.Errorf("step %d, %+v: error = %v", index, step, err)
		}
	}
	files[1].close()
	files[0].call("Lock", fileservice.Call{Flags: unix.F_WRLCK})
	files[0].close()
}

// testHandoff passes a file and an image back and forth. Every recall must end
// in a return, and no reply may send the kernel into its retry backoff. An image's
// writer closes it first; the guest's reader keeps it open, and so keeps its layout.
func testHandoff(h *linuxHost) {
	const roundCount = 10
	h.cluster.CreateImage("image", 64*mebibyte)
	h.cluster.RunCLI("image", "create", "shared", "--size", "64MiB", "--shared")
	delaysBefore := h.countRetryStatuses()
	for _, name := range []string{"image", "shared"} {
		var toGuestTime, fromGuestTime time.Duration
		reader := h.openReadOnly(name)
		for round := range byte(roundCount) {
			guestData, nativeData := generateData(2*round, blockSize), generateData(2*round+1, blockSize)
			file := h.openFile(name, unix.O_DIRECT)
			h.expectDirectIO(blockSize, func() {
				toGuestTime += measureTime(func() { file.write(0, guestData); file.sync() })
			})
			h.expectSavedData(name, 0, guestData)
			file.close()
			nativeFile := h.openNatively(name, client.OpenOptions{})
			fromGuestTime += measureTime(func() { require.NoError(h.t, saveData(h.t.Context(), nativeFile, nativeData)) })
			reader.expectData(0, nativeData)
			if name == "image" {
				require.NoError(h.t, nativeFile.Close(h.t.Context()))
			}
		}
		reader.close()
		h.t.Logf("%s: mean handoff %v to the guest, %v from it", name, toGuestTime/roundCount, fromGuestTime/roundCount)
	}
	for pattern := range byte(3) {
		file := h.openFile("image", unix.O_DIRECT)
		h.expectDirectIO(blockSize, func() { file.write(0, bytes.Repeat([]byte{pattern}, blockSize)) })
		file.close()
		h.runThroughAgent("image", fmt.Sprintf("read -P %d 0 4k", pattern), "write -P 255 0 4k", "flush")
		file = h.openReadOnly("image")
		file.expectData(0, bytes.Repeat([]byte{255}, blockSize))
		file.close()
	}
	if count := h.countRetryStatuses() - delaysBefore; count > 0 {
		h.t.Errorf("%d operations were told to retry", count)
	}

	// A native overwrite reaches no server, yet must invalidate the guest's page cache at its next open.
	nativeFile := h.openNatively("shared", client.OpenOptions{})
	for round := range byte(3) {
		data := generateData(100+round, blockSize)
		require.NoError(h.t, saveData(h.t.Context(), nativeFile, data))
		file := h.openFile("shared", 0)
		file.expectData(0, data)
		file.close()
	}
}

// countRetryStatuses returns how many operations the leader has answered with a request to try again.
func (h *linuxHost) countRetryStatuses() int {
	counts := h.getStatusCounts()
	return counts["DELAY"] + counts["LAYOUTTRYLATER"] + counts["RECALLCONFLICT"]
}

func measureTime(work func()) time.Duration {
	startTime := time.Now()
	work()
	return time.Since(startTime)
}

func testLargeDirectory(h *linuxHost) {
	entryCount := 3000
	if *isFullRun {
		entryCount = 100_000
	}
	require.NoError(h.t, h.native.CreateDirectory(h.t.Context(), "large"))
	var group errgroup.Group
	group.SetLimit(128)
	for index := range entryCount {
		group.Go(func() error {
			return h.native.Create(h.t.Context(), fmt.Sprintf("large/entry-%d", index), client.CreateOptions{Shared: true})
		})
	}
	require.NoError(h.t, group.Wait())
	h.t.Logf("listed %d entries in %v", entryCount, measureTime(func() {
		h.expectOutput(fmt.Sprintf("%d %[1]d", entryCount), `cd /mnt/large; printf '%s\n' * > /tmp/names; echo $(wc -l < /tmp/names) $(uniq /tmp/names | wc -l)`)
	}))
}

func testFsx(h *linuxHost) {
	for index, options := range []string{"", "-l 8000000 -o 500000", "-Z -R -W -r 4096 -w 4096 -t 4096", "-Z -R -W -r 512 -w 512 -t 512"} {
		output := h.run("fsx -q -S %d -N 5000 -P /tmp %s /mnt/fsx%[1]d > /tmp/output 2>&1 || { head -40 /tmp/output; tail -40 /tmp/output; false; }; tail -1 /tmp/output", index+1, options)
		h.t.Logf("fsx %s: %s", options, output)
	}
}
