#!/usr/bin/python3
"""An outdated save of an NBD guest is restored from a copy with a new modification time, and destroys a file that was synced since.

1. A Linux guest mounts ext4, is saved to a file, and its QEMU exits.
2. The same domain boots afresh, writes and syncs /later, unmounts, and its QEMU exits.
3. The save is copied with cp, and the copy is restored. The guest writes a file and unmounts.

Expected: the restore or its writes are refused. --control copies with cp -p.
With --continued, the first QEMU resumes for step 2, and the copy keeps its time. --compressed passes the save through gzip.
With --early, the copy is made before the QEMU of step 2 exits, and has a new modification time even with --continued.
It then follows the save by over a second, unless --same-second is given.
"""
import sys
import time

from cluster import wait_until
from guests import IS_CONTROL, GuestCluster, Machine, format_nbd_disk, run_main, run_shell

IS_CONTINUED, IS_EARLY = "--continued" in sys.argv, "--early" in sys.argv
ENCODER, DECODER = ("gzip -1", "zcat") if "--compressed" in sys.argv else ("cat", "cat")


class RestoredMachine(Machine):
    def wait_for_boot(self, timeout_seconds=60):
        assert wait_until(lambda: self.execute_command("query-status")["status"] == "running", timeout_seconds)


def is_reproduced():
    with GuestCluster("--units=1", "--hosts=1", "--unit-size=1GiB") as cluster:
        raw_path, save_path = f"{cluster.directory}/disk.raw", f"{cluster.directory}/saved"
        run_shell(f"mkfs.ext4 -q -b 4096 {raw_path} 64M")
        cluster.run_command("image", "import", raw_path, "disk")
        disk = format_nbd_disk(cluster.attach_image("host0", "disk", "--nbd"))
        guest = Machine(cluster, disk)
        guest.run_script("mount /dev/vda /disk; echo first > /disk/first; sync")
        guest.set_bandwidth(8 << 30)
        guest.execute_command("migrate", {"uri": f"exec:{ENCODER} > {save_path}"})
        assert wait_until(lambda: guest.execute_command("query-migrate")["status"] == "completed", 60)
        if IS_CONTINUED:
            guest.execute_command("cont")
        else:
            guest.kill()
            guest = Machine(cluster, disk)
            guest.run_script("mount /dev/vda /disk")
        guest.run_script("echo synced-later > /disk/later; sync; umount /disk")
        if IS_CONTINUED and IS_EARLY and "--same-second" not in sys.argv:
            time.sleep(1.1)
        steps = [guest.kill, lambda: run_shell(f"cp {'-p' if IS_CONTROL or IS_CONTINUED and not IS_EARLY else ''} {save_path} {save_path}.copy")]
        for run_step in reversed(steps) if IS_EARLY else steps:
            run_step()
        try:
            guest = RestoredMachine(cluster, [*disk, "-incoming", f"exec:{DECODER} {save_path}.copy"])
        except EOFError as error:
            assert "boot the guest afresh" in str(error), error
            return False
        guest.start_script("echo restored > /disk/restored; sync; umount /disk")
        print("the restored guest's write and sync:", guest.wait_for_script())
        guest.kill()
        cluster.run_command("image", "export", "disk", raw_path, "--overwrite")
        return run_shell(f"debugfs -R 'cat later' {raw_path} 2>&1 | tail -n +2", check=False) != "synced-later"


run_main(is_reproduced)
