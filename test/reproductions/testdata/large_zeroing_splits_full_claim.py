#!/usr/bin/python3
"""One zeroing of over 32 GiB inside a claim of 16,384 ranges must not drop an unsynced write outside it.

Steps: host0 gets a layout of 40 GiB, makes unsynced writes, and is paused. host1 zeroes 16,400 separate blocks, and then 34 GiB. The server restarts.
Expected: host0 replays exactly the blocks that host1 has not touched. --control zeroes 1 GiB.
"""
import signal

from cluster import GIB, MIB, Cluster
from go_client import dial_host, encode_command, run_main

UNSYNCED_BLOCK = b"unsynced" * 512


def main(is_control):
    with Cluster("--servers=1", "--units=1", "--hosts=2", "--unit-size=4GiB") as cluster:
        cluster.run_command("image", "create", "file", "--size=40GiB", "--shared", "--extent-size=64KiB")
        writer, other = dial_host(cluster, "host0"), dial_host(cluster, "host1")
        writer.require("open", "file", "file")
        other.require("open", "file", "file")
        for offset in [0, *(MIB << shift for shift in range(6)), *range(64 * MIB, 40 * GIB, 64 * MIB)]:
            writer.require("write", "file", offset=offset, data=b"o" * 4096)
        writer.require("sync", "file")
        untouched, touched = [0, GIB, 39 * GIB], [2 * GIB, 2 * GIB + 512 * MIB]
        for offset in untouched + touched:
            writer.require("write", "file", offset=offset, data=UNSYNCED_BLOCK)
        writer.process.send_signal(signal.SIGSTOP)
        requests = [encode_command("write_zeroes", offset=MIB + index * 8192, length=4096) for index in range(16400)]
        for start in range(0, len(requests), 100):
            assert all(reply.error == "ok" for reply in other.require("submit", "file", requests=requests[start:start + 100]).replies)
        other.require("discard", "file", offset=2 * GIB, length=GIB if is_control else 34 * GIB)
        cluster.stop_node("server0")
        cluster.start_node("server0")
        writer.process.send_signal(signal.SIGCONT)
        print("host0's sync:", writer.call("sync", "file"))
        wrong = [offset for offset in untouched + touched
                 if other.require("read", "file", offset=offset, length=4096).data != (UNSYNCED_BLOCK if offset in untouched else bytes(4096))]
        print("wrong offsets:", wrong, cluster.run_command("check", check=False))
        return bool(wrong)


run_main(main)
