#!/usr/bin/python3
"""After another host has truncated an ordinary file, a Go client answers from its outdated, larger size. There is no fault.

host1 (DisableDirectIO) opens a file of 8 MiB with 4 MiB of data, and host0 truncates it to 4 KiB.
Expected: host1's ListRegions ends at 4 KiB, and lists nothing from 1 MiB.
With --read, host1 submits a read at the end of the file and then a write beyond it. Expected: the read returns no byte, in each of 200 rounds.
With --control, host1 opens the file after the truncation.
"""
import sys

from cluster import KIB, MIB, Cluster
from go_client import dial_host, encode_command, run_main


def main(is_control):
    with Cluster("--units", "1", "--unit-size", "1GiB") as cluster:
        first, second = dial_host(cluster, "host0"), dial_host(cluster, "host1", DisableDirectIO=True)
        first.require("create", name="file", shared=True)
        first.require("open", "file", "file")

        def truncate_file():
            first.require("truncate", "file", length=8 * MIB)
            if not is_control:
                second.require("open", "file", "file")
            first.require("truncate", "file", length=4 * KIB)
            if is_control:
                second.require("open", "file", "file")

        if "--read" not in sys.argv:
            first.require("write", "file", data=b"a" * 4 * MIB)
            truncate_file()
            regions = [region for offset in (0, MIB) for region in second.require("list_regions", "file", offset=offset, length=MIB).value or ()]
            print("size:", second.require("stat", name="file").value, "regions:", regions)
            return any(region["Offset"] + region["Length"] > 4 * KIB for region in regions)
        for round_index in range(200):
            truncate_file()
            reads = [encode_command("read", offset=4 * KIB, length=64 * KIB)] * 200
            replies = second.require("submit", "file", requests=[*reads, encode_command("write", offset=MIB, data=b"b")]).replies
            if byte_count := max(len(reply.data) for reply in replies):
                print(f"round {round_index}: a read at the end of the file returned {byte_count} bytes, because of a later write")
                return True
            second.require("close", "file")
        return False


run_main(main)
