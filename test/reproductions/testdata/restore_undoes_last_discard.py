#!/usr/bin/python3
"""A restore shows an image's earlier data in blocks that were discarded just before all servers were lost.

Steps: take a backup; a guest discards two ranges and flushes; the servers are killed before the second is zeroed; restore.
Expected: both read as zeros. --control waits for the zeroing.
"""
import signal
import sys
import time
import traceback

from cluster import MIB, Cluster
from disaster import SERVERS, destroy_node, restore_backup

RANGE_SIZE = 128 * MIB


def reproduce_fault(is_control):
    with Cluster("--units=1", "--hosts=2", "--unit-size=16GiB") as cluster:
        backup_path = f"{cluster.directory}/metadata.backup"
        cluster.run_command("image", "create", "vm", f"--size={2 * RANGE_SIZE}")
        guest = cluster.connect_export("host0", "vm")
        for offset in 0, RANGE_SIZE:
            guest.pwrite(b"x" * MIB, offset)
        guest.flush()
        time.sleep(2)
        cluster.run_command("backup", backup_path)
        for offset in 0, RANGE_SIZE:
            time.sleep(0.4)  # The first discard starts a batch, and the second waits for the next.
            guest.trim(RANGE_SIZE, offset)
            guest.flush()
        time.sleep(3 if is_control else 0)
        for name in SERVERS:
            cluster.signal_node(name, signal.SIGSTOP)
        for name in SERVERS:
            destroy_node(cluster, name)
        assert restore_backup(cluster, backup_path)
        return any(cluster.connect_export("host1", "vm").pread(4096, RANGE_SIZE))


try:
    sys.exit(int(reproduce_fault("--control" in sys.argv)))
except Exception:
    traceback.print_exc()
    sys.exit(2)
