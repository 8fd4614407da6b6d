#!/usr/bin/python3
"""After one server's revert and the loss of another's disk, a secondary that is out of sync is promoted, and a guest reads an overwritten block.

The server with the empty disk copies the outdated log, and then counts towards the agreement of every server.

1. A guest saves a block on the only pair. One follower is killed, and the other is snapshotted with its memory.
2. The secondary is killed. The guest overwrites the block and flushes.
3. The leader, the primary and the guest's agent are killed. The snapshot is reverted.
4. The secondary and all servers start, the former leader with an empty disk. A new guest on another host reads the block.

Expected: the read waits for the primary. --control starts the former leader on its own disk.
"""
import time

from cluster import Cluster, flush_with_timeout, read_with_timeout, write_with_timeout
from disaster import describe_read, empty_directories, list_servers_by_role, revert_snapshot, take_snapshot
from load import get_peer_name, run_main

OLD_BLOCK, SAVED_BLOCK = b"first write".ljust(4096, b"."), b"second write".ljust(4096, b".")


def is_reproduced(is_control: bool) -> bool:
    with Cluster("--units=1", "--unit-replicas=2", "--hosts=2", "--unit-size=256MiB") as cluster:
        assert cluster.wait_for_health()
        cluster.run_command("image", "create", "vm", "--size=16MiB")
        guest = cluster.connect_export("host0", "vm//guest")
        assert write_with_timeout(guest, OLD_BLOCK, 0) == flush_with_timeout(guest) == "ok"
        leader, reverted, lagging = list_servers_by_role(cluster)
        primary = cluster.find_primary()
        time.sleep(1.5)

        cluster.stop_node(lagging)
        take_snapshot(cluster, reverted)
        cluster.stop_node(get_peer_name(primary))
        assert write_with_timeout(guest, SAVED_BLOCK, 0, 60) == flush_with_timeout(guest, 60) == "ok"
        for name in (leader, primary, "host0", reverted):
            cluster.stop_node(name)
        revert_snapshot(cluster, reverted, includes_memory=True)
        if not is_control:
            empty_directories(cluster, leader, "data_directory", "runtime_directory")

        for name in (get_peer_name(primary), reverted, lagging, leader):
            cluster.start_node(name)
        successor = cluster.connect_export("host1", "vm//guest", 20)
        result = "the open waits" if successor is None else describe_read(*read_with_timeout(successor, 4096, 0, 20), SAVED_BLOCK)
        print("the saved block while the primary is down:", result)
        return result.startswith(("other data", "zeros"))


run_main(is_reproduced)
