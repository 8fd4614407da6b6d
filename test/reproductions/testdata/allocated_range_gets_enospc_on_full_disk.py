#!/usr/bin/python3
"""A write to a range that was zeroed with NO_HOLE gets ENOSPC if the file system under its unit is full.

Steps: a guest zeroes 64 MiB with NO_HOLE. Another program fills the unit's file system. The guest writes that range and flushes.
Expected: no error. --control leaves the file system alone.
"""
import os
import subprocess
import sys

from faulty_disk import run_with_disks

import nbd
from cluster import MIB, Cluster

IMAGE_SIZE = 64 * MIB


def run_scenario(cluster, disks):
    cluster.run_command("image", "create", "vm", f"--size={IMAGE_SIZE}")
    guest = cluster.connect_export("host0", "vm")
    guest.zero(IMAGE_SIZE, 0, nbd.CMD_FLAG_NO_HOLE)
    guest.flush()
    if "--control" not in sys.argv:
        subprocess.run(["fallocate", "--length=1G", f"{disks['unit0'].mount_point}/filler"], stderr=subprocess.DEVNULL)
    try:
        for offset in range(0, IMAGE_SIZE, MIB):
            guest.pwrite(os.urandom(MIB), offset, nbd.CMD_FLAG_FUA)
    except nbd.Error as error:
        print(f"write at offset {offset}: {error.errno}")
        if error.errno != "ENOSPC":
            raise
        return True
    return False


run_with_disks(Cluster("--units=1", "--hosts=1", "--unit-size=1GiB"), {"unit0": (256 * MIB, "ext4")}, run_scenario)
