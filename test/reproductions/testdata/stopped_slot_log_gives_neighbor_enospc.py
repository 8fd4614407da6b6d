#!/usr/bin/python3
"""A ring store that stops under load keeps a log of nearly all free space, so another unit on its disk gives ENOSPC for allocated ranges.

Steps: two units of 1 GiB share a file system of 1.4 times their sizes, as two slots of one disk do. A guest fills an image on the first and overwrites
it for a while. That unit then gets SIGTERM. Another guest writes an image on the second unit, which it has zeroed with NO_HOLE.
Expected: no write fails, since docs/deployment.md asks for 1.25 times the sizes of the slots. --control leaves out the overwrites.
"""
import os
import random
import signal
import subprocess

import nbd
from cluster import KIB, MIB, Cluster
from go_client import run_main

UNITS = ("unit0", "unit1")
FILE_SYSTEM_SIZE, IMAGE_SIZE, WRITE_SIZE, OVERWRITE_SIZE = 2868 * MIB, 896 * MIB, 4 * MIB, 256 * KIB


class SharedDiskCluster(Cluster):
    """A cluster whose UNITS have their data directories on one file system."""

    def start_cluster(self) -> None:
        self.disk = f"{self.directory}/disk"
        os.mkdir(self.disk)
        subprocess.run(["mkfs.ext4", "-q", "-m0", "-b4096", f"{self.disk}.ext4", f"{FILE_SYSTEM_SIZE // MIB}M"], check=True, stdout=subprocess.DEVNULL)
        subprocess.run(["mount", "-o", "loop", f"{self.disk}.ext4", self.disk], check=True)
        self.mount_points.append(self.disk)
        for name in UNITS:
            source, target = f"{self.disk}/{name}", f"{self.directory}/{name}/data"
            os.mkdir(source)
            os.makedirs(target)
            subprocess.run(["mount", "--bind", source, target], check=True)
            self.mount_points.append(target)
        super().start_cluster()

    def measure_free_bytes(self) -> int:
        status = os.statvfs(self.disk)
        return status.f_bavail * status.f_frsize

    def open_new_image(self, name: str, unit: str) -> nbd.NBD:
        self.run_command("image", "create", name, f"--size={IMAGE_SIZE}")
        self.run_command("image", "relocate", name, "--to", unit)
        return self.connect_export("host0", name)


def write_image(handle: nbd.NBD) -> int | None:
    """Save all of the image. Return the offset at which a request gets ENOSPC, or None."""
    data = os.urandom(WRITE_SIZE)
    try:
        for offset in range(0, IMAGE_SIZE, WRITE_SIZE):
            handle.pwrite(data, offset, nbd.CMD_FLAG_FUA)
    except nbd.Error as error:
        if error.errno != "ENOSPC":
            raise
        return offset
    return None


def overwrite_until_disk_is_full(cluster: SharedDiskCluster, handle: nbd.NBD) -> None:
    """Overwrite random ranges until the other unit's image no longer fits, or until they amount to six times the image."""
    data = os.urandom(OVERWRITE_SIZE)
    for _ in range(6 * IMAGE_SIZE // OVERWRITE_SIZE):
        if cluster.measure_free_bytes() < IMAGE_SIZE // 2:
            break
        handle.pwrite(data, random.randrange(0, IMAGE_SIZE, OVERWRITE_SIZE))
    handle.flush()


def main(is_control: bool) -> bool:
    with SharedDiskCluster("--servers=1", "--units=2", "--hosts=1", "--unit-size=1GiB") as cluster:
        busy, neighbor = cluster.open_new_image("busy", "unit0"), cluster.open_new_image("neighbor", "unit1")
        neighbor.zero(IMAGE_SIZE, 0, nbd.CMD_FLAG_NO_HOLE)
        neighbor.flush()
        if write_image(busy) is not None:
            raise RuntimeError(f"unit0 has not accepted {IMAGE_SIZE} bytes")
        if not is_control:
            overwrite_until_disk_is_full(cluster, busy)
        cluster.stop_node("unit0", signal.SIGTERM)
        print("MiB in the log of the stopped unit:", os.stat(f"{cluster.disk}/unit0/store/ring").st_blocks * 512 // MIB)
        print("free MiB:", cluster.measure_free_bytes() // MIB)
        failed_offset = write_image(neighbor)
        print("first allocated offset with ENOSPC:", failed_offset)
        return failed_offset is not None


run_main(main)
