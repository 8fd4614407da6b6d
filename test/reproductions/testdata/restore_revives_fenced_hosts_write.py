#!/usr/bin/python3
"""A restore shows a dead host's unsynced writes in blocks that were since read as zeros, or zeroed and flushed.

Steps: a guest on host0 writes three blocks of a new extent, and its host dies before a sync. A tool on host1 opens the image, which fences host0,
and reads zeros there. Take a backup, lose all servers, and restore.
With --zero, a guest on host1 takes the image after the backup, zeroes the second block, trims the third, flushes and reads all three.
The servers are lost 5 s later, while the unit still zeroes a deleted image.
Expected: all three blocks still read as zeros. --control restarts the servers on their disks.
"""
import sys
import time

import nbd
from cluster import GIB, MIB, Cluster, wait_until, write_with_timeout
from disaster import SERVERS, destroy_node, restore_backup
from go_client import run_main
from store_files import list_data_paths, read_stored_blocks

UNSYNCED_BLOCK = b"unsynced" * 512
OFFSETS = {"read": 32 * MIB, "zeroed": 33 * MIB, "trimmed": 34 * MIB}


def read_blocks(handle):
    return {name: bytes(handle.pread(4096, offset)[:8]) for name, offset in OFFSETS.items()}


def allocate_large_image(cluster):
    cluster.run_command("image", "create", "large", "--size=30GiB")
    tool = cluster.connect_export("host2", "large")
    for offset in range(0, 30 * GIB, GIB):
        tool.zero(GIB, offset, nbd.CMD_FLAG_NO_HOLE)
    tool.flush()
    tool.shutdown()


def write_without_commit(cluster, guest):
    """The agent syncs by itself after 200 ms, so it reaches the unit only once it is cut off from the servers."""
    def count_stored_blocks():
        return sum(list(read_stored_blocks(path).values()).count(UNSYNCED_BLOCK) for path in list_data_paths(cluster.nodes["unit0"]))

    guest.pwrite(bytes(4096), 0, nbd.CMD_FLAG_FUA)  # The agent logs in.
    cluster.set_gate("host0", "units", True)
    for offset in OFFSETS.values():
        assert write_with_timeout(guest, UNSYNCED_BLOCK, offset, 60) == "ok"
    cluster.set_gate("host0", "servers", True)
    cluster.set_gate("host0", "units", False)
    assert wait_until(lambda: count_stored_blocks() >= len(OFFSETS), 60)


def reproduce_fault(is_control):
    with Cluster("--units=1", "--hosts=3", "--unit-size=64GiB", "--fault-injection") as cluster:
        backup_path = f"{cluster.directory}/metadata.backup"
        if "--zero" in sys.argv:
            allocate_large_image(cluster)
        cluster.run_command("image", "create", "vm", "--size=64MiB")
        guest = cluster.connect_export("host0", "vm//guest")
        write_without_commit(cluster, guest)
        cluster.stop_node("host0")
        tool = cluster.connect_export("host1", "vm", 60)
        expected = read_blocks(tool)
        assert not any(map(any, expected.values())), "the writes were synced before host0 died"
        tool.shutdown()
        time.sleep(3)
        cluster.run_command("backup", backup_path)
        if "--zero" in sys.argv:
            cluster.run_command("image", "delete", "large", "--force")
            successor = cluster.connect_export("host1", "vm//guest", 60)
            successor.zero(4096, OFFSETS["zeroed"])
            successor.trim(2 * MIB, OFFSETS["trimmed"])
            successor.flush()
            assert read_blocks(successor) == expected
            time.sleep(5)
        for name in SERVERS:
            cluster.stop_node(name) if is_control else destroy_node(cluster, name)
        if is_control:
            for name in SERVERS:
                cluster.start_node(name)
        else:
            assert restore_backup(cluster, backup_path)
        actual = read_blocks(cluster.connect_export("host2", "vm//readonly", 60))
        print("afterwards:", actual)
        return actual != expected


run_main(reproduce_fault)
