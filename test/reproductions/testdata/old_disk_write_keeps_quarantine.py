#!/usr/bin/python3
"""An old disk that saves a write before a host exposes it keeps the unit quarantined on its right disk.

Steps: the servers are down, and a guest continues to overwrite and flush. The unit's disk is copied, and the guest saves one more write. The unit
reboots on the copy and the servers return, while the guest's host is paused. A guest of another host saves a write on the copy. The first host
resumes, which quarantines the unit. The unit is then restarted on its right disk.

Expected: the unit waits for the paused host, so the write on the copy does not complete, and the quarantine ends.
--control leaves out the write on the copy. --restore also uses 'server restore --old-replica'.
"""
import os
import signal
import sys
import time

from faulty_disk import run_with_disks

import nbd
from cluster import Cluster, read_with_timeout, write_with_timeout
from disaster import SERVERS, destroy_node, empty_directories, restore_backup, take_snapshot


def run_scenario(cluster, _):
    cluster.run_command("image", "create", "vm", "--size=16MiB")
    handle, block, data_directory = cluster.connect_export("host0", "vm"), os.urandom(4096), cluster.nodes["unit0"]["data_directory"]
    handle.pwrite(os.urandom(4096), 0, nbd.CMD_FLAG_FUA)
    cluster.run_command("image", "create", "other", "--size=16MiB")
    other = cluster.connect_export("host1", "other")
    other.pwrite(block, 0, nbd.CMD_FLAG_FUA)
    time.sleep(3)
    for name in SERVERS:
        cluster.stop_node(name)
    take_snapshot(cluster, "unit0")
    handle.pwrite(block, 0, nbd.CMD_FLAG_FUA)
    cluster.signal_node("host0", signal.SIGSTOP)
    cluster.stop_node("unit0")
    empty_directories(cluster, "unit0", "runtime_directory")
    os.rename(data_directory, f"{cluster.directory}/right-disk")
    os.rename(f"{cluster.directory}/unit0.data_directory", data_directory)
    for name in ("unit0", *SERVERS):
        cluster.start_node(name)
    time.sleep(4)
    if "--control" not in sys.argv:
        print("write on the copy:", write_with_timeout(other, block, 0, 10, nbd.CMD_FLAG_FUA))
    time.sleep(2)
    cluster.signal_node("host0", signal.SIGCONT)
    print("read on the old disk:", read_with_timeout(handle, 4096, 0)[0], "; unit:", cluster.query_json("unit", "list")[0]["state"])

    cluster.stop_node("unit0", signal.SIGTERM)
    empty_directories(cluster, "unit0", "runtime_directory")
    os.rename(data_directory, f"{cluster.directory}/old-disk")
    os.rename(f"{cluster.directory}/right-disk", data_directory)
    cluster.start_node("unit0")
    time.sleep(4)
    cluster.run_command("unit", "recheck", "unit0", check=False)
    if "--restore" in sys.argv:
        backup_path, export_path = f"{cluster.directory}/backup", f"{cluster.directory}/exported"
        cluster.run_command("backup", backup_path)
        for name in SERVERS:
            destroy_node(cluster, name)
        if not restore_backup(cluster, backup_path, "--old-replica", "unit0") or not cluster.wait_for_health(15):
            return True
        cluster.run_command("image", "export", "vm", export_path)
        return open(export_path, "rb").read(len(block)) != block
    is_healthy = cluster.wait_for_health(15)
    result, data = read_with_timeout(handle, 4096, 0)
    print(f"read on the right disk: {result}; healthy: {is_healthy}")
    if not is_healthy:
        print(cluster.run_command("recover", check=False))
    return data != block


run_with_disks(Cluster("--units=1", "--hosts=2", "--unit-size=1GiB"), {}, run_scenario)
