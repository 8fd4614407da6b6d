#!/usr/bin/python3
"""With an image limit, a write of a closed or half-closed NBD connection takes effect after a read and a flush of the process's next connection.

Steps: limit an image to 2 writes per second. For a half-close and for a close: send 6 writes of different blocks, end the connection without
awaiting the replies, connect again, flush, and read the last block. Then write another block, which follows those writes, and read the last block again.
Expected: both reads are equal, since nobody writes that block between them, and after a half-close they return the write. --control sets no limit.
"""
import os
import socket

import nbd
from cluster import KIB, Cluster, wait_until
from go_client import run_main

BLOCK_SIZE, WRITE_COUNT = 4 * KIB, 6


def is_order_violated(cluster: Cluster, shutdown_mode: int, pattern: int) -> bool:
    first, last_offset = cluster.connect_export("host0", "vm1"), (WRITE_COUNT - 1) * BLOCK_SIZE
    first.pwrite(bytes(BLOCK_SIZE), last_offset)
    cookies = [first.aio_pwrite(nbd.Buffer.from_bytearray(bytearray([pattern]) * BLOCK_SIZE), index * BLOCK_SIZE) for index in range(WRITE_COUNT)]
    assert wait_until(lambda: first.poll(10) is not None and first.aio_command_completed(cookies[0]), 30)
    with socket.socket(fileno=os.dup(first.aio_get_fd())) as connection:
        connection.shutdown(shutdown_mode)
    second = cluster.connect_export("host0", "vm1")
    second.flush()
    earlier = second.pread(1, last_offset)[0]
    second.pwrite(bytes(BLOCK_SIZE), WRITE_COUNT * BLOCK_SIZE)
    later = second.pread(1, last_offset)[0]
    second.shutdown()
    print(f"after a write of {pattern:#x} and shutdown({shutdown_mode}), the next connection reads {earlier:#x}, and then {later:#x}")
    return earlier != later or shutdown_mode == socket.SHUT_WR and earlier != pattern


def is_reproduced(is_control: bool) -> bool:
    with Cluster("--servers", "1", "--units", "1", "--unit-size", "1GiB", "--hosts", "1") as cluster:
        cluster.run_command("image", "create", "vm1", "--size", "8MiB")
        if not is_control:
            cluster.run_command("image", "limit", "vm1", "--write-iops-sec", "2")
        return any([is_order_violated(cluster, socket.SHUT_WR, 0x41), is_order_violated(cluster, socket.SHUT_RDWR, 0x42)])


run_main(is_reproduced)
