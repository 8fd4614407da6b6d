#!/usr/bin/python3
"""A restore drops flushed writes to an extent that the backup has allocated, and names neither the image nor the unit.

Steps: a guest writes a new extent, and has not flushed when the backup is taken. It then flushes, and saves another block in that extent.
Every server loses its disk. Restore, and read both blocks.
Expected: they are kept, or the restore names their unit. --control flushes before the backup.
"""
import time

import nbd
from cluster import Cluster
from disaster import SERVERS, destroy_node
from go_client import run_main


def reproduce_fault(is_control):
    with Cluster("--units=1", "--unit-size=64MiB") as cluster:
        backup_path, block = f"{cluster.directory}/metadata.backup", b"a" * 4096
        cluster.run_command("image", "create", "vm", "--size=32MiB")
        guest = cluster.connect_export("host0", "vm")
        guest.pwrite(block, 0)
        if is_control:
            guest.flush()
        time.sleep(3)
        print(cluster.run_command("image", "list"))
        cluster.run_command("backup", backup_path)
        guest.flush()
        guest.pwrite(block, len(block), nbd.CMD_FLAG_FUA)
        for name in SERVERS:
            destroy_node(cluster, name)
        output = cluster.run_command("server", "restore", backup_path, "--config", cluster.nodes[SERVERS[0]]["config"])
        print(output)
        for name in SERVERS:
            cluster.start_node(name)
        data = cluster.connect_export("host1", "vm").pread(2 * len(block), 0)
        print("read after the restore:", bytes(data[:8]))
        return data != 2 * block and "unit0" not in output


run_main(reproduce_fault)
