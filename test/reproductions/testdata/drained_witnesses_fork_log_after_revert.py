#!/usr/bin/python3
"""A new leader ignores drained units that hold the mark of an unconfirmed entry, so the servers stop until a restore.

1. unit0 has an image, and unit1 and unit2 are drained. A follower stops, and the other is snapshotted with its memory.
2. unit0 stops. An operator's rename gets no confirmation, but the drained units take its mark.
3. The leader is killed and the snapshot is reverted. unit0 and both followers start while the drained units are down, and a guest writes.
4. The drained units and the old leader start.

Expected: the servers heal by themselves, and the saved blocks are readable. --control does not revert the snapshot.
"""
import subprocess
import time

import nbd
from cluster import BINARY, ENVIRONMENT, MIB, Cluster, read_with_timeout, write_with_timeout
from disaster import describe_read, list_servers_by_role, revert_snapshot, take_snapshot
from go_client import run_main

DRAINED_UNITS = ("unit1", "unit2")
BLOCK = b"a" * 4096


def reproduce_fault(is_control):
    with Cluster("--units=3", "--hosts=2", "--unit-size=256MiB") as cluster:
        for unit in DRAINED_UNITS:
            cluster.run_command("unit", "drain", unit)
        for name in ("vm", "old"):
            cluster.run_command("image", "create", name, "--size=128MiB")
        guest = cluster.connect_export("host0", "vm")
        guest.pwrite(BLOCK, 0, nbd.CMD_FLAG_FUA)
        leader, reverted, lagging = list_servers_by_role(cluster)
        cluster.stop_node(lagging)
        take_snapshot(cluster, reverted)
        cluster.stop_node("unit0")
        rename = subprocess.Popen([BINARY, "image", "rename", "old", "new"], env=dict(ENVIRONMENT, FENCEFS_CONFIG=cluster.admin_config))
        time.sleep(3)
        print("the exit status of the rename after 3 s:", rename.poll())
        rename.kill()
        for name in (leader, reverted, *DRAINED_UNITS):
            cluster.stop_node(name)
        if not is_control:
            revert_snapshot(cluster, reverted, includes_memory=True)
        for name in ("unit0", reverted, lagging):
            cluster.start_node(name)
        print("first write beside the silent drained units:", write_with_timeout(guest, BLOCK, 64 * MIB, 10, nbd.CMD_FLAG_FUA))
        for name in (*DRAINED_UNITS, leader):
            cluster.start_node(name)
        time.sleep(10)
        is_healthy = cluster.wait_for_health(75)
        print(cluster.run_command("status", check=False), cluster.run_command("recover", check=False), sep="\n")
        reader = cluster.connect_export("host1", "vm//readonly")
        result = describe_read(*read_with_timeout(reader, len(BLOCK), 0), BLOCK) if reader else "no handshake"
        print(f"healthy: {is_healthy}; the saved block: {result}")
        return not is_healthy or result != "correct"


run_main(reproduce_fault)
