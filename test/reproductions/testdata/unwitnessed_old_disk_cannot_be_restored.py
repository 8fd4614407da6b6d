#!/usr/bin/python3
"""No flag restores a backup onto an old disk that lacks a record of the reuse log, if the backup has not seen that disk's last flush.

Steps: copy the unit's disk. Delete an image, and take a backup at once. Every server loses its disk, and the unit returns on the copy.
Expected: --old-replica or --accept-data-loss restores the other image, as docs/operations.md says. --control waits 3 s before the backup.
"""
import time

import nbd
from cluster import MIB, Cluster
from disaster import SERVERS, destroy_node, restore_backup, revert_snapshot, take_snapshot
from go_client import run_main


def reproduce_fault(is_control):
    with Cluster("--units=1", "--unit-size=2GiB") as cluster:
        backup_path, flags = f"{cluster.directory}/metadata.backup", ("--old-replica", "unit0")
        for name in ("scratch", "vm"):
            cluster.run_command("image", "create", name, "--size=4MiB")
            guest = cluster.connect_export("host0", name)
            guest.pwrite(b"a" * 4 * MIB, 0, nbd.CMD_FLAG_FUA)
            guest.shutdown()
        time.sleep(3)
        take_snapshot(cluster, "unit0")
        cluster.run_command("image", "delete", "scratch", "--force")
        time.sleep(3 if is_control else 0.1)
        cluster.run_command("backup", backup_path)
        for name in SERVERS:
            destroy_node(cluster, name)
        cluster.stop_node("unit0")
        revert_snapshot(cluster, "unit0", includes_memory=False)
        cluster.start_listening_unit("unit0")
        time.sleep(2)
        if not any(restore_backup(cluster, backup_path, *attempt) for attempt in ((), flags, (*flags, "--accept-data-loss"))):
            return True
        return cluster.connect_export("host1", "vm").pread(4 * MIB, 0) != b"a" * 4 * MIB


run_main(reproduce_fault)
