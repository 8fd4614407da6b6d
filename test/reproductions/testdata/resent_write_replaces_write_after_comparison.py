#!/usr/bin/python3
"""A resent write to a shared image replaces another host's write that lands between the agent's comparison and the repetition.

Steps, for each of many blocks: a guest on host0 sends versions 1 and 2, and does not read the replies. A guest on host1 reads each.
The first guest reconnects and resends version 1, while the second writes version 3.
Expected: the block keeps version 3, since version 1 has taken effect before. --control completes version 3 before the resend.
"""
import os
import random
import socket
import time

import nbd
from cluster import Cluster, wait_for_reply, wait_until
from load import run_main

BLOCK_SIZE, ATTEMPT_COUNT = 4096, 1000


def start_write(guest: nbd.NBD, block: bytes, offset: int) -> int:
    return guest.aio_pwrite(nbd.Buffer.from_bytearray(bytearray(block)), offset)


def main(is_control: bool) -> bool:
    with Cluster("--servers=1", "--units=1", "--hosts=2", "--unit-size=256MiB") as cluster:
        cluster.run_command("image", "create", "disk", "--size=16MiB", "--shared")
        guest, other_guest = (cluster.connect_export(host, "disk") for host in ("host0", "host1"))
        for offset in range(0, ATTEMPT_COUNT * BLOCK_SIZE, BLOCK_SIZE):
            blocks = [os.urandom(BLOCK_SIZE) for _ in range(3)]
            for block in blocks[:2]:
                start_write(guest, block, offset)
                assert wait_until(lambda: other_guest.pread(BLOCK_SIZE, offset) == block, 30)
            with socket.socket(fileno=os.dup(guest.aio_get_fd())) as connection:
                connection.shutdown(socket.SHUT_RDWR)
            guest = cluster.connect_export("host0", "disk")
            if is_control:
                other_guest.pwrite(blocks[2], offset)
            cookie = start_write(guest, blocks[0], offset)
            time.sleep(random.uniform(0, 0.001) * random.randrange(2))
            if not is_control:
                other_guest.pwrite(blocks[2], offset)
            result = wait_for_reply(guest, cookie, 30)
            if (stored := other_guest.pread(BLOCK_SIZE, offset)) != blocks[2]:
                print(f"resent write: {result}; the block at offset {offset} holds version {blocks.index(stored) + 1}")
                return True
        return False


run_main(main)
