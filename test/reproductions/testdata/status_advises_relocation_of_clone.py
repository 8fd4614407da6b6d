#!/usr/bin/python3
"""For a clone on a full unit, 'status' advises 'image relocate', which succeeds and leaves the clone's overwrites failing.

Steps: a clone overwrites its template's data until unit0 is full. Run the first command that 'status' advises, with unit1 as its destination.
Expected: the next overwrite is saved. --control runs 'image flatten' whatever the advice.
"""
import os
import re

from cluster import MIB, flush_with_timeout, wait_until, write_with_timeout
from go_client import run_main
from snapshot_cluster import SnapshotCluster, write_until_full

IMAGE_SIZE = 80 * MIB


def main(is_control: bool) -> bool:
    with SnapshotCluster("--servers=1", "--units=2", "--hosts=1", "--unit-size=128MiB") as cluster:
        cluster.run_command("unit", "drain", "unit1")
        cluster.run_command("image", "create", "template", f"--size={IMAGE_SIZE}")
        cluster.write_image("template", os.urandom(IMAGE_SIZE))
        cluster.run_command("snapshot", "create", "template@base")
        cluster.run_command("image", "clone", "template@base", "vm")
        cluster.run_command("unit", "drain", "unit1", "--cancel")
        guest = cluster.connect_export("host0", "vm//guest")
        offset = write_until_full(guest, range(0, IMAGE_SIZE, MIB))
        assert offset is not None, "the unit is not full"
        assert wait_until(lambda: "their overwrites fail" in cluster.run_command("status", check=False), 60)
        advice = re.findall(r"their overwrites fail.*?'fencefs image (\w+)", cluster.run_command("status", check=False))[0]
        cluster.run_command("image", "flatten" if is_control else advice, "vm", "--to=unit1")
        results = [write_with_timeout(guest, os.urandom(MIB), offset, 60), flush_with_timeout(guest, 60)]
        print(f"write and flush after 'image {advice}':", results)
        return results != ["ok", "ok"]


run_main(main)
