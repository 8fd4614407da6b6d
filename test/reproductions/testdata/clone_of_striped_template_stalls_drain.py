#!/usr/bin/python3
"""'unit drain --flatten' repeats without end for a clone that has a snapshot, and whose template is striped.

Steps: a striped template has data on both units. Its clone is written, and gets a snapshot. Run 'unit drain unit0 --flatten'.
Expected: the command succeeds or is refused within 30 s. --control takes no snapshot of the clone.
"""
import os
import subprocess

from cluster import BINARY, MIB
from load import run_main
from snapshot_cluster import SnapshotCluster

IMAGE_SIZE = 16 * MIB


def main(is_control: bool) -> bool:
    with SnapshotCluster("--servers=1", "--units=2", "--hosts=1", "--unit-size=1GiB") as cluster:
        cluster.run_command("image", "create", "template", f"--size={IMAGE_SIZE}", "--striped")
        cluster.write_image("template", os.urandom(IMAGE_SIZE))
        cluster.run_command("snapshot", "create", "template@v1")
        cluster.run_command("image", "clone", "template@v1", "vm")
        cluster.write_image("vm", os.urandom(MIB))
        if not is_control:
            cluster.run_command("snapshot", "create", "vm@nightly")
        try:
            result = subprocess.run([BINARY, "unit", "drain", "unit0", "--flatten"], env=cluster.get_environment(), timeout=30)
        except subprocess.TimeoutExpired:
            print("the drain has not ended:", cluster.query_json("status")["warnings"])
            return True
        print("unit drain: exit status", result.returncode)
        return False


run_main(main)
