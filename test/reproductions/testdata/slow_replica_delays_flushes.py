#!/usr/bin/python3
"""A replica whose disk takes 3 s per sync stays in sync, so every flush takes as long, although its peer is fast.

Steps: delay each fsync and fdatasync of the secondary by 3 s (strace); a guest writes with FUA for 25 s.
Expected: the last write takes less than the delay. --control leaves the delay out.
"""
import time

import nbd
from cluster import Cluster
from load import delay_disk, get_peer_name, run_main

DELAY_SECONDS = 3


def main(is_control):
    with Cluster("--units=1", "--unit-size=1GiB", "--hosts=1", "--unit-replicas=2") as cluster:
        cluster.run_command("image", "create", "vm", "--size=16MiB")
        guest = cluster.connect_export("host0", "vm")
        guest.pwrite(b"1" * 4096, 0, nbd.CMD_FLAG_FUA)
        if not cluster.wait_for_health():
            raise RuntimeError("the cluster is not healthy")
        if not is_control:
            delay_disk(cluster, get_peer_name(cluster.find_primary()), DELAY_SECONDS * 1000, "fsync,fdatasync")
        deadline = time.monotonic() + 25
        while (start_time := time.monotonic()) < deadline:
            guest.pwrite(b"2" * 4096, 0, nbd.CMD_FLAG_FUA)
            duration = time.monotonic() - start_time
        print(f"the last write took {duration:.1f} s")
        return duration >= DELAY_SECONDS


run_main(main)
