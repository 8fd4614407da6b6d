#!/usr/bin/python3
"""'unit drain' of a dead unit fails with "no space left in the pool", although all of its images are deleted.

Steps: unit0 has 192 MiB of one image, and unit1 has less free space. unit0 dies, its image is deleted, and it is drained.
Expected: the drain succeeds, since it has nothing to copy. With --control, unit0 keeps running.
"""
import time

import nbd
from cluster import MIB, Cluster, wait_until
from go_client import run_main

WRITE_SIZE = 8 * MIB


def reproduce_fault(is_control):
    with Cluster("--units=2", "--hosts=1", "--unit-size=256MiB") as cluster:
        for name, unit, size in (("deleted", "unit0", 192 * MIB), ("vm", "unit1", 96 * MIB)):
            cluster.run_command("image", "create", name, f"--size={size}")
            cluster.run_command("image", "relocate", name, f"--to={unit}")
            guest = cluster.connect_export("host0", name)
            for offset in range(0, size, WRITE_SIZE):
                guest.pwrite(b"a" * WRITE_SIZE, offset, nbd.CMD_FLAG_FUA)
            guest.shutdown()
        time.sleep(1)
        if not is_control:
            cluster.stop_node("unit0")
            wait_until(lambda: "out of service" in cluster.run_command("unit", "list"), 30)
        cluster.run_command("image", "delete", "--force", "deleted")
        time.sleep(3)
        output = cluster.run_command("unit", "drain", "unit0", check=False)
        print("unit drain:", output)
        return "no space" in output


run_main(reproduce_fault)
