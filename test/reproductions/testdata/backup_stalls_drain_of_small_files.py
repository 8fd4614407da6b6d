#!/usr/bin/python3
"""After a backup, the drain of a nearly empty unit stops for hours, because each file takes records of the reuse logs.

Steps: two units of 2 GiB hold 1,200 images with 4 KiB of data each. A backup is taken, and unit0 is drained. No node fails.
Expected: the drain ends within 90 s, as it does without the backup (--control).
"""
import time
from concurrent.futures import ThreadPoolExecutor

import nbd
from cluster import Cluster, wait_until
from go_client import run_main

IMAGE_COUNT = 1200


def create_image(cluster, index):
    cluster.run_command("image", "create", f"vm{index}", "--size=64KiB")
    handle = cluster.connect_export("host0", f"vm{index}")
    handle.pwrite(b"x" * 4096, 0, nbd.CMD_FLAG_FUA)
    handle.shutdown()


def main(is_control):
    with Cluster("--units=2", "--hosts=1", "--unit-size=2GiB") as cluster:
        def count_files():
            return cluster.query_json("status")["units"][0]["home_file_count"]
        with ThreadPoolExecutor(4) as executor:
            list(executor.map(lambda index: create_image(cluster, index), range(IMAGE_COUNT)))
        if not is_control:
            cluster.run_command("backup", f"{cluster.directory}/backup")
        initial_count, start_time = count_files(), time.monotonic()
        cluster.run_command("unit", "drain", "unit0", "--no-wait")
        is_drained = wait_until(lambda: time.sleep(1) or count_files() == 0, 90)
        print(f"{count_files()} of {initial_count} images are left after {time.monotonic() - start_time:.0f} s")
        print(cluster.run_command("status")[:1500])
        return not is_drained


run_main(main)
