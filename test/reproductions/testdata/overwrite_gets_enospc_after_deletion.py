#!/usr/bin/python3
"""An overwrite after a snapshot gets ENOSPC although the command that frees its space has returned.

A first write waits while space is about to return, but a unit rejects an overwrite at once. So an NBD guest that is resumed
after the documented remedy pauses again.

Steps: a guest overwrites an image with a snapshot until its unit is full. Delete the snapshot, and repeat the flush at once.
--image fills the unit with another image instead, and deletes that.
Expected: the flush succeeds, in each of 4 attempts. --control waits 5 s before the flush.
"""
import os
import sys
import time

import nbd
from cluster import MIB, flush_with_timeout, wait_for_reply, write_with_timeout
from go_client import run_main
from snapshot_cluster import SnapshotCluster, write_until_full

IMAGE_SIZE, ATTEMPT_COUNT = 80 * MIB, 4
DELETES_IMAGE = "--image" in sys.argv


def fill_unit(cluster: SnapshotCluster) -> None:
    cluster.run_command("image", "create", "filler", "--size=128MiB")
    filler, offset = cluster.connect_export("host0", "filler"), 0
    while wait_for_reply(filler, filler.aio_zero(MIB, offset, flags=nbd.CMD_FLAG_NO_HOLE), 60) == "ok":
        offset += MIB
    filler.shutdown()


def run_attempt(is_control: bool) -> bool:
    with SnapshotCluster("--servers=1", "--units=1", "--hosts=1", "--unit-size=128MiB") as cluster:
        cluster.run_command("image", "create", "vm", f"--size={IMAGE_SIZE}")
        cluster.write_image("vm", os.urandom(IMAGE_SIZE))
        cluster.run_command("snapshot", "create", "vm@old")
        if DELETES_IMAGE:
            fill_unit(cluster)
        guest = cluster.connect_export("host0", "vm//guest")
        offset = write_until_full(guest, range(0, IMAGE_SIZE, MIB))
        assert offset is not None, "the unit is not full"
        cluster.run_command(*(("image", "delete", "filler") if DELETES_IMAGE else ("snapshot", "delete", "vm@old")))
        if is_control:
            time.sleep(5)
        results = [write_with_timeout(guest, os.urandom(MIB), offset, 60), flush_with_timeout(guest, 60)]
        print("write and flush after the deletion:", results)
        return results != ["ok", "ok"]


run_main(lambda is_control: any(run_attempt(is_control) for _ in range(ATTEMPT_COUNT)))
