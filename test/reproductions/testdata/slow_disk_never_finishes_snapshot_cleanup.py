#!/usr/bin/python3
"""On a disk that takes 5 ms per access, the cleanup after a snapshot's deletion times out again and again, and frees nothing.

Steps: an image of 256 MiB gets a snapshot, and its guest overwrites a random half of its blocks. Each of the unit's disk
accesses is then delayed (strace). The operator deletes the snapshot. Another guest makes first writes meanwhile.
Expected: no command of the cleanup times out. --control overwrites as many blocks in one run.
"""
import random
import time

import nbd
from cluster import MIB
from go_client import run_main
from load import create_buffer, delay_disk, save_batch
from snapshot_cluster import SnapshotCluster

IMAGE_SIZE, BLOCK_SIZE, DELAY_MILLISECONDS, OBSERVATION_SECONDS = 256 * MIB, 4096, 5, 60


def main(is_control: bool) -> bool:
    with SnapshotCluster("--servers=1", "--units=1", "--hosts=1", "--unit-size=4GiB") as cluster:
        for name in ("vm", "other"):
            cluster.run_command("image", "create", name, "--size=4GiB")
        cluster.write_image("vm", b"a" * IMAGE_SIZE)
        cluster.run_command("snapshot", "create", "vm@nightly")
        guest, other_guest = cluster.connect_export("host0", "vm"), cluster.connect_export("host0", "other")
        offsets = range(0, IMAGE_SIZE, BLOCK_SIZE)
        offsets = offsets[:len(offsets) // 2] if is_control else random.Random(1).sample(offsets, len(offsets) // 2)
        for start in range(0, len(offsets), 256):
            save_batch(guest, create_buffer(BLOCK_SIZE), offsets[start:start + 256])
        time.sleep(10)  # The unit moves the writes from its log to their home.
        delay_disk(cluster, "unit0", DELAY_MILLISECONDS)
        cluster.run_command("snapshot", "delete", "vm@nightly")
        start_time, durations = time.monotonic(), []
        while time.monotonic() - start_time < OBSERVATION_SECONDS and cluster.read_metric("unit0", "fencefs_unit_layers"):
            write_time = time.monotonic()
            other_guest.pwrite(b"o" * BLOCK_SIZE, len(durations) * 12 * MIB, nbd.CMD_FLAG_FUA)
            durations.append(time.monotonic() - write_time)
            time.sleep(1)
        timeout_count = cluster.read_log("server0", 1000).count("took longer")
        pool_bytes = int(cluster.read_metric("unit0", "fencefs_unit_layer_pool_used_bytes"))
        print(f"after {time.monotonic() - start_time:.0f} s the pool has {pool_bytes} bytes; timeouts: {timeout_count}")
        print(f"slowest first write: {max(durations, default=0):.1f} s", cluster.query_json("status").get("warnings"))
        return timeout_count > 0


run_main(main)
