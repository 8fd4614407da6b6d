#!/usr/bin/python3
"""An upgrade after the crash of an in-sync pair erases the secondary's intact copy of a block that is corrupt on the primary.

Steps: release 0.4.0 saves 1 MiB on a pair with the log engine. Another image gets a FUA write, and both replicas are killed when only the primary has flushed it.
One bit of the first image is flipped on the primary. Every node starts with this release.
Expected: the block is repaired from the secondary, which was in sync and has every saved write.
--control leaves out the FUA write. --old-disk also does, but upgrades first, and then gives the secondary a copy of its disk from before the upgrade.
--release=PATH names a binary of 0.4.0.
"""
import os
import shutil
import signal
import sys
import time

import cluster as cluster_module
import nbd
from cluster import BINARY, MIB, Cluster, read_with_timeout, wait_until, write_with_timeout
from earlier_release import find_release, restart_with_binary
from load import run_main
from store_files import BLOCK_SIZE


def kill_pair_in_flush(cluster: Cluster, is_control: bool) -> None:
    other_guest = cluster.connect_export("host0", "other")
    other_guest.pwrite(b"a" * BLOCK_SIZE, 0, nbd.CMD_FLAG_FUA)
    time.sleep(2)
    cluster.signal_node("server0", signal.SIGSTOP)
    cluster.signal_node("unit0b", signal.SIGSTOP)
    if not is_control:
        write_with_timeout(other_guest, b"b" * BLOCK_SIZE, 0, 0.5, nbd.CMD_FLAG_FUA)
    for name in ("unit0a", "unit0b", "server0"):
        cluster.stop_node(name)


def revert_secondary_after_upgrade(cluster: Cluster) -> None:
    directory = cluster.nodes["unit0b"]["data_directory"]
    for name in ("server0", "unit0a", "unit0b"):
        cluster.stop_node(name, signal.SIGTERM)
    shutil.copytree(directory, directory + ".old")
    restart_with_binary(cluster, BINARY)
    cluster.make_primary("unit0a")
    cluster.stop_node("unit0b", signal.SIGTERM)
    for name in ("server0", "unit0a"):
        cluster.stop_node(name, signal.SIGTERM)
    shutil.rmtree(directory)
    os.rename(directory + ".old", directory)


def main(is_control: bool) -> bool:
    cluster_module.BINARY, data = find_release("d11f8d10"), os.urandom(MIB)
    with Cluster("--servers=1", "--units=1", "--hosts=1", "--unit-size=256MiB", "--unit-replicas=2", "--unit-engine=log") as cluster:
        for name in ("vm", "other"):
            cluster.run_command("image", "create", name, "--size=1MiB")
        guest = cluster.connect_export("host0", "vm")
        guest.pwrite(data, 0, nbd.CMD_FLAG_FUA)
        guest.shutdown()
        cluster.make_primary("unit0a")
        if "--old-disk" in sys.argv:
            revert_secondary_after_upgrade(cluster)
        else:
            kill_pair_in_flush(cluster, is_control)
        assert cluster.flip_stored_bit("unit0a", data[:BLOCK_SIZE], 2)  # One flipped bit would itself prove the copy.
        cluster_module.BINARY = BINARY
        synchronization_count = cluster.read_log("unit0a", 0).count("mirror synchronized") + cluster.read_log("unit0b", 0).count("mirror synchronized")
        restart_with_binary(cluster, BINARY)
        assert wait_until(lambda: sum(cluster.read_log(name, 0).count("mirror synchronized") for name in ("unit0a", "unit0b")) > synchronization_count, 90)
        result, actual = read_with_timeout(cluster.connect_export("host0", "vm//readonly"), MIB, 0, 30)
        print(f"primary {cluster.find_primary()}; read: {result}; blocks that unit0b has given up as unproven: {cluster.read_log('unit0b', 0).count('cannot prove this copy')}")
        assert result != "timeout"
        return actual != data


run_main(main)
