#!/usr/bin/python3
"""Discarded extents stay allocated if their host is fenced while it defers their deallocation.

Steps: a guest writes and discards the same 4 MiB three times. 'host fence' runs, and the guest closes the image.
Expected: the image has no allocated bytes. --control leaves out the fence.
"""
import json
import time

from cluster import MIB, Cluster
from go_client import run_main


def main(is_control):
    with Cluster("--servers=1", "--units=1", "--hosts=1", "--unit-size=1GiB") as cluster:
        cluster.run_command("image", "create", "vm", "--size=64MiB")
        guest = cluster.connect_export("host0", "vm")
        for _ in range(3):
            guest.pwrite(b"x" * 4096, 0)
            guest.trim(4 * MIB, 0)
            guest.flush()
        if not is_control:
            cluster.run_command("host", "fence", "host0")
        guest.pread(4096, 0)
        guest.shutdown()
        for _ in range(15):
            time.sleep(1)
            if json.loads(cluster.run_command("image", "info", "vm", "--json"))["allocated_bytes"] == 0:
                return False
        return True


run_main(main)
