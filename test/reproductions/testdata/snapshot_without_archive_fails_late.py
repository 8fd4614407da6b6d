#!/usr/bin/python3
"""While the only unit with the archive is down, an operation on a snapshot there fails only after 15 s.

Steps: the only unit is killed, and 'status' reports that. Run 'snapshot create' for an image with data.
Expected: the command ends within 10 s. --control leaves the unit running.
"""
import os
import time

from cluster import MIB, wait_until
from load import run_main
from snapshot_cluster import SnapshotCluster

MAX_DURATION_SECONDS = 10


def main(is_control: bool) -> bool:
    with SnapshotCluster("--servers=1", "--units=1", "--hosts=1", "--unit-size=256MiB") as cluster:
        cluster.run_command("image", "create", "vm", "--size=1MiB")
        cluster.write_image("vm", os.urandom(MIB))
        if not is_control:
            cluster.stop_node("unit0")
            assert wait_until(lambda: '"healthy": false' in cluster.run_command("status", "--json", check=False), 60)
        start_time = time.monotonic()
        output = cluster.run_command("snapshot", "create", "vm@nightly", check=False)
        duration_seconds = time.monotonic() - start_time
        print(f"snapshot create has ended after {duration_seconds:.1f} s: {output.strip()}")
        return duration_seconds > MAX_DURATION_SECONDS


run_main(main)
