#!/usr/bin/python3
"""A vhost-user disk that is plugged into the paused destination of a migration gets I/O errors, if the same guest has used it before.

1. A guest with two disks writes the second one, which is then unplugged.
2. The guest migrates, and stays paused. The source ends. Plug the second disk in, and resume the guest.

Expected: the guest writes that disk. --control: the guest resumes before the disk is plugged in. --read-only: the command line also has a read-only disk.
"""
import sys
import time

from cluster import wait_until
from guests import IS_CONTROL, GuestCluster, Machine, format_vhost_disk, run_main

HAS_READ_ONLY_DISK = "--read-only" in sys.argv
DEVICE_NAME = "vdc" if HAS_READ_ONLY_DISK else "vdb"
WRITE_SCRIPT = f"dd if=/dev/zero of=/dev/{DEVICE_NAME} bs=4096 count=1 oflag=direct 2> /dev/null && echo saved || echo failed"


def format_disks(cluster, host):
    disks = format_vhost_disk(cluster.attach_image(host, "root"))
    return disks + format_vhost_disk(cluster.attach_image(host, "base", "--read-only"), 1) if HAS_READ_ONLY_DISK else disks


def write_disk(guest):
    guest.wait_for_disk(f"/dev/{DEVICE_NAME}")
    return guest.run_script(WRITE_SCRIPT)


def is_reproduced():
    with GuestCluster("--units=1", "--hosts=2", "--unit-size=1GiB") as cluster:
        for image in ("root", "base", "data"):
            cluster.run_command("image", "create", image, "--size=64MiB")
        source = Machine(cluster, format_disks(cluster, "host0"))
        source.plug_vhost_disk(cluster.attach_image("host0", "data"))
        assert write_disk(source) == "saved"
        source.execute_command("device_del", {"id": "data"})
        assert wait_until(lambda: DEVICE_NAME not in source.run_script("ls /dev"), 30)
        assert wait_until(source.remove_chardev, 30)
        guest = Machine(cluster, format_disks(cluster, "host1"), is_incoming=True)
        source.start_migration(guest, 8 << 30)
        assert source.finish_migration(guest) == "completed"
        source.kill()
        time.sleep(3)
        if IS_CONTROL:
            guest.execute_command("cont")
        guest.plug_vhost_disk(cluster.attach_image("host1", "data"))
        guest.execute_command("cont")
        result = write_disk(guest)
        print(cluster.read_log("host1", 2), "the write:", result)
        return result != "saved"


run_main(is_reproduced)
