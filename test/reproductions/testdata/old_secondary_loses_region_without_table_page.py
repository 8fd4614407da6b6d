#!/usr/bin/python3
"""A ring primary that loses a table sector in both copies and 8 blocks under it destroys the intact copies of a secondary that returns on an old disk.

Steps: a guest saves 1 MiB on a ring pair. The secondary's disk is copied. The guest changes the odd blocks, and overwrites another image many times. Both replicas stop.
The copy is put back. On the primary, both copies of the table are zeroed, and 8 even blocks are corrupted. Both replicas start.
Expected: the guest reads every block. --control keeps the secondary's current disk.
"""
import os
import signal
import time

import nbd
from cluster import MIB, Cluster, read_with_timeout, wait_until
from disaster import revert_snapshot, take_snapshot
from load import run_main
from store_files import BLOCK_SIZE, damage_ring_tables, flip_stored_bits, wait_for_destaging

BLOCK_COUNT, CORRUPT_BLOCK_STRIDE = MIB // BLOCK_SIZE, 32


def save_data(cluster: Cluster, guest: nbd.NBD, data: bytes) -> None:
    """Return once the primary has destaged data."""
    guest.pwrite(data, 0, nbd.CMD_FLAG_FUA)
    wait_for_destaging(cluster.nodes["unit0a"], data)
    time.sleep(2)


def overwrite_other_image(cluster: Cluster) -> None:
    """Remove the earlier records, with their checksums, from the log."""
    cluster.run_command("image", "create", "other", "--size=8MiB")
    other = cluster.connect_export("host0", "other")
    for _ in range(40):
        other.pwrite(os.urandom(8 * MIB), 0, nbd.CMD_FLAG_FUA)


def main(is_control: bool) -> bool:
    with Cluster("--servers=1", "--units=1", "--hosts=1", "--unit-size=256MiB", "--unit-replicas=2", "--unit-engine=ring") as cluster:
        cluster.make_primary("unit0a")
        cluster.run_command("image", "create", "vm", "--size=1MiB")
        guest = cluster.connect_export("host0", "vm")
        blocks = [os.urandom(BLOCK_SIZE) for _ in range(BLOCK_COUNT)]
        save_data(cluster, guest, b"".join(blocks))
        take_snapshot(cluster, "unit0b")
        blocks[1::2] = [os.urandom(BLOCK_SIZE) for _ in range(BLOCK_COUNT // 2)]
        save_data(cluster, guest, data := b"".join(blocks))
        overwrite_other_image(cluster)
        cluster.make_primary("unit0a")
        cluster.stop_node("unit0b", signal.SIGTERM)
        guest.pwrite(data[-BLOCK_SIZE:], MIB - BLOCK_SIZE, nbd.CMD_FLAG_FUA)  # It completes once the secondary is out of sync.
        cluster.stop_node("unit0a", signal.SIGTERM)
        if not is_control:
            revert_snapshot(cluster, "unit0b", includes_memory=False)
        damage_ring_tables(cluster.nodes["unit0a"])
        assert flip_stored_bits(cluster.nodes["unit0a"], b"".join(blocks[::CORRUPT_BLOCK_STRIDE]), 2)
        for name in ("unit0a", "unit0b"):
            cluster.start_listening_unit(name)
        assert wait_until(lambda: "mirror synchronized" in cluster.read_log("unit0a", 0).rpartition("unit is listening")[2], 120)
        results = [read_with_timeout(guest, BLOCK_SIZE, offset, 30) == ("ok", data[offset:offset + BLOCK_SIZE]) for offset in range(0, MIB, BLOCK_SIZE)]
        print(f"{results.count(False)} of {len(results)} blocks are unreadable; unit0b has given up {cluster.read_log('unit0b', 0).count('cannot prove this copy')} as unproven")
        return not all(results)


run_main(main)
