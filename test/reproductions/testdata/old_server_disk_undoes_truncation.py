#!/usr/bin/python3
"""The restore of an old server disk undoes a truncation on a unit that was down, in a cluster that never had a backup.

Steps: an image has 8 MiB of data. The leader's disk is copied. The unit stops, and the image shrinks; if that waits, the unit starts.
The servers are lost, the unit starts, and the copy is restored with 'backup --server'.
Expected: the truncated data does not return. --control leaves the unit running.
"""
import signal
import subprocess

import nbd
from cluster import BINARY, ENVIRONMENT, MIB, Cluster, wait_until
from disaster import SERVERS, destroy_node, keep_reuse_log, restore_backup, revert_snapshot, take_snapshot
from go_client import run_main


def main(is_control):
    with Cluster("--units=1", "--hosts=2", "--unit-size=1GiB") as cluster:
        backup_path, leader = f"{cluster.directory}/metadata.backup", cluster.query_json("status")["leader"]
        cluster.run_command("image", "create", "vm", "--size=8MiB")
        tool = cluster.connect_export("host0", "vm")
        tool.pwrite(b"x" * 8 * MIB, 0, nbd.CMD_FLAG_FUA)
        tool.shutdown()
        cluster.stop_node("host0", signal.SIGTERM)
        take_snapshot(cluster, leader)
        if not is_control:
            cluster.stop_node("unit0", signal.SIGTERM)
        resize = subprocess.Popen([BINARY, "image", "resize", "vm", "--size=4KiB", "--allow-shrink", "--force"], env=dict(ENVIRONMENT, FENCEFS_CONFIG=cluster.admin_config))
        cluster.children.append(resize)
        if not wait_until(lambda: resize.poll() is not None, 10) and not is_control:
            cluster.start_node("unit0")
        assert resize.wait(60) == 0
        for name in SERVERS:
            destroy_node(cluster, name)
        revert_snapshot(cluster, leader, includes_memory=False)
        for name in [*SERVERS, *["unit0"] * ("unit0" not in cluster.pidfds)]:
            cluster.start_node(name)
        assert wait_until(lambda: f"{leader} has applied" in cluster.run_command("recover", check=False), 30)
        cluster.run_command("backup", "--server", leader, backup_path)
        for name in SERVERS:
            destroy_node(cluster, name)
        if not wait_until(lambda: restore_backup(cluster, backup_path), 10):  # It is refused until the unit answers.
            return False
        byte_count = bytes(cluster.connect_export("host1", "vm//readonly").pread(4 * MIB, 4 * MIB)).count(b"x")
        print("truncated bytes that have returned:", byte_count)
        return byte_count > 0


keep_reuse_log()
run_main(main)
