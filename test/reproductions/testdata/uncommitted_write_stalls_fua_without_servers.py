#!/usr/bin/python3
"""In a server outage, an overwrite with FUA waits for the commit of an earlier first write.

Steps: a guest saves block 0, and writes a hole without a flush. The server is paused. The guest overwrites block 0 with FUA.
Expected: that write completes. --control flushes before the pause.
"""
import signal
import time

import nbd
from cluster import MIB, Cluster
from go_client import run_main


def main(is_control):
    with Cluster("--servers=1", "--units=1", "--hosts=1", "--unit-size=1GiB") as cluster:
        cluster.run_command("image", "create", "vm", "--size=64MiB")
        guest, block = cluster.connect_export("host0", "vm"), b"x" * 4096
        guest.pwrite(block, 0, nbd.CMD_FLAG_FUA)
        guest.pwrite(block, 32 * MIB)
        if is_control:
            guest.flush()
        cluster.signal_node("server0", signal.SIGSTOP)
        time.sleep(0.5)
        cookie, deadline = guest.aio_pwrite(block, 0, flags=nbd.CMD_FLAG_FUA), time.monotonic() + 10
        while time.monotonic() < deadline:
            guest.poll(100)
            if guest.aio_command_completed(cookie):
                return False
        return True


run_main(main)
