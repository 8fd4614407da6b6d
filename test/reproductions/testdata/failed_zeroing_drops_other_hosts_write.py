#!/usr/bin/python3
"""Another host's zeroing that fails with ErrNoSpace drops a completed write, and nothing replaces it.

1. The unit's disk is full. A Go client on host0 completes a write to a hole of an ordinary file, and its sync fails.
2. host1 zeroes other bytes of that block through the server, which fails. The disk gets space.

Expected: host0's sync saves its write, unless host1's request has succeeded. With --control, host1's failed request writes other data than zeros.
"""
import json
import urllib.request

from cluster import Cluster
from go_client import dial_host, run_main


def set_disk_full(cluster, is_full):
    url = cluster.nodes["unit0"]["metrics_url"].removesuffix("/metrics") + "/faults/unit"
    request = urllib.request.Request(url, json.dumps({"is_disk_full": is_full}).encode(), {"Content-Type": "application/json"}, method="PUT")
    urllib.request.build_opener(urllib.request.ProxyHandler({})).open(request).close()


def reproduce_fault(is_control):
    with Cluster("--servers=1", "--units=1", "--hosts=2", "--unit-size=1GiB", "--fault-injection") as cluster:
        writer, other = dial_host(cluster, "host0"), dial_host(cluster, "host1", DisableDirectIO=True)
        writer.require("create", name="file", shared=True, length=65536)
        for host in (writer, other):
            host.require("open", "file", "file")
        set_disk_full(cluster, True)
        writer.require("write", "file", data=b"1" * 512)
        print("host0's sync:", writer.call("sync", "file"))
        reply = other.call("write", "file", offset=2048, data=b"2" * 512) if is_control else other.call("write_zeroes", "file", offset=2048, length=512)
        print("host1's request:", reply)
        set_disk_full(cluster, False)
        print("host0's sync:", writer.call("sync", "file"))
        return reply.error != "ok" and other.require("read", "file", length=1).data != b"1"


run_main(reproduce_fault)
