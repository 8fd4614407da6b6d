#!/usr/bin/python3
"""Extents that were allocated ahead of sequential writes stay allocated after the image is closed.

Steps: a guest writes 68 MiB in ascending order, flushes and closes the image.
Expected: 68 MiB is allocated. --control writes in descending order.
"""
from cluster import MIB, Cluster, wait_until
from go_client import run_main

WRITTEN_SIZE = 68 * MIB


def main(is_control):
    with Cluster("--servers=1", "--units=1", "--hosts=1", "--unit-size=1GiB") as cluster:
        cluster.run_command("image", "create", "vm", "--size=512MiB")
        guest = cluster.connect_export("host0", "vm")
        for offset in sorted(range(0, WRITTEN_SIZE, MIB), reverse=is_control):
            guest.pwrite(b"x" * MIB, offset)
        guest.flush()
        guest.shutdown()
        return not wait_until(lambda: cluster.query_json("image", "info", "vm")["allocated_bytes"] <= WRITTEN_SIZE, 15)


run_main(main)
