#!/usr/bin/python3
"""A flush that waits for the space of a deleted snapshot blocks the reads of its image until the cleanup has freed that space.

Steps: a guest overwrites an image with a snapshot until its unit is full. Each of the unit's disk accesses is then delayed (strace), and the
operator deletes the snapshot of another image, which has scattered overwrites. The guest writes 12 MiB, flushes, and reads an unchanged block.
Expected: that read completes within 15 s, as reads continue on a full unit. --control deletes no snapshot.
"""
import random
import time

import nbd
from cluster import KIB, MIB, read_with_timeout, wait_for_reply
from load import create_buffer, delay_disk, run_main, save_batch
from snapshot_cluster import SnapshotCluster, write_until_full

IMAGE_SIZE, BLOCK_SIZE, DELAY_MILLISECONDS, READ_TIMEOUT_SECONDS = 96 * MIB, 4 * KIB, 10, 15


def overwrite_scattered_blocks(handle: nbd.NBD) -> None:
    offsets = random.Random(1).sample(range(0, IMAGE_SIZE, BLOCK_SIZE), 10000)
    for start in range(0, len(offsets), 256):
        save_batch(handle, create_buffer(BLOCK_SIZE), offsets[start:start + 256])
    handle.shutdown()


def main(is_control: bool) -> bool:
    with SnapshotCluster("--servers=1", "--units=1", "--hosts=1", "--unit-size=256MiB") as cluster:
        for name in ("other", "vm"):
            cluster.run_command("image", "create", name, f"--size={IMAGE_SIZE}")
            cluster.write_image(name, b"a" * IMAGE_SIZE)
            cluster.run_command("snapshot", "create", f"{name}@nightly")
        overwrite_scattered_blocks(cluster.connect_export("host0", "other"))
        guest = cluster.connect_export("host0", "vm//guest")
        offset = write_until_full(guest, range(0, IMAGE_SIZE, MIB))
        assert offset is not None, "the unit is not full"
        time.sleep(8)  # The unit moves the writes from its log to their home.
        delay_disk(cluster, "unit0", DELAY_MILLISECONDS)
        if not is_control:
            cluster.run_command("snapshot", "delete", "other@nightly")
        cookies = [guest.aio_pwrite(create_buffer(12 * MIB), offset), guest.aio_flush()]
        print("the write and the flush after 3 s each:", [wait_for_reply(guest, cookie, 3) for cookie in cookies])
        result, _ = read_with_timeout(guest, BLOCK_SIZE, IMAGE_SIZE - BLOCK_SIZE, READ_TIMEOUT_SECONDS)
        print("the read:", result)
        return result != "ok"


run_main(main)
