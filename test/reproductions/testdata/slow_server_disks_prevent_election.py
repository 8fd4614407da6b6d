#!/usr/bin/python3
"""Servers whose disks take 4 s per sync elect no leader.

Steps: delay each fsync and fdatasync of every server by 4 s (strace), and kill the leader. A guest then writes a new extent.
Expected: that write completes within 240 s. --control keeps the leader.
"""
import time

import nbd
from cluster import MIB, Cluster, write_with_timeout
from disaster import SERVERS
from load import delay_disk, run_main

DELAY_MILLISECONDS = 4000
WRITE_TIMEOUT_SECONDS = 240


def is_reproduced(is_control: bool) -> bool:
    with Cluster("--units=1", "--hosts=1", "--unit-size=4GiB") as cluster:
        cluster.run_command("image", "create", "vm", "--size=1GiB")
        guest = cluster.connect_export("host0", "vm")
        guest.pwrite(b"1" * 4096, 0, nbd.CMD_FLAG_FUA)
        assert cluster.wait_for_health()
        leader = cluster.query_json("status")["leader"]
        for name in SERVERS:
            delay_disk(cluster, name, DELAY_MILLISECONDS, "fsync,fdatasync")
        if not is_control:
            cluster.stop_node(leader)
        start_time = time.monotonic()
        result = write_with_timeout(guest, b"2" * 4096, 512 * MIB, WRITE_TIMEOUT_SECONDS, nbd.CMD_FLAG_FUA)
        print(f"the first write: {result} after {time.monotonic() - start_time:.0f} s")
        print(cluster.run_command("status", check=False).partition("Cluster version")[0])
        return result != "ok"


run_main(is_reproduced)
