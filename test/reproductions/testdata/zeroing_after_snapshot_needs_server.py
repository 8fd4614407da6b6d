#!/usr/bin/python3
"""After a snapshot, a NO_HOLE zeroing of a committed block waits while no server answers, and so does every later flush of its guest.

Steps: a guest overwrites an image with a snapshot, and zeroes a block with NO_HOLE. The server is paused. The guest zeroes another block
with NO_HOLE, overwrites a third, and flushes.
Expected: all three complete, because the host has fetched those extents. --control takes no snapshot.
"""
import signal

import nbd
from cluster import KIB, MIB, flush_with_timeout, wait_for_reply, write_with_timeout
from load import run_main
from snapshot_cluster import SnapshotCluster, write_range

IMAGE_SIZE, BLOCK_SIZE = 8 * MIB, 4 * KIB


def main(is_control: bool) -> bool:
    with SnapshotCluster("--servers=1", "--units=1", "--hosts=1", "--unit-size=256MiB") as cluster:
        cluster.run_command("image", "create", "vm", f"--size={IMAGE_SIZE}")
        cluster.write_image("vm", b"a" * IMAGE_SIZE)
        if not is_control:
            cluster.run_command("snapshot", "create", "vm@nightly")
        guest = cluster.connect_export("host0", "vm//guest")
        guest.zero(BLOCK_SIZE, 0, nbd.CMD_FLAG_NO_HOLE)
        write_range(guest, b"b" * IMAGE_SIZE)
        guest.flush()
        cluster.signal_node("server0", signal.SIGSTOP)
        results = [wait_for_reply(guest, guest.aio_zero(BLOCK_SIZE, MIB, flags=nbd.CMD_FLAG_NO_HOLE), 10),
                   write_with_timeout(guest, b"c" * BLOCK_SIZE, 4 * MIB), flush_with_timeout(guest)]
        print("zeroing, overwrite and flush:", results)
        return results != ["ok"] * 3


run_main(main)
