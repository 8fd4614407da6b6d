#!/usr/bin/python3
"""A transient read error during the rebuild of a replica loses a block that release 0.4.0 wrote, although the disk still has it.

Steps: release 0.4.0 saves 1 MiB on a pair. Every node is upgraded, and the pair becomes synchronized. The secondary's disk is replaced with an empty one.
One sector of the primary is unreadable during the rebuild. The primary is restarted, which promotes the secondary, and its sector is readable again.
Expected: the new primary fetches the block from the former one, as docs/mirroring.md says, and the guest reads it.
--control starts with this release. --overwrite overwrites the data after the upgrade. --release=PATH names a binary of 0.4.0.
"""
import os
import shutil
import signal
import sys
import time

from faulty_disk import SECTOR_SIZE, FaultyDisk, run_with_disks

import cluster as cluster_module
import nbd
from cluster import BINARY, MIB, STORE_ENGINE, Cluster, read_with_timeout, wait_until
from earlier_release import find_release, restart_with_binary
from store_files import BLOCK_SIZE, list_data_paths, read_stored_blocks, wait_for_destaging

DATA = os.urandom(MIB)


def save_data(cluster: Cluster) -> None:
    guest = cluster.connect_export("host0", "vm")
    guest.pwrite(DATA, 0, nbd.CMD_FLAG_FUA)
    guest.shutdown()


def run_scenario(cluster: Cluster, disks: dict[str, FaultyDisk]) -> bool:
    cluster.run_command("image", "create", "vm", "--size=1MiB")
    save_data(cluster)
    cluster_module.BINARY = BINARY
    restart_with_binary(cluster, BINARY)
    cluster.make_primary("unit0a")
    if "--overwrite" in sys.argv:
        save_data(cluster)
    disk, primary = disks["unit0a"], cluster.nodes["unit0a"]
    wait_for_destaging(primary, DATA)
    cluster.stop_node("unit0b", signal.SIGTERM)
    for key in ("data_directory", "runtime_directory"):
        shutil.rmtree(cluster.nodes["unit0b"][key], ignore_errors=True)
    sectors = {disk.find_disk_offset(path, offset) // SECTOR_SIZE
               for path in list_data_paths(primary) for offset, block in read_stored_blocks(path).items() if block == DATA[:BLOCK_SIZE]}
    for path in list_data_paths(primary):
        with path.open("rb") as file:
            os.posix_fadvise(file.fileno(), 0, 0, os.POSIX_FADV_DONTNEED)
    disk.call_server("configure", unreadable_sectors=sectors)
    synchronization_count = cluster.read_log("unit0a", 0).count("mirror synchronized")
    cluster.start_listening_unit("unit0b")
    assert wait_until(lambda: cluster.read_log("unit0a", 0).count("mirror synchronized") > synchronization_count, 90)
    time.sleep(2)
    cluster.stop_node("unit0a", signal.SIGTERM)
    assert wait_until(lambda: cluster.find_primary() == "unit0b", 60)
    disk.call_server("configure", unreadable_sectors=set())
    cluster.start_listening_unit("unit0a")
    assert wait_until(lambda: "mirror synchronized" in cluster.read_log("unit0b", 0).rpartition("unit is listening")[2], 90)
    result, data = read_with_timeout(cluster.connect_export("host0", "vm//readonly"), MIB, 0, 30)
    print(f"read: {result}; blocks that unit0a has given up as unproven: {cluster.read_log('unit0a', 0).count('cannot prove this copy')}")
    assert result != "timeout"
    return data != DATA


cluster_module.BINARY = BINARY if "--control" in sys.argv else find_release("d11f8d10")
run_with_disks(Cluster("--servers=1", "--units=1", "--hosts=1", "--unit-size=256MiB", "--unit-replicas=2", f"--unit-engine={STORE_ENGINE or 'log'}"),
               {"unit0a": (400 * MIB, "ext4")}, run_scenario)
