#!/usr/bin/python3
"""A replica that has just become the only one in sync returns with an old disk, and a saved write through the server is lost on both replicas.

1. The guest's host cannot reach the only pair, so it writes through the server. The primary's disk is copied.
2. The guest overwrites a block and flushes, while the pair is in sync. The leader logs no flush counter for that.
3. The secondary is killed. Once the primary continues alone, the leader and the primary are killed.
4. The primary reboots on the copy. The secondary, which has the write, and the leader start too.

Expected: the read returns the second write, or waits for the current disk. --control waits 3 s before step 3.
--promote exchanges the roles: the primary is killed first, and the promoted secondary reboots on its copy.
"""
import signal
import sys
import time

from cluster import Cluster, flush_with_timeout, read_with_timeout, wait_until, write_with_timeout
from disaster import describe_read, list_servers_by_role, revert_snapshot, take_snapshot
from load import get_peer_name, run_main

OLD_BLOCK, SAVED_BLOCK = b"first write".ljust(4096, b"."), b"second write".ljust(4096, b".")
ATTEMPT_COUNT = 3  # The leader logs the counters once a second, which can fall between the write and its death.


def count_epochs(cluster: Cluster, leader: str) -> int:
    return cluster.read_log(leader, 0).count("secondary in sync: false")


def loses_write(is_control: bool) -> bool:
    with Cluster("--units=1", "--unit-replicas=2", "--hosts=2", "--unit-size=256MiB", "--fault-injection") as cluster:
        assert cluster.wait_for_health()
        cluster.run_command("image", "create", "vm", "--size=16MiB")
        cluster.set_gate("host0", "units", True)
        guest = cluster.connect_export("host0", "vm//guest")
        assert write_with_timeout(guest, OLD_BLOCK, 0, 30) == flush_with_timeout(guest, 30) == "ok"
        time.sleep(3)
        leader, primary = list_servers_by_role(cluster)[0], cluster.find_primary()
        remaining = get_peer_name(primary) if "--promote" in sys.argv else primary
        take_snapshot(cluster, remaining)

        assert write_with_timeout(guest, SAVED_BLOCK, 0, 30) == flush_with_timeout(guest, 30) == "ok"
        time.sleep(3 * is_control)
        start_time, epoch_count = time.monotonic(), count_epochs(cluster, leader)
        cluster.stop_node(get_peer_name(remaining))
        assert wait_until(lambda: count_epochs(cluster, leader) > epoch_count, 30)
        for name in leader, remaining:
            cluster.signal_node(name, signal.SIGKILL)
        print(f"the faults took {time.monotonic() - start_time:.2f} s")
        for name in leader, remaining:
            cluster.stop_node(name)
        revert_snapshot(cluster, remaining, includes_memory=False)
        for name in get_peer_name(remaining), remaining, leader:
            cluster.start_node(name)
        is_healthy = cluster.wait_for_health(20)
        result = describe_read(*read_with_timeout(guest, 4096, 0, 5), SAVED_BLOCK)
        print(f"healthy: {is_healthy}; the saved block: {result}")
        return result.startswith(("other data", "zeros"))


run_main(lambda is_control: any(loses_write(is_control) for _ in range(1 if is_control else ATTEMPT_COUNT)))
