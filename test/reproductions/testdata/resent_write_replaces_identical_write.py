#!/usr/bin/python3
"""A resent write to a shared image replaces another host's saved write, if that has exactly the bytes of the guest's own later write.

Steps: a guest on host0 sends versions 1 and 2 of a block, and does not read the replies. A guest on host1 reads version 2, and saves the same bytes.
The agent of host0 is killed and restarted, and its guest resends version 1.
Expected: the block keeps the write of host1. With --control, host1 saves other bytes.
"""
import os

import nbd
from cluster import Cluster, wait_until, write_with_timeout
from load import run_main

BLOCK_SIZE = 4096


def main(is_control: bool) -> bool:
    first_block, second_block = os.urandom(BLOCK_SIZE), os.urandom(BLOCK_SIZE)
    expected_block = os.urandom(BLOCK_SIZE) if is_control else second_block
    with Cluster("--servers=1", "--units=1", "--hosts=2", "--unit-size=256MiB") as cluster:
        cluster.run_command("image", "create", "disk", "--size=1MiB", "--shared")
        guest, other_guest = (cluster.connect_export(host, "disk") for host in ("host0", "host1"))
        for block in (first_block, second_block):
            guest.aio_pwrite(nbd.Buffer.from_bytearray(bytearray(block)), 0)
            assert wait_until(lambda: other_guest.pread(BLOCK_SIZE, 0) == block, 30)
        other_guest.pwrite(expected_block, 0, nbd.CMD_FLAG_FUA)
        cluster.stop_node("host0")
        cluster.start_node("host0")
        guest = cluster.connect_export("host0", "disk")
        result = write_with_timeout(guest, first_block, 0, 30)
        stored = other_guest.pread(BLOCK_SIZE, 0)
        print(f"resent write: {result}; the block holds version 1: {stored == first_block}")
        return stored != expected_block


run_main(main)
