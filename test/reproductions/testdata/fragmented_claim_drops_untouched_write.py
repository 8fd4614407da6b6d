#!/usr/bin/python3
"""A fenced host's unsynced write to a shared image is dropped, although nobody else has written its block.

Steps: a guest on host0 fills a shared image, flushes, and overwrites block 0. Its agent is paused. A guest on host1 writes
16,400 separate blocks above it, each of which splits host0's claim. The agent resumes.
Expected: the flush on host0 saves block 0. --control writes 100 blocks.
"""
import signal

from cluster import MIB, Cluster, flush_with_timeout
from go_client import run_main


def main(is_control):
    with Cluster("--servers=1", "--units=1", "--unit-size=1GiB") as cluster:
        cluster.run_command("image", "create", "vm", "--size=132MiB", "--shared")
        guest, other, block = cluster.connect_export("host0", "vm"), cluster.connect_export("host1", "vm"), b"unsynced" * 512
        for offset in range(0, 132 * MIB, MIB):
            guest.pwrite(b"o" * MIB, offset)
        guest.flush()
        guest.pwrite(block, 0)
        cluster.signal_node("host0", signal.SIGSTOP)
        for index in range(100 if is_control else 16400):
            other.pwrite(b"x" * 4096, MIB + index * 8192)
        other.flush()
        cluster.signal_node("host0", signal.SIGCONT)
        result = flush_with_timeout(guest)
        print(f"flush on host0: {result}")
        return result != "ok" or bytes(other.pread(4096, 0)) != block


run_main(main)
