#!/usr/bin/python3
"""The deletion of a snapshot frees a range that was discarded under it, and then preallocated on the same connection.

Steps: fill an image and take a snapshot. Discard the image, read it, and zero it with NO_HOLE. Delete the snapshot.
Expected: the image stays allocated, so that no write can get ENOSPC. --control omits the discard.
"""
import os

import nbd
from cluster import MIB
from go_client import run_main
from snapshot_cluster import SnapshotCluster, write_range

IMAGE_SIZE = 32 * MIB


def main(is_control: bool) -> bool:
    with SnapshotCluster("--servers=1", "--units=1", "--hosts=1") as cluster:
        cluster.run_command("image", "create", "vm", f"--size={IMAGE_SIZE}")
        handle = cluster.connect_export("host0", "vm")
        write_range(handle, os.urandom(IMAGE_SIZE))
        handle.flush()
        cluster.run_command("snapshot", "create", "vm@old")
        if not is_control:
            handle.trim(IMAGE_SIZE, 0)
        handle.pread(4096, 0)
        handle.zero(IMAGE_SIZE, 0, nbd.CMD_FLAG_NO_HOLE)
        handle.flush()
        cluster.run_command("snapshot", "delete", "vm@old")
        assert cluster.wait_for_layer_count("unit0", 0, 60)
        allocated_bytes = cluster.get_allocated_bytes("vm")
        print(f"allocated: {allocated_bytes // MIB} MiB")
        return allocated_bytes < IMAGE_SIZE


run_main(main)
