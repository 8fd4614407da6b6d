#!/usr/bin/python3
"""Once the bitmaps of claims describe 2 TiB, a fenced host's unsynced write is dropped, although nobody else has written its block.

Steps: host0 gets a layout of 8,300 ranges of a sparse file, each across a multiple of 128 MiB, syncs, and overwrites its lowest block.
It is paused. host1 zeroes three separate blocks of each other range, which fills the claim and then the bitmaps. host0 resumes.
Expected: its sync saves the block. --control zeroes two blocks of each range.
"""
import signal

from cluster import MIB, Cluster
from go_client import dial_host, encode_command, run_main

RANGE_COUNT = 8300
BOUNDARIES = [(2 * index + 1) * 128 * MIB for index in range(RANGE_COUNT)]


def submit_requests(host, requests):
    for start in range(0, len(requests), 100):
        replies = host.require("submit", "file", requests=requests[start:start + 100]).replies
        assert all(reply.error == "ok" for reply in replies), replies


def main(is_control):
    with Cluster("--servers=1", "--units=1", "--hosts=2", "--unit-size=4GiB") as cluster:
        cluster.run_command("image", "create", "file", "--size=3TiB", "--shared", "--extent-size=64KiB")
        writer, other = dial_host(cluster, "host0"), dial_host(cluster, "host1")
        writer.require("open", "file", "file")
        other.require("open", "file", "file")
        submit_requests(writer, [encode_command("write", offset=boundary - 12288, data=b"o" * 12800) for boundary in BOUNDARIES])
        writer.require("sync", "file")
        writer.require("write", "file", offset=BOUNDARIES[0], data=b"unsynced" * 512)
        writer.process.send_signal(signal.SIGSTOP)
        for distance in (8192, 16384) if is_control else (8192, 16384, -8192):
            submit_requests(other, [encode_command("write_zeroes", offset=boundary + distance, length=4096) for boundary in BOUNDARIES[1:]])
        writer.process.send_signal(signal.SIGCONT)
        reply = writer.call("sync", "file")
        print("host0's sync:", reply)
        return reply.error != "ok"


run_main(main)
