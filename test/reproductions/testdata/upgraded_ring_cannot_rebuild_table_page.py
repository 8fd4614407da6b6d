#!/usr/bin/python3
"""An upgraded ring that loses both copies of a table page loses the region's intact data, on its mirror too.

Steps: release 0.4.0 saves 1 MiB on a ring pair. Every node is upgraded. The secondary stops, and the guest overwrites 8 blocks.
The primary destages them and stops. Both copies of its table are zeroed, and no data is damaged. Both replicas start.
Expected: the table is rebuilt from the data, as in release 0.4.0, and the guest reads every block.
--control starts with this release. --release=PATH names a binary of 0.4.0.
"""
import os
import signal
import time

import cluster as cluster_module
import nbd
from cluster import BINARY, MIB, Cluster, read_with_timeout, wait_until
from earlier_release import find_release, restart_with_binary
from load import run_main
from store_files import BLOCK_SIZE, damage_ring_tables, wait_for_destaging


def main(is_control: bool) -> bool:
    cluster_module.BINARY, data = BINARY if is_control else find_release("d11f8d10"), bytearray(os.urandom(MIB))
    with Cluster("--servers=1", "--units=1", "--hosts=1", "--unit-size=256MiB", "--unit-replicas=2", "--unit-engine=ring") as cluster:
        cluster.run_command("image", "create", "vm", "--size=1MiB")
        guest = cluster.connect_export("host0", "vm")
        guest.pwrite(data, 0, nbd.CMD_FLAG_FUA)
        guest.shutdown()
        cluster_module.BINARY = BINARY
        restart_with_binary(cluster, BINARY)
        cluster.make_primary("unit0a")
        cluster.stop_node("unit0b", signal.SIGTERM)
        guest, primary = cluster.connect_export("host0", "vm"), cluster.nodes["unit0a"]
        for offset in range(31 * BLOCK_SIZE, MIB, 32 * BLOCK_SIZE):
            data[offset:offset + BLOCK_SIZE] = os.urandom(BLOCK_SIZE)
            guest.pwrite(data[offset:offset + BLOCK_SIZE], offset, nbd.CMD_FLAG_FUA)
        wait_for_destaging(primary, bytes(data))
        time.sleep(2)
        cluster.stop_node("unit0a", signal.SIGTERM)
        damage_ring_tables(primary)
        for name in ("unit0a", "unit0b"):
            cluster.start_listening_unit(name)
        assert wait_until(lambda: "mirror synchronized" in cluster.read_log("unit0a", 0).rpartition("unit is listening")[2], 120)
        results = [read_with_timeout(guest, BLOCK_SIZE, offset, 30) == ("ok", data[offset:offset + BLOCK_SIZE]) for offset in range(0, MIB, BLOCK_SIZE)]
        print(f"{results.count(False)} of {len(results)} blocks are unreadable; unit0b has given up {cluster.read_log('unit0b', 0).count('cannot prove this copy')} as unproven")
        return not all(results)


run_main(main)
