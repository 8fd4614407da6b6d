#!/usr/bin/python3
"""A pair that is upgraded while its secondary is away erases that replica's intact copy of a block that is corrupt on the primary.

Steps: release 0.4.0 saves 1 MiB on a pair with the log engine. The secondary stops. Another image is overwritten until the log has lost the records since.
The primary is killed, and one bit of the first image is flipped on it. Every node starts with this release.
Expected: the block, which has not changed since the secondary left, is repaired, as in release 0.4.0.
--control starts with this release. --two-bits flips two bits, so that the damaged block no longer identifies its version.
--moved leaves only that block current in its segment, and more blocks in every other, so that the cleaner moves it. --release=PATH names a binary of 0.4.0.
"""
import os
import signal
import sys
import time

import cluster as cluster_module
import nbd
from cluster import BINARY, MIB, Cluster, read_with_timeout, wait_until
from earlier_release import find_release, restart_with_binary
from load import run_main
from store_files import BLOCK_SIZE

COLD_SIZE = 16 * BLOCK_SIZE


def main(is_control: bool) -> bool:
    cluster_module.BINARY, data = BINARY if is_control else find_release("d11f8d10"), os.urandom(MIB)
    with Cluster("--servers=1", "--units=1", "--hosts=1", "--unit-size=256MiB", "--unit-replicas=2", "--unit-engine=log") as cluster:
        for name, size in (("vm", "1MiB"), ("other", "32MiB")):
            cluster.run_command("image", "create", name, f"--size={size}")
        guest, other_guest = (cluster.connect_export("host0", name) for name in ("vm", "other"))
        for _ in range(8 if "--moved" in sys.argv else 0):  # The archive's blocks are then in other segments.
            other_guest.pwrite(os.urandom(MIB), 0, nbd.CMD_FLAG_FUA)
        guest.pwrite(data, 0, nbd.CMD_FLAG_FUA)
        if "--moved" in sys.argv:
            guest.trim(MIB - BLOCK_SIZE, BLOCK_SIZE, nbd.CMD_FLAG_FUA)
            data = data[:BLOCK_SIZE].ljust(MIB, b"\0")
        guest.shutdown()
        cluster.make_primary("unit0a")
        cluster.stop_node("unit0b", signal.SIGTERM)
        for index in range(300):
            other_guest.pwrite(os.urandom(MIB), 0, nbd.CMD_FLAG_FUA)
            if "--moved" in sys.argv:
                other_guest.pwrite(os.urandom(COLD_SIZE), MIB + index * COLD_SIZE)
        time.sleep(10)  # The idle store releases its free segments.
        cluster.stop_node("unit0a")
        assert cluster.flip_stored_bit("unit0a", data[:BLOCK_SIZE], 2 if "--two-bits" in sys.argv else 1)
        synchronization_count = cluster.read_log("unit0a", 0).count("mirror synchronized")
        cluster_module.BINARY = BINARY
        restart_with_binary(cluster, BINARY)
        assert wait_until(lambda: cluster.read_log("unit0a", 0).count("mirror synchronized") > synchronization_count, 90)
        result, actual = read_with_timeout(cluster.connect_export("host0", "vm//readonly"), MIB, 0, 30)
        print(f"read: {result}; blocks that unit0b has given up as unproven: {cluster.read_log('unit0b', 0).count('cannot prove this copy')}")
        assert result != "timeout"
        return actual != data


run_main(main)
