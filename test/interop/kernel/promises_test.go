package kernel

import (
	"sync"
	"testing"
	"time"

	"golang.org/x/sync/errgroup"
	"golang.org/x/sys/unix"

	"github.com/fencefs/fencefs/client"
	"github.com/fencefs/fencefs/internal/config"
	"github.com/fencefs/fencefs/internal/require"
	"github.com/fencefs/fencefs/internal/testcluster"
	"github.com/fencefs/fencefs/internal/unit/control"
	"github.com/fencefs/fencefs/test/interop/guest"
	"github.com/fencefs/fencefs/test/interop/kernel/fileservice"
)

// shortLeaseTime is for the tests that wait for a lease to end.
const shortLeaseTime = 25 * time.Second

// TestPromises checks safety rule 14 against the kernel's real behaviour.
func TestPromises(t *testing.T) {
	options := newClusterOptions(1, shortLeaseTime)
	options.UnitSize = 48 * config.MiB
	runOnEachKernel(t, options, map[guest.Kernel]string{guest.Linux61: "4.1", guest.Linux612: "4.2"}, func(h *linuxHost) {
		h.runSubtest("FullUnit", testFullUnit)
		h.runSubtest("LeaderFailover", func(h *linuxHost) {
			testFaultBeforeSync(h, "failover", func() {
				h.cluster.GetLeader().Kill()
				h.cluster.GetLeader()
			})
			h.cluster.StartAll()
		})
		h.runSubtest("RestartOfAllServers", func(h *linuxHost) {
			testFaultBeforeSync(h, "restart", func() {
				for _, server := range h.cluster.Servers {
					server.Kill()
				}
				h.cluster.StartAll()
			})
		})
		h.runSubtest("RecallAfterFailover", testRecallAfterFailover)
		h.runSubtest("UnitPowerCycle", func(h *linuxHost) {
			h.setUnitFaults(control.Faults{IsCacheVolatile: true})
			testFaultBeforeSync(h, "power", func() {
				unit := h.cluster.Units[0]
				require.NoError(h.t, control.FaultClient{MetricsURL: unit.MetricsURL}.CutPower(h.t.Context(), 1))
				unit.Kill()
				h.cluster.StartAll()
			})
		})
		h.runSubtest("PauseWithQueuedWrites", func(h *linuxHost) { testPauseWithQueuedWrites(h, false) })
		h.cluster.RunCLI("check")
	})
}

// TestExpiredGuestCannotWriteMovedFiles pauses the guest until the servers have
// fenced it for its silence alone. It wakes with its opens intact.
func TestExpiredGuestCannotWriteMovedFiles(t *testing.T) {
	options := testcluster.Options{UnitCount: 1, ConfigureServer: func(server *config.Server) {
		server.LeaseTime.Duration, server.IdleFenceTimeout.Duration = shortLeaseTime, shortLeaseTime
	}}
	runOnEachKernel(t, options, map[guest.Kernel]string{guest.Linux612: "4.1"}, func(h *linuxHost) { testPauseWithQueuedWrites(h, true) })
}

// testFaultBeforeSync injects a fault between writes to new blocks and
// their fsync. The kernel does not repeat direct writes, and never flushes a unit.
func testFaultBeforeSync(h *linuxHost, namePrefix string, injectFault func()) {
	data := generateData(1, 64*blockSize)
	files := map[string]guestFile{}
	for mode, flags := range ioModes {
		h.expectWritePath(flags, uint64(len(data)), func() {
			file := h.openFile(namePrefix+mode, flags)
			file.truncate(mebibyte)
			file.write(0, data)
			file.call("WriteBack", fileservice.Call{})
			files[mode] = file
		})
	}
	injectFault()
	for mode, file := range files {
		name := namePrefix + mode
		file.sync()
		h.expectSavedData(name, 0, data)
		h.expectWritePath(ioModes[mode], uint64(len(data)), func() { file.write(mebibyte/2, data); file.close() })
		h.expectSavedData(name, mebibyte/2, data)
	}
}

// testRecallAfterFailover needs a back channel whose sequence numbers the old leader took with it.
func testRecallAfterFailover(h *linuxHost) {
	file := h.openFile("recalled", unix.O_DIRECT)
	defer file.close()
	file.truncate(mebibyte)
	nativeFile := h.openNatively("recalled", client.OpenOptions{})
	for round := range byte(2) {
		h.expectDirectIO(blockSize, func() { file.write(0, generateData(0, blockSize)) })
		if round == 1 {
			h.cluster.GetLeader().Kill()
			h.cluster.StartAll()
			file.sync()
		}
		data := generateData(round+1, blockSize)
		require.NoError(h.t, saveData(h.t.Context(), nativeFile, data))
		file.expectData(0, data)
	}
	if count := h.countFences(); count > 0 {
		h.t.Errorf("the guest was fenced %d times", count)
	}
}

// testPauseWithQueuedWrites moves an image and an ordinary file while the guest
// is paused with writes queued in the unit. On waking, the kernel retries them
// at the unit, then through the server, and after 120 s tries to register again.
func testPauseWithQueuedWrites(h *linuxHost, waitsForExpiry bool) {
	const pauseTime, deviceRetryTime = 45 * time.Second, 125 * time.Second
	names := []string{"image", "shared"}
	h.cluster.CreateImage("image", 64*mebibyte)
	h.cluster.RunCLI("image", "create", "shared", "--size", "64MiB", "--shared")
	staleWrite, newData := fileservice.Call{Data: generateData(1, blockSize)}, generateData(2, blockSize)
	var files []guestFile
	for _, name := range names {
		file := h.openFile(name, unix.O_DIRECT)
		h.expectDirectIO(blockSize, func() { file.write(0, generateData(0, blockSize)); file.sync() })
		files = append(files, file)
	}
	expectRefusal := func(file guestFile) {
		if _, err := file.tryCall("Write", staleWrite); err == nil {
			h.t.Error("the fenced guest wrote to a file that has moved")
		}
	}

	h.setUnitFaults(control.Faults{IsQueueHeld: true})
	var staleWrites sync.WaitGroup
	defer staleWrites.Wait()
	defer h.machine.Kill()
	for _, file := range files {
		staleWrites.Go(func() { expectRefusal(file) })
	}
	h.waitForUnitCounter("the guest's writes are queued", len(files), func(c control.Counters) uint64 { return c.HeldHostCommandCount })
	require.NoError(h.t, h.machine.Execute("stop", nil, nil))
	resumeTime := time.Now().Add(pauseTime)

	waitForAbort := func() {
		h.waitForUnitCounter("the guest's writes are aborted", len(files), func(c control.Counters) uint64 { return c.AbortedCommandCount })
	}
	if waitsForExpiry {
		waitForAbort()
	}
	var takeovers errgroup.Group
	for _, name := range names {
		nativeFile := h.openNatively(name, client.OpenOptions{})
		takeovers.Go(func() error { return saveData(h.t.Context(), nativeFile, newData) })
	}
	waitForAbort()
	h.setUnitFaults(control.Faults{})
	require.NoError(h.t, takeovers.Wait())
	if *isFullRun {
		time.Sleep(time.Until(resumeTime))
	}
	require.NoError(h.t, h.machine.Execute("cont", nil, nil))
	staleWrites.Wait()

	if *isFullRun {
		time.Sleep(deviceRetryTime)
	}
	for index, file := range files {
		expectRefusal(file)
		if names[index] == "image" { // A revoked attachment cannot read either.
			if _, err := file.tryCall("Read", fileservice.Call{Length: blockSize}); err == nil {
				h.t.Error("the fenced guest read an image through its revoked attachment")
			}
			_, _ = file.tryCall("Close", fileservice.Call{}) // It may report the refused writes.
			file = h.openReadOnly("image")
		}
		file.expectData(0, newData)
		h.expectSavedData(names[index], 0, newData)
	}
	// Files that have not moved stay writable, through the server.
	file := h.openFile("unmoved", unix.O_DIRECT)
	file.truncate(mebibyte)
	file.write(0, staleWrite.Data)
	h.expectSavedData("unmoved", 0, staleWrite.Data)
}

func (h *linuxHost) waitForUnitCounter(description string, minimum int, selectCounter func(control.Counters) uint64) {
	testcluster.WaitUntil(h.t, description, func() bool { return h.sumUnitCounters(selectCounter) >= uint64(minimum) })
}
