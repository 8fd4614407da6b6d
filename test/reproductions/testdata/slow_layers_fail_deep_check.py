#!/usr/bin/python3
"""'check --deep' fails on an intact unit whose layers take over 50 s to read.

Steps: an image of 1 GiB gets a snapshot, and one block of each MiB is overwritten. The unit restarts, and its disk is limited to 64 KiB/s. Run 'check --deep'.
Expected: it succeeds. --control does not limit the disk.
"""
import os
import signal
import sys
import time

from faulty_disk import FaultyDisk, run_with_disks

import nbd
from cluster import GIB, KIB, MIB
from snapshot_cluster import SnapshotCluster

CHECKPOINT_TIMEOUT_SECONDS = 8


def write_each_region(guest: nbd.NBD) -> None:
    for offset in range(0, GIB, MIB):
        guest.pwrite(os.urandom(4 * KIB), offset)
    guest.flush()


def run_scenario(cluster: SnapshotCluster, disks: dict[str, FaultyDisk]) -> bool:
    cluster.run_command("image", "create", "vm", "--size=1GiB")
    guest = cluster.connect_export("host0", "vm")
    write_each_region(guest)
    cluster.run_command("snapshot", "create", "vm@nightly")
    write_each_region(guest)
    guest.zero(MIB, 0, nbd.CMD_FLAG_FUA)  # A checkpoint writes the pages within 5 s of freeing a block.
    guest.shutdown()
    time.sleep(CHECKPOINT_TIMEOUT_SECONDS)
    cluster.stop_node("unit0", signal.SIGTERM)
    disks["unit0"].unmount()
    disks["unit0"].mount()
    cluster.start_listening_unit("unit0")
    assert cluster.wait_for_health()
    cluster.run_command("check")
    disks["unit0"].limit_throughput(0 if "--control" in sys.argv else 64 * KIB)
    start_time, result = time.monotonic(), cluster.run_with_input(b"", "check", "--deep")
    print(f"exit status {result.returncode} after {time.monotonic() - start_time:.0f} s: {(result.stdout + result.stderr).decode().strip()}")
    disks["unit0"].limit_throughput(0)
    return result.returncode != 0


run_with_disks(SnapshotCluster("--servers=1", "--units=1", "--hosts=1", "--unit-size=2GiB", "--unit-engine=ring"), {"unit0": (400 * MIB, "ext4")}, run_scenario)
