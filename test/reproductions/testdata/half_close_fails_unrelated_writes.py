#!/usr/bin/python3
"""After an orderly NBD disconnect beside a second connection, a write that nobody has overwritten gets EIO.

Steps: one process has two connections. The first sends two 32 MiB reads, a write "A" of block 0, a flush and NBD_CMD_DISC, and half-closes, as nbd_aio_disconnect does.
The second makes 4,200 adjacent 4 KiB writes elsewhere. The first then reads its replies.
--mutual: the second writes "B" to block 0, queues "C" in the same way, and half-closes. "A" fails rightly, and "C" is the write under test.
--overlap: the second instead zeroes, trims or partly writes blocks 0 to 2, for which the first has queued writes. These must not land.
Expected: the write succeeds. --control makes 4,000 writes, or with --mutual leaves "A" out.
"""
import socket
import struct
import sys
import time

import nbd
from cluster import MIB, Cluster
from go_client import run_main


def open_connection(cluster):
    connection = socket.socket(socket.AF_UNIX)
    connection.connect(cluster.nodes["host0"]["nbd_socket"])
    connection.recv(18, socket.MSG_WAITALL)
    connection.sendall(struct.pack(">I8sII", 3, b"IHAVEOPT", 1, 9) + b"vm//guest")
    connection.recv(10, socket.MSG_WAITALL)
    return connection


def queue_writes(connection, blocks):
    """Send blocks, from offset 0, behind two long reads, and disconnect. Return the requests."""
    requests = [(0, 32 * MIB, 32 * MIB, b""), (0, 64 * MIB, 32 * MIB, b""), *((1, 4096 * index, 4096, block) for index, block in enumerate(blocks)), (3, 0, 0, b"")]
    for cookie, (command, offset, length, payload) in enumerate(requests + [(2, 0, 0, b"")]):
        connection.sendall(struct.pack(">IHHQQI", 0x25609513, 0, command, cookie, offset, length) + payload)
    connection.shutdown(socket.SHUT_WR)
    time.sleep(1)
    return requests


def read_errors(connection, requests):
    """Return the error of each request after the reads."""
    connection.settimeout(20)
    stream, errors = connection.makefile("rb"), [None] * len(requests)
    for _ in requests:
        _, error, cookie = struct.unpack(">IIQ", stream.read(16))
        errors[cookie] = error
        if requests[cookie][0] == 0 and not error:
            stream.read(requests[cookie][2])
    return errors[2:]


def main(is_control):
    with Cluster("--units=1", "--hosts=1", "--unit-size=512MiB") as cluster:
        cluster.run_command("image", "create", "vm", "--size=128MiB")
        handle = cluster.connect_export("host0", "vm//guest")
        handle.pwrite(b"0" * 20 * MIB, 0, nbd.CMD_FLAG_FUA)
        first, second, expected = open_connection(cluster), open_connection(cluster), b"A"
        if "--overlap" in sys.argv:
            requests = queue_writes(first, [b"A" * 4096] * 4)
            handle.zero(4096, 0)
            handle.trim(4096, 4096)
            handle.pwrite(b"B", 8192, nbd.CMD_FLAG_FUA)
            handle.shutdown()
            second.close()
            time.sleep(1)
            errors, content = read_errors(first, requests), bytes(cluster.connect_export("host0", "vm//guest").pread(16384, 0))[::4096]
            print("errors:", errors, "content:", content)
            return content != b"\0\0BA"
        if "--mutual" in sys.argv:
            requests, expected = queue_writes(first, [b"A" * 4096] * (not is_control)), b"C"
            handle.pwrite(b"B" * 4096, 0, nbd.CMD_FLAG_FUA)
            later_requests = queue_writes(second, [b"C" * 4096])
            print("errors of the first connection:", read_errors(first, requests))
            errors = read_errors(second, later_requests)
        else:
            requests = queue_writes(first, [b"A" * 4096])
            for index in range(4000 if is_control else 4200):
                handle.pwrite(b"x" * 4096, MIB + 4096 * index)
            errors = read_errors(first, requests)
        content = bytes(handle.pread(1, 0))
        print("errors of the write and the flush:", errors, "content:", content)
        return any(errors) or content != expected


if __name__ == "__main__":
    run_main(main)
