#!/usr/bin/python3
"""Two hosts that exchange blocks of hundreds of shared images on one unit deadlock, until both are fenced after 10 s.

A call that waits in its client for one of the unit's 32 excess slots delays the recall of its file, and the leader cannot refuse it.

Steps: each host writes one of two blocks in each of 700 shared images. Then each writes the other block, one in ascending order
of the images and one in descending order.
Expected: no host is fenced. --control uses 200 images.
"""
import resource
import time
from collections import Counter
from concurrent.futures import ThreadPoolExecutor
from functools import partial

import nbd
from cluster import MIB, Cluster, wait_for_reply
from go_client import dial_host, run_main

OFFSETS, BLOCK, ROUND_COUNT = (0, 2 * MIB), b"x" * 4096, 4


def create_images(cluster: Cluster, names: list[str]) -> None:
    """Give each image storage, so that its later opens learn its unit."""
    client = dial_host(cluster, "host0")
    for name in names:
        client.require("create", name=name, length=4 * MIB, shared=True)
        client.require("open", "file", name)
        client.require("write", "file", data=BLOCK)
        client.require("close", "file")
    client.require("close_client")


def main(is_control: bool) -> bool:
    resource.setrlimit(resource.RLIMIT_NOFILE, (resource.getrlimit(resource.RLIMIT_NOFILE)[1],) * 2)
    with Cluster("--servers=1", "--units=1", "--hosts=2", "--unit-size=16GiB") as cluster:
        names = [f"shared{index}" for index in range(200 if is_control else 700)]
        create_images(cluster, names)
        with ThreadPoolExecutor(16) as pool:
            handles_by_host = [list(pool.map(partial(cluster.connect_export, host), order)) for host, order in (("host0", names), ("host1", names[::-1]))]
        buffer = nbd.Buffer.from_bytearray(bytearray(BLOCK))
        for round_index in range(ROUND_COUNT):
            start_time = time.monotonic()
            requests = [(handle, handle.aio_pwrite(buffer, OFFSETS[(host_index + round_index) % 2]))
                        for pair in zip(*handles_by_host) for host_index, handle in enumerate(pair)]
            results = Counter(wait_for_reply(handle, cookie, 60) for handle, cookie in requests)
            fences = [line for line in cluster.run_command("events").splitlines() if "no layout return" in line]
            print(f"round {round_index}: {dict(results)} after {time.monotonic() - start_time:.1f} s", *fences, sep="\n")
            if fences or set(results) != {"ok"}:
                return True
        return False


run_main(main)
