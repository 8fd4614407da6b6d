#!/usr/bin/python3
"""In a cluster without units, one reverted server undoes a confirmed change.

1. The only unit is removed. A follower stops, and the other is snapshotted with its memory. An image is created.
2. The leader is killed and the snapshot is reverted. The two followers start, and 5 s later the old leader.

Expected: the image exists, or its creation has reported a failure. --control does not revert the snapshot.
"""
import time

from cluster import Cluster
from disaster import list_servers_by_role, revert_snapshot, take_snapshot
from go_client import run_main


def reproduce_fault(is_control):
    with Cluster("--units=1", "--hosts=1", "--unit-size=256MiB") as cluster:
        cluster.run_command("unit", "drain", "unit0")
        cluster.run_command("unit", "remove", "unit0")
        leader, reverted, lagging = list_servers_by_role(cluster)
        cluster.stop_node(lagging)
        take_snapshot(cluster, reverted)
        output = cluster.run_command("image", "create", "vm", "--size=1GiB", check=False)
        print("image create:", output)
        cluster.stop_node(leader)
        cluster.stop_node(reverted)
        if not is_control:
            revert_snapshot(cluster, reverted, includes_memory=True)
        cluster.start_node(reverted)
        cluster.start_node(lagging)
        time.sleep(5)
        cluster.start_node(leader)
        if not cluster.wait_for_health(60):
            return True
        return not cluster.query_json("image", "list") and "not confirmed" not in output


run_main(reproduce_fault)
