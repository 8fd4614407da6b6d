#!/usr/bin/python3
"""After 'server restore --old-replica', no first write completes for a day, in an empty pool.

It needs a backup that follows the previous one by over an hour, while the unit's reuse log ends with an open record.
In place of that hour, the script uses a third of the reuse log and restores once, which ages the first backup.
Steps: copy the unit's disk, free an extent under a new leader, and take the next backup. Every server loses its disk, and the unit returns on the copy.
Restore with --old-replica, as the refusal advises. A guest writes a new extent.
Expected: that write completes, at the latest after one record's interval (176 s). --control frees no extent, so the copy has the open record.
"""
import re
import time

import nbd
from cluster import MIB, Cluster, write_with_timeout
from disaster import SERVERS, destroy_node, keep_reuse_log, restore_backup, revert_snapshot, take_snapshot
from go_client import run_main
from store_files import list_data_paths, read_stored_blocks


def count_reuse_records(cluster):
    content = b"".join(block for path in list_data_paths(cluster.nodes["unit0"]) for block in read_stored_blocks(path).values())
    return max(int.from_bytes(sequence, "big") for sequence in re.findall(rb"fencefs-reuse-\d\n(.{8})", content, re.DOTALL))


def destroy_servers(cluster):
    for name in SERVERS:
        destroy_node(cluster, name)


def reproduce_fault(is_control):
    with Cluster("--units=2", "--unit-size=1GiB") as cluster:
        backup_path = f"{cluster.directory}/metadata.backup"
        cluster.run_command("image", "import", cluster.admin_config, "scratch")
        cluster.run_command("backup", backup_path)
        while count_reuse_records(cluster) < 348:
            for unit in "unit1", "unit0":
                cluster.run_command("image", "relocate", "scratch", f"--to={unit}")
        destroy_servers(cluster)
        assert restore_backup(cluster, backup_path) and cluster.wait_for_health()
        cluster.run_command("unit", "remove", "unit1")

        cluster.run_command("image", "create", "vm", "--size=64MiB")
        guest = cluster.connect_export("host0", "vm")
        guest.pwrite(b"a" * 4096, 0, nbd.CMD_FLAG_FUA)
        take_snapshot(cluster, "unit0")
        leader = cluster.query_json("status")["leader"]
        cluster.stop_node(leader)
        cluster.start_node(leader)
        assert cluster.wait_for_health()
        if not is_control:
            cluster.run_command("image", "delete", "scratch")
        guest.pwrite(b"b" * 4096, 0, nbd.CMD_FLAG_FUA)
        guest.shutdown()
        time.sleep(3)
        cluster.run_command("backup", "--overwrite", backup_path)
        destroy_servers(cluster)
        cluster.stop_node("unit0")
        revert_snapshot(cluster, "unit0", includes_memory=False)
        cluster.start_listening_unit("unit0")
        time.sleep(2)
        assert restore_backup(cluster, backup_path, "--old-replica", "unit0")
        guest = cluster.connect_export("host1", "vm")
        assert guest.pread(4096, 0) == b"a" * 4096
        result = write_with_timeout(guest, b"c" * 4096, 32 * MIB, 240, nbd.CMD_FLAG_FUA)
        print("first write after the restore:", result)
        print(cluster.run_command("status", check=False), cluster.run_command("recover", check=False))
        return result != "ok"


keep_reuse_log()
run_main(reproduce_fault)
