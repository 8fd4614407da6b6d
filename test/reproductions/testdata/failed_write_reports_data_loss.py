#!/usr/bin/python3
"""A File fails permanently with ErrDataLost, although none of its writes has completed.

1. The unit's disk is full. A Go client on host0 writes 4,096 bytes at an unaligned offset of an ordinary file, and gets ErrNoSpace.
2. host1 discards that range. The disk gets space.

Expected: host0 can read and sync. --control leaves out the discard.
"""
import json
import urllib.request

from cluster import Cluster
from go_client import dial_host, run_main


def set_disk_full(cluster, is_full):
    url = cluster.nodes["unit0"]["metrics_url"].removesuffix("/metrics") + "/faults/unit"
    request = urllib.request.Request(url, json.dumps({"is_disk_full": is_full}).encode(), {"Content-Type": "application/json"}, method="PUT")
    urllib.request.build_opener(urllib.request.ProxyHandler({})).open(request).close()


def main(is_control):
    with Cluster("--servers=1", "--units=1", "--hosts=2", "--unit-size=1GiB", "--fault-injection") as cluster:
        writer, other = dial_host(cluster, "host0"), dial_host(cluster, "host1")
        writer.require("create", name="file", shared=True, length=65536)
        writer.require("open", "file", "file")
        other.require("open", "file", "file")
        set_disk_full(cluster, True)
        write_reply = writer.call("write", "file", offset=692, data=b"1" * 4096)
        print("host0's write:", write_reply)
        if not is_control:
            print("host1's discard:", other.call("discard", "file", length=65536), other.call("sync", "file"))
        set_disk_full(cluster, False)
        replies = [writer.call("sync", "file"), writer.call("read", "file", offset=32768, length=100)]
        print("host0's sync and read:", replies)
        return write_reply.error != "ok" and any(reply.error == "ErrDataLost" for reply in replies)


run_main(main)
