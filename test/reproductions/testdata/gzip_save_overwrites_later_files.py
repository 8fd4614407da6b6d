#!/usr/bin/python3
"""An outdated NBD save in gzip is restored, and destroys a file that was synced since.

A Linux guest with ext4 is saved and continues, while 'gzip -c save > save.gz' runs. Over a second after the save, it writes and syncs /later,
and unmounts. Its QEMU ends after gzip. save.gz is restored, and that guest writes a file.
Expected: the restore is refused. --control: 'gzip save', which keeps the modification time.
--archive: the guest is saved again after /later. 'tar cz' packs both saves, and the command extracts the older one. --control: it has its own archive.
"""
import subprocess
import sys
import time

from cluster import wait_until
from guests import IS_CONTROL, GuestCluster, Machine, format_nbd_disk, run_main, run_shell

LATER_SCRIPT = "echo synced-later > /disk/later; sync; umount /disk"


class RestoredMachine(Machine):
    def wait_for_boot(self, timeout_seconds=60):
        assert wait_until(lambda: self.execute_command("query-status")["status"] == "running", timeout_seconds)


def save_and_continue(guest, path):
    guest.set_bandwidth(8 << 30)
    guest.execute_command("migrate", {"uri": f"exec:cat > {path}"})
    assert wait_until(lambda: guest.execute_command("query-migrate")["status"] == "completed", 60)
    guest.execute_command("cont")


def is_reproduced():
    with GuestCluster("--units=1", "--hosts=1", "--unit-size=1GiB") as cluster:
        directory, raw_path = cluster.directory, f"{cluster.directory}/disk.raw"
        run_shell(f"mkfs.ext4 -q -b 4096 {raw_path} 64M")
        cluster.run_command("image", "import", raw_path, "disk")
        disk = format_nbd_disk(cluster.attach_image("host0", "disk", "--nbd"))
        guest = Machine(cluster, disk)
        guest.run_script("mount /dev/vda /disk; echo first > /disk/first; sync")
        time.sleep(1.1 - time.time() % 1)
        save_and_continue(guest, f"{directory}/save")
        if "--archive" in sys.argv:
            guest.run_script(f"{LATER_SCRIPT}; sleep 2")
            save_and_continue(guest, f"{directory}/newer")
            guest.kill()
            run_shell(f"cd {directory} && tar c save {'' if IS_CONTROL else 'newer'} | gzip -1 > saves.tgz && rm save newer")
            command = f"tar xzOf {directory}/saves.tgz save"
        else:
            start_time = time.monotonic()
            compressor = subprocess.Popen("gzip -3 save" if IS_CONTROL else "gzip -3 -c save > save.gz", shell=True, cwd=directory)
            cluster.children.append(compressor)
            guest.run_script(f"sleep 1.2; {LATER_SCRIPT}")
            assert compressor.poll() is None, "gzip has ended before the guest's write"
            assert compressor.wait() == 0
            print(f"gzip has taken {time.monotonic() - start_time:.1f} s; the agent accepts up to 10 s")
            guest.kill()
            command = f"zcat {directory}/save.gz"
        try:
            guest = RestoredMachine(cluster, [*disk, "-incoming", f"exec:{command}"])
        except EOFError as error:
            assert "boot the guest afresh" in str(error), error
            return False
        guest.start_script("echo restored > /disk/restored; sync; umount /disk")
        print("the restored guest's write and sync:", guest.wait_for_script())
        guest.kill()
        cluster.run_command("image", "export", "disk", raw_path, "--overwrite")
        content = run_shell(f"debugfs -R 'cat later' {raw_path} 2>&1 | tail -n +2", check=False)
        print(f"the file later has {content!r}, expected 'synced-later'")
        return content != "synced-later"


run_main(is_reproduced)
