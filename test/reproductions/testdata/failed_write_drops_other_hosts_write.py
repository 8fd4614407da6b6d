#!/usr/bin/python3
"""Another host's write that fails with ErrNoSpace drops a completed write, and nothing replaces it.

1. The unit's disk is full. A Go client on host0 completes a write to an ordinary file, and its sync fails.
2. host1's write there fails. With --allocate, host1 only allocates the range. The disk gets space.

Expected: host0's sync saves its write, unless host1 has written. --control leaves out host1's request.
"""
import json
import sys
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
        writer.require("write", "file", data=b"1" * 4096)
        print("host0's sync:", writer.call("sync", "file"))
        if "--allocate" in sys.argv and not is_control:
            other.require("allocate", "file", length=4096)
        elif not is_control:
            other.require("write", "file", offset=32768, data=b"2" * 4096)
            assert other.call("sync", "file").error == "ErrWriteRejected"
            assert other.call("write", "file", data=b"2" * 4096).error == "ErrNoSpace"
        set_disk_full(cluster, False)
        reply, content = writer.call("sync", "file"), other.require("read", "file", length=1).data
        print("host0's sync:", reply, "host1 reads", content)
        return content == bytes(1)


if __name__ == "__main__":
    run_main(main)
