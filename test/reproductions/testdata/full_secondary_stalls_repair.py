#!/usr/bin/python3
"""After a full primary is replaced, a read of corrupt blocks neither succeeds nor fails for minutes.

Steps: a guest saves 8 MiB. The primary's file system fills, and the guest writes until the secondary is promoted, and 64 MiB more.
64 saved blocks are damaged on the promoted replica. The guest reads them with one request.
Expected: the read gives the saved data, or EIO, within 30 s. --control frees the space before the read.
--without-promotion fills the secondary instead, which gives the same state in earlier releases.
"""
import os
import subprocess
import sys
import time

from faulty_disk import run_with_disks

import nbd
from cluster import MIB, Cluster, read_with_timeout, write_with_timeout
from store_files import flip_stored_bits

DAMAGED_SIZE = 64 * 4096
FULL_REPLICA, DAMAGED_REPLICA = ("unit0b", "unit0a") if "--without-promotion" in sys.argv else ("unit0a", "unit0b")


def run_scenario(cluster, disks):
    cluster.run_command("image", "create", "vm", "--size=512MiB")
    guest, saved_data, filler = cluster.connect_export("host0", "vm"), os.urandom(8 * MIB), f"{disks[FULL_REPLICA].mount_point}/filler"
    guest.pwrite(saved_data, 0, nbd.CMD_FLAG_FUA)
    cluster.make_primary("unit0a")
    subprocess.run(["fallocate", "--length=1G", filler], stderr=subprocess.DEVNULL)
    for offset in range(8 * MIB, 136 * MIB, 4 * MIB):
        if write_with_timeout(guest, os.urandom(4 * MIB), offset, 30, nbd.CMD_FLAG_FUA) != "ok":
            time.sleep(2)
    assert cluster.find_primary() == DAMAGED_REPLICA
    guest.flush()
    assert flip_stored_bits(cluster.nodes[DAMAGED_REPLICA], saved_data[:DAMAGED_SIZE])
    if "--control" in sys.argv:
        os.remove(filler)
    time.sleep(3)
    start_time = time.monotonic()
    result, data = read_with_timeout(guest, DAMAGED_SIZE, 0, 30)
    print(f"read: {result} after {time.monotonic() - start_time:.1f} s; {cluster.read_log(DAMAGED_REPLICA, 0).count('repaired a corrupt')} blocks are repaired")
    return result != "EIO" and data != saved_data[:DAMAGED_SIZE]


run_with_disks(Cluster("--units=1", "--hosts=1", "--unit-size=1GiB", "--unit-replicas=2"), {FULL_REPLICA: (256 * MIB, "ext4")}, run_scenario)
