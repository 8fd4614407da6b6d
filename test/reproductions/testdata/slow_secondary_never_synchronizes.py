#!/usr/bin/python3
"""A secondary whose disk takes 4 s per sync never gets in sync again, and each attempt stalls the healthy primary's guests.

Steps: delay each fsync and fdatasync of the secondary (strace); reset the mirror stream once; a guest writes with FUA.
Expected: the pair is synchronized within 120 s. --control leaves the delay out. --delay=SECONDS sets it.
"""
import subprocess
import sys
import time

import nbd
from cluster import Cluster
from load import delay_disk, run_main

DELAY_SECONDS = next((float(argument[8:]) for argument in sys.argv if argument.startswith("--delay=")), 4)


def main(is_control):
    with Cluster("--units=1", "--unit-size=1GiB", "--hosts=1", "--unit-replicas=2") as cluster:
        cluster.run_command("image", "create", "vm", "--size=16MiB")
        guest = cluster.connect_export("host0", "vm")
        guest.pwrite(b"1" * 4096, 0, nbd.CMD_FLAG_FUA)
        cluster.make_primary("unit0a")
        mirror_address = cluster.query_json("status")["units"][0]["replicas"][1]["mirror_address"]
        if not is_control:
            delay_disk(cluster, "unit0b", int(DELAY_SECONDS * 1000), "fsync,fdatasync")
        time.sleep(1)

        def count_synchronizations():
            return cluster.read_log("unit0a", 0).count("mirror synchronized")

        initial_count, start_time, max_duration = count_synchronizations(), time.monotonic(), 0
        subprocess.run(["ss", "--kill", "--tcp", "dst", mirror_address], check=True)
        while (write_time := time.monotonic()) < start_time + 120 and count_synchronizations() == initial_count:
            guest.pwrite(b"2" * 4096, 0, nbd.CMD_FLAG_FUA)
            max_duration = max(max_duration, time.monotonic() - write_time)
            time.sleep(0.2)
        print(cluster.read_log("unit0a", 12), f"waited {time.monotonic() - start_time:.0f} s; the longest write took {max_duration:.1f} s")
        return count_synchronizations() == initial_count


run_main(main)
