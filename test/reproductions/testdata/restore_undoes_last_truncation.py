#!/usr/bin/python3
"""A restore shows a file's earlier data in blocks that were truncated away just before all servers were lost.

Steps: take a backup; shrink two images and grow them again, so that they read as zeros; lose all servers; restore.
Expected: the freed blocks read as zeros. --control waits 3 s before the loss.
"""
import signal
import time

from cluster import MIB, Cluster
from disaster import SERVERS, destroy_node, restore_backup
from go_client import run_main

IMAGES = "vm0", "vm1"


def reproduce_fault(is_control):
    with Cluster("--units=1", "--hosts=2", "--unit-size=16GiB") as cluster:
        backup_path = f"{cluster.directory}/metadata.backup"
        for name in IMAGES:
            cluster.run_command("image", "create", name, "--size=128MiB")
            guest = cluster.connect_export("host0", name)
            guest.pwrite(b"x" * MIB, 64 * MIB)
            guest.flush()
            guest.shutdown()
        time.sleep(2)
        cluster.run_command("backup", backup_path)
        for name in IMAGES:
            time.sleep(0.2)  # The first truncation starts a batch, and the second waits for the next.
            cluster.run_command("image", "resize", name, "--size=1MiB", "--force")
            cluster.run_command("image", "resize", name, "--size=128MiB")
        assert not any(cluster.connect_export("host0", "vm1//readonly").pread(4096, 64 * MIB))
        time.sleep(3 if is_control else 0)
        for name in SERVERS:
            cluster.signal_node(name, signal.SIGSTOP)
        for name in SERVERS:
            destroy_node(cluster, name)
        assert restore_backup(cluster, backup_path)
        return any(cluster.connect_export("host1", "vm1").pread(4096, 64 * MIB))


run_main(reproduce_fault)
