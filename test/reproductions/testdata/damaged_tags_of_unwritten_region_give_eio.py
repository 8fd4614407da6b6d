#!/usr/bin/python3
"""One scrambled sector of 'tags', for blocks that were never written, gives a later image EIO on both replicas.

Steps: the secondary stops, and an image is overwritten many times. The primary is killed. A sector of its 'tags' for
free space gets random bytes. Both start. A new image then saves one block in each MiB.
Expected: the writes are saved, and the rest reads as zeros. --control leaves out the damage.
"""
import os
import signal
import time
from pathlib import Path

import nbd
from cluster import MIB, Cluster, flush_with_timeout, read_with_timeout
from go_client import run_main

BLOCK_SIZE, IMAGE_SIZE = 4096, 64 * MIB


def main(is_control):
    with Cluster("--units=1", "--hosts=1", "--unit-size=256MiB", "--unit-replicas=2") as cluster:
        cluster.make_primary("unit0a")
        cluster.stop_node("unit0b", signal.SIGTERM)
        cluster.run_command("image", "create", "other", "--size=8MiB")
        other = cluster.connect_export("host0", "other")
        for _ in range(40):
            other.pwrite(os.urandom(8 * MIB), 0, nbd.CMD_FLAG_FUA)
        time.sleep(6)  # A checkpoint passes the writes.
        cluster.stop_node("unit0a")
        if not is_control:
            with Path(cluster.nodes["unit0a"]["data_directory"], "store", "tags").open("r+b") as tags:
                os.pwrite(tags.fileno(), os.urandom(512), 4096 + 2 * (32 * MIB // BLOCK_SIZE))
        cluster.start_node("unit0a")
        cluster.start_node("unit0b")
        time.sleep(2)
        assert cluster.wait_for_health()
        cluster.run_command("image", "create", "vm", f"--size={IMAGE_SIZE}")
        guest = cluster.connect_export("host0", "vm")
        for offset in range(0, IMAGE_SIZE, MIB):
            guest.pwrite(b"w" * BLOCK_SIZE, offset)
        print("flush:", flush_with_timeout(guest))
        failure_count = sum(read_with_timeout(guest, BLOCK_SIZE, offset)[0] != "ok" for offset in range(0, IMAGE_SIZE, BLOCK_SIZE))
        print(f"{failure_count} blocks fail\n{cluster.read_log('unit0a', 2)}")
        return failure_count > 0


run_main(main)
