#!/usr/bin/python3
"""Writes to a shared image on a full file system get a healthy host fenced, and stall all hosts for 10 s.

Steps: another program fills the file system of the unit. Guests on three hosts write one shared image, whose blocks are partly unwritten.
Expected: each write succeeds or gets ENOSPC, and no host is fenced within 40 s. --control leaves the file system with space.
"""
import multiprocessing
import random
import subprocess
import time
from multiprocessing.sharedctypes import Synchronized

from cluster import KIB, MIB, Cluster, wait_for_reply, wait_until
from load import create_buffer, run_main

IMAGE_SIZE, BLOCK_SIZE = 64 * MIB, 4 * KIB


def write_blocks(cluster: Cluster, host: str, length: int, queue_depth: int, max_seconds: Synchronized) -> None:
    handle, buffer = cluster.connect_export(host, "shared"), create_buffer(length)
    while True:
        start_time, offsets = time.monotonic(), random.sample(range(0, IMAGE_SIZE - length, BLOCK_SIZE), queue_depth)
        for cookie in [handle.aio_pwrite(buffer, offset) for offset in offsets]:
            wait_for_reply(handle, cookie, 120)
        max_seconds.value = max(max_seconds.value, time.monotonic() - start_time)


def main(is_control: bool) -> bool:
    with Cluster("--servers=1", "--units=1", "--hosts=3", "--unit-size=256MiB", mounts={"unit0": "380M"}) as cluster:
        cluster.run_command("image", "create", "shared", f"--size={IMAGE_SIZE}", "--shared")
        if not is_control:
            filler_path = cluster.nodes["unit0"]["data_directory"] + "/filler"
            subprocess.run(["dd", "if=/dev/zero", f"of={filler_path}", "bs=1M"], stderr=subprocess.DEVNULL)
        max_seconds = multiprocessing.Value("d", 0)
        guests = [multiprocessing.Process(target=write_blocks, args=(cluster, host, length, queue_depth, max_seconds), daemon=True)
                  for host, length, queue_depth in (("host0", BLOCK_SIZE, 32), ("host1", 64 * KIB, 8), ("host2", 256 * KIB, 4))]
        for guest in guests:
            guest.start()

        def list_fences() -> list[str]:
            time.sleep(1)
            return [line for line in cluster.run_command("events").splitlines() if "no layout return" in line]

        wait_until(list_fences, 40)
        fences = list_fences()
        for guest in guests:
            guest.kill()
        print(f"slowest batch: {max_seconds.value:.1f} s; fences: {fences}")
        return bool(fences)


run_main(main)
