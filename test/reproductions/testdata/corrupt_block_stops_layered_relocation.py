#!/usr/bin/python3
"""The relocation of an image with a snapshot stops at a corrupt block, instead of leaving that for last.

Steps: an image of 128 MiB on a unit without a mirror gets a snapshot. Two bits of its first block flip on the stopped unit. The unit is drained.
Expected: within 30 s, at least half of the image has left that unit. --control takes no snapshot.
"""
import os
import signal

from cluster import MIB, wait_until
from load import run_main
from snapshot_cluster import SnapshotCluster

IMAGE_SIZE, BLOCK_SIZE = 128 * MIB, 4096


def main(is_control: bool) -> bool:
    with SnapshotCluster("--servers=1", "--units=2", "--hosts=1", "--unit-size=1GiB") as cluster:
        cluster.run_command("image", "create", "vm", f"--size={IMAGE_SIZE}")
        cluster.run_command("image", "relocate", "vm", "--to=unit0", check=False)  # It may be there already.
        data = os.urandom(IMAGE_SIZE)
        cluster.write_image("vm", data)
        if not is_control:
            cluster.run_command("snapshot", "create", "vm@nightly")
        cluster.stop_node("unit0", signal.SIGTERM)
        assert cluster.flip_stored_bit("unit0", data[:BLOCK_SIZE], 2)
        cluster.start_listening_unit("unit0")
        assert cluster.wait_for_health()
        cluster.run_command("unit", "drain", "unit0", "--no-wait")

        def get_remaining_bytes() -> int:
            return cluster.query_json("status")["units"][0]["allocated_bytes"]

        has_moved = wait_until(lambda: get_remaining_bytes() <= IMAGE_SIZE // 2, 30)
        print(f"{get_remaining_bytes()} bytes remain on unit0:", cluster.query_json("status")["warnings"])
        return not has_moved


run_main(main)
