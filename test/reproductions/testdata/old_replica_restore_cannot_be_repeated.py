#!/usr/bin/python3
"""Once a backup has been restored with --old-replica and the servers have run, that backup cannot be restored again.

Steps: copy the unit's disk. Delete an image, save a write, and take a backup. Every server loses its disk, and the unit returns on the copy.
Restore with --old-replica. The servers are lost again before the next backup. Restore the same backup, with any flag that keeps the unit.
Expected: that succeeds, and the image has the data of the copy. --control deletes no image before the backup.
With --earlier-backup, the restored cluster deletes vm and reuses its blocks. The second restore is of a backup from before the copy, with no flag.
Expected: it is refused, or vm reads zeros. If a host's receipt exposes the old disk, that holds after the remedy of `recover`.
"""
import sys
import time

import nbd
from cluster import MIB, Cluster
from disaster import SERVERS, destroy_node, keep_reuse_log, restore_backup, revert_snapshot, take_snapshot
from go_client import run_main


def destroy_servers(cluster):
    for name in SERVERS:
        destroy_node(cluster, name)


def reuse_blocks(cluster):
    cluster.run_command("image", "delete", "vm", "--force")
    time.sleep(2)
    cluster.run_command("image", "create", "other", "--size=56MiB")
    guest = cluster.connect_export("host1", "other")
    for offset in range(0, 56 * MIB, 8 * MIB):
        guest.pwrite(b"secret! " * MIB, offset, nbd.CMD_FLAG_FUA)


def read_first_block(cluster):
    data = cluster.connect_export("host1", "vm").pread(4096, 0)
    print("read of vm:", bytes(data[:8]))
    return data


def reproduce_fault(is_control):
    with Cluster("--units=1", "--unit-size=64MiB") as cluster:
        backup_path, flags = f"{cluster.directory}/metadata.backup", ("--old-replica", "unit0")
        cluster.run_command("image", "import", cluster.admin_config, "scratch")
        cluster.run_command("image", "create", "vm", "--size=64MiB")
        guest = cluster.connect_export("host0", "vm")
        guest.pwrite(b"a" * 4096, 0, nbd.CMD_FLAG_FUA)
        cluster.run_command("backup", backup_path + ".earlier")
        take_snapshot(cluster, "unit0")
        if not is_control:
            cluster.run_command("image", "delete", "scratch")
        guest.pwrite(b"b" * 4096, 0, nbd.CMD_FLAG_FUA)
        guest.shutdown()
        time.sleep(3)
        cluster.run_command("backup", backup_path)
        destroy_servers(cluster)
        cluster.stop_node("unit0")
        revert_snapshot(cluster, "unit0", includes_memory=False)
        cluster.start_listening_unit("unit0")
        time.sleep(2)
        assert restore_backup(cluster, backup_path, *flags) and cluster.wait_for_health()
        time.sleep(3)
        if "--earlier-backup" in sys.argv:
            reuse_blocks(cluster)
            destroy_servers(cluster)
            if not restore_backup(cluster, backup_path + ".earlier"):
                return False
            if not cluster.connect_export("host1", "vm"):
                assert "--old-replica unit0" in cluster.run_command("recover", check=False)
                destroy_servers(cluster)
                assert restore_backup(cluster, backup_path + ".earlier", *flags)
            return any(read_first_block(cluster))
        destroy_servers(cluster)
        if not any(restore_backup(cluster, backup_path, *attempt) for attempt in ((), flags, (*flags, "--accept-data-loss"))):
            return True
        return read_first_block(cluster) != b"a" * 4096


keep_reuse_log()
run_main(reproduce_fault)
