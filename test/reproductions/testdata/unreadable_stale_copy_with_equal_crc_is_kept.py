#!/usr/bin/python3
"""A repair reverts a saved write of release 0.4.0, if the secondary could not read its outdated copy during the resynchronization.

Steps: under 0.4.0, a guest saves version 1 of a block that ends with its own CRC-32C. The secondary stops, and the guest saves version 2.
Every node is upgraded. One bit of the block is flipped on the primary. Its sector is unreadable on the secondary until the pair is in sync.
Expected: version 2 or EIO, never version 1. --control writes blocks without the trailer. --release=PATH names a binary of 0.4.0.
--old-secondary does not upgrade the secondary.
"""
import os
import signal
import sys

from faulty_disk import SECTOR_SIZE, FaultyDisk, run_with_disks

import cluster as cluster_module
import nbd
from checksum_blocks import BLOCK_SIZE, create_block, get_label
from cluster import BINARY, Cluster, read_with_timeout, wait_until
from earlier_release import find_release, restart_with_binary
from store_files import get_store_path, read_stored_blocks


def run_scenario(cluster: Cluster, disks: dict[str, FaultyDisk]) -> bool:
    old_block, new_block = (create_block(f"version {number}", "--control" not in sys.argv) for number in (1, 2))
    cluster.run_command("image", "create", "vm", "--size=1MiB")
    guest = cluster.connect_export("host0", "vm")
    guest.pwrite(old_block, 0, nbd.CMD_FLAG_FUA)
    cluster.make_primary("unit0a")
    cluster.stop_node("unit0b", signal.SIGTERM)
    guest.pwrite(new_block, 0, nbd.CMD_FLAG_FUA)
    guest.shutdown()
    cluster.stop_node("unit0a", signal.SIGTERM)
    assert cluster.flip_stored_bit("unit0a", new_block)
    synchronization_count = cluster.read_log("unit0a", 0).count("mirror synchronized")
    cluster_module.BINARY, secondary = BINARY, cluster.nodes.pop("unit0b")
    restart_with_binary(cluster, BINARY)
    cluster.nodes["unit0b"] = secondary
    if "--old-secondary" not in sys.argv:
        secondary["argv"][0] = BINARY
    cluster.signal_node("unit0a", signal.SIGSTOP)  # The secondary's start reads the end of its log.
    cluster.start_listening_unit("unit0b")
    disk, path = disks["unit0b"], get_store_path(secondary, "log")
    sectors = {disk.find_disk_offset(path, offset) // SECTOR_SIZE for offset, block in read_stored_blocks(path).items() if block == old_block}
    with path.open("rb") as file:
        os.posix_fadvise(file.fileno(), 0, 0, os.POSIX_FADV_DONTNEED)
    disk.call_server("configure", unreadable_sectors=sectors)
    cluster.signal_node("unit0a", signal.SIGCONT)
    assert wait_until(lambda: cluster.read_log("unit0a", 0).count("mirror synchronized") > synchronization_count, 90)
    disk.call_server("configure", unreadable_sectors=set())
    result, data = read_with_timeout(cluster.connect_export("host0", "vm//readonly"), BLOCK_SIZE, 0, 30)
    print(f"read: {result}, {get_label(data) if data else 'no data'}")
    assert result != "timeout"
    return result == "ok" and data != new_block


cluster_module.BINARY = find_release("d11f8d10")
run_with_disks(Cluster("--servers=1", "--units=1", "--hosts=1", "--unit-size=256MiB", "--unit-replicas=2", "--unit-engine=log"),
               {"unit0b": (400 << 20, "ext4")}, run_scenario)
