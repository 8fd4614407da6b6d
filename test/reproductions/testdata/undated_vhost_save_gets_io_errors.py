#!/usr/bin/python3
"""A vhost-user guest from its newest save gets I/O errors if it starts with new rings, and the agent cannot find the save.

A guest writes its disk, and unloads the driver. It is saved, and restored by a command that names the file with a wildcard. It loads the driver.
Expected: it writes the disk. --control: the command has the path of the file.
"""
import time

from cluster import wait_until
from guests import IS_CONTROL, GuestCluster, Machine, format_vhost_disk, run_main

WRITE_SCRIPT = "dd if=/dev/zero of=/dev/vda bs=4096 count=1 oflag=direct 2> /dev/null && echo saved || echo failed"


class RestoredMachine(Machine):
    def wait_for_boot(self, timeout_seconds=120):
        assert wait_until(lambda: self.execute_command("query-status")["status"] == "running", timeout_seconds)


def is_reproduced():
    with GuestCluster("--units=1", "--hosts=1", "--unit-size=1GiB") as cluster:
        cluster.run_command("image", "create", "disk", "--size=64MiB")
        disk, save_path = format_vhost_disk(cluster.attach_image("host0", "disk")), f"{cluster.directory}/save"
        guest = Machine(cluster, disk)
        assert guest.run_script(f"{WRITE_SCRIPT}; rmmod virtio_blk") == "saved"
        guest.set_bandwidth(8 << 30)
        guest.execute_command("migrate", {"uri": f"exec:cat > {save_path}"})
        assert wait_until(lambda: guest.execute_command("query-migrate")["status"] == "completed", 120)
        time.sleep(2)
        guest.kill()
        guest = RestoredMachine(cluster, [*disk, "-incoming", f"exec:cat {save_path}{'' if IS_CONTROL else '*'}"])
        guest.run_script("for module in /modules/*; do insmod $module 2> /dev/null || true; done")
        assert wait_until(lambda: "vda" in guest.run_script("ls /dev"), 30)
        return guest.run_script(WRITE_SCRIPT) != "saved"


run_main(is_reproduced)
