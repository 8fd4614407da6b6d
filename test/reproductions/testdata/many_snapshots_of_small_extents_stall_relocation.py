#!/usr/bin/python3
"""An image with small extents and many snapshots cannot be relocated or drained, and each attempt stalls its guest for 20 s.

Steps: an image of 1 MiB with --extent-size=4KiB is written in reverse order. It is then overwritten before each of 250 snapshots, and relocated beside a guest.
Expected: the relocation succeeds, and no write waits for 10 s.
--control uses the default extent size. The result depends on the time of a round trip to a unit.
"""
import os
import subprocess
import time

import nbd
from cluster import BINARY, KIB, MIB
from load import run_main
from snapshot_cluster import SnapshotCluster

SNAPSHOT_COUNT, MAX_STALL_SECONDS = 250, 10


def main(is_control: bool) -> bool:
    with SnapshotCluster("--servers=1", "--units=2", "--hosts=1", "--unit-size=1GiB", "--unit-replicas=2") as cluster:
        cluster.run_command("image", "create", "vm", "--size=1MiB", *[] if is_control else ["--extent-size=4KiB"])
        cluster.run_command("image", "relocate", "vm", "--to=unit0")
        handle = cluster.connect_export("host0", "vm")
        for offset in reversed(range(0, MIB, 4 * KIB)):
            handle.pwrite(os.urandom(4 * KIB), offset)
        for index in range(SNAPSHOT_COUNT):
            handle.pwrite(os.urandom(MIB), 0, nbd.CMD_FLAG_FUA)
            cluster.run_command("snapshot", "create", f"vm@{index}")
        relocation = subprocess.Popen([BINARY, "image", "relocate", "vm", "--to=unit1"], env=cluster.get_environment())
        cluster.children.append(relocation)
        longest_stall = 0.0
        while relocation.poll() is None:
            start_time = time.monotonic()
            handle.pwrite(os.urandom(4 * KIB), 0, nbd.CMD_FLAG_FUA)
            longest_stall = max(longest_stall, time.monotonic() - start_time)
            time.sleep(0.05)
        print(f"exit status {relocation.returncode}, longest write {longest_stall:.1f} s")
        return relocation.returncode != 0 or longest_stall > MAX_STALL_SECONDS


run_main(main)
