#!/usr/bin/python3
"""After a change of the leader, a pair whose secondary takes 3 s per sync serves no first write for as long as the cluster is busy.

Steps: delay each fsync and fdatasync of one secondary by 3 s (strace). A guest of another unit flushes ten times a second, so the log grows.
The leader is killed and restarted at once. A guest of the slow pair then writes a new extent.
Expected: that write completes within 150 s. --control keeps the leader.
"""
import time

import nbd
from cluster import MIB, Cluster, write_with_timeout
from load import Guest, delay_disk, get_peer_name, run_main

DELAY_MILLISECONDS = 3000
WRITE_TIMEOUT_SECONDS = 150


def is_reproduced(is_control: bool) -> bool:
    with Cluster("--units=2", "--unit-replicas=2", "--hosts=2", "--unit-size=4GiB") as cluster:
        for name, unit in ("slow", "unit0"), ("busy", "unit1"):
            cluster.run_command("image", "create", name, "--size=1GiB")
            cluster.run_command("image", "relocate", name, "--to", unit)
        guest = cluster.connect_export("host0", "slow")
        guest.pwrite(b"1" * 4096, 0, nbd.CMD_FLAG_FUA)
        neighbor = Guest(cluster, "host1", "busy", lambda: [0], interval_seconds=0.1)
        assert cluster.wait_for_health()
        delay_disk(cluster, get_peer_name(cluster.find_primary()), DELAY_MILLISECONDS, "fsync,fdatasync")
        if not is_control:
            cluster.stop_node(leader := cluster.query_json("status")["leader"])
            cluster.start_node(leader)
        start_time = time.monotonic()
        result = write_with_timeout(guest, b"2" * 4096, 512 * MIB, WRITE_TIMEOUT_SECONDS, nbd.CMD_FLAG_FUA)
        print(f"the first write: {result} after {time.monotonic() - start_time:.0f} s")
        neighbor.stop_guest()
        print(cluster.run_command("status", check=False).partition("Leader")[0])
        return result != "ok"


run_main(is_reproduced)
