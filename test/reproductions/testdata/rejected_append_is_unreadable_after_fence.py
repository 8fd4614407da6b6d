#!/usr/bin/python3
"""After a fence, a completed append that a full unit has rejected cannot be read through its own File.

Steps: those of rejected_append_hangs_file_after_fence, with its flags --recall and --real-disk. host0 then reads the append.
Expected: the read returns the append. --control leaves out the fence.
"""
import json
import sys
import urllib.request

from cluster import MIB, Cluster
from go_client import dial_host, run_main


def set_disk_full(cluster, is_full):
    url = cluster.nodes["unit0"]["metrics_url"].removesuffix("/metrics") + "/faults/unit"
    request = urllib.request.Request(url, json.dumps({"is_disk_full": is_full}).encode(), {"Content-Type": "application/json"}, method="PUT")
    urllib.request.build_opener(urllib.request.ProxyHandler({})).open(request).close()


def main(is_control):
    mounts = {"unit0": "256M"} if "--real-disk" in sys.argv else None
    with Cluster("--servers=1", "--units=1", "--hosts=2", "--unit-size=1GiB", "--fault-injection", mounts=mounts) as cluster:
        writer, other = dial_host(cluster, "host0", HoldTimeout=60 * 10**9 if mounts else 0), dial_host(cluster, "host1")
        writer.require("create", name="log", shared=True)
        writer.require("open", "log", "log")
        writer.require("write", "log", data=b"1" * 5000)
        writer.require("sync", "log")
        writer.require("write", "log", offset=5000, data=b"2" * 100000)
        if mounts:
            other.require("create", name="filler", length=512 * MIB)
            other.require("open", "filler", "filler")
            next(index for index in range(512)
                 if other.call("write", "filler", offset=index * MIB, data=b"f" * MIB).error != "ok" or other.call("sync", "filler").error != "ok")
            next(offset for offset in range(400 * MIB, 512 * MIB, 8192)
                 if other.call("write", "filler", offset=offset, data=b"f" * 8192).error != "ok" or other.call("sync", "filler").error != "ok")
        else:
            set_disk_full(cluster, True)
        if "--recall" in sys.argv and not is_control:
            other.require("open", "log", "log", ReadOnly=True)
            print("host1's read:", other.call("read", "log", length=5000, timeout_seconds=20))
        elif not is_control:
            cluster.run_command("host", "fence", "host0")
        replies = [writer.call("sync", "log", timeout_seconds=20), writer.call("read", "log", offset=5000, length=100, timeout_seconds=5)]
        print("the sync and the read:", replies, open(f"{cluster.directory}/go-host0.log").readlines()[-1:])
        return replies[1].data != b"2" * 100


run_main(main)
