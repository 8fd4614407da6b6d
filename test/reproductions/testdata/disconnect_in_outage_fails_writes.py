#!/usr/bin/python3
"""A short outage gives EIO.

Steps: the unit is paused for 4 s. A libnbd client submits two large reads and a write, disconnects in order, and opens another connection.
Expected: the write succeeds. --control opens no other connection.
"""
import signal
import time

import nbd
from cluster import MIB, Cluster, wait_for_reply
from go_client import run_main


def main(is_control):
    with Cluster("--servers=1", "--units=1", "--hosts=1", "--unit-size=1GiB") as cluster:
        cluster.run_command("image", "create", "vm", "--size=64MiB")
        handle = cluster.connect_export("host0", "vm")
        handle.pwrite(b"1" * 32 * MIB, 0)
        handle.flush()
        cluster.signal_node("unit0", signal.SIGSTOP)
        cookies = [handle.aio_pread(nbd.Buffer(32 * MIB), 0) for _ in range(2)]
        cookies.append(handle.aio_pwrite(nbd.Buffer.from_bytearray(bytearray(b"2" * 4096)), 40 * MIB))
        handle.aio_disconnect()
        successor = None if is_control else cluster.connect_export("host0", "vm")
        time.sleep(2 if successor else 4)
        cluster.signal_node("unit0", signal.SIGCONT)
        results = [wait_for_reply(handle, cookie, 30) for cookie in cookies]
        print("the reads and the write:", results)
        return set(results) != {"ok"}


run_main(main)
