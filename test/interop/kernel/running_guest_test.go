package kernel

import (
	"encoding/json"
	"fmt"

	"github.com/fencefs/fencefs/internal/require"
)

// attachDisk plugs an image into the machine as /dev/vda, through the agent. The
// machine is then both the guest of that image and a stock host that can see it.
func (h *linuxHost) attachDisk(name string) {
	for _, command := range [][2]string{
		{"blockdev-add", fmt.Sprintf(`{"driver": "nbd", "node-name": "disk", "export": %q, "server": {"type": "unix", "path": %q}}`, name, h.cluster.Agents[0].NBDSocket)},
		{"device_add", `{"driver": "virtio-blk-pci", "drive": "disk"}`},
	} {
		require.NoError(h.t, h.machine.Execute(command[0], json.RawMessage(command[1]), nil))
	}
	h.run("until [ -b /dev/vda ]; do sleep 0.1; done")
}

// testImageOfARunningGuest uses a mounted ext4 disk's image from the NFS mount, in ways that would change it.
func testImageOfARunningGuest(h *linuxHost) {
	const size = 32 * mebibyte
	h.cluster.CreateImage("running", size)
	h.attachDisk("running")
	h.run(`/sbin/mke2fs -q -t ext4 /dev/vda; mkdir /disk /copy; mount -t ext4 /dev/vda /disk
		echo saved > /disk/file; sync; fsfreeze --freeze /disk; fsfreeze --unfreeze /disk; echo other > /mnt/other`)

	for index, step := range []struct{ script, expected string }{
		{"mount -t ext4 -o ro,noload,loop running /copy; cat /copy/file; umount /copy", "saved"},
		// On a writable loop device, a read-only mount replays the journal.
		{"/sbin/losetup /dev/loop7 running; cat /sys/block/loop7/ro; mount -t ext4 -o ro /dev/loop7 /copy 2> /dev/null || echo refused", "1\nrefused"},
		{"/sbin/losetup --detach /dev/loop7; cp other running 2> /dev/null || echo refused", "refused"},
		{"(: > running) 2> /dev/null || echo refused", "refused"},
		{"dd if=other of=running conv=notrunc 2> /dev/null || echo refused", "refused"},
		{"truncate -s 4096 running 2> /dev/null || echo refused", "refused"},
		{"rm running 2> /dev/null || echo refused", "refused"},
		{"mv running renamed 2> /dev/null || echo refused", "refused"},
		{"mv other running 2> /dev/null || echo refused", "refused"},
	} {
		h.expectOutput(step.expected, "cd /mnt; "+step.script)
		h.expectOutput(fmt.Sprintf("saved\n%d\n%d", index, size), fmt.Sprintf(
			"echo %d | dd of=/disk/counter conv=fsync status=none; echo 3 > /proc/sys/vm/drop_caches; cat /disk/file /disk/counter; stat -c %%s /mnt/running", index))
	}
	h.run("umount /disk")
}
