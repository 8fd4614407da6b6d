#!/usr/bin/python3
"""Without libvirt, an NBD guest's newest save is refused although nothing has written its image since, and so is a live migration.

A guest that writes all the time is saved with 'migrate exec:', and its QEMU ends. A new QEMU restores it.
Expected: the guest continues to write.
The save is moved with tar, which keeps whole seconds of a modification time, as 'scp -p' does. --control: with 'cp -p'.
--copy: with plain cp. --gzip: the save is compressed, and is not moved.
--migrate: a live migration through 'exec:', whose receiver appends its errors to a log of 20 KiB. --control: of 1 KiB.
"""
import sys
import time
from pathlib import Path

from cluster import wait_until
from guests import IS_CONTROL, GuestCluster, Machine, format_nbd_disk, run_main, run_shell

WRITE_SCRIPT = "dd if=/dev/zero of=/dev/vda bs=4096 count=1 oflag=direct"


class IncomingMachine(Machine):
    def wait_for_boot(self, timeout_seconds=120):
        pass


def migrate_guest(guest, command):
    guest.set_bandwidth(8 << 30)
    guest.execute_command("migrate", {"uri": f"exec:{command}"})
    assert wait_until(lambda: guest.execute_command("query-migrate")["status"] == "completed", 120)


def is_reproduced():
    with GuestCluster("--units=1", "--hosts=2", "--unit-size=1GiB") as cluster:
        directory = cluster.directory
        cluster.run_command("image", "create", "disk", "--size=64MiB")
        source_disk, destination_disk = (format_nbd_disk(cluster.attach_image(host, "disk", "--nbd")) for host in ("host0", "host1"))
        guest = Machine(cluster, source_disk)
        guest.run_script(f"{WRITE_SCRIPT}; (while true; do dd if=/dev/zero of=/dev/vda bs=4096 count=4096 oflag=direct; done) > /dev/null 2>&1 &")
        time.sleep(1)
        if "--migrate" in sys.argv:
            Path(f"{directory}/receiver.log").write_text("-" * (1 << 10 if IS_CONTROL else 20 << 10))
            run_shell(f"mkfifo {directory}/stream")
            command = f"cat {directory}/stream 2>> {directory}/receiver.log"
        elif "--gzip" in sys.argv and not IS_CONTROL:
            migrate_guest(guest, f"gzip -1 > {directory}/save")
            command = f"gzip -c -d {directory}/save"
        else:
            migrate_guest(guest, f"cat > {directory}/save")
            command = f"cat {directory}/moved/save"
        if "--migrate" not in sys.argv:
            time.sleep(2)
            guest.kill()
            copy_command = "cp -p save moved" if IS_CONTROL else "cp save moved" if "--copy" in sys.argv else "tar c save | tar x -C moved"
            run_shell(f"cd {directory} && mkdir moved && {copy_command}")
        try:
            destination = IncomingMachine(cluster, [*destination_disk, "-incoming", f"exec:{command}"])
        except EOFError as error:
            print(error)
            return True
        if "--migrate" in sys.argv:
            migrate_guest(guest, f"cat > {directory}/stream")
        assert wait_until(lambda: destination.execute_command("query-status")["status"] == "running", 120)
        destination.run_script(WRITE_SCRIPT)
        return False


run_main(is_reproduced)
