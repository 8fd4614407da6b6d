#!/usr/bin/python3
"""A vhost-user disk that is plugged into a paused destination gets I/O errors if its image's name is a suffix of another disk's.

A guest boots with the image "metadata". The image "data" is plugged in, written and unplugged.
The guest migrates, and stays paused. "data" is plugged in again, and the guest resumes.
Expected: it writes that disk. --control: the first image is named "root".
"""
import time

from cluster import wait_until
from guests import IS_CONTROL, GuestCluster, Machine, format_vhost_disk, run_main

FIRST_IMAGE = "root" if IS_CONTROL else "metadata"
WRITE_SCRIPT = "dd if=/dev/zero of=/dev/vdb bs=4096 count=1 oflag=direct 2> /dev/null && echo saved || echo failed"


def write_disk(guest):
    guest.wait_for_disk("/dev/vdb")
    return guest.run_script(WRITE_SCRIPT)


def is_reproduced():
    with GuestCluster("--units=1", "--hosts=2", "--unit-size=1GiB") as cluster:
        for image in (FIRST_IMAGE, "data"):
            cluster.run_command("image", "create", image, "--size=64MiB")
        source = Machine(cluster, format_vhost_disk(cluster.attach_image("host0", FIRST_IMAGE)))
        source.plug_vhost_disk(cluster.attach_image("host0", "data"))
        assert write_disk(source) == "saved"
        source.execute_command("device_del", {"id": "data"})
        assert wait_until(lambda: "vdb" not in source.run_script("ls /dev"), 30)
        assert wait_until(source.remove_chardev, 30)
        guest = Machine(cluster, format_vhost_disk(cluster.attach_image("host1", FIRST_IMAGE)), is_incoming=True)
        source.start_migration(guest, 8 << 30)
        assert source.finish_migration(guest) == "completed"
        source.kill()
        time.sleep(3)
        guest.plug_vhost_disk(cluster.attach_image("host1", "data"))
        guest.execute_command("cont")
        result = write_disk(guest)
        print(cluster.read_log("host1", 2), "the write:", result)
        return result != "saved"


run_main(is_reproduced)
