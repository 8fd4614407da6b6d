#!/usr/bin/python3
"""After the restore of a backup that is half a reuse log old, no first write completes for hours, in an empty pool.

The restore marks all free space dirty, and treats the backup as 10 s old. The records since then exceed its budget, so nothing is zeroed.
1. While the cluster has no leader, run 'backup --server'. The cluster continues, and an image is replaced 600 times.
2. Every server loses its disk. Restore, which needs no flag. The restarted guest writes a new extent.
Expected: that write completes, at the latest after one record's interval (176 s). --control replaces it 60 times.

--ordinary (11 minutes) takes an ordinary backup. Its records are paced, so trims alone would take 5 hours to
pass the limit. Relocations and leader restarts beside a filler image use them sooner. With --control, no leader restarts.
"""
import sys
import time
import traceback

import nbd
from cluster import MIB, Cluster, write_with_timeout
from disaster import SERVERS, destroy_node, restore_backup


def replace_scratch_image(cluster):
    """Free one extent, which takes one record of the reuse log."""
    cluster.run_command("image", "import", "--overwrite", cluster.admin_config, "scratch")


def allocate_filler(cluster):
    cluster.run_command("image", "create", "filler", "--size=832MiB")
    filler = cluster.connect_export("host0", "filler")
    for offset in range(0, 832 * MIB, 32 * MIB):
        filler.zero(32 * MIB, offset, nbd.CMD_FLAG_NO_HOLE | nbd.CMD_FLAG_FUA)
    filler.shutdown()


def age_ordinary_backup(cluster, backup_path, is_control):
    cluster.run_command("backup", backup_path)
    deadline = time.monotonic() + 400
    for index in range(250):
        cluster.run_command("image", "relocate", "vm", f"--to=unit{1 - index % 2}")
    cluster.run_command("unit", "drain", "unit1")
    cluster.run_command("unit", "remove", "unit1")
    allocate_filler(cluster)
    while time.monotonic() < deadline:
        replace_scratch_image(cluster)
        if not is_control:
            leader = cluster.query_json("status")["leader"]
            cluster.stop_node(leader)
            cluster.start_node(leader)
        time.sleep(1 if deadline - time.monotonic() > 250 else 20)


def age_server_backup(cluster, backup_path, is_control):
    leader = cluster.query_json("status")["leader"]
    for name in SERVERS:
        cluster.stop_node(name)
    cluster.start_node(leader)
    time.sleep(1)
    cluster.run_command("backup", "--server", leader, backup_path)
    for name in set(SERVERS) - {leader}:
        cluster.start_node(name)
    for _ in range(60 if is_control else 600):
        replace_scratch_image(cluster)
        time.sleep(0.05)


def reproduce_fault(is_control):
    is_ordinary = "--ordinary" in sys.argv
    with Cluster(f"--units={1 + is_ordinary}", "--unit-size=1GiB") as cluster:
        backup_path = f"{cluster.directory}/metadata.backup"
        cluster.run_command("image", "create", "vm", "--size=64MiB")
        guest = cluster.connect_export("host0", "vm")
        guest.pwrite(b"a" * 4096, 0, nbd.CMD_FLAG_FUA)
        guest.shutdown()
        (age_ordinary_backup if is_ordinary else age_server_backup)(cluster, backup_path, is_control)
        for name in SERVERS:
            destroy_node(cluster, name)
        assert restore_backup(cluster, backup_path)
        guest = cluster.connect_export("host1", "vm")
        assert guest.pread(4096, 0) == b"a" * 4096
        result = write_with_timeout(guest, b"b" * 4096, 32 * MIB, 240, nbd.CMD_FLAG_FUA)
        print("first write after the restore:", result)
        print(cluster.run_command("status", check=False), cluster.run_command("recover", check=False))
        return result != "ok"


try:
    sys.exit(int(reproduce_fault("--control" in sys.argv)))
except Exception:
    traceback.print_exc()
    sys.exit(2)
