#!/usr/bin/python3
"""A replica that has just become the only one in sync returns with an old disk, and a new image reads the data of a deleted one.

1. A guest fills an image, and ends. The primary's disk is copied.
2. The image is deleted, and the leader zeroes its space while the pair is in sync. It logs no flush counter for that.
3. The secondary is killed. Once the primary continues alone, the leader and the primary are killed.
4. The primary reboots on the copy, and the others start. A guest of a new image writes one block of each extent, and reads another.

Expected: those blocks are zeros, or the unit waits for its current disk. --control waits 3 s before step 3.
"""
import signal
import time

import nbd
from cluster import MIB, Cluster, wait_until
from disaster import list_servers_by_role, revert_snapshot, take_snapshot
from load import get_peer_name, run_main

MARKER = b"deleted."
ATTEMPT_COUNT = 5  # The leader logs the counters once a second, which can fall between the zeroing and its death.


def is_pool_zeroed(cluster: Cluster) -> bool:
    status = cluster.query_json("status")
    return status["allocated_bytes"] == status["unzeroed_bytes"] == 0


def exposes_data(is_control: bool) -> bool:
    with Cluster("--units=1", "--unit-replicas=2", "--hosts=2", "--unit-size=256MiB") as cluster:
        assert cluster.wait_for_health()
        cluster.run_command("image", "create", "old", "--size=128MiB")
        guest = cluster.connect_export("host0", "old//guest")
        guest.pwrite(MARKER * (4 * MIB // len(MARKER)), 0, nbd.CMD_FLAG_FUA)
        guest.shutdown()
        time.sleep(4)
        leader, primary = list_servers_by_role(cluster)[0], cluster.find_primary()
        take_snapshot(cluster, primary)

        cluster.run_command("image", "delete", "old")
        assert wait_until(lambda: is_pool_zeroed(cluster), 30)
        time.sleep(3 * is_control)
        cluster.stop_node(get_peer_name(primary))
        assert wait_until(lambda: "secondary in sync: false" in cluster.read_log(leader, 0), 30)
        for name in leader, primary:
            cluster.signal_node(name, signal.SIGKILL)
        for name in leader, primary:
            cluster.stop_node(name)
        revert_snapshot(cluster, primary, includes_memory=False)
        for name in leader, primary, get_peer_name(primary):
            cluster.start_node(name)
        if not cluster.wait_for_health(12):
            print("the unit is", cluster.query_json("unit", "list")[0]["state"])
            return False

        cluster.run_command("image", "create", "new", "--size=128MiB")
        guest = cluster.connect_export("host1", "new//guest")
        for offset in range(0, 128 * MIB, 4 * MIB):
            guest.pwrite(b"n" * 4096, offset, nbd.CMD_FLAG_FUA)
        exposed_count = sum(MARKER in guest.pread(4096, offset + 8192) for offset in range(0, 128 * MIB, MIB))
        print(f"{exposed_count} unwritten blocks have the data of the deleted image")
        return exposed_count > 0


run_main(lambda is_control: any(exposes_data(is_control) for _ in range(1 if is_control else ATTEMPT_COUNT)))
