#!/usr/bin/python3
"""A restore maps the copy of an abandoned relocation, and so undoes later discards and writes, with no flag and no warning.

1. A guest saves "a" in 8 MiB on unit0. Take a backup. 'image relocate' to unit1 begins.
2. The leader and unit1 die together, as on one machine, after the move's records and before its commit. The next leader abandons the move.
3. The guest saves "b" in all 8 MiB, discards the first 4 MiB, and flushes.
4. The servers are lost, and unit1 returns. Restore the backup.

Expected: 4 MiB of zeros and 4 MiB of "b". With --control, the leader and unit1 die without a relocation.
With --no-overwrite the guest only discards. Nothing then shows the outcome, and the restore gets --accept-data-loss.
"""
import signal
import subprocess
import sys
import time

import nbd
from cluster import BINARY, ENVIRONMENT, MIB, Cluster, wait_until
from disaster import SERVERS, destroy_node, keep_reuse_log, restore_backup
from go_client import run_main
from unit_faults import hold_next_write, set_writes_held


def pause_leader_before_commit(cluster, leader):
    """Start a relocation, and pause leader while unit0 writes the last record of the move."""
    def start_relocation():
        cluster.children.append(subprocess.Popen([BINARY, "image", "relocate", "vm", "--to", "unit1"], env=dict(ENVIRONMENT, FENCEFS_CONFIG=cluster.admin_config)))
    hold_next_write(cluster.nodes["unit0"]["metrics_url"], start_relocation)
    cluster.children[-1].kill()
    cluster.signal_node(leader, signal.SIGSTOP)
    set_writes_held(cluster, False)
    time.sleep(0.3)


def reproduce_fault(is_control):
    with Cluster("--units=2", "--hosts=2", "--unit-size=256MiB", "--fault-injection") as cluster:
        backup_path = f"{cluster.directory}/metadata.backup"
        cluster.run_command("image", "create", "vm", "--size=8MiB")
        cluster.run_command("image", "relocate", "vm", "--to", "unit0")
        guest = cluster.connect_export("host0", "vm")
        guest.pwrite(b"a" * 8 * MIB, 0, nbd.CMD_FLAG_FUA)
        guest.shutdown()
        time.sleep(2)
        cluster.run_command("backup", backup_path)
        leader = cluster.query_json("status")["leader"]
        if not is_control:
            pause_leader_before_commit(cluster, leader)
        cluster.stop_node("unit1")
        cluster.stop_node(leader)
        cluster.start_node(leader)
        guest = cluster.connect_export("host0", "vm", 60)
        value, flags = (b"a", ["--accept-data-loss"]) if "--no-overwrite" in sys.argv else (b"b", [])
        if value == b"b":
            guest.pwrite(value * 8 * MIB, 0, nbd.CMD_FLAG_FUA)
        guest.trim(4 * MIB, 0)
        guest.flush()
        expected_data = bytes(4 * MIB) + value * 4 * MIB
        assert guest.pread(8 * MIB, 0) == expected_data
        guest.shutdown()
        time.sleep(3)
        for name in SERVERS:
            destroy_node(cluster, name)
        cluster.start_node("unit1")
        assert wait_until(lambda: time.sleep(2) or restore_backup(cluster, backup_path, *flags), 10)
        data = bytes(cluster.connect_export("host1", "vm", 60).pread(8 * MIB, 0))
        print("bytes after the restore:", {value: data.count(value) for value in (b"\0", b"a", b"b")})
        return data != expected_data


keep_reuse_log()
run_main(reproduce_fault)
