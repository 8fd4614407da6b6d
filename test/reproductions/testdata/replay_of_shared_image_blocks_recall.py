#!/usr/bin/python3
"""After one fence, a healthy host's replay of a shared image can hold a recalled layout until the host is fenced again, 10 s later.

Steps: host0 keeps 400 scattered writes of a shared image in flight. The operator fences it, while guests on two other hosts
begin to write larger ranges. The script repeats that for up to 30 s.
Expected: no host is fenced for an unreturned layout. --control has the same load, and no fence.
"""
import multiprocessing
import random
import threading
import time
from multiprocessing.synchronize import Event

from cluster import KIB, MIB, Cluster, wait_for_reply
from load import create_buffer, run_main

IMAGE_SIZE, BLOCK_SIZE, LARGE_SIZE = 16 * MIB, 4 * KIB, 256 * KIB


def select_offsets(count: int) -> list[int]:
    return random.sample(range(0, IMAGE_SIZE - LARGE_SIZE, BLOCK_SIZE), count)


def write_scattered_blocks(cluster: Cluster, has_progress: Event) -> None:
    handle, buffer = cluster.connect_export("host0", "shared"), create_buffer(BLOCK_SIZE)
    while True:
        for cookie in [handle.aio_pwrite(buffer, offset) for offset in select_offsets(400)]:
            wait_for_reply(handle, cookie, 120)
        has_progress.set()


def write_large_ranges(cluster: Cluster, host: str, is_active: Event) -> None:
    handle, buffer = cluster.connect_export(host, "shared"), create_buffer(LARGE_SIZE)
    while is_active.wait():
        for cookie in [handle.aio_pwrite(buffer, offset) for offset in select_offsets(4)]:
            wait_for_reply(handle, cookie, 120)


def main(is_control: bool) -> bool:
    with Cluster("--servers=1", "--units=1", "--hosts=3", "--unit-size=256MiB") as cluster:
        cluster.run_command("image", "create", "shared", f"--size={IMAGE_SIZE}", "--shared")
        is_active, has_progress = multiprocessing.Event(), multiprocessing.Event()
        guests = [multiprocessing.Process(target=write_scattered_blocks, args=(cluster, has_progress), daemon=True),
                  *(multiprocessing.Process(target=write_large_ranges, args=(cluster, host, is_active), daemon=True) for host in ("host1", "host2"))]
        for guest in guests:
            guest.start()
        deadline, attempt_count, events = time.monotonic() + 30, 0, []
        while time.monotonic() < deadline and not events:
            for _ in range(4):  # host0 has its layouts again.
                has_progress.clear()
                assert has_progress.wait(120)
            threading.Timer(random.random() * 0.05, is_active.set).start()
            if not is_control:
                cluster.run_command("host", "fence", "host0")
                attempt_count += 1
            time.sleep(0.2)
            is_active.clear()
            events = [line for line in cluster.run_command("events").splitlines() if "no layout return" in line]
        for guest in guests:
            guest.kill()
        print(f"after {attempt_count} fences by the operator: {events}")
        return bool(events)


run_main(main)
