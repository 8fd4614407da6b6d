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
from cluster import GIB, MIB, Cluster
from disaster import SERVERS, destroy_node, restore_backup
from go_client import run_main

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


def reproduce_fault(is_control):
    with Cluster("--units=1", "--hosts=3", "--unit-size=64GiB") as cluster:
        backup_path = f"{cluster.directory}/metadata.backup"
        if "--zero" in sys.argv:
            allocate_large_image(cluster)
        cluster.run_command("image", "create", "vm", "--size=64MiB")
        guest = cluster.connect_export("host0", "vm//guest")
        for offset in OFFSETS.values():
            guest.pwrite(b"unsynced" * 512, offset)
        time.sleep(0.03)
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
