#!/usr/bin/python3
"""A pair that is upgraded while its secondary is away erases that replica's intact copy of a block that is corrupt on the primary.

Steps: release 0.4.0 saves 1 MiB on a pair with the log engine. The secondary stops. Another image is overwritten until the log has lost the records since.
The primary is killed, and one bit of the first image is flipped on it. Every node starts with this release.
Expected: the block, which has not changed since the secondary left, is repaired, as in release 0.4.0.
--control starts with this release. --two-bits flips two bits, so that the damaged block no longer identifies its version. --release=PATH names a binary of 0.4.0.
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


def main(is_control: bool) -> bool:
    cluster_module.BINARY, data = BINARY if is_control else find_release("d11f8d10"), os.urandom(MIB)
    with Cluster("--servers=1", "--units=1", "--hosts=1", "--unit-size=256MiB", "--unit-replicas=2", "--unit-engine=log") as cluster:
        for name in ("vm", "other"):
            cluster.run_command("image", "create", name, "--size=1MiB")
        guest, other_guest = (cluster.connect_export("host0", name) for name in ("vm", "other"))
        guest.pwrite(data, 0, nbd.CMD_FLAG_FUA)
        guest.shutdown()
        cluster.make_primary("unit0a")
        cluster.stop_node("unit0b", signal.SIGTERM)
        for _ in range(300):
            other_guest.pwrite(os.urandom(MIB), 0, nbd.CMD_FLAG_FUA)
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
