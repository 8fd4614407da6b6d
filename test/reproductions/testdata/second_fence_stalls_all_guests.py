#!/usr/bin/python3
"""A fence during a replay to a shared image stalls every guest of that host for 15 s, although no node has failed.

Steps: eight guests keep writing and discarding their shared images. Their host is fenced twice within 100 ms, repeatedly for 30 s.
Expected: after each time, a guest of another image on that host saves a write within 10 s. --control uses images that are not shared.
"""
import random
import threading
import time

import nbd
from cluster import MIB, Cluster, wait_for_reply, write_with_timeout
from go_client import run_main


def reproduce_fault(is_control):
    with Cluster("--units=1", "--hosts=1", "--unit-size=1GiB") as cluster:
        cluster.run_command("image", "create", "vm", "--size=16MiB")
        guest, is_done, writers = cluster.connect_export("host0", "vm"), threading.Event(), []

        def write_continuously(handle):
            while not is_done.wait(0.005):
                write_with_timeout(handle, random.randbytes(1) * 65536, random.randrange(16) * MIB, 60)
                wait_for_reply(handle, handle.aio_trim(65536, random.randrange(16) * MIB + 512), 60)

        for index in range(8):
            cluster.run_command("image", "create", f"disk{index}", "--size=16MiB", f"--shared={not is_control}")
            writers.append(threading.Thread(target=write_continuously, args=[cluster.connect_export("host0", f"disk{index}")], daemon=True))
            writers[-1].start()
        deadline, elapsed_seconds, round_count = time.monotonic() + 30, 0, 0
        while time.monotonic() < deadline and elapsed_seconds <= 10:
            for _ in range(2):
                time.sleep(random.random() * 0.1)
                cluster.run_command("host", "fence", "host0")
            start_time = time.monotonic()
            result = write_with_timeout(guest, b"1" * 4096, 0, 60, nbd.CMD_FLAG_FUA)
            elapsed_seconds, round_count = time.monotonic() - start_time, round_count + 1
        is_done.set()
        for writer in writers:
            writer.join()
        print(f"round {round_count}: the write gives {result} after {elapsed_seconds:.1f} s")
        return elapsed_seconds > 10


run_main(reproduce_fault)
